package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestDigestIsIndependentOfShardCount(t *testing.T) {
	digests := map[string]bool{}
	for shardCount := 1; shardCount < 20; shardCount++ {
		commit, err := NewCommit(shardCount, &Session{}, CommitRequest{Writes: newPuts(0, 1, 2, 3)})
		require.NoError(t, err)
		digests[string(commit.plan.digest)] = true
	}
	require.Len(t, digests, 1)
}

func TestRetryMatchesDigestInLocalShardOrder(t *testing.T) {
	h := newHarness(t)
	commit := h.startCommit(CommitRequest{ID: newTestID(2), Writes: newPuts(0, 1, 2, 3)})
	stored := commit.plan.computeDigest(nil, testShardCount)
	require.NotEqual(t, commit.plan.digest, stored)
	h.replyOutcome(h.takeMessages("Begin 2")[0], &message.Outcome{State: message.Outcome_ABORTED, CommitTs: 70, Digest: stored})
	require.True(t, commit.isDone)
	require.NoError(t, commit.Err)
}
