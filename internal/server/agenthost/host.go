// Package agenthost runs shard agents on a few event loops, over any kv.Store and any network.
package agenthost

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// localAddressBit marks the address of an agent of this Host. The other bits are its shard.
const localAddressBit agent.Address = 1 << 63

// Host runs the agents of one process. Its methods are safe for concurrent use.
type Host struct {
	config     Config
	startTime  time.Time
	loops      []*loop
	slots      []atomic.Pointer[slot] // By shard; nil unless the shard is started.
	settled    *SettledTable
	requesters requesterTable
	pacer      pacer

	assignmentMutex sync.Mutex // Serializes StartAgent and StopAgent; guards loop.assignedCount.
	cancel          context.CancelFunc
	loopGroup       sync.WaitGroup
}

// New starts the event loops of a Host that has no agents yet.
func New(config Config) *Host {
	config.applyDefaults()
	ctx, cancel := context.WithCancel(context.Background())
	host := &Host{
		config:    config,
		startTime: time.Now(),
		slots:     make([]atomic.Pointer[slot], config.ShardCount),
		settled:   NewSettledTable(config.ShardCount),
		pacer:     pacer{activations: make(chan struct{}, 1)},
		cancel:    cancel,
	}
	for index := range config.LoopCount {
		host.loops = append(host.loops, newLoop(host, index))
	}
	for _, eventLoop := range host.loops {
		host.loopGroup.Go(func() { eventLoop.runIterations(ctx) })
	}
	host.loopGroup.Go(func() { host.runPacer(ctx) })
	return host
}

// Close discards every agent and waits for the event loops to exit.
func (h *Host) Close() {
	h.cancel()
	h.loopGroup.Wait()
}

// StartAgent keeps an agent running for shard until StopAgent. It does not block, and has no effect
// if the shard is already started.
func (h *Host) StartAgent(shard int) {
	h.assignmentMutex.Lock()
	defer h.assignmentMutex.Unlock()
	if h.slots[shard].Load() != nil {
		return
	}
	eventLoop := slices.MinFunc(h.loops, func(a, b *loop) int { return cmp.Compare(a.assignedCount, b.assignedCount) })
	eventLoop.assignedCount++
	started := &slot{shard: shard, loop: eventLoop}
	eventLoop.postCall(func() { eventLoop.addSlot(started) })
	h.slots[shard].Store(started)
}

// StopAgent discards the agent of shard, if there is one. It does not block.
func (h *Host) StopAgent(shard int) {
	h.assignmentMutex.Lock()
	defer h.assignmentMutex.Unlock()
	if stopped := h.slots[shard].Swap(nil); stopped != nil {
		stopped.loop.assignedCount--
		stopped.loop.postCall(func() { stopped.loop.removeSlot(stopped) })
	}
}

// TakeMessageCount returns the number of messages that the agent of shard has received since the last call.
func (h *Host) TakeMessageCount(shard int) uint64 {
	if started := h.slots[shard].Load(); started != nil {
		return started.messageCount.Swap(0)
	}
	return 0
}

// GetSettledTable returns the table that backs Environment.GetSettled.
func (h *Host) GetSettledTable() *SettledTable { return h.settled }

// Deliver queues messages from the address from, which must be below 1<<63, and does not block.
// It retains the messages, but not the slice. It returns the replies to the requests that it refused.
func (h *Host) Deliver(from agent.Address, messages []*message.Message) (refusals []*message.Message) {
	var pendingWakeups loopSet
	for _, m := range messages {
		if router.IsReply(m) {
			if shard, ok := h.requesters.findRequester(m.RequestId); ok {
				h.postReply(shard, m, &pendingWakeups)
			}
		} else if refusal := h.postRequest(from, m, &pendingWakeups); refusal != nil {
			refusals = append(refusals, refusal)
		}
	}
	h.wakeLoops(&pendingWakeups)
	return refusals
}

// postRequest queues request, or returns the reply that refuses it, if it has one.
func (h *Host) postRequest(from agent.Address, request *message.Message, pendingWakeups *loopSet) *message.Message {
	shard := int(request.Shard)
	if shard >= len(h.slots) {
		detail := fmt.Sprintf("shard %d is not below the shard count %d", shard, len(h.slots))
		return newRefusal(request, &message.Failure{Reason: message.Failure_INVALID, Detail: detail})
	}
	if h.config.IsShardCutOff(shard) {
		return nil
	}
	target := h.slots[shard].Load()
	if target == nil {
		return h.newNotOwnerRefusal(request)
	}
	if !target.loop.postMessage(target, from, request, pendingWakeups) {
		return newRefusal(request, &message.Failure{Reason: message.Failure_OVERLOADED, Detail: "agent inbox is full"})
	}
	return nil
}

// postReply queues reply for the agent of shard, or drops it.
func (h *Host) postReply(shard int, reply *message.Message, pendingWakeups *loopSet) {
	if target := h.slots[shard].Load(); target != nil && !h.config.IsShardCutOff(shard) {
		target.loop.postMessage(target, 0, reply, pendingWakeups)
	}
}

func (h *Host) newNotOwnerRefusal(request *message.Message) *message.Message {
	hint := h.config.GetLeaderHint(int(request.Shard))
	return newRefusal(request, &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: hint})
}

// newRefusal returns the reply that carries failure, or nil if request is a notification.
func newRefusal(request *message.Message, failure *message.Failure) *message.Message {
	if !router.ExpectsReply(request) {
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
	results := make(chan []AgentStatus, len(h.loops))
	for _, eventLoop := range h.loops {
		eventLoop.postCall(func() { results <- eventLoop.getStatuses() })
	}
	var statuses []AgentStatus
	for range h.loops {
		select {
		case result := <-results:
			statuses = append(statuses, result...)
		case <-ctx.Done():
			return nil, fmt.Errorf("get agent statuses: %w", ctx.Err())
		}
	}
	slices.SortFunc(statuses, func(a, b AgentStatus) int { return cmp.Compare(a.Shard, b.Shard) })
	return statuses, nil
}
