package node

import (
	"cmp"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/config/topology"
)

// MaxDefaultCacheBytes is the size of the caches of a node that has plenty of memory.
const MaxDefaultCacheBytes = 1536 << 20

// requestReserveBytes is the memory for requests in progress. Their largest size and some queues do not shrink with the budget.
// journal/bug-large-requests-exceed-memory.md has the measurements.
const requestReserveBytes = 288 << 20

// CacheSizes holds the sizes of the store's write-back tables, its index cache and the agents' caches.
type CacheSizes struct{ KeyBytes, BlockBytes, AgentBytes int64 }

// GetCacheSizes divides totalBytes among the caches of a storage node. If it is 0, getDefaultCacheBytes applies.
func GetCacheSizes(totalBytes int64) CacheSizes {
	twelfthBytes := cmp.Or(totalBytes, getDefaultCacheBytes(memlimit.GetBudgetBytes())) / 12
	return CacheSizes{KeyBytes: 9 * twelfthBytes, BlockBytes: twelfthBytes, AgentBytes: 2 * twelfthBytes}
}

// getDefaultCacheBytes returns what requestReserveBytes leaves of budgetBytes, between a quarter and half of it, and at most MaxDefaultCacheBytes.
func getDefaultCacheBytes(budgetBytes int64) int64 {
	return min(max(budgetBytes-requestReserveBytes, budgetBytes/4), budgetBytes/2, MaxDefaultCacheBytes)
}

// replicaStateBytes is the memory of one replica that no cache or queue counts, including a third of an agent.
// journal/bug-log-tails-exceed-memory.md has the measurements.
const replicaStateBytes = 44 << 10

// divideMemoryBudget subtracts the state of the node's replicas from budgetBytes. It returns the pool for the remainder,
// and gives config.CacheBytes its default. A node that holds fewer than an even share of the replicas expects that share.
func divideMemoryBudget(config *Config, placement *topology.Placement, budgetBytes int64) *memory.Pool {
	if config.External.Store != nil {
		return memory.NewPool(budgetBytes)
	}
	evenCount := placement.GetShardCount() * topology.GetReplicaCount(placement.GetTable()) / len(placement.GetNodes())
	replicaCount := int64(max(len(placement.GetShards(config.NodeID)), evenCount))
	stateBytes := replicaCount * replicaStateBytes
	if stateBytes > budgetBytes/2 {
		config.Logger.Error("the memory budget is too small for the replicas of this node, which may refuse calls or exceed it; add memory or nodes",
			"replica_count", replicaCount, "budget_mib", budgetBytes>>20, "required_budget_mib", 2*stateBytes>>20+1)
	}
	budgetBytes -= min(stateBytes, budgetBytes/2)
	config.CacheBytes = cmp.Or(config.CacheBytes, getDefaultCacheBytes(budgetBytes))
	return memory.NewPool(budgetBytes)
}
