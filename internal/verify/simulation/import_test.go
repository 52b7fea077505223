package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// startDelayedCommit prepares an increment whose status key is on shard 0. The returned function lets its Commit arrive.
func (s *scenario) startDelayedCommit() func() error {
	held := s.holdMessages(isCommit)
	waitForCommit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{addCounter(s.keys[1], 1)}})
	held.waitForMessage()
	s.runFor(2 * time.Millisecond)
	return func() error {
		held.deliverAll()
		return waitForCommit().Err
	}
}

func TestRaceClosedShardAbortsPreparedTransaction(t *testing.T) {
	runScenario(t, func(s *scenario) {
		completeCommit := s.startDelayedCommit()
		s.sendRestoreRequest(message.SnapshotRequest_BEGIN_RESTORE, 0, 1)
		s.Error(completeCommit())
		s.sendRestoreRequest(message.SnapshotRequest_END_RESTORE, 0, 1)
		s.requireCounters(0, 0)
	})
}

func TestRaceImportHorizonAbortsPreparedTransaction(t *testing.T) {
	runScenario(t, func(s *scenario) {
		completeCommit := s.startDelayedCommit()
		s.sendRestoreRequest(message.SnapshotRequest_EXPIRE_IDS, 0, s.getWallTimeMs())
		s.ErrorIs(completeCommit(), writer.ErrIDOutOfRange)
		s.requireCounters(0, 0)
	}, func(config *agent.Config) { config.ImportGracePeriod = 0 })
}

func TestImportHorizonWaitsForCommitsInProgress(t *testing.T) {
	runScenario(t, func(s *scenario) {
		completeCommit := s.startDelayedCommit()
		inTransit := writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{addCounter(s.keys[0], 1)}}
		s.runFor(2 * time.Millisecond)
		expiry := &message.SnapshotRequest{Action: message.SnapshotRequest_EXPIRE_IDS, IdHorizonMs: s.getWallTimeMs()}
		s.sendMessage(envelope{sender: s.startWriter().process, message: &message.Message{Body: &message.Message_Snapshot{Snapshot: expiry}}})
		s.runFor(20 * time.Millisecond)
		waitForCommit := s.startCommit(s.addClient(), inTransit)
		s.runFor(s.agentConfig.ImportGracePeriod / 5)
		s.NoError(completeCommit())
		s.NoError(waitForCommit().Err)
		s.waitUntil("importHorizon is stored", func() bool { return s.loadShardRecord(0).ImportHorizonMs == expiry.IdHorizonMs })
	}, func(config *agent.Config) {
		config.ImportGracePeriod, config.HistoryRetention = 500*time.Millisecond, time.Second
	})
}
