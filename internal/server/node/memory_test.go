package node

import (
	"log/slog"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// A node with this GOMEMLIMIT and 192 MiB of full caches has 425 MiB resident. A queued reply keeps the values of evicted keys in memory.
func TestLoadsAndRepliesFitBesideFullCachesIn512MiB(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(384 << 20))
	caches := GetCacheSizes(0)
	residentBytes := (425-192)<<20 + int(caches.KeyBytes+caches.BlockBytes+caches.AgentBytes)
	pool := memory.NewPool(memlimit.GetBudgetBytes())
	requestBytes := 2*pool.GetQuota(memory.Loads).GetMaxBytes() + pool.GetQuota(memory.LargeMessages).GetMaxBytes()
	require.LessOrEqual(t, residentBytes+int(requestBytes), 512<<20)
}

func TestDefaultCacheSizeFollowsMemoryBudget(t *testing.T) {
	for budgetMiB, expectedMiB := range map[int64]int64{128: 32, 384: 96, 480: 192, 576: 288, 2048: 1024, 8192: 1536} {
		require.Equal(t, expectedMiB<<20, getDefaultCacheBytes(budgetMiB<<20), "budget of %d MiB", budgetMiB)
	}
}

func TestReplicasTakeTheirMemoryFromTheCachesAndThePool(t *testing.T) {
	const budgetBytes = 384 << 20
	for shardCount, expected := range map[int]struct {
		budgetMiB int64
		isLogged  bool
	}{15: {383, false}, 4000: {212, false}, 8000: {192, true}} {
		var log strings.Builder
		cluster := transporttest.NewCluster(t, 3, shardCount).Config
		config := Config{Cluster: cluster, NodeID: 1, Logger: slog.New(slog.NewTextHandler(&log, nil))}
		pool := divideMemoryBudget(&config, topology.NewPlacement(cluster), budgetBytes)
		require.Equal(t, expected.budgetMiB, pool.GetBudgetBytes()>>20, "shardCount %d", shardCount)
		require.Equal(t, getDefaultCacheBytes(pool.GetBudgetBytes()), config.CacheBytes)
		require.Equal(t, expected.isLogged, strings.Contains(log.String(), "replica_count=8000 budget_mib=384 required_budget_mib=688"), log.String())
	}
}
