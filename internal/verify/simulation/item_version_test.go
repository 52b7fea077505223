package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// requireNewVersion sets two fields in turn, the first with a timestamp from a faster clock. isHeld selects the lost messages.
func (s *scenario) requireNewVersion(isHeld func(envelope) bool) {
	key := s.keys[0]
	s.advanceClock(2, time.Second)
	held := s.holdMessages(isHeld)
	first := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(key, "a")}})()
	s.NoError(first.Err)
	secondVersion := s.requireCommit(s.addWaitingClient(), setField(key, "b"))
	held.deliverAll()
	s.Equal(secondVersion, s.startRead(s.addClient(), key)().Result.States[0].Version)

	stale := writer.Condition{Key: key, Kind: record.Condition_VERSION_EQUALS, Version: first.Result.CommitTs}
	deletion := s.startCommit(s.addClient(), writer.CommitRequest{Conditions: []writer.Condition{stale}, Writes: []writer.Write{deleteKey(key)}})()
	s.ErrorIs(deletion.Err, writer.ErrConditionFailed)
}

func TestRaceWriteOfAnotherFieldChangesVersion(t *testing.T) {
	runScenario(t, func(s *scenario) { s.requireNewVersion(isResolve) })
}

func TestRaceWriteOfAnotherFieldChangesVersionDuringPartition(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireNewVersion(func(e envelope) bool { return isResolve(e) || isStatus(e) })
	}, func(config *agent.Config) { config.CommitWindow = 1500 * time.Millisecond })
}
