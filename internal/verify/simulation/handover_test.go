package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func (s *scenario) newGuardedIncrement(shard int) writer.CommitRequest {
	return writer.CommitRequest{
		ID:         s.newID(shard),
		Conditions: []writer.Condition{{Key: s.keys[s.shardCount+shard], Kind: record.Condition_KEY_ABSENT}},
		Writes:     []writer.Write{addCounter(s.keys[shard], 1)},
	}
}

func TestPlannedHandoverExpiresNoGuardOfAnotherShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		s.announceHandover(0)
		for handoverAt := s.now + 750*time.Millisecond; s.now < handoverAt; s.runFor(25 * time.Millisecond) {
			s.NoError(s.startCommit(c, s.newGuardedIncrement(0))().Err)
		}
		retries := s.copyMessages(func(e envelope) bool { return e.message.GetPrepare().GetAttempt().GetNumber() > 1 })
		commits := s.holdMessages(isCommit)
		waitForCommit := s.startCommit(s.addClient(), s.newGuardedIncrement(1))
		commits.waitForMessage()
		commits.isStopped = true
		s.restartAgent(0)
		s.requireCommit(c, addCounter(s.keys[0], 1))
		s.requireCommit(c, addCounter(s.keys[1], 1)) // Shard 1 now has the clock of the new agent.
		commits.deliverAll()
		s.NoError(waitForCommit().Err)
		s.Zero(len(retries.envelopes))
	})
}
