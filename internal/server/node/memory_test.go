package node

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/memory"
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
