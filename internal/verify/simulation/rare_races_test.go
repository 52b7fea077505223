package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Fewer than one random seed in a thousand reaches a race of this file.

// holdRequests takes the matching requests of c out of transit.
func (s *scenario) holdRequests(c *client, matches func(envelope) bool) *messageFilter {
	return s.holdMessages(func(e envelope) bool { return isSentBy(c)(e) && matches(e) })
}

func TestRaceGuardWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdShardRecord(0)
		s.advanceClock(0, time.Minute)
		c := s.addWaitingClient()
		commits := s.holdRequests(c, isCommit)
		waitForCommit := s.startCommit(c, writer.CommitRequest{
			ID:         s.newID(2),
			Conditions: []writer.Condition{{Key: s.keys[0], Kind: record.Condition_KEY_ABSENT}},
			Writes:     []writer.Write{addCounter(s.keys[1], 1)},
		})
		s.runFor(10 * time.Millisecond)
		prepares := s.holdRequests(c, isPrepare)
		s.restartAgent(0)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		commits.isStopped, prepares.isStopped = true, true
		s.ErrorIs(waitForCommit().Err, writer.ErrConditionFailed)
	})
}

func TestRaceRepeatedPrepareEvaluatesConditionAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key, c := s.keys[0], s.addWaitingClient()
		replies := s.holdMessages(func(e envelope) bool { return e.message.GetPrepareReply() != nil && e.receiver == c.host.process })
		waitForCommit := s.startCommit(c, writer.CommitRequest{
			ID:         s.newID(2),
			Conditions: []writer.Condition{{Key: key, Kind: record.Condition_FIELD_ABSENT, Name: "a"}},
			Writes:     []writer.Write{setField(key, "b")},
		})
		replies.waitForMessage()
		prepares := s.holdRequests(c, isPrepare)
		s.restartAgent(0) // The version survives, and the guard does not.
		s.requireCommit(s.addClient(), setField(key, "a"))
		replies.isStopped, prepares.isStopped = true, true
		s.ErrorIs(waitForCommit().Err, writer.ErrConditionFailed)
	})
}

// holdCommitCAS starts an increment, and returns its commit CAS. No Resolve or further Commit arrives.
func (s *scenario) holdCommitCAS() (id record.ID, commitCAS *heldBatch) {
	request := s.newIncrement()
	s.holdMessages(isResolve)
	_, commits := s.startUntilPrepared(request)
	waitForCAS := s.holdNextCAS(record.GetStatusKey(request.ID))
	commits.deliverAll()
	s.holdMessages(isCommit)
	commitCAS = waitForCAS()
	s.runFor(10 * time.Millisecond) // Every clock passes the commit timestamp.
	return request.ID, commitCAS
}

func TestRaceStatusWaitsForTimedOutCommitCAS(t *testing.T) {
	runScenario(t, func(s *scenario) {
		id, commitCAS := s.holdCommitCAS()
		waitForCAS := s.holdNextCAS(record.GetStatusKey(id))
		commitCAS.reportTimeout()
		nextCAS := waitForCAS()
		waitForRead := s.startRead(s.addWaitingClient(), s.keys[0])
		s.runFor(10 * time.Millisecond)
		s.Positive(commitCAS.applyCASes())
		nextCAS.submit()
		s.Equal([]int64{1}, getCounters(waitForRead().Result.States))
	})
}

func TestRaceStatusFencesCommitCASOfEarlierOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, commitCAS := s.holdCommitCAS()
		s.restartAgent(2)
		s.requireCounters(0)
		commitCAS.applyCASes()
		s.requireNoViolation()
	})
}

func TestRaceWriteFollowsAcknowledgedWriteFromFasterClock(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.advanceClock(2, time.Minute)
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{putCounter(s.keys[0], 5)}})().Err)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 7))
		s.requireCounters(7)
	})
}

// requireDeletionIsObserved requires a condition that fails on the deleted key to raise a new session's token.
func (s *scenario) requireDeletionIsObserved(key string, deletionTs uint64) {
	s.t.Helper()
	c := s.addClient()
	s.ErrorIs(s.startCommit(c, writer.CommitRequest{
		Conditions: []writer.Condition{{Key: key, Kind: record.Condition_KEY_EXISTS}},
		Writes:     []writer.Write{addCounter(s.keys[1], 1)},
	})().Err, writer.ErrConditionFailed)
	s.GreaterOrEqual(c.session.GetToken(), deletionTs)
}

func TestRaceFailedConditionOnBlankKeyRaisesToken(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		deletionTs := s.requireCommit(s.addClient(), deleteKey(s.keys[0]))
		s.waitUntilDeleted(s.keys[0])
		s.requireDeletionIsObserved(s.keys[0], deletionTs)
	})
}

func TestRaceTombstoneOutlivesUnstoredResolvedTs(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdShardRecord(0)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		deletionTs := s.requireCommit(s.addClient(), deleteKey(s.keys[0]))
		s.runFor(300 * time.Millisecond)
		s.restartAgent(0)
		s.requireDeletionIsObserved(s.keys[0], deletionTs)
	})
}

func TestRaceSnapshotCoversTokenWithoutMessageClocks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader := s.addClient()
		s.advanceClock(2, time.Minute)
		s.requireCommit(reader, putCounter(s.keys[2], 1))
		s.interceptMessage = func(e envelope) bool {
			e.message.Clock = 0
			return false
		}
		s.NoError(s.startRead(reader, s.keys[0])().Err)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1)) // The oracle requires it to be above the token.
	})
}

func TestRaceUndecidedDeletionMakesExistenceDependOnOtherFields(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key, reader := s.keys[0], s.addWaitingClient()
		s.requireCommit(s.addClient(), putCounter(key, 5))
		s.runFor(10 * time.Millisecond)
		s.holdMessages(isResolve)
		waitForDeletion, deletion := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{deleteKey(key)}})
		waitForWrite, write := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(key, "b")}})
		deletion.deliverAll()
		s.NoError(waitForDeletion().Err)
		write.deliverAll()
		s.NoError(waitForWrite().Err)
		for _, ignoresVersion := range []bool{true, false} { // A read with the version refreshes every name, so it must be second.
			keys := []*message.KeyRead{{Key: key, Selection: message.KeyRead_NAMES, Names: []string{"a"}, IgnoresVersion: ignoresVersion}}
			read := startCall(s, reader, func(done func(*writer.Read)) { reader.readKeys(keys, nil, done) })()
			s.NoError(read.Err)
			s.True(read.Result.States[0].Exists)
		}
	})
}
