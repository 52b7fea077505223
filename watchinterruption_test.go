package jubilee_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

const interruptionTimeout = 10 * time.Second

func requireInterruption(t *testing.T, results <-chan watchResult, cause error) {
	t.Helper()
	startedAt := time.Now()
	err := receiveResult(t, results).err
	require.ErrorIs(t, err, jubilee.ErrWatchInterrupted)
	require.ErrorIs(t, err, cause)
	require.Less(t, time.Since(startedAt), interruptionTimeout)
}

func TestWatchIsInterruptedWithinTenSecondsOfACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		results := startWatch(t.Context(), cluster.Client, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
		receiveItem(t, results)
		cluster.SetShardReachable(cluster.GetKeyShard("card"), false)
		requireInterruption(t, results, jubilee.ErrShardUnavailable)
	})
}

func TestWatchIsInterruptedWithinTenSecondsOfAnInvalidation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		accessList, id := findKey(cluster, "acl", 0), generateID(t, cluster, findKey(cluster, "home", 1))
		commitWrites(t, cluster.Client.NewSession(), jubilee.SetField(accessList, "carl", nil))
		request := jubilee.ReadRequest{Keys: jubilee.SelectKeys(accessList), Conditions: []jubilee.Condition{jubilee.RequireFieldExists(accessList, "carl")}}
		results := startWatch(t.Context(), cluster.Client, request)
		receiveItem(t, results)

		cluster.InjectUnknownOutcome(true) // The removal commits, and its writer sends no Resolve.
		_, err := cluster.Client.NewSession().Commit(t.Context(), jubilee.CommitRequest{ID: id, Writes: []jubilee.Write{jubilee.DeleteField(accessList, "carl")}})
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		cluster.SetShardReachable(1, false)
		requireInterruption(t, results, jubilee.ErrShardUnavailable)
		cluster.SetShardReachable(1, true)
		require.ErrorContains(t, requireFinalError(t, results, jubilee.ErrConditionFailed), accessList)
	})
}

func TestWatchIsInterruptedWhileItWaitsForTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).Client
		commitWrites(t, client.NewSession(), jubilee.PutValue("card", make([]byte, 1<<20)))
		var results <-chan watchResult
		for range 120 { // Each costs 129 ms of the rate limit.
			results = startWatch(t.Context(), client, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")})
			receiveItem(t, results)
		}
		version := commitWrites(t, client.NewSession(), jubilee.PutValue("card", nil)).Version
		requireInterruption(t, results, jubilee.ErrOverloaded)
		require.Equal(t, version, receiveItem(t, results).Version)
	})
}

func TestCutOffShardDoesNotDelayTheWatchesOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		accessList, card, healthy := findKey(cluster, "acl", 0), findKey(cluster, "card", 1), findKey(cluster, "other", 2)
		for range 1900 {
			receiveItem(t, startWatch(ctx, cluster.Client, jubilee.ReadRequest{Keys: jubilee.SelectKeys(accessList, card)}))
		}
		results := startWatch(ctx, cluster.Client, jubilee.ReadRequest{Keys: jubilee.SelectKeys(healthy)})
		receiveItem(t, results)
		cluster.SetShardReachable(0, false)
		commitWrites(t, cluster.Client.NewSession(), jubilee.PutValue(card, nil))
		time.Sleep(100 * time.Millisecond)
		commitWrites(t, cluster.Client.NewSession(), jubilee.PutValue(healthy, nil))
		committedAt := time.Now()
		receiveItem(t, results)
		require.Less(t, time.Since(committedAt), 2*time.Second, "without the release of permits, each 256 reads take 500 ms")
	})
}
