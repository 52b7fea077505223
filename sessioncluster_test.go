package jubilee_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv/memory"
)

func describeNewCluster(t *testing.T, clusterID string) writerhost.Cluster {
	agents := agenthost.NewInProcess(agenthost.Config{Store: memory.NewStore(1), ShardCount: 1, IDRetention: time.Minute})
	t.Cleanup(agents.Close)
	return writerhost.Cluster{
		ShardCount: 1, Tokens: token.NewCodec([]byte("secret"), clusterID),
		Connect: func(receiver router.Receiver) (router.Router, error) { return agents.Connect(receiver), nil },
	}
}

// openSwitchableClient returns a client of cluster, and a function that gives it another configuration.
func openSwitchableClient(t *testing.T, cluster writerhost.Cluster) (*jubilee.Client, func(writerhost.Cluster)) {
	handle, err := writerhost.NewHandle(cluster, writerhost.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { handle.Close() })
	return (*jubilee.Client)(handle), func(next writerhost.Cluster) {
		result := make(chan error)
		handle.StartWatcher(func(_ context.Context, replace func(writerhost.Cluster) error) { result <- replace(next) })
		require.NoError(t, <-result)
	}
}

func TestSessionIsRefusedByAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, original, restored := t.Context(), describeNewCluster(t, "original"), describeNewCluster(t, "restored")
		client, switchCluster := openSwitchableClient(t, original)
		manager, reader := client.NewSession(), client.NewSession()
		unused, err := client.ResumeSession("")
		require.NoError(t, err)
		commitWrites(t, manager, jubilee.DeleteField("acl", "carl"))
		switchCluster(original)
		commitWrites(t, manager, jubilee.PutValue("card", nil))
		readItem(t, reader, "card")

		switchCluster(restored)
		commitWrites(t, unused, jubilee.PutValue("other", nil))
		for _, session := range []*jubilee.Session{manager, reader} {
			post := jubilee.PutValue("card", []byte("confidential"))
			_, commitError := session.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{post}})
			_, closureError := session.RunTransaction(ctx, jubilee.TransactionOptions{}, func(_ context.Context, tx *jubilee.Transaction) error { return tx.AddWrites(post) })
			_, readError := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
			_, readOnlyError := session.RunReadOnly(ctx, func(context.Context, *jubilee.Snapshot) error { return nil })
			_, tokenError := client.ResumeSession(session.GetToken())
			for _, err := range []error{commitError, closureError, readError, readOnlyError, tokenError, session.MergeToken(unused.GetToken())} {
				require.ErrorIs(t, err, jubilee.ErrInvalidToken)
			}
			require.ErrorIs(t, commitError, jubilee.ErrNotCommitted)
		}
		require.False(t, readItem(t, unused, "card").Exists)
	})
}

func TestWatchReportsAnotherClusterAndLeavesItsTimestampBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := describeNewCluster(t, "original")
		client, switchCluster := openSwitchableClient(t, original)
		const advancedTs = 1 << 50
		session, err := client.ResumeSession(jubilee.Token(original.Tokens.Format(advancedTs)))
		require.NoError(t, err)
		commitWrites(t, session, jubilee.PutValue("card", nil))
		results := startSessionWatch(t.Context(), session, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
		require.True(t, receiveItem(t, results).Exists)

		// A call in progress keeps the previous configuration open.
		_, err = client.NewSession().RunReadOnly(t.Context(), func(context.Context, *jubilee.Snapshot) error {
			switchCluster(describeNewCluster(t, "restored"))
			requireInterruption(t, results, jubilee.ErrInvalidToken)
			return nil
		})
		require.NoError(t, err)
		require.False(t, receiveItem(t, results).Exists)
		require.False(t, readItem(t, session, "card").Exists)
		_, err = session.Commit(t.Context(), newIncrement(jubilee.TransactionID{}, "card"))
		require.ErrorIs(t, err, jubilee.ErrInvalidToken)
		require.Less(t, commitWrites(t, client.NewSession(), jubilee.PutValue("card", nil)).Version, jubilee.Version(advancedTs))
		require.True(t, receiveItem(t, results).Exists)
	})
}
