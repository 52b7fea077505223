// Package agenthost runs shard agents on an event loop, over any kv.Store and any network.
package agenthost

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/internal/protocol/throttle"
)

// localAddressBit marks the address of an agent of this Host. The other bits are its shard.
const localAddressBit agent.Address = 1 << 63

// Host runs the agents of one process. Its methods are safe for concurrent use.
type Host struct {
	// isDecodingWidePrepare belongs to AdmitPayload.
	isDecodingWidePrepare atomic.Bool

	config        Config
	startTime     time.Time
	supervisors   []atomic.Pointer[supervisor] // By shard; nil unless the shard is started.
	holds         []atomic.Pointer[holdQueue]  // By shard; nil unless its requests are held.
	resolvedState *record.ResolvedStateTable
	requesters    requesterTable
	bulkQueues    []*bulkQueue // By shard modulo their number.
	budget        budget
	clients       clientCounter
	throttles     []*serverThrottle // By shard modulo their number.
	remoteStates  []remoteState     // By shard modulo their number.
	reportTable   *throttle.Table
	loadBudget    *agent.LoadBudget
	ticketLink    *sequencer.Link
	roundTrip     atomic.Int64 // See agent.Config.NodeRoundTrip.
	reservedBytes atomic.Int64 // The sum over bulkQueues.

	assignmentMutex sync.Mutex // Serializes StartAgent and StopAgent.
}

// New returns a Host that has no agents yet.
func New(config Config) *Host {
	config.applyDefaults()
	h := &Host{config: config, startTime: time.Now(), supervisors: make([]atomic.Pointer[supervisor], config.ShardCount), resolvedState: record.NewResolvedStateTable(config.ShardCount)}
	h.holds = make([]atomic.Pointer[holdQueue], config.ShardCount)
	pool := config.MemoryPool
	h.budget.quotas = [...]*memory.Quota{pool.GetQuota(memory.SmallRequests), pool.GetQuota(memory.LargeRequests)}
	h.loadBudget = agent.NewLoadBudget(pool.GetQuota(memory.Loads))
	h.ticketLink = sequencer.NewLink(sequencer.NewConfig(config.ShardCount), rand.Uint64())
	h.reportTable = throttle.NewTable(config.NodeID, max(config.StoreServerCount, 1))
	h.remoteStates = make([]remoteState, max(config.StoreServerCount, 1))
	for range max(config.StoreServerCount, 1) {
		h.throttles = append(h.throttles, newServerThrottle(h))
		h.bulkQueues = append(h.bulkQueues, newBulkQueue(h))
	}
	return h
}

// StartAgent keeps an agent running for shard until StopAgent. It does not block, and has no effect
// if the shard is already started.
func (h *Host) StartAgent(shard int) {
	h.assignmentMutex.Lock()
	defer h.assignmentMutex.Unlock()
	if h.supervisors[shard].Load() != nil {
		return
	}
	started := &supervisor{host: h, shard: shard}
	started.task = h.config.Loop.NewTask(eventloop.Execute, started.handleEvents)
	started.postCall(started.createAgent)
	h.supervisors[shard].Store(started)
}

// StopAgent discards the agent of shard, if there is one, and refuses its requests in progress. It does not block.
func (h *Host) StopAgent(shard int) {
	h.assignmentMutex.Lock()
	defer h.assignmentMutex.Unlock()
	if stopped := h.supervisors[shard].Swap(nil); stopped != nil {
		stopped.postCall(stopped.discardAgent)
	}
}

// ExpectHandover calls that method of the agent of shard, if there is one. It does not block.
func (h *Host) ExpectHandover(shard int) {
	if started := h.supervisors[shard].Load(); started != nil {
		started.postCall(func() {
			if started.agent != nil {
				started.handoverAt.Store(new(time.Now().Add(started.agent.ExpectHandover())))
			}
		})
	}
}

// IsReadyForHandover reports whether the delay that the agent of shard has requested in ExpectHandover has passed.
func (h *Host) IsReadyForHandover(shard int) bool {
	started := h.supervisors[shard].Load()
	return started == nil || started.handoverAt.Load() == nil || !time.Now().Before(*started.handoverAt.Load())
}

// TakeMessageCount returns the number of messages that the agent of shard has received since the last call.
func (h *Host) TakeMessageCount(shard int) uint64 {
	if started := h.supervisors[shard].Load(); started != nil {
		return started.messageCount.Swap(0)
	}
	return 0
}

// GetResolvedStateTable returns the table that backs Environment.GetResolvedState.
func (h *Host) GetResolvedStateTable() *record.ResolvedStateTable { return h.resolvedState }

// Deliver queues messages from the address from, which must be below 1<<63, and does not block.
// It retains the messages, but not the slice. It returns the replies to the requests that it refused.
func (h *Host) Deliver(from agent.Address, messages []*message.Message) (refusals []*message.Message) {
	now := time.Since(h.startTime)
	for _, m := range messages {
		if message.IsReply(m) {
			if shard, ok := h.requesters.findRequester(m.RequestId); ok {
				h.postReply(shard, m)
			}
		} else if refusal := h.postEvent(event{from: from, message: m, arrivedAt: now}); refusal != nil {
			refusals = append(refusals, refusal)
		}
	}
	return refusals
}

// postRequest queues request, or returns the reply that refuses it, if it has one.
func (h *Host) postRequest(from agent.Address, request *message.Message) *message.Message {
	posted := event{from: from, message: request}
	if request.GetTimeout() != 0 {
		posted.arrivedAt = time.Since(h.startTime)
	}
	return h.postEvent(posted)
}

// postEvent is postRequest for a request that may have waited already.
func (h *Host) postEvent(posted event) *message.Message {
	from, request, shard := posted.from, posted.message, int(posted.message.Shard)
	if shard >= len(h.supervisors) {
		detail := fmt.Sprintf("shard %d is not below the shard count %d", shard, len(h.supervisors))
		return newRefusal(request, &message.Failure{Reason: message.Failure_INVALID, Detail: detail})
	}
	if report := request.GetThrottleReport(); report != 0 {
		h.reportTable.AddReport(throttle.Report(report), time.Since(h.startTime))
		return nil
	}
	if h.config.IsShardCutOff(shard) || h.holdEvent(posted) {
		return nil
	}
	if h.config.IsQuorumSilent(shard) && message.ExpectsReply(request) {
		return newRefusal(request, &message.Failure{Reason: message.Failure_NOT_OWNER})
	}
	sizeBytes, queue := request.SizeVT(), h.getBulkQueue(request.Shard)
	switch isPrepare := request.GetPrepare() != nil; {
	case h.supervisors[shard].Load() == nil:
	case request.GetPrepare().GetIsValidation() && sizeBytes > agent.MaxSmallItemBytes: // It finishes admitted work, and usually writes nothing (V4).
	case isPrepare && (sizeBytes > agent.MaxSmallItemBytes || sizeBytes >= message.MinReservedBytes/2 && queue.hasReservation(request)):
		if refusal, isOverdue := queue.addRequest(from, request, agent.GetDecodedBytes(request, sizeBytes)); !isOverdue {
			return refusal
		}
	case isPrepare || request.GetRead() != nil:
		queue.observeSmallRequest()
	case request.GetStatus().GetReservation() != nil:
		if refusal := queue.reserveCapacity(request); refusal != nil {
			return refusal
		}
	case request.GetResolve() != nil && request.GetResolve().CommitTs == 0:
		if queue.handleRetraction(request); request.GetResolve().ReleasesCapacity {
			return nil
		}
	}
	return h.postToAgent(posted, agent.GetDecodedBytes(request, sizeBytes))
}

func (h *Host) postToAgent(posted event, sizeBytes int) *message.Message {
	request := posted.message
	target := h.supervisors[request.Shard].Load()
	if target == nil {
		return h.newNotOwnerRefusal(request)
	}
	//mutation:history.refusal false
	if limit := request.HistoryLimit; limit != 0 && h.config.GetHistoryID != nil && h.config.GetHistoryID(int(request.Shard)) >= limit {
		refusal := newRefusal(request, &message.Failure{Reason: message.Failure_LATER_HISTORY})
		if refusal != nil {
			h.config.AddPosition(refusal)
		}
		return refusal
	}
	if !target.postMessage(posted, sizeBytes) {
		lacksCapacity := request.GetPrepare() != nil || request.GetStatus().GetReservation() != nil
		return newRefusal(request, &message.Failure{Reason: message.Failure_OVERLOADED, LacksCapacity: lacksCapacity, Detail: "the requests of the node exceed its budget"})
	}
	return nil
}

// postReply queues reply for the agent of shard, or drops it.
func (h *Host) postReply(shard int, reply *message.Message) {
	if target := h.supervisors[shard].Load(); target != nil && !h.config.IsShardCutOff(shard) {
		target.postMessage(event{message: reply}, reply.SizeVT())
	}
}

func (h *Host) routeReply(to agent.Address, reply *message.Message) {
	switch {
	case reply == nil:
	case to&localAddressBit != 0:
		h.postReply(int(to&^localAddressBit), reply)
	default:
		h.getBulkQueue(reply.Shard).observeReply(to, reply)
		h.config.Outbox.SendReply(to, reply)
	}
}

func (h *Host) newNotOwnerRefusal(request *message.Message) *message.Message {
	hint := h.config.GetLeaderHint(int(request.Shard))
	return newRefusal(request, &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: hint})
}

// newRefusal returns the reply that carries failure, or nil if request is a notification.
func newRefusal(request *message.Message, failure *message.Failure) *message.Message {
	if !message.ExpectsReply(request) {
		return nil
	}
	return &message.Message{Shard: request.Shard, RequestId: request.RequestId, Body: &message.Message_Failure{Failure: failure}}
}

// AgentStatus describes the agent of one started shard.
type AgentStatus struct {
	Shard   int
	IsReady bool
	// ReplacementCount counts the agents that stopped by themselves since StartAgent, and LastError
	// is the reason of the last one.
	ReplacementCount int
	LastError        error
	// Statistics is zero while the shard waits for a replacement.
	Statistics agent.Statistics
}

// GetStatuses returns the status of each started shard, in ascending order.
func (h *Host) GetStatuses(ctx context.Context) ([]AgentStatus, error) {
	var results []chan AgentStatus
	for shard := range h.supervisors {
		if started := h.supervisors[shard].Load(); started != nil {
			result := make(chan AgentStatus, 1)
			started.postCall(func() { result <- started.getStatus() })
			results = append(results, result)
		}
	}
	statuses := make([]AgentStatus, len(results))
	for index, result := range results {
		select {
		case statuses[index] = <-result:
		case <-ctx.Done():
			return nil, fmt.Errorf("get agent statuses: %w", ctx.Err())
		}
	}
	return statuses, nil
}

func (s *supervisor) getStatus() AgentStatus {
	status := AgentStatus{Shard: s.shard, ReplacementCount: s.replacementCount, LastError: s.lastError}
	if s.agent != nil {
		status.IsReady, status.Statistics = s.agent.IsReady(), s.agent.GetStatistics()
		if count := s.inbox.expiredCount; count > 0 && status.Statistics.PathCounts != nil {
			status.Statistics.PathCounts[expiredRequestPath] = count
		}
	}
	return status
}
