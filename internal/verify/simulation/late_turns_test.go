package simulation

import (
	"errors"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// updateCounts holds the results of the closures of startUpdate.
type updateCounts struct{ runningCount, commitCount, refusalCount int }

// startUpdate starts a closure that increments the counter of the first key. timeout covers its read and its commit.
func (s *scenario) startUpdate(timeout time.Duration, counts *updateCounts) {
	c, deadline := s.addClient(), s.now+timeout
	getWrites := func(states []*message.KeyState) []writer.Write {
		c.timeout = deadline - s.now
		return []writer.Write{putCounter(s.keys[0], getCounters(states)[0]+1)}
	}
	c.timeout = timeout
	counts.runningCount++
	c.host.runStep(func() {
		c.runClosure(closure{steps: []closureStep{{keys: selectAll(s.keys[0]), getWrites: getWrites}}}, func(commit *writer.Commit) {
			counts.runningCount--
			if commit.Err == nil {
				counts.commitCount++
			} else if errors.Is(commit.Err, writer.ErrOverloaded) {
				s.ErrorIs(commit.Err, writer.ErrNotCommitted)
				counts.refusalCount++
			}
		})
	})
}

// measureTurnInterval returns the simulated time per commit of a short queue.
func (s *scenario) measureTurnInterval() time.Duration {
	const clientCount, closureCount = 4, 10
	startedAt := s.now
	s.runClosureLoops(clientCount, closureCount, func(states []*message.KeyState) []writer.Write {
		return []writer.Write{putCounter(s.keys[0], getCounters(states)[0]+1)}
	})
	return (s.now - startedAt) / (clientCount * closureCount)
}

// offerUpdates starts loadFactor closures per turnInterval, for turnCount intervals.
func (s *scenario) offerUpdates(turnInterval, timeout time.Duration, loadFactor, turnCount int, counts *updateCounts) {
	for range loadFactor * turnCount {
		s.startUpdate(timeout, counts)
		s.runFor(turnInterval / time.Duration(loadFactor))
	}
}

func TestOverloadedKeyKeepsItsCommitRate(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const loadFactor, turnCount = 6, 60
		turnInterval, counts := s.measureTurnInterval(), updateCounts{}
		timeout := 40 * turnInterval
		s.offerUpdates(turnInterval, timeout, loadFactor, turnCount, &counts)
		initialCommitCount := counts.commitCount
		s.offerUpdates(turnInterval, timeout, loadFactor, turnCount, &counts)
		s.Greater(counts.commitCount-initialCommitCount, turnCount*8/10)
		s.Less(counts.runningCount, 2*40, "closures that cannot get a turn are refused on arrival")
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
		s.Greater(counts.refusalCount, (2*loadFactor*turnCount-counts.commitCount)*9/10)
	})
}

func TestQueueWithinTheTimeoutRefusesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const closureCount = 100
		turnInterval, counts := s.measureTurnInterval(), updateCounts{}
		for range closureCount {
			s.startUpdate(2*closureCount*turnInterval, &counts)
		}
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
		s.Equal(closureCount, counts.commitCount)
	})
}

func TestWaitersOfOneKeyLeaveCapacityForPrepares(t *testing.T) {
	const maxPendingRequests = 40
	runScenario(t, func(s *scenario) {
		const turnCount = 40
		turnInterval, counts := s.measureTurnInterval(), updateCounts{}
		s.offerUpdates(turnInterval, time.Hour, 6, turnCount, &counts)
		s.Greater(counts.commitCount, turnCount*7/10)
		s.LessOrEqual(counts.runningCount, maxPendingRequests*3/4)
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
	}, func(config *agent.Config) { config.MaxPendingRequests = maxPendingRequests })
}

func TestLongQueueStaysContendedAfterTurnWithoutWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const roundCount = 8
		turnInterval, counts := s.measureTurnInterval(), updateCounts{}
		s.offerUpdates(turnInterval, time.Hour, 6, 10, &counts)
		initialFailureCount := s.countPathOfFirstShard("C3 condition failed")
		for range roundCount { // Each of these closures takes a turn, and writes only another key.
			s.startClosure(s.addWaitingClient(), closure{steps: []closureStep{{
				keys: selectAll(s.keys[0]), getWrites: func([]*message.KeyState) []writer.Write { return addToCounters(s.keys[1:2]) },
			}}})
			s.offerUpdates(turnInterval, time.Hour, 2, 4, &counts)
		}
		s.offerUpdates(turnInterval, time.Hour, 2, 100, &counts)
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
		s.Less(s.countPathOfFirstShard("C3 condition failed")-initialFailureCount, roundCount/2)
	})
}
