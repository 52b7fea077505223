package writer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

var capacityRefusal = &message.Failure{Reason: message.Failure_OVERLOADED, LacksCapacity: true}

// newLargeCommit has large Prepares on shards 1 and 2, and its status key on shard 0.
func newLargeCommit() CommitRequest {
	writes := newPuts(0, 1, 2)
	writes[1].Value, writes[2].Value = make([]byte, message.MinLargeCommitBytes), make([]byte, message.MinLargeCommitBytes)
	return CommitRequest{Writes: writes}
}

func TestRefusedLargeCommitSendsItsValuesAgainOnlyWithAllReservations(t *testing.T) {
	h := newHarness(t)
	commit := h.startCommit(newLargeCommit())
	round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1", "Prepare 2")
	id := round[0].GetBegin().Attempt.Decode().ID
	h.replyFailure(round[3], capacityRefusal)
	h.expectMessages("Retract 0", "Retract 1", "Retract 2")

	h.waitForRetry()
	round = h.expectMessages("Probe 1", "Probe 2")
	require.Equal(t, id, round[0].GetStatus().Reservation.Attempt.Decode().ID)
	require.GreaterOrEqual(t, int(round[0].GetStatus().Reservation.SizeBytes), message.MinLargeCommitBytes)
	h.replyOutcome(round[0], &message.Outcome{State: message.Outcome_EXPIRED})
	h.replyFailure(round[1], capacityRefusal)
	require.True(t, h.expectMessages("Retract 1", "Retract 2")[0].GetResolve().ReleasesCapacity)

	h.waitForRetry()
	for _, request := range h.expectMessages("Probe 1", "Probe 2") {
		h.replyOutcome(request, &message.Outcome{State: message.Outcome_EXPIRED})
	}
	h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0", "Prepare 1", "Prepare 2"))
	h.replyOutcome(h.expectMessages("Commit 0")[0], newCommittedOutcome(20))
	require.NoError(t, commit.Err)
	require.Equal(t, id, commit.Result.ID)
	h.expectMessages("Resolve 1", "Resolve 2")

	h.startCommit(CommitRequest{Writes: newPuts(0)})
	h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0"))
	h.replyOutcome(h.expectMessages("Commit 0")[0], newCommittedOutcome(30))
	h.advanceTime(capacityShortageDuration)
	h.sent = nil
	h.startCommit(newLargeCommit())
	h.expectMessages("Begin 0", "Prepare 0", "Prepare 1", "Prepare 2")
}

func TestLargeCommitWithoutCapacityIsRefusedBeforeItsDeadline(t *testing.T) {
	h := newHarness(t)
	commit := h.startReservingCommit(newLargeCommit())
	for commit.Err == nil {
		h.waitForRetry()
		h.replyFailure(h.expectMessages("Probe 1", "Probe 2")[0], capacityRefusal)
	}
	require.ErrorIs(t, commit.Err, ErrOverloaded)
	require.ErrorIs(t, commit.Err, ErrNotCommitted)
	require.InDelta(t, testTimeout/4*3, h.now, float64(maxCapacityDelay))
	h.requireIdle()
}

func TestRetryOfACommittedIDNeedsNoCapacity(t *testing.T) {
	h := newHarness(t)
	request := newLargeCommit()
	request.ID = newTestID(0)
	commit := h.startReservingCommit(request)
	round := h.expectMessages("Status 0", "Probe 1", "Probe 2")
	h.replyFailure(round[1], capacityRefusal)
	outcome := newCommittedOutcome(20)
	outcome.Digest = commit.plan.digest
	h.replyOutcome(round[0], outcome)
	require.NoError(t, commit.Err)
	require.EqualValues(t, 20, commit.Result.CommitTs)
}

// startReservingCommit starts a large commit during a shortage.
func (h *harness) startReservingCommit(request CommitRequest) *Commit {
	h.writer.capacityShortageUntil = h.now + time.Second
	return h.startCommit(request)
}

func (h *harness) grantCapacity(request *message.Message, bulkLatencyMs uint32) {
	reply := &message.StatusReply{Outcomes: []*message.Outcome{{State: message.Outcome_EXPIRED}}, BulkLatencyMs: bulkLatencyMs}
	h.writer.Receive(&message.Message{Shard: request.Shard, RequestId: request.RequestId, Body: &message.Message_StatusReply{StatusReply: reply}})
}

func TestGrantedAttemptHasTheReservedIDAndTheLatencyOfItsSlowestNode(t *testing.T) {
	h := newHarness(t)
	commit := h.startReservingCommit(newLargeCommit())
	round := h.expectMessages("Probe 1", "Probe 2")
	id := round[0].GetStatus().Reservation.Attempt.Decode().ID
	commit.plan.homeKeys = commit.plan.homeKeys[1:] // The congestion of a node has the same effect.
	h.grantCapacity(round[0], 2000)
	h.grantCapacity(round[1], 700)
	for _, request := range h.expectMessages("Begin 0", "Prepare 0", "Prepare 1", "Prepare 2")[1:] {
		require.Equal(t, id, request.GetPrepare().Attempt.Decode().ID)
		require.EqualValues(t, 2000, request.GetPrepare().BulkLatencyMs)
		require.False(t, request.GetPrepare().CanReserve, "a node must accept it after a slow upload")
	}
	require.Equal(t, h.now+capacityShortageDuration, h.writer.capacityShortageUntil)
}

func TestRepeatedLargePrepareNeedsNoReservation(t *testing.T) {
	h := newHarness(t)
	commit := h.startCommit(newLargeCommit())
	require.True(t, h.expectMessages("Begin 0", "Prepare 0", "Prepare 1", "Prepare 2")[2].GetPrepare().CanReserve)
	commit.sendPrepares(true, -1)
	require.False(t, h.expectMessages("Prepare 0", "Prepare 1", "Prepare 2")[1].GetPrepare().CanReserve)
}

func TestCommitStopsWaitingWhileASlowAttemptStillFits(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{testTimeout / 4: testTimeout / 2, time.Hour: testTimeout / 4} {
		h := newHarness(t)
		commit := h.startReservingCommit(newLargeCommit())
		refusal := &message.Failure{Reason: message.Failure_OVERLOADED, LacksCapacity: true, BulkLatencyMs: uint32(latency.Milliseconds())}
		for commit.Err == nil {
			h.waitForRetry()
			h.replyFailure(h.expectMessages("Probe 1", "Probe 2")[0], refusal)
		}
		require.ErrorIs(t, commit.Err, ErrOverloaded)
		require.InDelta(t, expected, h.now, float64(maxCapacityDelay))
	}
}

func TestCancelledWaitForCapacityReportsTheCancellation(t *testing.T) {
	h := newHarness(t)
	commit := h.startReservingCommit(newLargeCommit())
	h.replyFailure(h.expectMessages("Probe 1", "Probe 2")[0], &message.Failure{Reason: message.Failure_OVERLOADED})
	h.expectMessages("Retract 1", "Retract 2")
	require.Zero(t, h.writer.config.ResolveLog.entryCount.Load())
	h.writer.Cancel(commit, context.Canceled)
	require.ErrorIs(t, commit.Err, context.Canceled)
	require.ErrorIs(t, commit.Err, ErrNotCommitted)
}

func TestDeniedReservationIsARefusal(t *testing.T) {
	h, request := newHarness(t), newLargeCommit()
	request.ID = newTestID(0)
	commit := h.startReservingCommit(request)
	h.replyFailure(h.expectMessages("Status 0", "Probe 1", "Probe 2")[1], &message.Failure{Reason: message.Failure_PERMISSION_DENIED})
	require.ErrorIs(t, commit.Err, ErrPermissionDenied)
	require.NotErrorIs(t, commit.Err, ErrOutcomeUnknown)
	require.NotErrorIs(t, commit.Err, ErrNotCommitted)
}

// sampleRecorder is a PeerObserver that keeps the latest sample.
type sampleRecorder struct {
	PeerObserver
	sample LatencySample
}

func (r *sampleRecorder) ObserveReply(sample LatencySample, _ time.Duration) { r.sample = sample }

func TestRefusalByTheBulkQueueDelaysNoSmallRequests(t *testing.T) {
	h, recorder := newHarness(t), &sampleRecorder{}
	peer, _ := h.writer.findPeer(0)
	peer.Observer = recorder
	for _, hasWaited := range []bool{false, true} {
		h.writer.Receive(&message.Message{RequestId: 1, HasWaited: hasWaited, Body: &message.Message_Failure{Failure: capacityRefusal}})
		require.Equal(t, !hasWaited, recorder.sample.IsRefused)
	}
}

func TestCommitWaitsAsLongAsItsNodeRequestsUntilItsLastRound(t *testing.T) {
	h := newHarness(t)
	commit := h.startReservingCommit(newLargeCommit())
	refusal := &message.Failure{Reason: message.Failure_OVERLOADED, LacksCapacity: true, RetryDelayMs: uint32(2 * testTimeout.Milliseconds())}
	h.replyFailure(h.expectMessages("Probe 1", "Probe 2")[0], refusal)
	h.waitForRetry()
	require.Equal(t, testTimeout/4*3, h.now)
	h.replyFailure(h.expectMessages("Probe 1", "Probe 2")[0], refusal)
	require.ErrorIs(t, commit.Err, ErrOverloaded)
}
