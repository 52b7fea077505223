package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// commitRemoteField sets the field "c" of the first key, with the status key on the third shard, and returns the commitTs.
func (s *scenario) commitRemoteField() uint64 {
	commit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "c")}})()
	s.NoError(commit.Err)
	return commit.Result.CommitTs
}

// readFieldState returns the result of a new session's read of the first key's field "a".
func (s *scenario) readFieldState() *message.KeyState {
	c, selection := s.addClient(), &message.KeyRead{Key: s.keys[0], Selection: message.KeyRead_NAMES, Names: []string{"a"}}
	read := startCall(s, c, func(done func(*writer.Read)) { c.readKeys([]*message.KeyRead{selection}, nil, done) })()
	s.NoError(read.Err)
	return read.Result.States[0]
}

// readFieldVersion returns the version in readFieldState, which must be known.
func (s *scenario) readFieldVersion() uint64 {
	state := s.readFieldState()
	s.False(state.IsVersionUnknown)
	return state.Version
}

// raiseWriteRate makes the first key hot.
func (s *scenario) raiseWriteRate() {
	c := s.addClient()
	for range 120 {
		s.requireCommit(c, setField(s.keys[0], "a"))
	}
}

func TestFieldReadHasVersionOfAcknowledgedWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), setField(s.keys[0], "a"))
		s.holdMessages(isThirdShardResolve)
		s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "b")}})
		s.Equal(s.commitRemoteField(), s.readFieldVersion())
	})
}

func TestFieldReadOfHotKeyHasVersionOfSequentialWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.raiseWriteRate()
		s.holdMessages(isThirdShardResolve)
		for range 3 {
			s.Equal(s.commitRemoteField(), s.readFieldVersion())
		}
	})
}

func TestFieldReadWaitsOnceBesideBlockedField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), setField(s.keys[0], "a"))
		s.holdOutcomes()
		s.commitRemoteField()
		startTime := s.now
		s.True(s.readFieldState().IsVersionUnknown)
		s.Less(s.now-startTime, 2*s.agentConfig.RetryInterval)
		startTime = s.now
		s.True(s.readFieldState().IsVersionUnknown)
		s.Less(s.now-startTime, s.agentConfig.RetryInterval/2)
	})
}

func TestFieldReadOfContendedKeyHasVersionOfAcknowledgedWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.raiseWriteRate()
		s.holdMessages(isThirdShardResolve)
		s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "b")}})
		s.Equal(s.commitRemoteField(), s.readFieldVersion())
	})
}

// commitDuringRead starts a read of selection and of the second key. A write of the field "c" of both keys commits between
// their first rounds, so the first key gets a ReadAt once secondKeyReads is delivered.
func (s *scenario) commitDuringRead(selection *message.KeyRead) (commitTs uint64, secondKeyReads *messageFilter, waitForRead func() *writer.Read) {
	c := s.addWaitingClient()
	s.requireCommit(c, setField(s.keys[0], "a"))
	s.runFor(10 * time.Millisecond)
	s.holdMessages(isThirdShardResolve)
	writes := []writer.Write{setField(s.keys[0], "c"), setField(s.keys[1], "c")}
	waitForCommit, commits := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: writes})
	s.NoError(s.startRead(c, s.keys[3], s.keys[4])().Err) // The client's watermarks pass the write's origin, so V2 needs no validation.
	secondKeyReads = s.holdMessages(func(e envelope) bool { return e.message.GetRead() != nil && e.message.Shard == 1 })
	keys := []*message.KeyRead{selection, {Key: s.keys[1]}}
	waitForRead = startCall(s, c, func(done func(*writer.Read)) { c.readKeys(keys, nil, done) })
	s.runFor(5 * time.Millisecond)
	commits.deliverAll()
	commit := waitForCommit()
	s.NoError(commit.Err)
	return commit.Result.CommitTs, secondKeyReads, waitForRead
}

func TestFieldReadHasVersionOfWriteThatAnotherKeyShows(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commitTs, secondKeyReads, waitForRead := s.commitDuringRead(&message.KeyRead{Key: s.keys[0], Selection: message.KeyRead_NAMES, Names: []string{"a"}})
		secondKeyReads.deliverAll()
		read := waitForRead()
		s.NoError(read.Err)
		s.Equal(commitTs, read.Result.States[1].Version)
		s.Equal(commitTs, read.Result.States[0].Version)
	})
}

// The read of "a" skips two late versions. A ReadAt below its timestamp must not count them as refreshed (R4).
func TestSkippedFieldWriteIsRefreshedByLaterReadAt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "b")}})
		commitTs, secondKeyReads, waitForRead := s.commitDuringRead(&message.KeyRead{Key: s.keys[0]})
		queries := s.holdMessages(func(e envelope) bool { return isStatus(e) && e.sender == s.getNewestHost(0).process })
		s.advanceClock(0, 100*time.Millisecond)
		s.True(s.readFieldState().IsVersionUnknown)
		secondKeyReads.deliverAll()
		s.runFor(15 * time.Millisecond)
		queries.deliverAll()
		read := waitForRead()
		s.NoError(read.Err)
		s.Equal(commitTs, read.Result.States[0].Version)
	})
}

func TestFieldConditionSendsNoStatusQueryForOtherField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), setField(s.keys[0], "a"))
		s.holdMessages(isThirdShardResolve)
		s.commitRemoteField()
		c, queries := s.addClient(), s.copyMessages(isStatus)
		conditions := []writer.Condition{{Key: s.keys[0], Kind: record.Condition_FIELD_EXISTS, Name: "a"}}
		s.NoError(startCall(s, c, func(done func(*writer.Read)) { c.readKeys(selectAll(s.keys[1]), conditions, done) })().Err)
		s.Empty(queries.envelopes)
	})
}

// The Read skips an acknowledged write. The ReadAt knows its outcome, but is below its commitTs.
func TestReadAtKeepsVersionUnknown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addWaitingClient()
		s.requireCommit(c, setField(s.keys[0], "a"))
		outcomes := s.holdOutcomes()
		waitForCommit, commits := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "c")}})
		s.advanceClock(2, 900*time.Millisecond)
		commits.deliverAll()
		s.NoError(waitForCommit().Err)
		s.advanceClock(1, 400*time.Millisecond)
		s.requireCommit(s.addClient(), setField(s.keys[1], "a"))
		s.NoError(s.startRead(c, s.keys[3])().Err)

		secondKeyReads := s.holdMessages(func(e envelope) bool { return e.message.GetRead() != nil && e.message.Shard == 1 })
		keys := []*message.KeyRead{{Key: s.keys[0], Selection: message.KeyRead_NAMES, Names: []string{"a"}}, {Key: s.keys[1]}}
		waitForRead := startCall(s, c, func(done func(*writer.Read)) { c.readKeys(keys, nil, done) })
		s.runFor(3 * s.agentConfig.RetryInterval / 2)
		outcomes.deliverAll()
		secondKeyReads.deliverAll()
		read := waitForRead()
		s.NoError(read.Err)
		s.True(read.Result.States[0].IsVersionUnknown)
	})
}

func TestReadOnlyClosureRestartsForWriteOfOtherField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addWaitingClient()
		s.requireCommit(c, setField(s.keys[0], "a"))
		var states []*message.KeyState
		recordState := func(result []*message.KeyState) []writer.Write {
			states = append(states, result...)
			return nil
		}
		secondKeyReads := s.holdMessages(func(e envelope) bool { return e.message.GetRead() != nil && e.message.Shard == 1 })
		waitForClosure := s.startClosure(c, closure{options: writer.TransactionOptions{IsReadOnly: true}, steps: []closureStep{
			{keys: []*message.KeyRead{{Key: s.keys[0], Selection: message.KeyRead_NAMES, Names: []string{"a"}}}, needsExistence: true, getWrites: recordState},
			{keys: selectAll(s.keys[1])},
		}})
		secondKeyReads.waitForMessage()
		s.requireCommit(s.addClient(), setField(s.keys[0], "c"), setField(s.keys[1], "c"))
		secondKeyReads.deliverAll()
		waitForClosure()
		s.Len(states, 2)
		s.False(states[0].IsVersionUnknown)
		s.True(states[1].IsVersionUnknown)
	})
}
