package simulation

import (
	"testing"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func TestRaceIDScanFencesCommitCASOfEarlierOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshotTs := s.pinSnapshot()
		id := record.NewID(s.getWallTimeMs()+1000, 0, 0).MoveToShard(0, s.shardCount)
		_, commits := s.startUntilPrepared(writer.CommitRequest{ID: id, Writes: []writer.Write{addCounter(s.keys[1], 1)}})
		waitForCAS := s.holdNextCAS(record.GetStatusKey(id))
		commits.deliverAll()
		s.holdMessages(isCommit)
		commitCAS := waitForCAS()
		s.restartAgent(0)

		sender := s.startWriter().process
		replies := s.holdMessages(func(e envelope) bool { return e.receiver == sender })
		body := &message.SnapshotRequest{Action: message.SnapshotRequest_SCAN_IDS, SnapshotTs: snapshotTs, Limit: 64}
		s.sendMessage(envelope{sender: sender, message: &message.Message{Body: &message.Message_Snapshot{Snapshot: body}}})
		s.waitUntil("the reply is sent", func() bool { return len(replies.envelopes) > 0 })
		s.Empty(replies.envelopes[0].message.GetSnapshotReply().DecidedIds)
		s.Zero(commitCAS.applyCASes(), "an unlisted ID committed below the snapshot")
		s.releaseSnapshot(snapshotTs)
	})
}
