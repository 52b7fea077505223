package simulation

import (
	"testing"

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
	return int(s.getNewestHost(0).agent.GetStatistics().PathCounts[name])
}

func TestUpdatesOfContendedKeyWasteNoAttempts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const clientCount, closureCount = 6, 10
		s.runClosureLoops(clientCount, closureCount, func(states []*message.KeyState) []writer.Write {
			return []writer.Write{addCounter(s.keys[1], 1), putCounter(s.keys[0], getCounters(states)[0]+1)}
		})
		s.requireCounters(clientCount*closureCount, clientCount*closureCount)
		s.Less(s.countPathOfFirstShard("C3 condition failed"), clientCount*closureCount/3)
		s.Zero(s.countPathOfFirstShard("progress: turn timed out"))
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
		s.Less(s.countPathOfFirstShard("progress: read waited for its turn"), 2*updateCount)
	})
}
