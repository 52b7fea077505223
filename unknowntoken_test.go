package jubilee_test

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/jubileetest"
)

// transferSession continues session as the next request does with a cookie.
func transferSession(t *testing.T, cluster *jubileetest.Cluster, session *jubilee.Session) *jubilee.Session {
	t.Helper()
	require.Regexp(t, `^[\w.-]{100,807}$`, string(session.GetToken()))
	next, err := cluster.Client.ResumeSession(session.GetToken())
	require.NoError(t, err)
	return next
}

func TestTokenCarriesAnUnknownCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	removalID := commitWithUnknownOutcome(t, cluster, session)
	session = transferSession(t, cluster, session)
	require.False(t, readItem(t, session, "removal").Exists)

	session = transferSession(t, cluster, session)
	_, err := session.Commit(t.Context(), newIncrement(uuid.Nil, "card"))
	requirePredecessorAborted(t, err, removalID)
	require.False(t, readItem(t, session, "card").Exists)
	require.Len(t, session.GetToken(), token.EvidenceTextBytes)
	commitWrites(t, transferSession(t, cluster, session), jubilee.PutValue("removal", nil))
}

func TestClosureFollowsTheCommittedUnknownCommitOfItsToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	cluster.InjectUnknownOutcome(true)
	removal, err := session.Commit(t.Context(), newIncrement(uuid.Nil, "removal"))
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	session = transferSession(t, cluster, session)
	require.Equal(t, []jubilee.TransactionID{removal.ID}, session.GetUnknownCommits())
	_, err = session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(_ context.Context, tx *jubilee.Transaction) error {
		require.Empty(t, session.GetUnknownCommits())
		return tx.AddWrites(jubilee.PutValue("card", nil))
	})
	require.NoError(t, err)
	require.Len(t, session.GetToken(), token.EvidenceTextBytes)
}

func TestRetryWithATokenDoesNotAbortItsOwnID(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	removalID := commitWithUnknownOutcome(t, cluster, session)
	session = transferSession(t, cluster, session)
	_, err := session.Commit(t.Context(), newIncrement(removalID, "removal"))
	require.NoError(t, err)
	require.Len(t, session.GetToken(), token.EvidenceTextBytes)
}

func TestExpiredIDOfATokenFailsOneRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	expiredID := record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 1).UUID()
	first := cluster.Client.NewSession()
	require.NoError(t, first.AddUnknownCommit(expiredID))
	for _, reportExpiry := range []func(*jubilee.Session){
		func(session *jubilee.Session) {
			_, err := session.Commit(t.Context(), newIncrement(generateID(t, cluster), "card"))
			require.ErrorIs(t, err, jubilee.ErrUnsettledCommit)
			require.ErrorIs(t, err, jubilee.ErrNotCommitted)
			require.ErrorContains(t, err, expiredID.String())
		},
		func(session *jubilee.Session) {
			post := newIncrement(uuid.Nil, "card")
			post.AfterTransactionIDs = []jubilee.TransactionID{expiredID}
			_, err := session.Commit(t.Context(), post)
			require.ErrorIs(t, err, jubilee.ErrConditionFailed)
		},
		func(session *jubilee.Session) {
			result, err := session.Settle(t.Context(), expiredID)
			require.NoError(t, err)
			require.Equal(t, jubilee.OutcomeExpired, result.Outcome)
		},
	} {
		session := transferSession(t, cluster, first)
		reportExpiry(session)
		require.False(t, readItem(t, session, "card").Exists)
		commitWrites(t, transferSession(t, cluster, session), jubilee.PutValue("other", nil))
		commitWrites(t, session, jubilee.PutValue("other", nil))
	}
	for range 2 { // The session's own ID needs a waiver, and leaves only its token.
		_, err := first.Commit(t.Context(), newIncrement(uuid.Nil, "card"))
		require.ErrorIs(t, err, jubilee.ErrUnsettledCommit)
	}
	commitWrites(t, transferSession(t, cluster, first), jubilee.PutValue("other", nil))
}

func TestReportOfAnExpiredMergedIDFailsTheCallsInProgress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, session := cluster.Client.NewSession(), cluster.Client.NewSession()
	require.NoError(t, first.AddUnknownCommit(record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 1).UUID()))
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(_ context.Context, tx *jubilee.Transaction) error {
		require.NoError(t, session.MergeToken(first.GetToken()))
		_, err := session.Commit(t.Context(), newIncrement(uuid.Nil, "other"))
		require.ErrorIs(t, err, jubilee.ErrUnsettledCommit)
		return tx.AddWrites(jubilee.PutValue("card", nil))
	})
	require.ErrorIs(t, err, jubilee.ErrUnsettledCommit)
	require.False(t, readItem(t, session, "card").Exists)
}

func TestTokenWithTooManyUnknownCommitsFailsThePost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	for count := 1; count <= token.MaxElementCount; count++ {
		require.ElementsMatch(t, session.GetUnknownCommits(), transferSession(t, cluster, session).GetUnknownCommits())
		// The listed ones are committed, so only the omitted one can fail the post.
		id := generateID(t, cluster)
		if count < token.MaxElementCount {
			id = commitWrites(t, cluster.Client.NewSession(), jubilee.PutValue("other", nil)).ID
		}
		require.NoError(t, session.AddUnknownCommit(id))
	}
	session = transferSession(t, cluster, transferSession(t, cluster, session))
	_, err := session.Commit(t.Context(), newIncrement(uuid.Nil, "card"))
	require.ErrorIs(t, err, jubilee.ErrUnsettledCommit)
	require.ErrorContains(t, err, "could not list")
	commitWrites(t, transferSession(t, cluster, session), jubilee.PutValue("other", nil))
}
