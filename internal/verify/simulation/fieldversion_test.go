package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// commitRemoteField sets the field "c" of the first key, with the status key on the third shard, and returns the commitTs.
func (s *scenario) commitRemoteField() uint64 {
	commit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "c")}})()
	s.NoError(commit.Err)
	return commit.Result.CommitTs
}

// readFieldVersion returns the version in a new session's read of the first key's field "a".
func (s *scenario) readFieldVersion() uint64 {
	c, selection := s.addClient(), &message.KeyRead{Key: s.keys[0], Selection: message.KeyRead_NAMES, Names: []string{"a"}}
	read := startCall(s, c, func(done func(*writer.Read)) { c.readKeys([]*message.KeyRead{selection}, nil, done) })()
	s.NoError(read.Err)
	return read.Result.States[0].Version
}

func TestFieldReadHasVersionOfAcknowledgedWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), setField(s.keys[0], "a"))
		s.holdMessages(isThirdShardResolve)
		s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "b")}})
		commitTs, version := s.commitRemoteField(), s.readFieldVersion()
		knownbug.ExpectFailure(s.t, "field-read-version-trails", func(t require.TestingT) { require.Equal(t, commitTs, version) })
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
