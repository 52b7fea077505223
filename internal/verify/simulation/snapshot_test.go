package simulation

import (
	"slices"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/kv"
)

const snapshotLookahead = 20 * time.Second

// pinSnapshot pins a snapshot on shard 0, snapshotLookahead above its clock, for a lease that no script outlasts.
func (s *scenario) pinSnapshot() (snapshotTs hlc.Timestamp) {
	snapshotTs = s.loadShardRecord(0).CeilingTs + hlc.ConvertDuration(snapshotLookahead)
	s.sendSnapshotRequest(&message.SnapshotRequest{Action: message.SnapshotRequest_PIN, SnapshotTs: snapshotTs, LeaseMs: 3_600_000})
	s.waitUntil("the pin is stored", s.isPinned)
	s.runFor(2 * time.Millisecond) // The agent gets the result of its CAS.
	return snapshotTs
}

func (s *scenario) sendSnapshotRequest(body *message.SnapshotRequest) {
	s.sendMessage(envelope{sender: s.startWriter().process, message: &message.Message{Body: &message.Message_Snapshot{Snapshot: body}}})
}

func (s *scenario) isPinned() bool { return len(s.loadShardRecord(0).SnapshotPins) > 0 }

func TestRaceDeposedAgentStoresNoPreImage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshotTs, deposed := s.pinSnapshot(), s.getNewestHost(0)
		held := s.holdMessages(isResolve)
		waitForCommit, heldCommit := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "b")}})
		deposed.pause()
		s.takeOver(0)
		s.Less(s.requireCommit(s.addClient(), setField(s.keys[0], "a")), snapshotTs)
		s.advanceClock(2, 2*snapshotLookahead)
		heldCommit.deliverAll()
		s.Greater(waitForCommit().Result.CommitTs, snapshotTs)

		// The deposed agent learns of the write above the snapshot, but not of the one below it.
		for _, e := range held.envelopes {
			if isResolve(e) {
				deposed.agent.Receive(e.sender.address, e.message)
			}
		}
		deposed.agent.Flush()
		s.runFor(10 * time.Millisecond)
		s.requireNoViolation()
		s.sendSnapshotRequest(&message.SnapshotRequest{Action: message.SnapshotRequest_RELEASE, SnapshotTs: snapshotTs})
	})
}

func TestPinYieldsToPutOnKeyWhoseStatusShardIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.pinSnapshot()
		s.commitInDoubt(addCounter(s.keys[0], 1))
		s.advanceClock(0, 2*snapshotLookahead)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		s.runFor(s.agentConfig.RequestTimeout)
		s.True(s.isPinned(), "an outage as long as a failover must not end the snapshot")
		s.waitUntil("the pin is released", func() bool { return !s.isPinned() })
		s.requireCounters(5)
	}, shortenCommitWindow)
}

// startScan requests the first page of shard 0. The returned function checks the pages that have
// arrived against the oracle, and returns their number.
func (s *scenario) startScan(snapshotTs hlc.Timestamp) func() int {
	sender := s.startWriter().process
	replies := s.holdMessages(func(e envelope) bool { return e.receiver == sender && e.message.GetSnapshotReply() != nil })
	body := &message.SnapshotRequest{Action: message.SnapshotRequest_SCAN, SnapshotTs: snapshotTs, Limit: 64}
	s.sendMessage(envelope{sender: sender, message: &message.Message{Body: &message.Message_Snapshot{Snapshot: body}}})
	return func() int {
		s.runFor(20 * time.Millisecond)
		for _, e := range replies.envelopes {
			(&snapshotReader{snapshotCaller: &snapshotCaller{process: sender}, snapshotTs: snapshotTs}).checkPage(0, "", e.message.GetSnapshotReply())
		}
		s.requireNoViolation()
		return len(replies.envelopes)
	}
}

func (s *scenario) releaseSnapshot(snapshotTs hlc.Timestamp) {
	s.sendSnapshotRequest(&message.SnapshotRequest{Action: message.SnapshotRequest_RELEASE, SnapshotTs: snapshotTs})
	s.waitUntil("the pin is released", func() bool { return !s.isPinned() })
}

func TestRaceScanWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshotTs := s.pinSnapshot()
		s.holdShardRecord(0)
		s.startScan(snapshotTs)()
		s.restartAgent(0)
		s.Less(s.requireCommit(s.addClient(), putCounter(s.keys[0], 5)), snapshotTs)
		s.releaseSnapshot(snapshotTs)
	})
}

func TestRacePreImageWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshotTs, owner := s.pinSnapshot(), s.getNewestHost(0)
		s.holdShardRecord(0)
		s.advanceClock(2, 2*snapshotLookahead)
		held := s.commitInDoubt(setField(s.keys[0], "b"))

		// None of the agent's further writes applies, so its successor must ask for the commitTs.
		s.interceptBatch = func(host *agentHost, batch kv.Batch, _ func([]kv.Result, error)) bool {
			if host != owner || !slices.ContainsFunc(batch.Operations, isCAS) {
				return false
			}
			preImages := slices.DeleteFunc(slices.Clone(batch.Operations), func(o kv.Operation) bool { return o.Key[:1] != record.PreImageKeyPrefix })
			s.Empty(preImages, "the stored ceilingTs is below the snapshot")
			return true
		}
		s.deliverMessage(held.envelopes[slices.IndexFunc(held.envelopes, isResolve)])
		s.runFor(10 * time.Millisecond)
		s.restartAgent(0)
		held.isStopped = true
		s.Greater(s.requireCommit(s.addClient(), setField(s.keys[0], "a")), snapshotTs)
		s.releaseSnapshot(snapshotTs)
	})
}

func TestRaceDeposedAgentServesNoScan(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		snapshotTs := s.pinSnapshot()
		s.Equal(1, s.startScan(snapshotTs)())
		deposed := s.deposeSilently(0)
		s.releaseSnapshot(snapshotTs)
		s.requireCommit(s.addClient(), deleteKey(s.keys[0]))
		s.waitUntilDeleted(s.keys[0])
		s.routeNextRequest(deposed, func(e envelope) bool { return e.message.GetSnapshot() != nil })
		s.Zero(s.startScan(snapshotTs)())
	})
}

func TestRaceDeposedAgentKeepsPreImagesOfLaterPin(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		s.waitUntilCollected()
		s.holdShardRecord(0) // The agent's next ownership check follows a deletion.
		deposed := s.deposeSilently(0)
		snapshotTs := s.pinSnapshot()
		s.advanceClock(0, 2*snapshotLookahead)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 7))
		s.runFor(100 * time.Millisecond)
		deposed.adjustClock(s.agentConfig.ScanInterval, 0)
		s.runFor(20 * time.Millisecond)
		s.Equal(1, s.startScan(snapshotTs)())
		s.releaseSnapshot(snapshotTs)
	})
}

// sendRestoreRequest sends action to shard 0, and returns the reply.
func (s *scenario) sendRestoreRequest(action message.SnapshotRequest_Action, clockTs hlc.Timestamp, timeMs int64) *message.Message {
	sender := s.startWriter().process
	replies := s.holdMessages(func(e envelope) bool { return e.receiver == sender })
	body := &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{Action: action, IdHorizonMs: timeMs}}
	s.sendMessage(envelope{sender: sender, message: &message.Message{Clock: clockTs, TrafficClass: message.TrafficClass_RESTORE, Body: body}})
	s.waitUntil("the reply is sent", func() bool { return len(replies.envelopes) > 0 })
	return replies.envelopes[0].message
}

func TestRestoreSurvivesTakeoverAndLateDuplicate(t *testing.T) {
	runScenario(t, func(s *scenario) {
		earlier := writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(s.keys[0], 1)}}
		s.runFor(10 * time.Millisecond)
		clockTs, timeMs := hlc.ConvertDuration(time.Hour), s.getWallTimeMs()
		s.sendRestoreRequest(message.SnapshotRequest_BEGIN_RESTORE, clockTs, timeMs)
		s.restartAgent(0)
		s.ErrorIs(s.startRead(s.addClient(), s.keys[0])().Err, writer.ErrShardUnavailable)

		s.sendRestoreRequest(message.SnapshotRequest_END_RESTORE, 0, timeMs)
		s.restartAgent(0)
		s.ErrorIs(s.startCommit(s.addClient(), earlier)().Err, writer.ErrIDOutOfRange)
		s.Greater(s.requireCommit(s.addClient(), putCounter(s.keys[0], 2)), clockTs)

		s.sendRestoreRequest(message.SnapshotRequest_BEGIN_RESTORE, 0, timeMs)
		s.requireCounters(2)
	})
}

func TestLateEndOfEarlierRestoreDoesNotOpenShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		firstTimeMs, secondTimeMs := s.getWallTimeMs()-2, s.getWallTimeMs()-1
		s.sendRestoreRequest(message.SnapshotRequest_BEGIN_RESTORE, 0, firstTimeMs)
		s.sendRestoreRequest(message.SnapshotRequest_END_RESTORE, 0, firstTimeMs)
		s.sendRestoreRequest(message.SnapshotRequest_BEGIN_RESTORE, 0, secondTimeMs)
		s.restartAgent(0)

		lateReply := s.sendRestoreRequest(message.SnapshotRequest_END_RESTORE, 0, firstTimeMs)
		s.ErrorIs(s.startRead(s.addClient(), s.keys[0])().Err, writer.ErrShardUnavailable)
		s.Equal(message.Failure_INVALID, lateReply.GetFailure().GetReason())

		s.NotNil(s.sendRestoreRequest(message.SnapshotRequest_END_RESTORE, 0, secondTimeMs).GetSnapshotReply())
		s.requireCounters(0)
	})
}

func TestRestoreBeginThatFollowsItsEndDoesNotCloseShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		timeMs := s.getWallTimeMs() - 1
		s.sendRestoreRequest(message.SnapshotRequest_END_RESTORE, 0, timeMs)
		s.restartAgent(0)
		s.sendRestoreRequest(message.SnapshotRequest_BEGIN_RESTORE, 0, timeMs)
		s.requireCounters(0)
	})
}
