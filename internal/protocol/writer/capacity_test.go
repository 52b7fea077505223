package writer

import (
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
	h.writer.capacityShortageUntil = time.Second
	commit := h.startCommit(newLargeCommit())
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
	h.writer.capacityShortageUntil = time.Second
	request := newLargeCommit()
	request.ID = newTestID(0)
	commit := h.startCommit(request)
	round := h.expectMessages("Status 0", "Probe 1", "Probe 2")
	h.replyFailure(round[1], capacityRefusal)
	outcome := newCommittedOutcome(20)
	outcome.Digest = commit.plan.digest
	h.replyOutcome(round[0], outcome)
	require.NoError(t, commit.Err)
	require.EqualValues(t, 20, commit.Result.CommitTs)
}
