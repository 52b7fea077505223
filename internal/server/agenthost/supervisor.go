package agenthost

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// The delay before an agent is replaced doubles between these bounds, which separates two hosts
// that depose each other. It starts over after an agent has run for twice the upper bound.
const (
	minReplacementDelay = 20 * time.Millisecond
	maxReplacementDelay = 5 * time.Second
)

// On a host with many shards, the idle ones collect less often. journal/quiescent-shards.md has the measurements.
const agentsPerSkippedCollection, maxSkippedCollections = 32, 9

// With fewer hosts, the shards of a failed one are in too many transactions to wait for the clock (O9).
const minHostsForTakeoverWait = 32

const noDeadline = time.Duration(math.MaxInt64)

// supervisor holds the successive agents of one shard between StartAgent and StopAgent, and is their
// agent.Environment. Except for the first seven, only its task uses its fields.
type supervisor struct {
	shard        int
	host         *Host
	task         *eventloop.Task
	inbox        inbox
	messageCount atomic.Uint64
	// queueingMs is the estimate of meter at the latest iteration.
	queueingMs atomic.Uint32
	// handoverAt is nil, or the end of the delay that the latest ExpectHandover has returned.
	handoverAt atomic.Pointer[time.Time]

	events  []event
	elapsed time.Duration
	agent   StateMachine // nil while waiting for a replacement, and after StopAgent.
	// deadline is the time of the next Flush, or of the replacement.
	deadline time.Duration
	// wasReady reports that one of the agents has taken the shard.
	wasReady bool
	meter    queueingMeter
	backlog  backlogMeter

	createdAt        time.Duration
	replacementDelay time.Duration
	replacementCount int
	lastError        error

	publishedResolvedState *record.ResolvedState
	publishedVersion       record.ResolvedStateVersion // Zero until the current agent has published.
}

func (s *supervisor) createAgent() {
	config := &s.host.config
	s.createdAt, s.publishedVersion = s.elapsed, record.ResolvedStateVersion{}
	agentConfig := agent.NewConfig(s.shard, config.ShardCount, rand.Uint64()|1, config.IDRetention)
	agentConfig.CacheBytes = min(agentConfig.CacheBytes, config.CacheBytes/config.ExpectedAgentCount)
	agentConfig.MaxSkippedCollections = min(config.ExpectedAgentCount/agentsPerSkippedCollection, maxSkippedCollections)
	agentConfig.Feeds.PageQuota = config.MemoryPool.GetQuota(memory.FeedPages)
	agentConfig.LoadBudget, agentConfig.TicketLink = s.host.loadBudget, s.host.ticketLink
	if agentConfig.NodeRoundTrip = &s.host.roundTrip; config.ShardCount < minHostsForTakeoverWait*config.ExpectedAgentCount {
		agentConfig.MaxTakeoverWait = 0
	}
	agentConfig.ReportRefusal = func(err error) { config.Logger.Error("store refused a record", "shard_id", s.shard, "error", err) }
	s.agent = config.NewAgent(agentConfig, s)
}

func (s *supervisor) discardAgent() {
	if s.agent != nil {
		s.agent.StopServing()
	}
	s.agent, s.deadline = nil, noDeadline
}

func (s *supervisor) receiveMessage(from agent.Address, m *message.Message) {
	switch {
	case s.agent != nil:
		s.messageCount.Add(1)
		if m.GetRead() != nil || m.GetPrepare() != nil {
			s.host.clients.addClient(from, s.elapsed)
		}
		s.agent.Receive(from, m)
	case !message.IsReply(m) && !s.host.holdMessage(from, m):
		s.host.routeReply(from, s.host.newNotOwnerRefusal(m))
	}
}

func (s *supervisor) flushAgent() {
	if s.agent == nil && s.deadline <= s.elapsed {
		s.createAgent()
	}
	if s.agent == nil {
		return
	}
	s.queueingMs.Store(uint32(s.meter.getQueueing(s.elapsed).Milliseconds()))
	queueing := s.meter.getRecentQueueing(s.elapsed)
	s.host.throttles[s.shard%len(s.host.throttles)].addQueueing(s.shard, max(queueing, s.backlog.getDelay(s.agent.GetActiveRequestCount(), s.elapsed)))
	s.deadline = s.agent.Flush()
	s.meter.addTaskWait(s.agent.GetTaskWait(s.elapsed), s.elapsed)
	if !s.wasReady && s.agent.IsReady() {
		s.wasReady = true
		s.host.ReleaseRequests(s.shard)
	}
	if err := s.agent.Err(); err != nil {
		s.scheduleReplacement(err)
	} else if resolvedState := s.agent.GetResolvedState(); resolvedState != nil && resolvedState != s.publishedResolvedState && s.agent.IsReady() {
		s.publishResolvedState(resolvedState)
	}
}

func (s *supervisor) scheduleReplacement(err error) {
	if s.elapsed-s.createdAt > 2*maxReplacementDelay {
		s.replacementDelay = 0
	}
	s.replacementDelay = min(max(2*s.replacementDelay, minReplacementDelay), maxReplacementDelay)
	delay := s.replacementDelay/2 + rand.N(s.replacementDelay)
	s.agent, s.deadline, s.lastError = nil, s.elapsed+delay, err
	s.replacementCount++
	s.host.config.Logger.Warn("shard agent stopped", "shard_id", s.shard, "replacement_delay", delay, "error", err)
}

func (s *supervisor) publishResolvedState(resolvedState *record.ResolvedState) {
	host := s.host
	if host.config.IsShardCutOff(s.shard) {
		return
	}
	s.publishedResolvedState = resolvedState
	if s.publishedVersion.Epoch == 0 {
		s.publishedVersion.Epoch = s.agent.GetStatistics().Epoch // Costly, and constant for a ready agent.
	}
	s.publishedVersion.Sequence++
	withoutKeys := &record.ResolvedState{ResolvedTs: resolvedState.ResolvedTs}
	for _, unresolved := range resolvedState.UnresolvedVersions {
		withoutKeys.UnresolvedVersions = append(withoutKeys.UnresolvedVersions, &record.UnresolvedVersion{Attempt: unresolved.Attempt, PrepareTs: unresolved.PrepareTs})
	}
	host.resolvedState.Update(s.shard, &record.ResolvedStateCopy{Version: s.publishedVersion, ResolvedState: withoutKeys})
}

func (s *supervisor) GetElapsed() time.Duration { return s.elapsed }

func (s *supervisor) GetClusterTimeMs() int64 { return s.host.config.GetClusterTimeMs() }

func (s *supervisor) GetResolvedState(shard int) *record.ResolvedState {
	return s.host.resolvedState.GetResolvedState(shard)
}

func (s *supervisor) SendRequest(request *message.Message, isRetry bool) {
	host := s.host
	switch {
	case host.config.IsShardCutOff(s.shard):
	case int(request.Shard) >= len(host.supervisors) || host.supervisors[request.Shard].Load() != nil:
		address := localAddressBit | agent.Address(s.shard)
		host.routeReply(address, host.postRequest(address, request))
	default:
		if message.ExpectsReply(request) {
			host.requesters.addRequester(request.RequestId, s.shard, s.elapsed)
		}
		host.config.Outbox.SendRequest(request, isRetry)
	}
}

func (s *supervisor) SendReply(to agent.Address, reply *message.Message) {
	host := s.host
	if host.config.IsShardCutOff(s.shard) {
		return
	}
	if reply.GetFailure().GetReason() == message.Failure_NOT_OWNER {
		if host.holdMessage(to, reply) {
			return
		}
		reply = host.newNotOwnerRefusal(reply) // An agent does not know the leader.
	}
	if reply.GetReadReply() != nil || reply.GetPrepareReply() != nil {
		s.backlog.resultCount++
	}
	reply.QueueingMs, reply.ThrottleReports = s.queueingMs.Load(), host.reportTable.GetReports(s.elapsed)
	if clientCount := host.clients.getCount(); reply.QueueingMs > 0 || clientCount > 2 {
		reply.ClientCount = clientCount
	}
	host.routeReply(to, reply)
}

func (s *supervisor) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	s.host.config.Store.Submit(s.shard, batch, bindToAgent(s, getKind(batch), done))
}

func (s *supervisor) Scan(request kv.ScanRequest, done func(kv.ScanResult, error)) {
	s.host.config.Store.Scan(s.shard, request, bindToAgent(s, unmeasuredKind, done))
}

// bindToAgent returns a store callback that runs done in the task of s, unless the current agent of s
// has been discarded by then. The meter of kind gets the latency of a success.
func bindToAgent[Result any](s *supervisor, kind int, done func(Result, error)) func(Result, error) {
	replacementCount, submittedAt := s.replacementCount, s.elapsed
	return func(result Result, err error) {
		s.postCall(func() {
			if kind != unmeasuredKind && err == nil {
				times, remote := s.host.config.GetServiceTimes(s.shard), &s.host.remoteStates[s.shard%len(s.host.remoteStates)]
				s.meter.addLatency(kind, s.elapsed-submittedAt, times, remote, int(s.host.budget.messageCount.Load()), s.elapsed)
			}
			if s.agent != nil && s.replacementCount == replacementCount {
				done(result, err)
			}
		})
	}
}
