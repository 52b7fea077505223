package jubilee_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/commitfault"
)

func TestSessionSettlesUnknownCommitBeforeItsNextCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for shouldCommit, expected := range map[bool]jubilee.Outcome{true: jubilee.OutcomeCommitted, false: jubilee.OutcomeAborted} {
			cluster := startCluster(t)
			session := cluster.Client.NewSession()
			cluster.InjectUnknownOutcome(shouldCommit)
			_, err := session.Commit(newFaultContext(t), newIncrement(uuid.Nil, "first"))
			var unknown *jubilee.OutcomeUnknownError
			require.ErrorAs(t, err, &unknown)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.NotErrorIs(t, err, jubilee.ErrNotCommitted)
			require.Equal(t, []jubilee.TransactionID{unknown.ID}, session.GetUnknownCommits())

			if !shouldCommit {
				_, err = session.Commit(t.Context(), newIncrement(uuid.Nil, "second"))
				requirePredecessorAborted(t, err, unknown.ID)
			}
			second := commitWrites(t, session, jubilee.PutValue("second", nil))
			require.Empty(t, session.GetUnknownCommits())
			first, err := cluster.Client.NewSession().GetOutcome(t.Context(), unknown.ID)
			require.NoError(t, err)
			require.Equal(t, expected, first.Outcome)
			require.Less(t, first.Version, second.Version)
			require.Equal(t, shouldCommit, readItem(t, session, "first").Exists)
		}
	})
}

func TestRetryAfterUnknownOutcomeCommitsOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, shouldCommit := range []bool{true, false} {
			cluster := startCluster(t)
			session := cluster.Client.NewSession()
			cluster.InjectUnknownOutcome(shouldCommit)
			result, err := session.Commit(newFaultContext(t), newIncrement(uuid.Nil, "key"))
			require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
			_, err = session.Commit(t.Context(), newIncrement(result.ID, "key"))
			require.NoError(t, err)
			require.EqualValues(t, 1, readItem(t, session, "key").Counters["count"])
			require.Empty(t, session.GetUnknownCommits())
		}
	})
}

func TestCutOffShardAffectsOnlyItsTransactions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cutShard = 2
		cluster := startCluster(t)
		session := cluster.Client.NewSession()
		cutKey, healthyKey := findKey(cluster, "cut", cutShard), findKey(cluster, "healthy", 0)
		id := generateID(t, cluster, cutKey)
		cluster.SetShardReachable(cutShard, false)

		// The status key is on the cut shard, so a version left on healthyKey would block it.
		writes := []jubilee.Write{jubilee.PutValue(cutKey, nil), jubilee.PutValue(healthyKey, nil)}
		_, err := session.Commit(newFaultContext(t), jubilee.CommitRequest{Writes: writes})
		var shardError *jubilee.ShardError
		require.ErrorAs(t, err, &shardError)
		require.Equal(t, cutShard, shardError.Shard)
		require.ErrorIs(t, err, jubilee.ErrNotCommitted)
		require.False(t, readItem(t, session, healthyKey).Exists)
		commitWrites(t, session, jubilee.PutValue(healthyKey, nil))

		_, err = session.Commit(newFaultContext(t), jubilee.CommitRequest{ID: id, Writes: writes})
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		require.True(t, readItem(t, session, healthyKey).Exists)
		_, err = session.Commit(newFaultContext(t), newIncrement(uuid.Nil, healthyKey))
		var unsettled *jubilee.UnsettledCommitError
		require.ErrorAs(t, err, &unsettled)
		require.Equal(t, id, unsettled.ID)
		session.WaiveUnknownCommit(id)
		commitWrites(t, session, jubilee.DeleteKey(healthyKey))

		cluster.SetShardReachable(cutShard, true)
		_, err = session.Commit(t.Context(), jubilee.CommitRequest{ID: id, Writes: writes})
		require.NoError(t, err)
		require.True(t, readItem(t, session, cutKey).Exists)
	})
}

func TestBlockedKeyNamesTheStatusShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const statusShard = 3
		cluster := startCluster(t)
		key := findKey(cluster, "key", 1)
		request := newIncrement(generateID(t, cluster, findKey(cluster, "home", statusShard)), key)
		cluster.SetShardReachable(statusShard, false)
		ctx := commitfault.AttachFault(newFaultContext(t), commitfault.Fault{AbandonAt: commitfault.AfterSomePrepares, PrepareCount: 1})
		request.Writes = append(request.Writes, jubilee.DeleteKey(findKey(cluster, "unsent", 2)))
		_, err := cluster.Client.NewSession().Commit(ctx, request)
		require.ErrorIs(t, err, commitfault.ErrAbandoned)

		var shardError *jubilee.ShardError
		require.Eventually(t, func() bool { // The Prepare may still be in flight.
			_, err = cluster.Client.NewSession().Read(newFaultContext(t), jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
			return err != nil
		}, time.Minute, time.Millisecond)
		require.ErrorAs(t, err, &shardError)
		require.Equal(t, &jubilee.ShardError{Shard: statusShard, BlockedKey: key}, shardError)

		cluster.SetShardReachable(1, false)
		time.AfterFunc(faultTimeout, func() { cluster.SetShardReachable(1, true) })
		_, err = cluster.Client.NewSession().Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
		require.ErrorAs(t, err, &shardError)
		require.Equal(t, &jubilee.ShardError{Shard: statusShard, BlockedKey: key}, shardError, "the key's own shard was down only briefly")
	})
}

func TestPagesWithoutVersionAreReadableBesideBlockedField(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const statusShard = 3
		cluster := startCluster(t)
		session, key := cluster.Client.NewSession(), findKey(cluster, "list", 1)
		commitWrites(t, session, jubilee.SetField(key, "x", nil), jubilee.SetField(key, "y", nil))
		request := jubilee.CommitRequest{ID: generateID(t, cluster, findKey(cluster, "home", statusShard)), Writes: []jubilee.Write{jubilee.SetField(key, "blocked", nil)}}
		_, err := session.Commit(commitfault.AttachFault(t.Context(), commitfault.Fault{AbandonAt: commitfault.BeforeResolve}), request)
		require.NoError(t, err)
		cluster.SetShardReachable(statusShard, false)

		listNames := func(startAfter string) (names []string, err error) {
			var entry jubilee.Entry
			for entry, err = range session.ScanEntries(t.Context(), key, jubilee.FieldRange{StartAfter: startAfter, Limit: 1}) {
				names = append(names, entry.Name)
			}
			return names, err
		}
		names, err := listNames("blocked")
		require.NoError(t, err)
		require.Equal(t, []string{"x", "y"}, names)
		_, err = listNames("")
		require.ErrorIs(t, err, jubilee.ErrShardUnavailable)

		runCount := 0
		_, err = session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
			for _, startAfter := range []string{"blocked", "x"} {
				if _, err := tx.GetItems(ctx, jubilee.KeyRead{Key: key, FieldRange: &jubilee.FieldRange{StartAfter: startAfter, Limit: 1}}); err != nil {
					return err
				}
			}
			if runCount++; runCount == 1 { // The next run first tries to prefetch the whole item.
				commitWrites(t, cluster.Client.NewSession(), jubilee.SetField(key, "y", []byte("changed")))
			}
			return tx.AddWrites(jubilee.DeleteField(key, "x"))
		})
		require.NoError(t, err)
		require.Equal(t, 2, runCount)
	})
}

func TestAbandonedCommitIsAtomic(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, fault := range []commitfault.Fault{
		{AbandonAt: commitfault.AfterSomePrepares, PrepareCount: 1},
		{AbandonAt: commitfault.AfterAllPrepares},
		{AbandonAt: commitfault.AfterSendingCommit},
		{AbandonAt: commitfault.BeforeResolve},
		{CommitDelay: 20 * time.Millisecond},
	} {
		session, prefix := cluster.Client.NewSession(), fmt.Sprint(fault)
		keys := []string{findKey(cluster, prefix, 0), findKey(cluster, prefix, 1)}
		request := jubilee.CommitRequest{ID: generateID(t, cluster), Writes: []jubilee.Write{jubilee.PutValue(keys[0], nil), jubilee.PutValue(keys[1], nil)}}
		_, commitError := session.Commit(commitfault.AttachFault(t.Context(), fault), request)
		result, err := session.Settle(t.Context(), request.ID)
		require.NoError(t, err)
		isCommitted := result.Outcome == jubilee.OutcomeCommitted
		if fault.AbandonAt == commitfault.Never || fault.AbandonAt == commitfault.BeforeResolve {
			require.NoError(t, commitError)
			require.True(t, isCommitted)
		} else {
			require.ErrorIs(t, commitError, commitfault.ErrAbandoned)
			require.True(t, !isCommitted || fault.AbandonAt == commitfault.AfterSendingCommit)
		}
		for _, key := range keys {
			require.Equal(t, isCommitted, readItem(t, session, key).Exists)
		}
	}
}

func TestCloseEndsCallsInProgress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.SetShardReachable(cluster.GetKeyShard("key"), false)
	time.AfterFunc(10*time.Millisecond, func() { _ = cluster.Client.Close() })
	_, err := cluster.Client.NewSession().Commit(t.Context(), newIncrement(uuid.Nil, "key"))
	require.ErrorIs(t, err, jubilee.ErrClosed)
	require.ErrorIs(t, err, jubilee.ErrNotCommitted)
}

func TestOpenNamesAMissingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	_, err := jubilee.Open(path, jubilee.Options{})
	require.ErrorContains(t, err, path)
}
