package jubilee_test

import (
	"context"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestGeneratedIDIsNotReturnedWithErrNotCommitted(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	write := jubilee.AddCounterWithin("key", "count", 2, 0, 1)
	result, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{write}})
	require.ErrorIs(t, err, jubilee.ErrNotCommitted)
	require.Zero(t, result)
	result, err = session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(_ context.Context, tx *jubilee.Transaction) error {
		return tx.AddWrites(write)
	})
	require.ErrorIs(t, err, jubilee.ErrNotCommitted)
	require.Zero(t, result)
}

func TestUnknownOutcomeHidesTheClassOfANestedCall(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := cluster.Client.NewSession().RunTransaction(ctx, jubilee.TransactionOptions{ID: generateID(t, cluster)}, func(ctx context.Context, _ *jubilee.Transaction) error {
		cancel()
		_, err := cluster.Client.NewSession().Commit(ctx, newIncrement(uuid.Nil, "key"))
		return err
	})
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, jubilee.ErrNotCommitted)
}

func TestInvalidClosureUnderACommittedIDSucceeds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	options := jubilee.TransactionOptions{ID: generateID(t, cluster)}
	putKey := func(key string) error {
		_, err := cluster.Client.NewSession().RunTransaction(t.Context(), options, func(_ context.Context, tx *jubilee.Transaction) error {
			return tx.AddWrites(jubilee.PutValue(key, nil))
		})
		return err
	}
	require.ErrorIs(t, putKey(""), jubilee.ErrInvalidArgument)
	require.NoError(t, putKey("key"))
	require.NoError(t, putKey(""))
}

func TestRefusedRetryOfAnUnknownCommitKeepsItsCause(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	id := commitWithUnknownOutcome(t, cluster, session)
	require.NoError(t, cluster.Client.Close())
	_, err := session.Commit(t.Context(), newIncrement(id, "removal"))
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	require.ErrorIs(t, err, jubilee.ErrClosed)
}

func TestOnlyTheCauseOfAnUnknownOutcomeMatchesOverload(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	client, err := cluster.NewClient(jubilee.Options{MaxInFlight: 1})
	require.NoError(t, err)
	session, id := client.NewSession(), generateID(t, cluster)
	require.NoError(t, session.AddUnknownCommit(id))
	_, err = session.RunReadOnly(t.Context(), func(ctx context.Context, _ *jubilee.Snapshot) error {
		_, err := session.Commit(ctx, newIncrement(id, "removal"))
		return err
	})
	require.NotErrorIs(t, err, jubilee.ErrOverloaded, "an earlier call may have committed the ID")
	require.NotErrorIs(t, err, jubilee.ErrNotCommitted)
	var unknown *jubilee.OutcomeUnknownError
	require.ErrorAs(t, err, &unknown)
	require.ErrorIs(t, unknown.Cause, jubilee.ErrOverloaded)
}

func TestClosureReadsTheCommitsOfItsSession(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	var card jubilee.Item
	runCount := 0
	_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) (err error) {
		if _, err := snapshot.GetItems(ctx, jubilee.SelectKeys("card", "busy")...); err != nil {
			return err
		}
		if runCount++; runCount == 1 {
			commitWrites(t, session, jubilee.PutValue("card", []byte("new")))
		}
		commitWrites(t, session, jubilee.AddCounter("busy", "count", 1)) // It is not read again, so it causes no restart.
		card, err = snapshot.GetItem(ctx, "card")
		return err
	})
	require.NoError(t, err)
	require.Equal(t, "new", string(card.Value))
	require.Equal(t, 2, runCount)
}

func TestClosureFollowsOnlyTheCallsOfItsSessionThatPrecedeItsRead(t *testing.T) {
	t.Parallel()
	client := startCluster(t).Client
	for _, isNested := range []bool{false, true} {
		session, runCount, expectedRunCount := client.NewSession(), 0, 1
		_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
			if _, err := snapshot.GetItem(ctx, "list"); err != nil {
				return err
			}
			if runCount++; runCount == 1 {
				commitWrites(t, client.NewSession(), jubilee.AddCounter("list", "count", 1))
				commitWrites(t, session, jubilee.AddCounter("unrelated", "count", 1))
			}
			if isNested {
				expectedRunCount = 2
				_, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys("list")})
				require.NoError(t, err)
			}
			_, err := snapshot.GetItem(ctx, "list")
			return err
		})
		require.NoError(t, err)
		require.Equal(t, expectedRunCount, runCount)
	}
}

func TestClosureRereadsKeyThatItsSessionHasSeenChange(t *testing.T) {
	t.Parallel()
	client := startCluster(t).Client
	for _, call := range []string{"read", "merge", "closure", "true condition", "failed condition"} {
		session, other, runCount := client.NewSession(), client.NewSession(), 0
		_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
			if _, err := snapshot.GetItem(ctx, "list"); err != nil {
				return err
			}
			if runCount++; runCount == 1 {
				commitWrites(t, other, jubilee.AddCounter("list", "count", 1))
			}
			switch call {
			case "merge":
				require.NoError(t, session.MergeToken(other.GetToken()))
			case "closure":
				_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
					_, err := snapshot.GetItem(ctx, "list")
					return err
				})
				require.NoError(t, err)
			case "true condition":
				_, err := session.Commit(t.Context(), jubilee.CommitRequest{Conditions: []jubilee.Condition{jubilee.RequireKeyExists("list")}, Writes: []jubilee.Write{jubilee.PutValue("card", nil)}})
				require.NoError(t, err)
			case "failed condition":
				_, err := session.Commit(t.Context(), jubilee.CommitRequest{Conditions: []jubilee.Condition{jubilee.RequireFieldExists("list", "carl")}, Writes: []jubilee.Write{jubilee.PutValue("card", nil)}})
				require.ErrorIs(t, err, jubilee.ErrConditionFailed)
			default:
				_, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("list")})
				require.NoError(t, err)
			}
			_, err := snapshot.GetItem(ctx, "list")
			return err
		})
		require.NoError(t, err)
		require.Equal(t, 2, runCount, call)
	}
}

const maxRunCount = 5

func TestPrefetchedFieldFollowsTheReadsOfItsSession(t *testing.T) {
	t.Parallel()
	require.Equal(t, 2, countRunsBesidePolling(t, "other"))
}

func TestRepeatedReadFollowsTheReadsOfItsSessionInEveryRun(t *testing.T) {
	t.Parallel()
	require.Equal(t, maxRunCount+1, countRunsBesidePolling(t, "run"))
}

// countRunsBesidePolling reads firstField, and then a field that the session sees change in each of the first maxRunCount runs.
func countRunsBesidePolling(t *testing.T, firstField string) int {
	client := startCluster(t).Client
	session, runCount := client.NewSession(), 0
	_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		if _, _, err := snapshot.GetField(ctx, "list", firstField); err != nil {
			return err
		}
		if runCount++; runCount <= maxRunCount {
			commitWrites(t, client.NewSession(), jubilee.SetField("list", "other", []byte("constant")), jubilee.SetField("list", "run", []byte{byte(runCount)}))
			_, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("list")})
			require.NoError(t, err)
		}
		value, _, err := snapshot.GetField(ctx, "list", "run")
		if err == nil {
			require.EqualValues(t, min(runCount, maxRunCount), value[0], "a prefetched field follows the session too")
		}
		return err
	})
	require.NoError(t, err)
	return runCount
}
