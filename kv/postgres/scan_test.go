package postgres_test

import (
	"log/slog"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

func executeScan(t *testing.T, store kv.Store, request kv.ScanRequest) (kv.ScanResult, error) {
	return wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { store.Scan(0, request, done) })
}

func TestEmptyScanTakesOneCommitUnlessItIsRelaxed(t *testing.T) {
	t.Parallel()
	primary, _, config := startSynchronousPair(t)
	store, cluster := openStore(t, config), topology.NewConfig(1, topology.MinIDRetention, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, nil)
	require.NoError(t, lease.CreateCluster(t.Context(), store, t.TempDir(), cluster, nil))
	guard, request := lease.NewGuardedStore(store, cluster, slog.New(slog.DiscardHandler)), kv.ScanRequest{Start: record.StatusKeyPrefix, End: record.StatusKeyEnd, Limit: 1}
	countCommits := func() int {
		commitCount, err := strconv.Atoi(primary.ExecuteSQL("SELECT sum(('x' || encode(value, 'hex'))::bit(64)::bigint)::text FROM jubilee WHERE shard < 0"))
		require.NoError(t, err)
		return commitCount
	}
	const scanCount = 20
	for expectedCount, isRelaxed := range []bool{true, false} {
		initialCommitCount := countCommits()
		request.IsRelaxed = isRelaxed
		for range scanCount {
			_, err := executeScan(t, guard, request)
			require.NoError(t, err)
		}
		require.Equal(t, expectedCount, (countCommits()-initialCommitCount)/scanCount) // A new connection commits too.
	}
}
