package node

import (
	"cmp"

	"jubilee.example/jubilee/internal/base/memlimit"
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
