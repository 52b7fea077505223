package jubilee_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/jubileetest"
)

// commitWithUnknownOutcome returns the ID of a commit of session that stays undecided.
func commitWithUnknownOutcome(t *testing.T, cluster *jubileetest.Cluster, session *jubilee.Session) jubilee.TransactionID {
	t.Helper()
	cluster.InjectUnknownOutcome(false)
	result, err := session.Commit(t.Context(), newIncrement(uuid.Nil, "removal"))
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	return result.ID
}

func requirePredecessorAborted(t *testing.T, err error, expected ...jubilee.TransactionID) {
	t.Helper()
	var aborted *jubilee.PredecessorAbortedError
	require.ErrorAs(t, err, &aborted)
	require.ElementsMatch(t, expected, aborted.IDs)
	require.ErrorIs(t, err, jubilee.ErrPredecessorAborted)
	require.ErrorIs(t, err, jubilee.ErrNotCommitted)
}

func TestAbortedPredecessorAbortsTheCallersID(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	removalID, post := commitWithUnknownOutcome(t, cluster, session), newIncrement(generateID(t, cluster), "card")
	_, err := session.Commit(t.Context(), post)
	requirePredecessorAborted(t, err, removalID)
	_, err = session.Commit(t.Context(), post)
	require.ErrorIs(t, err, jubilee.ErrAborted)
	require.False(t, readItem(t, session, "card").Exists)
}

func TestAbortedPredecessorFailsAClosureInProgress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	removalID := commitWithUnknownOutcome(t, cluster, session)
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		_, _ = session.Commit(ctx, newIncrement(uuid.Nil, "other")) // This concurrent call settles the removal.
		return tx.AddWrites(jubilee.PutValue("card", nil))
	})
	requirePredecessorAborted(t, err, removalID)
	require.False(t, readItem(t, session, "card").Exists)
}

func TestReportedAbortDoesNotFailLaterCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	for _, learnAbort := range []func(jubilee.TransactionID){
		session.WaiveUnknownCommit,
		func(id jubilee.TransactionID) {
			_, err := session.Settle(t.Context(), id)
			require.NoError(t, err)
		},
		func(id jubilee.TransactionID) {
			_, err := cluster.Client.NewSession().Settle(t.Context(), id)
			require.NoError(t, err)
			_, err = session.Commit(t.Context(), newIncrement(id, "removal"))
			require.ErrorIs(t, err, jubilee.ErrAborted)
		},
		func(id jubilee.TransactionID) {
			post := newIncrement(uuid.Nil, "card")
			post.AfterTransactionIDs = session.GetUnknownCommits()
			_, err := session.Commit(t.Context(), post)
			var failed *jubilee.ConditionError
			require.ErrorAs(t, err, &failed)
			require.Equal(t, id, failed.AfterID)
		},
	} {
		learnAbort(commitWithUnknownOutcome(t, cluster, session))
		commitWrites(t, session, jubilee.PutValue("other", nil))
	}
}

func TestRetryOfACommittedIDLeavesTheAbortToTheNextCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, committed := cluster.Client.NewSession(), newIncrement(generateID(t, cluster), "other")
	_, err := session.Commit(t.Context(), committed)
	require.NoError(t, err)
	removalID := commitWithUnknownOutcome(t, cluster, session)
	_, err = session.Commit(t.Context(), committed)
	require.NoError(t, err)
	_, err = session.Commit(t.Context(), newIncrement(uuid.Nil, "card"))
	requirePredecessorAborted(t, err, removalID)
}

func TestUnknownCommitMovesToAnotherSession(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, removalID := cluster.Client.NewSession(), commitWithUnknownOutcome(t, cluster, cluster.Client.NewSession())
	require.ErrorIs(t, session.AddUnknownCommit(uuid.Nil), jubilee.ErrInvalidArgument)
	require.NoError(t, session.AddUnknownCommit(removalID))
	_, err := session.Commit(t.Context(), newIncrement(uuid.Nil, "card"))
	requirePredecessorAborted(t, err, removalID)
}

func TestClosureRunsAfterItsPredecessorsAreSettled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, runCount := cluster.Client.NewSession(), 0
	countRun := func(context.Context, *jubilee.Transaction) error {
		runCount++
		return nil
	}
	id := commitWithUnknownOutcome(t, cluster, session)
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, countRun)
	requirePredecessorAborted(t, err, id)

	options := jubilee.TransactionOptions{AfterTransactionIDs: []jubilee.TransactionID{commitWithUnknownOutcome(t, cluster, session)}}
	_, err = cluster.Client.NewSession().RunTransaction(t.Context(), options, countRun)
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	require.Zero(t, runCount)

	options.AfterTransactionIDs[0] = commitWrites(t, cluster.Client.NewSession(), jubilee.PutValue("key", nil)).ID
	_, err = cluster.Client.NewSession().RunTransaction(t.Context(), options, countRun)
	require.NoError(t, err)
	require.Equal(t, 1, runCount)
}

func TestOutOfRangeIDBlocksItsSessionUntilItIsWaived(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		removalID := record.NewID(time.Now().Add(offset).UnixMilli(), 1, 1).UUID()
		_, err := session.Commit(t.Context(), newIncrement(removalID, "removal"))
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		_, err = session.Commit(t.Context(), newIncrement(uuid.Nil, "card"))
		require.ErrorIs(t, err, jubilee.ErrUnsettledCommit)
		require.False(t, readItem(t, session, "card").Exists)
		session.WaiveUnknownCommit(removalID)
		commitWrites(t, session, jubilee.PutValue("other", nil))
	}
}

func TestOneErrorReportsAllAbortedPredecessors(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	for range 20 {
		require.NoError(t, session.AddUnknownCommit(generateID(t, cluster)))
	}
	abortedIDs, post := session.GetUnknownCommits(), newIncrement(uuid.Nil, "card")
	require.NoError(t, session.AddUnknownCommit(commitWrites(t, cluster.Client.NewSession(), jubilee.PutValue("other", nil)).ID))

	post.AfterTransactionIDs = abortedIDs[:1]
	_, err := session.Commit(t.Context(), post)
	require.ErrorIs(t, err, jubilee.ErrConditionFailed, "this error names only the after ID")
	_, err = session.Commit(t.Context(), newIncrement(uuid.Nil, "card"))
	requirePredecessorAborted(t, err, abortedIDs[1:]...)
	require.False(t, readItem(t, session, "card").Exists)
	commitWrites(t, session, jubilee.PutValue("other", nil))
}

func TestCallInProgressListsTheAbortsOfAllReports(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, abortsOwnID := range []bool{false, true} {
		session, options := cluster.Client.NewSession(), jubilee.TransactionOptions{ID: generateID(t, cluster)}
		var removalIDs []jubilee.TransactionID
		_, err := session.RunTransaction(t.Context(), options, func(ctx context.Context, tx *jubilee.Transaction) error {
			for range 2 { // Concurrent calls report one abort each.
				removalIDs = append(removalIDs, commitWithUnknownOutcome(t, cluster, session))
				_, err := session.Commit(ctx, newIncrement(uuid.Nil, "other"))
				require.ErrorIs(t, err, jubilee.ErrPredecessorAborted)
			}
			if abortsOwnID {
				require.NoError(t, session.AddUnknownCommit(options.ID))
				_, err := session.Settle(ctx, options.ID)
				require.NoError(t, err)
			}
			return tx.AddWrites(jubilee.PutValue("card", nil))
		})
		requirePredecessorAborted(t, err, removalIDs...)
		require.False(t, readItem(t, session, "card").Exists)
	}
}

func TestFailedAfterIDAlsoListsTheOtherAbortedPredecessors(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, attachmentID, removalID := cluster.Client.NewSession(), generateID(t, cluster), generateID(t, cluster)
	require.NoError(t, session.AddUnknownCommit(attachmentID))
	require.NoError(t, session.AddUnknownCommit(removalID))
	post := newIncrement(uuid.Nil, "card")
	post.AfterTransactionIDs = []jubilee.TransactionID{attachmentID}
	_, err := session.Commit(t.Context(), post)
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	requirePredecessorAborted(t, err, removalID)
}

// postWithUnknownOutcome runs a closure that overlaps the report of an aborted removal, and cannot abort its own ID.
func postWithUnknownOutcome(t *testing.T, cluster *jubileetest.Cluster, session *jubilee.Session, cancelDelay time.Duration) (removalID, postID jubilee.TransactionID) {
	t.Helper()
	postID = generateID(t, cluster, "card")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := session.RunTransaction(ctx, jubilee.TransactionOptions{ID: postID}, func(ctx context.Context, tx *jubilee.Transaction) error {
		removalID = commitWithUnknownOutcome(t, cluster, session)
		_, err := session.Commit(ctx, newIncrement(uuid.Nil, "other"))
		requirePredecessorAborted(t, err, removalID)
		cluster.SetShardReachable(cluster.GetKeyShard("card"), false)
		time.AfterFunc(cancelDelay, cancel)
		return tx.AddWrites(jubilee.PutValue("card", nil))
	})
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	cluster.SetShardReachable(cluster.GetKeyShard("card"), true)
	return removalID, postID
}

func TestRetryFailsForAnAbortThatItsFirstCallCouldNotReport(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, cancelDelay := range []time.Duration{0, 100 * time.Millisecond} {
		session := cluster.Client.NewSession()
		removalID, postID := postWithUnknownOutcome(t, cluster, session, cancelDelay)
		_, err := session.Commit(t.Context(), newIncrement(postID, "card"))
		requirePredecessorAborted(t, err, removalID)
		require.False(t, readItem(t, session, "card").Exists)
	}
}

func TestRetryOfAnIDThatAnotherCommitHasSettledNamesItsAbortedPredecessor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	removalID, postID := postWithUnknownOutcome(t, cluster, session, 0)
	_, err := session.Commit(t.Context(), newIncrement(uuid.Nil, "other"))
	requirePredecessorAborted(t, err, postID)
	_, err = session.Commit(t.Context(), newIncrement(postID, "card"))
	require.ErrorIs(t, err, jubilee.ErrNotCommitted)
	require.ErrorIs(t, err, jubilee.ErrAborted)
	require.ErrorContains(t, err, removalID.String())
	requirePredecessorAborted(t, err, removalID)
	commitWrites(t, session, jubilee.PutValue("other", nil))
}

func TestCallAfterAReportAlsoSettlesTheOtherPredecessors(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, removalIDs := cluster.Client.NewSession(), []jubilee.TransactionID{generateID(t, cluster), generateID(t, cluster)}
	expiredID := record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 1).UUID()
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		for _, id := range []jubilee.TransactionID{expiredID, removalIDs[0], removalIDs[1]} {
			require.NoError(t, session.AddUnknownCommit(id))
		}
		_, err := session.Settle(ctx, removalIDs[0])
		require.NoError(t, err)
		return tx.AddWrites(jubilee.PutValue("card", nil))
	})
	requirePredecessorAborted(t, err, removalIDs...)
	require.Equal(t, []jubilee.TransactionID{expiredID}, session.GetUnknownCommits())
}

func TestUnreachablePredecessorDoesNotHideAReportedAbort(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, removalID, unreachableID := cluster.Client.NewSession(), generateID(t, cluster), generateID(t, cluster, "card")
	postID := generateID(t, cluster)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := session.RunTransaction(ctx, jubilee.TransactionOptions{ID: postID}, func(ctx context.Context, tx *jubilee.Transaction) error {
		require.NoError(t, session.AddUnknownCommit(removalID))
		_, err := session.Settle(ctx, removalID)
		require.NoError(t, err)
		require.NoError(t, session.AddUnknownCommit(unreachableID))
		cluster.SetShardReachable(cluster.GetKeyShard("card"), false)
		time.AfterFunc(100*time.Millisecond, cancel)
		return tx.AddWrites(jubilee.PutValue("card", nil))
	})
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	cluster.SetShardReachable(cluster.GetKeyShard("card"), true)
	_, err = session.Commit(t.Context(), newIncrement(postID, "card"))
	requirePredecessorAborted(t, err, removalID, unreachableID)
}

func TestExpiredAfterIDAlsoListsTheAbortedPredecessors(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, post := cluster.Client.NewSession(), newIncrement(uuid.Nil, "card")
	removalID := commitWithUnknownOutcome(t, cluster, session)
	post.AfterTransactionIDs = []jubilee.TransactionID{record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 1).UUID()}
	_, err := session.Commit(t.Context(), post)
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	requirePredecessorAborted(t, err, removalID)
}

func TestCommitThatWaitsForItsShardFailsAfterAReportedAbort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		session, accessList, card := cluster.Client.NewSession(), findKey(cluster, "acl", 0), findKey(cluster, "card", 1)
		id := generateID(t, cluster, accessList)
		cluster.SetShardReachable(1, false)
		postResult := make(chan error)
		go func() {
			_, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(card, nil)}})
			postResult <- err
		}()
		time.Sleep(faultTimeout)
		cluster.InjectUnknownOutcome(false)
		_, err := session.Commit(t.Context(), jubilee.CommitRequest{ID: id, Writes: []jubilee.Write{jubilee.DeleteField(accessList, "carl")}})
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		outcome, err := session.Settle(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, jubilee.OutcomeAborted, outcome.Outcome)
		cluster.SetShardReachable(1, true)
		require.ErrorIs(t, <-postResult, jubilee.ErrPredecessorAborted)
	})
}
