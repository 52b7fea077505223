package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// abortSlowly accepts round after duration, in which no timer runs, and answers its Commit with ABORTED.
func (h *harness) abortSlowly(round []*message.Message, duration time.Duration) {
	h.now += duration
	h.acceptFirstRound(round)
	commit := h.expectMessages("Commit 0")[0]
	h.replyOutcome(commit, newAbortedOutcome(commit.GetCommit().Attempt.Number))
	h.waitForRetry()
}

// waitForRetry discards the retractions, and runs the timers until the next attempt has started.
func (h *harness) waitForRetry() {
	h.sent = slices.DeleteFunc(h.sent, func(m *message.Message) bool { return m.GetResolve() != nil })
	for len(h.sent) == 0 {
		h.advanceTime(time.Millisecond)
	}
}

func TestSlowUploadIsRetriedInStages(t *testing.T) {
	h := newHarness(t)
	writes := newPuts(0, 1, 2)
	writes[1].Value, writes[2].Value = make([]byte, 16*minUploadBytes), make([]byte, 16*minUploadBytes)
	commit, err := NewCommit(testShardCount, h.session, CommitRequest{Writes: writes, Conditions: []Condition{{Key: findKey(1), Kind: record.Condition_KEY_ABSENT}}})
	require.NoError(t, err)
	h.writer.Start(commit, Call{Deadline: Never})
	h.now += 5 * time.Second
	h.replyFailure(h.expectMessages("Begin 0", "Prepare 0", "Prepare 1", "Prepare 2")[3], &message.Failure{Reason: message.Failure_ATTEMPT_DECIDED})
	h.waitForRetry()

	round := h.expectMessages("Begin 0", "Prepare 2")
	h.acceptFirstRound(round[:1])
	h.advanceTime(2 * time.Second)
	h.writer.markShardDown(2)
	h.advanceTime(time.Second)
	h.writer.RunTimers() // It reads the time.
	h.writer.markShardUp(2, nil)
	h.advanceTime(h.writer.config.MaxTimeout / 2)
	h.expectMessages() // Neither a copy nor a retraction.
	h.acceptFirstRound(round[1:])
	h.acceptFirstRound(h.expectMessages("Prepare 1"))
	h.abortSlowly(h.expectMessages("Prepare 0"), 0)

	round = h.expectMessages("Begin 0", "Prepare 2")
	require.EqualValues(t, 5, round[0].GetBegin().Attempt.Number, "its orphan timeout of 4 s covers the previous attempt")
	h.acceptFirstRound(round)
	h.replyPrepare(h.expectMessages("Prepare 1")[0], newFailedPrepare(5))
	h.expectMessages("Retract 0", "Retract 1", "Retract 2")
	require.ErrorIs(t, commit.Err, ErrNotCommitted)
}

func TestSlowWriterDelegatesEveryOtherAttempt(t *testing.T) {
	for _, id := range []record.ID{{}, newTestID(0)} {
		h := newHarness(t)
		commit := h.startCommit(CommitRequest{ID: id, Writes: newPuts(0, 1)})
		expectRound := func(isDelegated bool) []*message.Message {
			round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
			require.Equal(t, isDelegated, round[1].GetPrepare().Delegation != nil)
			return round
		}
		h.abortSlowly(expectRound(false), 0)
		h.abortSlowly(expectRound(false), minSlowAttemptDuration)
		h.abortSlowly(expectRound(false), minSlowAttemptDuration)
		prepare := expectRound(true)[1]
		h.replyFailure(prepare, woundReport)
		h.replyFailure(prepare, waitReport)
		h.replyOutcome(h.expectMessages("Abort 0")[0], newAbortedOutcome(4))
		require.False(t, commit.isDone, "only a closure restarts after a deadlock")
		h.waitForRetry()
		h.abortSlowly(expectRound(false), minSlowAttemptDuration)
		h.replyOutcome(expectRound(true)[0], newCommittedOutcome(20))
		require.True(t, commit.isDone)
		require.NoError(t, commit.Err)
	}
}
