package jubilee_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

// putKeys creates prefix followed by each number below count, and returns those keys in order.
func putKeys(t *testing.T, client *jubilee.Client, prefix string, count int) (keys []string) {
	var writes []jubilee.Write
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%05d", prefix, index))
		writes = append(writes, jubilee.PutValue(keys[index], nil))
	}
	for batch := range slices.Chunk(writes, 1000) {
		commitWrites(t, client.NewSession(), batch...)
	}
	return keys
}

// scanKeys returns the sorted keys of a whole scan. It starts a new iteration for each page.
func scanKeys(t *testing.T, client *jubilee.Client, request jubilee.ScanKeysRequest) (keys []string) {
	t.Helper()
	for isLast := false; !isLast; {
		for page, err := range client.ScanKeys(t.Context(), request) {
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Keys), 1000)
			keys, request.After, isLast = append(keys, page.Keys...), page.Cursor, page.IsLast
			break
		}
	}
	return slices.Sorted(slices.Values(keys))
}

func TestScanReturnsEachKeyOfItsPrefixOnce(t *testing.T) {
	for _, shardCount := range []int{2, 7} {
		client := jubileetest.NewCluster(t, jubileetest.Options{ShardCount: shardCount}).Client
		expected := putKeys(t, client, "card/", 2500)
		others := slices.Concat(putKeys(t, client, "acl/", 10), putKeys(t, client, "card", 10), putKeys(t, client, "card.", 10))
		require.Equal(t, expected, scanKeys(t, client, jubilee.ScanKeysRequest{Prefix: "card/"}))
		require.Equal(t, expected[:1], scanKeys(t, client, jubilee.ScanKeysRequest{Prefix: expected[0]}))
		require.Len(t, scanKeys(t, client, jubilee.ScanKeysRequest{}), len(expected)+len(others))
		require.Empty(t, scanKeys(t, client, jubilee.ScanKeysRequest{Prefix: "é"}))
		var union []string
		for index := range 3 {
			union = append(union, scanKeys(t, client, jubilee.ScanKeysRequest{Prefix: "card/", PartitionIndex: index, PartitionCount: 3})...)
		}
		require.Equal(t, expected, slices.Sorted(slices.Values(union)))
	}
}

func TestScanFollowsTheOutcomesOfUnresolvedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		existing := putKeys(t, cluster.Client, "key/", 2)
		time.Sleep(time.Minute) // The versions become bases.
		for index, shouldCommit := range []bool{false, true} {
			id := generateID(t, cluster, findKey(cluster, "home", 0))
			cluster.InjectUnknownOutcome(shouldCommit)
			writes := []jubilee.Write{jubilee.DeleteKey(existing[index]), jubilee.PutValue(findKey(cluster, fmt.Sprint("key/", shouldCommit), 1), nil)}
			_, err := cluster.Client.NewSession().Commit(t.Context(), jubilee.CommitRequest{ID: id, Writes: writes})
			require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		}
		require.Equal(t, []string{existing[0], findKey(cluster, "key/true", 1)}, scanKeys(t, cluster.Client, jubilee.ScanKeysRequest{Prefix: "key/"}))
	})
}

func TestScanReturnsStableKeysOnceWhileOthersChange(t *testing.T) {
	client := startCluster(t).Client
	stableKeys := putKeys(t, client, "key/", 3000)
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	writers.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			key := stableKeys[index*7%len(stableKeys)]
			replacement := []jubilee.Write{jubilee.DeleteKey(key), jubilee.PutValue(key, nil), jubilee.PutValue(key+"+", nil)}
			_, _ = client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: replacement}) // Any outcome is fine.
			aborted := jubilee.CommitRequest{Conditions: []jubilee.Condition{jubilee.RequireKeyExists("absent")}}
			aborted.Writes = []jubilee.Write{jubilee.PutValue(key+"aborted", nil)}
			_, _ = client.NewSession().Commit(ctx, aborted)
		}
	})
	for range 3 {
		keys := scanKeys(t, client, jubilee.ScanKeysRequest{Prefix: "key/"})
		require.Len(t, slices.Compact(slices.Clone(keys)), len(keys))
		require.Equal(t, stableKeys, slices.DeleteFunc(keys, func(key string) bool { return key[len(key)-1] == '+' }))
	}
}

func TestScanResumesAfterAnUnreachableShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		expected, request := putKeys(t, cluster.Client, "key/", 40), jubilee.ScanKeysRequest{Prefix: "key/"}
		cluster.SetShardReachable(2, false)
		var keys []string
		var lastErr error
		for page, err := range cluster.Client.ScanKeys(t.Context(), request) {
			if lastErr = err; err == nil {
				keys, request.After = append(keys, page.Keys...), page.Cursor
			}
		}
		require.ErrorContains(t, lastErr, "no result from shard 2")
		require.NotEmpty(t, keys)
		cluster.SetShardReachable(2, true)
		require.ElementsMatch(t, expected, append(keys, scanKeys(t, cluster.Client, request)...))
	})
}

func TestScanPausesOnlyBesideOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).Client
		putKeys(t, client, "key/", 40)
		measureScan := func() time.Duration {
			startedAt := time.Now()
			scanKeys(t, client, jubilee.ScanKeysRequest{Prefix: "other/"})
			return time.Since(startedAt)
		}
		require.Positive(t, measureScan())
		time.Sleep(2 * time.Second)
		require.Zero(t, measureScan())
	})
}

func TestScanRefusesInvalidRequests(t *testing.T) {
	client, larger := startCluster(t).Client, jubileetest.NewCluster(t, jubileetest.Options{ShardCount: 5}).Client
	getCursor := func(client *jubilee.Client) (cursor jubilee.Cursor) {
		for page, err := range client.ScanKeys(t.Context(), jubilee.ScanKeysRequest{Prefix: "a"}) {
			require.NoError(t, err)
			cursor = page.Cursor
		}
		return cursor
	}
	require.Empty(t, scanKeys(t, client, jubilee.ScanKeysRequest{Prefix: "a", After: getCursor(client)}))
	for _, request := range []jubilee.ScanKeysRequest{
		{Prefix: "\xff"}, {PartitionIndex: 1}, {PartitionIndex: -1, PartitionCount: 2}, {PartitionCount: 1 << 20}, {After: "k"},
		{Prefix: "b", After: getCursor(client)}, {Prefix: "a", After: getCursor(client), PartitionCount: 2}, {Prefix: "a", After: getCursor(larger)},
	} {
		for _, err := range client.ScanKeys(t.Context(), request) {
			require.ErrorIs(t, err, jubilee.ErrInvalidArgument, "%+v", request)
		}
	}
}
