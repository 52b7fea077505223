package simulation

import (
	"testing"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func TestGuardOfExpiredIDDoesNotAdvanceClock(t *testing.T) {
	runScenario(t, func(s *scenario) {
		id := s.newID(1)
		s.waitUntil("the ID expires", func() bool { return s.isExpired(id) })
		startTime, startTs := s.now, s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		retractions := s.holdMessages(isResolve)
		request := writer.CommitRequest{ID: id, Conditions: []writer.Condition{{Key: s.keys[0], Kind: record.Condition_KEY_EXISTS}}, Writes: []writer.Write{putCounter(s.keys[1], 1)}}
		s.ErrorIs(s.startCommit(s.addClient(), request)().Err, writer.ErrIDOutOfRange)
		endTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 2))
		s.Less(endTs-startTs, hlc.ConvertDuration(s.now-startTime+s.agentConfig.GuardWindow/4))
		retractions.deliverAll()
	})
}
