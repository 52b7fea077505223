package simulation

import (
	"errors"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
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

// measureGrantInterval returns the simulated time per commit of a short queue.
func (s *scenario) measureGrantInterval() time.Duration {
	const clientCount, closureCount = 4, 10
	startedAt := s.now
	s.runClosureLoops(clientCount, closureCount, func(states []*message.KeyState) []writer.Write {
		return []writer.Write{putCounter(s.keys[0], getCounters(states)[0]+1)}
	})
	return (s.now - startedAt) / (clientCount * closureCount)
}

// offerUpdates starts loadFactor closures per grantInterval, for grantCount intervals.
func (s *scenario) offerUpdates(grantInterval, timeout time.Duration, loadFactor, grantCount int, counts *updateCounts) {
	for range loadFactor * grantCount {
		s.startUpdate(timeout, counts)
		s.runFor(grantInterval / time.Duration(loadFactor))
	}
}

func TestOverloadedKeyKeepsItsCommitRate(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runScenario(t, func(s *scenario) {
		const loadFactor, grantCount = 6, 60
		grantInterval, counts := s.measureGrantInterval(), updateCounts{}
		timeout := 40 * grantInterval
		s.offerUpdates(grantInterval, timeout, loadFactor, grantCount, &counts)
		initialCommitCount := counts.commitCount
		s.offerUpdates(grantInterval, timeout, loadFactor, grantCount, &counts)
		s.Greater(counts.commitCount-initialCommitCount, grantCount*8/10)
		s.Less(counts.runningCount, 2*40, "closures that cannot get the lock are refused on arrival")
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
		s.Greater(counts.refusalCount, (2*loadFactor*grantCount-counts.commitCount)*9/10)
	})
}

func TestQueueWithinTheTimeoutRefusesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const closureCount = 100
		grantInterval, counts := s.measureGrantInterval(), updateCounts{}
		for range closureCount {
			s.startUpdate(2*closureCount*grantInterval, &counts)
		}
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
		s.Equal(closureCount, counts.commitCount)
	})
}

func TestWaitersOfOneKeyLeaveCapacityForPrepares(t *testing.T) {
	const maxPendingRequests = 40
	runScenario(t, func(s *scenario) {
		const grantCount = 40
		grantInterval, counts := s.measureGrantInterval(), updateCounts{}
		s.offerUpdates(grantInterval, time.Hour, 6, grantCount, &counts)
		s.Greater(counts.commitCount, grantCount*7/10)
		s.LessOrEqual(counts.runningCount, maxPendingRequests*3/4)
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
	}, func(config *agent.Config) { config.MaxPendingRequests = maxPendingRequests })
}

func TestLongQueueStaysContendedAfterGrantWithoutWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const roundCount = 8
		grantInterval, counts := s.measureGrantInterval(), updateCounts{}
		s.offerUpdates(grantInterval, time.Hour, 6, 10, &counts)
		initialFailureCount := s.countConflictsOfFirstShard()
		for range roundCount { // Each of these closures gets the lock, and writes only another key.
			s.startClosure(s.addWaitingClient(), closure{steps: []closureStep{{
				keys: selectAll(s.keys[0]), getWrites: func([]*message.KeyState) []writer.Write { return addToCounters(s.keys[1:2]) },
			}}})
			s.offerUpdates(grantInterval, time.Hour, 2, 4, &counts)
		}
		s.offerUpdates(grantInterval, time.Hour, 2, 100, &counts)
		s.waitUntil("every closure has ended", func() bool { return counts.runningCount == 0 })
		s.Less(s.countConflictsOfFirstShard()-initialFailureCount, roundCount/2)
	})
}
