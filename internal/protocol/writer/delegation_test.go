package writer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

// startSuggestedCommit starts the commit of a closure that has read readShards and writes shards 0 and 1. Shard 0 has granted
// a lock and suggested a delegation. It returns the messages of round 1.
func (h *harness) startSuggestedCommit(options TransactionOptions, readShards ...int) (*Commit, []*message.Message) {
	transaction := newTestTransaction(h, options)
	h.extendSnapshot(transaction, readShards...)
	reads := h.sent
	h.sent = nil
	for _, request := range reads {
		h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
			States: []*message.KeyState{{}}, ValidUntilTs: 100, IsReserved: request.Shard == 0, SuggestsDelegation: request.Shard == 0,
		}}})
	}
	for _, write := range newPuts(0, 1) {
		transaction.AddWrite(write)
	}
	commit := transaction.NewCommit()
	h.startOperation(commit, nil)
	return commit, h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
}

func TestDelegationNeedsGeneratedIDAndLocksForAllConditions(t *testing.T) {
	h := newHarness(t)
	h.session.RaiseToken(7)
	_, round := h.startSuggestedCommit(TransactionOptions{}, 0)
	delegation := round[2].GetPrepare().Delegation
	require.Equal(t, []uint64{2, 8}, []uint64{uint64(delegation.ShardCount), delegation.MinCommitTs})
	_, round = h.startSuggestedCommit(TransactionOptions{}, 0, 1)
	require.Nil(t, round[1].GetPrepare().Delegation)
	_, round = h.startSuggestedCommit(TransactionOptions{ID: newTestID(0)}, 0)
	require.Nil(t, round[1].GetPrepare().Delegation)
}

func TestDelegatedAttemptIsRetractedOnlyAfterItsAbort(t *testing.T) {
	retry := []string{"Retract 0", "Retract 1", "Begin 0", "Prepare 0", "Prepare 1"}
	failWith := func(failures ...*message.Failure) func(*harness, *message.Message) {
		return func(h *harness, prepare *message.Message) {
			for _, failure := range failures {
				h.replyFailure(prepare, failure)
			}
		}
	}
	for name, c := range map[string]struct {
		failPrepare func(*harness, *message.Message)
		expected    []string
	}{
		"conflict":        {failWith(&message.Failure{Reason: message.Failure_CONFLICT}), retry[:2]},
		"deadlock":        {failWith(woundReport, waitReport), retry[:2]},
		"blocked":         {failWith(&message.Failure{Reason: message.Failure_BLOCKED}), retry},
		"overloaded":      {failWith(&message.Failure{Reason: message.Failure_OVERLOADED}), retry},
		"false condition": {func(h *harness, prepare *message.Message) { h.replyPrepare(prepare, newFailedPrepare(5)) }, retry},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			commit, round := h.startSuggestedCommit(TransactionOptions{}, 0)
			c.failPrepare(h, round[1])
			h.replyOutcome(h.expectMessages("Abort 0")[0], newCommittedOutcome(20))
			h.expectMessages("Resolve 1")
			require.NoError(t, commit.Err)

			commit, round = h.startSuggestedCommit(TransactionOptions{}, 0)
			c.failPrepare(h, round[1])
			h.replyOutcome(h.expectMessages("Abort 0")[0], newAbortedOutcome(1))
			sent := h.expectMessages(c.expected...)
			require.Equal(t, len(sent) < len(retry), commit.ShouldRestart())
			require.Nil(t, sent[len(sent)-1].GetPrepare().GetDelegation())
		})
	}
}

func TestDelegatedAttemptMayCommitDuringFirstRound(t *testing.T) {
	h := newHarness(t)
	commit, round := h.startSuggestedCommit(TransactionOptions{}, 0)
	h.replyOutcome(round[0], newCommittedOutcome(20))
	h.expectMessages("Resolve 1")
	require.NoError(t, commit.Err)

	commit, round = h.startSuggestedCommit(TransactionOptions{}, 0)
	h.replyOutcome(round[0], &message.Outcome{State: message.Outcome_EXPIRED})
	require.ErrorIs(t, commit.Err, ErrOutcomeUnknown)
	for _, m := range h.takeMessages("Retract 0") {
		require.NotEqual(t, round[0].GetBegin().Attempt.Decode(), m.GetResolve().Attempt.Decode())
	}

	h.session = &Session{}
	commit, _ = h.startSuggestedCommit(TransactionOptions{}, 0)
	h.writer.Cancel(commit, context.Canceled)
	require.ErrorIs(t, commit.Err, ErrOutcomeUnknown)
	require.Empty(t, h.takeMessages("Retract 1"))
}
