package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// addKeys extends s.keys to keyCount keys, of which keys[i] is on shard i%3.
func (s *scenario) addKeys(keyCount int) {
	for index := len(s.keys); index < keyCount; index++ {
		s.keys = append(s.keys, findKeyOnShard(index, index%3, 3))
	}
}

func addToCounters(keys []string) (writes []writer.Write) {
	for _, key := range keys {
		writes = append(writes, addCounter(key, 1))
	}
	return writes
}

// startReservedRead reads keys in a new session, and reserves them for id.
func (s *scenario) startReservedRead(id record.ID, keys []string) func() *writer.Read {
	c := s.addWaitingClient()
	read, err := writer.NewRead(s.shardCount, c.session, selectAll(keys...), nil)
	s.NoError(err)
	s.NoError(read.ReserveKeys(id))
	return startCall(s, c, func(done func(*writer.Read)) { c.host.runOperation(read, c.timeout, func() { done(read) }) })
}

func TestWideClosuresCommitAmongBlindWrites(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runScenario(t, func(s *scenario) {
		const keyCount, writeKeyCount, writerCount, closureCount = 270, 30, 4, 3
		s.addKeys(keyCount)
		remainingCount, writingCount := closureCount, writerCount
		for range writerCount {
			c := s.addWaitingClient()
			var writeNext func(*writer.Commit)
			writeNext = func(*writer.Commit) {
				if remainingCount == 0 {
					writingCount--
					return
				}
				keys := s.keys[s.random.IntN(keyCount-writeKeyCount):][:writeKeyCount]
				c.commitRequest(writer.CommitRequest{Writes: addToCounters(keys)}, writeNext)
			}
			c.host.runStep(func() { writeNext(nil) })
		}
		runCount := 0
		getWrites := func([]*message.KeyState) []writer.Write {
			runCount++
			return addToCounters(s.keys[:3])
		}
		for range closureCount {
			c := s.addWaitingClient()
			c.host.runStep(func() {
				c.runClosure(closure{steps: []closureStep{{keys: selectAll(s.keys...), getWrites: getWrites}}}, func(commit *writer.Commit) {
					s.NoError(commit.Err)
					remainingCount--
				})
			})
		}
		s.waitUntil("every closure and write has committed", func() bool { return writingCount == 0 })
		s.LessOrEqual(runCount, 3*closureCount)
		s.Zero(s.countPathOfFirstShard("Q4 lease expired"))
	})
}

func TestWideReadWaitsOnlyForAnOlderOneThatHasItsKeys(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addKeys(180)
		olderID := s.newID(0)
		s.NoError(s.startReservedRead(olderID, s.keys[:60])().Err)
		s.runFor(2 * time.Millisecond)
		getYoungerRead := s.startReservedRead(s.newID(0), s.keys[57:120])
		s.NoError(s.startReservedRead(s.newID(0), s.keys[120:])().Err)
		s.runFor(80 * time.Millisecond)

		s.NoError(s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: olderID, Writes: addToCounters(s.keys[57:60])})().Err)
		youngerRead := getYoungerRead()
		s.NoError(youngerRead.Err)
		s.Equal([]int64{1, 1, 1, 0}, getCounters(youngerRead.Result.States[:4]))
		s.Zero(s.countPathOfFirstShard("Q4 lease expired"))
	})
}

func TestWideReservationOfADeadClientExpires(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addKeys(60)
		s.NoError(s.startReservedRead(s.newID(0), s.keys)().Err)
		s.runFor(time.Millisecond)
		s.NoError(s.startReservedRead(s.newID(0), s.keys)().Err)
		s.requireCommit(s.addWaitingClient(), addCounter(s.keys[0], 1))
		s.Equal(2, s.countPathOfFirstShard("Q4 lease expired"))
	})
}
