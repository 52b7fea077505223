package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func disableGracePeriod(config *agent.Config) { config.ImportGracePeriod = 0 }

// expireOutcomes applies S14 to shard 0.
func (s *scenario) expireOutcomes() {
	const action = message.SnapshotRequest_EXPIRE_OUTCOMES
	s.runFor(2 * time.Millisecond)
	expiry := &message.SnapshotRequest{Action: action, IdHorizonMs: s.getWallTimeMs()}
	expiry.SnapshotTs = s.sendRestoreRequest(action, 0, 0).GetSnapshotReply().ClockTs
	s.sendMessage(envelope{sender: s.startWriter().process, message: &message.Message{Body: &message.Message_Snapshot{Snapshot: expiry}}})
	s.waitUntil("lossTs is stored", func() bool { return s.loadShardRecord(0).LossTs == expiry.SnapshotTs })
	s.runFor(10 * time.Millisecond)
}

// commitIncrement increments the second key under id, and returns the request and its commit timestamp.
func (s *scenario) commitIncrement(id record.ID) (writer.CommitRequest, uint64) {
	request := writer.CommitRequest{ID: id, Writes: []writer.Write{addCounter(s.keys[1], 1)}}
	commit := s.startCommit(s.addClient(), request)()
	s.NoError(commit.Err)
	return request, commit.Result.CommitTs
}

func TestAcceptedLossExpiresEarlierOutcomes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		futureID := record.NewID(s.getWallTimeMs()+1000, 1, 1).MoveToShard(0, s.shardCount)
		abortedID, unusedID := s.newID(0), s.newID(0)
		s.requireOutcome(message.Outcome_ABORTED, abortedID, true)
		present, presentTs := s.commitIncrement(s.newID(0))
		future, futureTs := s.commitIncrement(futureID)
		s.expireOutcomes()
		s.restartAgent(0)
		for index, request := range []writer.CommitRequest{present, future} {
			expected := writer.OutcomeResult{State: message.Outcome_EXPIRED, CommitTs: []uint64{presentTs, futureTs}[index]}
			s.Equal(expected, s.startQuery(request.ID, true)().Result)
			s.ErrorIs(s.startCommit(s.addClient(), request)().Err, writer.ErrIDOutOfRange)
			post := writer.CommitRequest{ID: s.newID(2), AfterIDs: []record.ID{request.ID}, Writes: []writer.Write{addCounter(s.keys[0], 1)}}
			s.ErrorIs(s.startCommit(s.addClient(), post)().Err, writer.ErrConditionFailed)
		}
		s.requireOutcome(message.Outcome_EXPIRED, abortedID, true)
		s.requireOutcome(message.Outcome_EXPIRED, unusedID, true)
		later, _ := s.commitIncrement(s.newID(0))
		s.requireOutcome(message.Outcome_COMMITTED, later.ID, true)
		s.requireCounters(0, 3)
	}, disableGracePeriod)
}

func TestRetryThatPollsAfterAnAcceptedLossIsExpired(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request, _ := s.commitIncrement(s.newID(0))
		s.expireOutcomes()
		s.holdMessages(func(e envelope) bool { return e.message.GetBegin() != nil })
		waitForRetry := s.startCommit(s.addClient(), request)
		replies := s.holdMessages(func(e envelope) bool { return e.message.GetPrepareReply() != nil })
		replies.waitForMessage()
		// This is the reply of a key's agent that learns during the Prepare that another attempt has committed.
		replies.envelopes[0].message.Body = &message.Message_Failure{Failure: &message.Failure{Reason: message.Failure_ATTEMPT_DECIDED}}
		replies.deliverAll()
		s.ErrorIs(waitForRetry().Err, writer.ErrIDOutOfRange)
	}, disableGracePeriod)
}

func TestAcceptedLossKeepsOutcomesOfVersions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		s.commitIncrement(s.newID(0))
		s.expireOutcomes()
		s.requireCounters(0, 1)
	}, disableGracePeriod)
}

func TestAcceptedLossAbortsPreparedTransaction(t *testing.T) {
	runScenario(t, func(s *scenario) {
		completeCommit := s.startDelayedCommit()
		s.expireOutcomes()
		s.ErrorIs(completeCommit(), writer.ErrIDOutOfRange)
		s.requireCounters(0, 0)
	}, disableGracePeriod)
}

func TestDeposedAgentReportsNoCommitFromBeforeAnAcceptedLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request, _ := s.commitIncrement(s.newID(0))
		deposed := s.deposeAgent(0)
		s.expireOutcomes()
		s.routeNextRequest(deposed, isStatus)
		s.requireOutcome(message.Outcome_EXPIRED, request.ID, true)
		s.routeNextRequest(deposed, func(e envelope) bool { return e.message.GetBegin() != nil })
		s.ErrorIs(s.startCommit(s.addClient(), request)().Err, writer.ErrIDOutOfRange)
	}, disableGracePeriod)
}

func (s *scenario) sendLossRequest(shard int, body *message.SnapshotRequest) *message.Message {
	sender := s.startWriter().process
	replies := s.holdMessages(func(e envelope) bool { return e.receiver == sender })
	request := &message.Message{Shard: uint32(shard), TrafficClass: message.TrafficClass_RESTORE, Body: &message.Message_Snapshot{Snapshot: body}}
	s.sendMessage(envelope{sender: sender, message: request})
	replies.waitForMessage()
	return replies.envelopes[0].message
}

func TestAcceptedLossClosesShardUntilItIsOpened(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const lossID = 7
		earlier, _ := s.commitIncrement(s.newID(0))
		s.agentConfig.GetLossID = func() uint64 { return lossID }
		s.restartAgent(0)
		s.agentConfig.GetLossID = func() uint64 { return 0 }
		late := s.sendLossRequest(0, &message.SnapshotRequest{Action: message.SnapshotRequest_OPEN_AFTER_LOSS, LossId: lossID - 1})
		s.Equal(message.Failure_INVALID, late.GetFailure().GetReason())
		s.Error(s.startRead(s.addClient(), s.keys[0])().Err)
		s.Error(s.startQuery(earlier.ID, true)().Err)
		s.Error(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(0), Writes: earlier.Writes})().Err)

		s.EqualValues(lossID, s.sendLossRequest(0, &message.SnapshotRequest{Action: message.SnapshotRequest_EXPIRE_OUTCOMES}).GetSnapshotReply().GetLossId())
		s.sendLossRequest(0, &message.SnapshotRequest{Action: message.SnapshotRequest_OPEN_AFTER_LOSS, LossId: lossID})
		s.EqualValues(lossID, s.loadShardRecord(0).GetOpenedLossId())
		s.commitIncrement(s.newID(0))
		s.requireCounters(0, 2)
	}, disableGracePeriod)
}

func TestStatusShardAndKeyShardBoundFutureID(t *testing.T) {
	runScenario(t, func(s *scenario) {
		futureID := record.NewID(s.getWallTimeMs()+5000, 1, 1).MoveToShard(0, s.shardCount)
		s.commitIncrement(futureID)
		for shard, expected := range []bool{true, true, false} {
			s.restartAgent(shard)
			state := s.sendLossRequest(shard, &message.SnapshotRequest{Action: message.SnapshotRequest_EXPIRE_OUTCOMES}).GetSnapshotReply()
			s.Equal(expected, state.UsedIdBoundMs > futureID.GetTimeMs(), "shard %d", shard)
		}
	}, disableGracePeriod)
}

func TestAcceptedLossExpiresIDsWithoutAClusterTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const action = message.SnapshotRequest_EXPIRE_OUTCOMES
		s.commitIncrement(s.newID(0))
		s.getNewestHost(0).clusterTimeKnownAt = time.Hour
		s.runFor(6 * time.Second)
		state := s.sendLossRequest(0, &message.SnapshotRequest{Action: action}).GetSnapshotReply()
		s.Zero(state.GetClusterTimeMs())
		s.InDelta(s.getWallTimeMs(), state.GetEstimatedTimeMs(), 1000)
		s.Greater(state.GetUsedIdBoundMs(), state.GetEstimatedTimeMs())
		s.InDelta(s.getWallTimeMs(), state.GetMinTimeMs(), 1000)
		s.runFor(2 * time.Second)
		s.sendLossRequest(0, &message.SnapshotRequest{Action: action, IdHorizonMs: state.GetUsedIdBoundMs(), SnapshotTs: state.GetClockTs()})
		s.Equal(state.GetUsedIdBoundMs(), s.loadShardRecord(0).LossHorizonMs)
	}, disableGracePeriod)
}
