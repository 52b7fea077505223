package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// runClosureLoops runs closureCount closures of each of clientCount clients, which read the first key
// and write what getWrites returns. It waits until all have committed.
func (s *scenario) runClosureLoops(clientCount, closureCount int, getWrites func([]*message.KeyState) []writer.Write) {
	s.t.Helper()
	remainingCount := clientCount * closureCount
	for range clientCount {
		c := s.addWaitingClient()
		var runNext func(index int)
		runNext = func(index int) {
			if index < closureCount {
				c.runClosure(closure{steps: []closureStep{{keys: selectAll(s.keys[0]), getWrites: getWrites}}}, func(commit *writer.Commit) {
					s.NoError(commit.Err)
					remainingCount--
					runNext(index + 1)
				})
			}
		}
		c.host.runStep(func() { runNext(0) })
	}
	s.waitUntil("every closure has committed", func() bool { return remainingCount == 0 })
}

func (s *scenario) countPathOfFirstShard(name string) int {
	count, isKnown := s.getNewestHost(0).agent.GetStatistics().PathCounts[name]
	s.True(isKnown, "path %q", name)
	return int(count)
}

func (s *scenario) countConflictsOfFirstShard() int {
	return s.countPathOfFirstShard("C3 condition failed") + s.countPathOfFirstShard("Q3 closure refused without waiting")
}

func TestUpdatesOfContendedKeyWasteNoAttempts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const clientCount, closureCount = 6, 10
		s.runClosureLoops(clientCount, closureCount, func(states []*message.KeyState) []writer.Write {
			return []writer.Write{addCounter(s.keys[1], 1), putCounter(s.keys[0], getCounters(states)[0]+1)}
		})
		s.requireCounters(clientCount*closureCount, clientCount*closureCount)
		s.Less(s.countConflictsOfFirstShard(), clientCount*closureCount/3)
		s.Zero(s.countPathOfFirstShard("Q4 lease expired"))
	})
}

func TestClosuresThatOnlyReadKeyLeaveItsQueue(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const clientCount, closureCount, updateCount = 6, 30, 20
		s.runClosureLoops(clientCount, closureCount, func(states []*message.KeyState) []writer.Write {
			if counter := getCounters(states)[0]; counter < updateCount {
				return []writer.Write{putCounter(s.keys[0], counter+1)}
			}
			return []writer.Write{addCounter(s.keys[1], 1)}
		})
		s.requireCounters(updateCount, clientCount*closureCount-updateCount)
		s.Less(s.countPathOfFirstShard("Q4 read waited for its locks"), 2*updateCount)
	})
}

func TestDeadHolderIsAbortedByItsWaiter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commits := s.holdMessages(func(e envelope) bool { return e.message.GetCommit() != nil })
		s.startCommit(s.addClient(), s.newIncrement())()
		commits.isStopped = true
		startedAt := s.now
		s.NoError(s.startClosure(s.addWaitingClient(), newTransfer(s.newID(0), s.keys[0], s.keys[1]))().Err)
		s.Less(s.now-startedAt, 100*time.Millisecond)
		s.Equal(1, s.countPathOfFirstShard("Q5 contended key locked"))
		s.requireCounters(-1, 1)
	})
}
