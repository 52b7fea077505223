package jubilee_test

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv/memory"
)

type watchResult struct {
	items []jubilee.Item
	err   error
}

// startWatch returns the results of a watch. The channel is closed when that ends.
func startWatch(ctx context.Context, client *jubilee.Client, request jubilee.ReadRequest) <-chan watchResult {
	return startSessionWatch(ctx, client.NewSession(), request)
}

func startSessionWatch(ctx context.Context, session *jubilee.Session, request jubilee.ReadRequest) <-chan watchResult {
	results := make(chan watchResult, 100)
	go func() {
		defer close(results)
		for result, err := range session.WatchItems(ctx, request) {
			results <- watchResult{result.Items, err}
		}
	}()
	return results
}

func receiveResult(t *testing.T, results <-chan watchResult) (result watchResult) {
	t.Helper()
	select {
	case result = <-results:
	case <-time.After(3 * time.Minute):
		t.Fatal("the watch has no result after 3 minutes")
	}
	return result
}

func receiveItem(t *testing.T, results <-chan watchResult) jubilee.Item {
	t.Helper()
	result := receiveResult(t, results)
	require.NoError(t, result.err)
	return result.items[0]
}

func requireFinalError(t *testing.T, results <-chan watchResult, expected error) error {
	t.Helper()
	result := receiveResult(t, results)
	require.ErrorIs(t, result.err, expected)
	require.Empty(t, result.items)
	require.Zero(t, receiveResult(t, results))
	return result.err
}

func TestWatchYieldsEachChangeOfItsSelection(t *testing.T) {
	for name, read := range map[string]jubilee.KeyRead{
		"fields": {Key: "list", Fields: []string{"b"}},
		"page":   {Key: "list", FieldRange: &jubilee.FieldRange{StartAfter: "a"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := startCluster(t).Client
				session := client.NewSession()
				results := startWatch(t.Context(), client, jubilee.ReadRequest{Keys: []jubilee.KeyRead{read}})
				require.False(t, receiveItem(t, results).Exists)
				commitWrites(t, session, jubilee.SetField("list", "a", []byte("1")))
				require.True(t, receiveItem(t, results).Exists)

				commitWrites(t, session, jubilee.SetField("list", "a", []byte("2")))
				time.Sleep(2 * time.Minute)
				require.Empty(t, results)

				commitWrites(t, session, jubilee.SetField("list", "b", []byte("3")))
				committedAt := time.Now()
				require.Equal(t, "3", string(receiveItem(t, results).Fields["b"]))
				require.Less(t, time.Since(committedAt), 20*time.Millisecond)
				commitWrites(t, session, jubilee.AddCounter("list", "b", 4))
				require.EqualValues(t, 4, receiveItem(t, results).Counters["b"])
				commitWrites(t, session, jubilee.DeleteKey("list"))
				require.False(t, receiveItem(t, results).Exists)
			})
		})
	}
}

func TestWatchOfRemovedContractorEndsWithoutTheCard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		manager, accessList, card := cluster.Client.NewSession(), findKey(cluster, "acl", 0), findKey(cluster, "card", 1)
		for range 50 {
			commitWrites(t, manager, jubilee.SetField(accessList, "carl", nil), jubilee.PutValue(card, []byte("public")))
			results := startWatch(t.Context(), cluster.Client, jubilee.ReadRequest{
				Keys: jubilee.SelectKeys(card), Conditions: []jubilee.Condition{jubilee.RequireFieldExists(accessList, "carl")},
			})
			require.Equal(t, "public", string(receiveItem(t, results).Value))
			commitWrites(t, manager, jubilee.DeleteField(accessList, "carl"))
			commitWrites(t, manager, jubilee.PutValue(card, []byte("confidential")))
			require.ErrorContains(t, requireFinalError(t, results, jubilee.ErrConditionFailed), accessList)
		}
	})
}

func TestWatchReportsACutOffShardAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		results := startWatch(t.Context(), cluster.Client, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
		receiveItem(t, results)
		cluster.SetShardReachable(cluster.GetKeyShard("card"), false)
		err := receiveResult(t, results).err
		require.ErrorIs(t, err, jubilee.ErrWatchInterrupted)
		require.ErrorIs(t, err, jubilee.ErrShardUnavailable)
		cluster.SetShardReachable(cluster.GetKeyShard("card"), true)
		require.False(t, receiveItem(t, results).Exists)
		commitWrites(t, cluster.Client.NewSession(), jubilee.PutValue("card", nil))
		require.True(t, receiveItem(t, results).Exists)
	})
}

func TestWatchRepeatsARefusedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		client, err := cluster.NewClient(jubilee.Options{MaxInFlight: 1})
		require.NoError(t, err)
		defer client.Close()
		var results <-chan watchResult
		_, err = client.NewSession().RunReadOnly(t.Context(), func(context.Context, *jubilee.Snapshot) error {
			results = startWatch(t.Context(), client, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
			time.Sleep(time.Second)
			require.Empty(t, results)
			return nil
		})
		require.NoError(t, err)
		receiveItem(t, results)
	})
}

func TestSlowWatcherGetsOnlyTheLatestState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).Client
		next, stop := iter.Pull2(client.NewSession().WatchItems(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")}))
		defer stop()
		for round := range 3 {
			result, err, _ := next()
			require.NoError(t, err)
			require.EqualValues(t, 100*round, result.Items[0].Counters["views"])
			for range 100 {
				commitWrites(t, client.NewSession(), jubilee.AddCounter("card", "views", 1))
			}
		}
	})
}

func TestWatchEndsWithItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		client, request := cluster.Client, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")}
		invalid := startWatch(t.Context(), client, jubilee.ReadRequest{Keys: jubilee.SelectKeys("")})
		require.ErrorContains(t, requireFinalError(t, invalid, jubilee.ErrInvalidArgument), "key")
		invalid = startWatch(t.Context(), client, jubilee.ReadRequest{Keys: request.Keys, ReserveFor: generateID(t, cluster)})
		require.ErrorContains(t, requireFinalError(t, invalid, jubilee.ErrInvalidArgument), "ReserveFor")

		expired, closed := startWatch(newFaultContext(t), client, request), startWatch(t.Context(), client, request)
		receiveItem(t, expired)
		receiveItem(t, closed)
		require.NotErrorIs(t, requireFinalError(t, expired, context.DeadlineExceeded), jubilee.ErrWatchInterrupted)
		require.NoError(t, client.Close())
		require.NotErrorIs(t, requireFinalError(t, closed, jubilee.ErrClosed), jubilee.ErrWatchInterrupted)
	})
}

func TestWatchAboveTheLimitOfAShardIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, read := startCluster(t).Client, jubilee.KeyRead{Key: "list"}
		for index := range 1000 {
			read.Fields = append(read.Fields, fmt.Sprintf("%0250d", index))
		}
		var err error
		for count := 0; count < 200 && err == nil; count++ {
			err = receiveResult(t, startWatch(t.Context(), client, jubilee.ReadRequest{Keys: []jubilee.KeyRead{read}})).err
		}
		require.ErrorIs(t, err, jubilee.ErrOverloaded)
		require.ErrorContains(t, err, `refused key "list": its watches have reached their memory limit`)
	})
}

func startUnfinalizedCluster(t *testing.T) *jubilee.Client {
	agents := agenthost.NewInProcess(agenthost.Config{Store: memory.NewStore(1), ShardCount: 1, IDRetention: time.Minute})
	t.Cleanup(agents.Close)
	handle, err := writerhost.NewHandle(writerhost.Cluster{
		ShardCount: 1, VersionGate: &version.Gate{}, Tokens: token.NewCodec([]byte("secret"), "cluster"),
		Connect: func(receiver router.Receiver) (router.Router, error) { return agents.Connect(receiver), nil },
	}, writerhost.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { handle.Close() })
	return (*jubilee.Client)(handle)
}

func TestWatchRequiresAFinalizedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle := (*writerhost.Handle)(startUnfinalizedCluster(t))
		results := startWatch(t.Context(), (*jubilee.Client)(handle), jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
		require.ErrorContains(t, requireFinalError(t, results, jubilee.ErrInvalidArgument), "upgrade finalize")

		results = startWatch(t.Context(), (*jubilee.Client)(handle), jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
		time.Sleep(250 * time.Millisecond)
		handle.GetHost().GetVersionGate().RaiseVersion(version.Current)
		receiveItem(t, results)
	})
}

func TestOpenWatchNotifiesInsteadOfWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startCluster(t).Client.NewSession()
		var isNotified atomic.Bool
		watch := session.OpenWatch(jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")}, func() { isNotified.Store(true) })
		pollSnapshot := func() *jubilee.ReadResult {
			isNotified.Store(false)
			result, err := watch.PollSnapshot(t.Context())
			require.NoError(t, err)
			return result
		}
		require.False(t, pollSnapshot().Items[0].Exists)
		require.Nil(t, pollSnapshot())
		time.Sleep(time.Minute)
		require.False(t, isNotified.Load())

		commitWrites(t, session, jubilee.PutValue("card", []byte("new")))
		time.Sleep(time.Second)
		require.True(t, isNotified.Load())
		require.Equal(t, "new", string(pollSnapshot().Items[0].Value))

		watch.Close()
		watch.Close()
		_, err := watch.PollSnapshot(t.Context())
		require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
	})
}
