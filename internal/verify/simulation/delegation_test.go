package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func extendHistory(config *agent.Config) { config.HistoryRetention = time.Second }

// startDelegatedClosure starts a closure of c that reads the counter of keys[1] under a lock, and then calls afterRead once and
// writes keys[2]. It returns after that call.
func (s *scenario) startDelegatedClosure(c *client, afterRead func()) func() *writer.Commit {
	s.suggestsEveryDelegation = true
	s.NoError(s.startReservedRead(s.newID(1), s.keys[1:2])().Err) // The closure's first run queues behind this lease.
	hasRead := false
	waitForCommit := s.startClosure(c, closure{steps: []closureStep{{
		keys: []*message.KeyRead{{Key: s.keys[1], Selection: message.KeyRead_NAMES, Names: []string{"a"}}},
		getWrites: func([]*message.KeyState) []writer.Write {
			if !hasRead {
				hasRead = true
				afterRead()
			}
			return []writer.Write{putCounter(s.keys[2], 2)}
		},
	}}})
	s.waitUntil("the closure has read", func() bool { return hasRead })
	return waitForCommit
}

func TestDelegatedAttemptCommitsWithoutItsWriter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addInformedClient()
		commits := s.holdMessages(func(e envelope) bool { return isCommit(e) && isSentBy(c)(e) })
		waitForCommit := s.startDelegatedClosure(c, func() {})
		s.runFor(10 * time.Millisecond)
		s.requireCounters(1, 1, 2)
		commits.deliverAll()
		s.NoError(waitForCommit().Err)
	})
}

func TestDelegatedAttemptCommitsAboveLateToken(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c, other := s.addInformedClient(), s.addClient()
		s.holdMessages(func(e envelope) bool {
			if isSentBy(c)(e) {
				e.message.Clock = 0 // It would also carry the token.
			}
			return false
		})
		s.advanceClock(0, 300*time.Millisecond)
		tokenTs := s.requireCommit(other, putCounter(s.keys[0], 2))
		commit := s.startDelegatedClosure(c, func() { c.mergeToken(other) })()
		s.NoError(commit.Err)
		s.Greater(commit.Result.CommitTs, tokenTs)
	})
}

// This is TestRealTimeOrderThroughThirdTransaction for a closure. The card rewrites the value that it has read.
func TestRealTimeOrderThroughDelegatedAttempt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		third, reader := s.addInformedClient(), s.addInformedClient()
		var cardPrepares *messageFilter
		waitForCommit := s.startDelegatedClosure(third, func() { cardPrepares = s.holdCardRequests(third) })
		s.runFor(100 * time.Millisecond)
		s.NoError(s.startRead(reader, s.keys[5])().Err)
		lateReads := s.holdMessages(func(e envelope) bool { return isSentBy(reader)(e) && e.message.Shard == 2 })
		waitForRead := s.startRead(reader, s.keys[0], s.keys[2])
		s.runFor(10 * time.Millisecond)
		s.commitInversion(putCounter(s.keys[1], 1))
		validations := s.holdMessages(func(e envelope) bool { return e.message.GetPrepare().GetIsValidation() })
		cardPrepares.deliverAll()
		s.runFor(10 * time.Millisecond)
		lateReads.deliverAll()
		s.Equal([]int64{1, 1}, getCounters(waitForRead().Result.States))
		validations.deliverAll()
		s.NoError(waitForCommit().Err)
	}, extendHistory)
}
