package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestOnlyAConflictingCommitThatCannotCommitIsRefused(t *testing.T) {
	lockWait := &message.Failure{Reason: message.Failure_IN_PROGRESS, Key: findKey(0), IsLockWait: true}
	for name, test := range map[string]struct {
		advance           func(h *harness, firstRound []*message.Message)
		hasOwnID          bool
		isExpectedRefused bool
	}{
		"no conflict": {func(*harness, []*message.Message) {}, false, false},
		"lock wait":   {func(h *harness, round []*message.Message) { h.replyFailure(round[1], lockWait) }, false, true},
		"own ID":      {func(h *harness, round []*message.Message) { h.replyFailure(round[1], lockWait) }, true, false},
		"Commit of a later attempt": {func(h *harness, round []*message.Message) {
			h.acceptFirstRound(round)
			h.replyOutcome(h.expectMessages("Commit 0")[0], newAbortedOutcome(1))
			h.acceptFirstRound(h.expectMessages("Retract 0", "Begin 0", "Prepare 0")[1:])
			h.expectMessages("Commit 0")
		}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			h, request := newHarness(t), CommitRequest{Writes: newPuts(0)}
			if test.hasOwnID {
				request.ID = h.writer.NewID(findKey(0))
			}
			commit := h.startCommit(request)
			test.advance(h, h.expectMessages("Begin 0", "Prepare 0"))
			h.writer.RefuseConflicting(commit, ErrOverloaded)
			if require.Equal(t, test.isExpectedRefused, commit.isDone); test.isExpectedRefused {
				require.ErrorIs(t, commit.Err, ErrOverloaded)
				require.ErrorIs(t, commit.Err, ErrNotCommitted)
				h.expectMessages("Retract 0")
			}
			h.expectMessages()
		})
	}
}

// Another copy of the waiting Prepare may have voted, so the attempt can commit without its writer (C11).
func TestDelegatedAttemptIsNotRefused(t *testing.T) {
	h := newHarness(t)
	commit, round := h.startSuggestedCommit(TransactionOptions{}, 0)
	h.replyFailure(round[2], &message.Failure{Reason: message.Failure_IN_PROGRESS, Key: findKey(1), IsLockWait: true})
	h.writer.RefuseConflicting(commit, ErrOverloaded)
	require.False(t, commit.isDone)
	h.expectMessages()
}
