package writer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// These are the errors of a canceled wait for admission, and of a shard that is being restored.
func TestOtherRefusalsOfACallersIDHaveAnUnknownOutcome(t *testing.T) {
	for _, refusal := range []error{context.Canceled, &ShardError{}} {
		h := newHarness(t)
		commit, err := NewCommit(testShardCount, h.session, CommitRequest{ID: newTestID(0), Writes: newPuts(0)})
		require.NoError(t, err)
		h.writer.Start(commit, Call{Deadline: testTimeout, Refusal: refusal})
		require.ErrorIs(t, commit.Err, ErrOutcomeUnknown)
		require.ErrorIs(t, commit.Err, refusal)
	}
}
