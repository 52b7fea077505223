package agenthost

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/client/router"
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

// slot holds the successive agents of one shard between StartAgent and StopAgent, and is their
// agent.Environment. Except for the first three, only the loop's goroutine uses its fields.
type slot struct {
	shard        int
	loop         *loop
	messageCount atomic.Uint64

	agent StateMachine // nil while waiting for a replacement, and after StopAgent.
	// deadline is the time of the next Flush, or of the replacement.
	deadline  time.Duration
	isTouched bool
	// writingBytes is the size of the values in the store requests of agent. Above maxWritingBytes, a Prepare is refused.
	writingBytes    agent.Backlog
	maxWritingBytes int

	createdAt        time.Duration
	replacementDelay time.Duration
	replacementCount int
	lastError        error

	publishedSettled *record.Settled
	publishedVersion SettledVersion // Zero until the current agent has published.
}

func (s *slot) createAgent() {
	config := &s.loop.host.config
	s.createdAt, s.publishedVersion = s.loop.elapsed, SettledVersion{}
	agentConfig := agent.NewConfig(s.shard, config.ShardCount, rand.Uint64()|1, config.IDRetention)
	agentConfig.CacheBytes = min(agentConfig.CacheBytes, config.CacheBytes/config.ExpectedAgentCount)
	s.writingBytes, s.maxWritingBytes = agent.Backlog{}, getBacklogLimitBytes(config.ExpectedAgentCount)
	agentConfig.MaxPendingBytes = min(agentConfig.MaxPendingBytes, s.maxWritingBytes)
	s.agent = config.NewAgent(agentConfig, s)
	s.markTouched()
}

func (s *slot) markTouched() {
	if !s.isTouched {
		s.isTouched = true
		s.loop.touchedSlots = append(s.loop.touchedSlots, s)
	}
}

func (s *slot) receiveMessage(from agent.Address, m *message.Message) {
	switch {
	case s.agent != nil && m.GetPrepare() != nil && s.hasWriteBacklog(m):
		detail := fmt.Sprintf("shard %d has more than %d bytes of writes in progress", s.shard, s.maxWritingBytes)
		s.loop.sendReply(from, newRefusal(m, &message.Failure{Reason: message.Failure_OVERLOADED, Detail: detail}))
	case s.agent != nil:
		s.messageCount.Add(1)
		s.agent.Receive(from, m)
		s.markTouched()
	case !router.IsReply(m):
		s.loop.sendReply(from, s.loop.host.newNotOwnerRefusal(m))
	}
}

func (s *slot) flushAgent() {
	if s.agent == nil && s.deadline <= s.loop.elapsed {
		s.createAgent()
	}
	s.isTouched = false
	if s.agent == nil {
		return
	}
	s.deadline = s.agent.Flush()
	if err := s.agent.Err(); err != nil {
		s.scheduleReplacement(err)
	} else if settled := s.agent.GetSettled(); settled != nil && settled != s.publishedSettled && s.agent.IsReady() {
		s.publishSettled(settled)
	}
}

func (s *slot) scheduleReplacement(err error) {
	if s.loop.elapsed-s.createdAt > 2*maxReplacementDelay {
		s.replacementDelay = 0
	}
	s.replacementDelay = min(max(2*s.replacementDelay, minReplacementDelay), maxReplacementDelay)
	delay := s.replacementDelay/2 + rand.N(s.replacementDelay)
	s.agent, s.deadline, s.lastError = nil, s.loop.elapsed+delay, err
	s.replacementCount++
	s.loop.host.config.Logger.Warn("shard agent stopped", "shard_id", s.shard, "replacement_delay", delay, "error", err)
}

func (s *slot) publishSettled(settled *record.Settled) {
	host := s.loop.host
	if host.config.IsShardCutOff(s.shard) {
		return
	}
	s.publishedSettled = settled
	if s.publishedVersion.Epoch == 0 {
		s.publishedVersion.Epoch = s.agent.GetStatistics().Epoch // Costly, and constant for a ready agent.
	}
	s.publishedVersion.Sequence++
	withoutKeys := &record.Settled{SettledTs: settled.SettledTs}
	for _, exception := range settled.Exceptions {
		withoutKeys.Exceptions = append(withoutKeys.Exceptions, &record.Exception{Attempt: exception.Attempt, PrepareTs: exception.PrepareTs})
	}
	host.settled.Update(s.shard, &SettledCopy{Version: s.publishedVersion, Settled: withoutKeys})
}

func (s *slot) GetElapsed() time.Duration { return s.loop.elapsed }

func (s *slot) GetClusterTimeMs() int64 { return s.loop.host.config.GetClusterTimeMs() }

func (s *slot) GetSettled(shard int) *record.Settled {
	if settledCopy := s.loop.host.settled.Get(shard); settledCopy != nil {
		return settledCopy.Settled
	}
	return nil
}

func (s *slot) SendRequest(request *message.Message, isRetry bool) {
	host := s.loop.host
	switch {
	case host.config.IsShardCutOff(s.shard):
	case int(request.Shard) >= len(host.slots) || host.slots[request.Shard].Load() != nil:
		address := localAddressBit | agent.Address(s.shard)
		s.loop.sendReply(address, host.postRequest(address, request, &s.loop.pendingWakeups))
	default:
		if router.ExpectsReply(request) {
			host.requesters.addRequester(request.RequestId, s.shard, s.loop.elapsed)
		}
		s.loop.outbox.SendRequest(request, isRetry)
	}
}

func (s *slot) SendReply(to agent.Address, reply *message.Message) {
	host := s.loop.host
	if host.config.IsShardCutOff(s.shard) {
		return
	}
	if reply.GetFailure().GetReason() == message.Failure_NOT_OWNER {
		reply = host.newNotOwnerRefusal(reply) // An agent does not know the leader.
	}
	s.loop.sendReply(to, reply)
}

func (s *slot) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	done = s.trackWrites(batch, done)
	s.loop.host.config.Store.Submit(s.shard, batch, bindToAgent(s, done))
}

func (s *slot) Scan(request kv.ScanRequest, done func(kv.ScanResult, error)) {
	s.loop.host.config.Store.Scan(s.shard, request, bindToAgent(s, done))
}

// bindToAgent returns a store callback that runs done on the loop, unless the current agent of s
// has been discarded by then.
func bindToAgent[Result any](s *slot, done func(Result, error)) func(Result, error) {
	replacementCount := s.replacementCount
	return func(result Result, err error) {
		s.loop.postCall(func() {
			if s.agent != nil && s.replacementCount == replacementCount {
				done(result, err)
				s.markTouched()
			}
		})
	}
}
