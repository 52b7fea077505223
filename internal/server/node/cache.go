package node

import (
	"cmp"

	"jubilee.example/jubilee/internal/base/memlimit"
)

// MaxDefaultCacheBytes is the size of the caches of a node that has plenty of memory.
const MaxDefaultCacheBytes = 1536 << 20

// CacheSizes holds the sizes of the store's write-back tables, its index cache and the agents' caches.
type CacheSizes struct{ KeyBytes, BlockBytes, AgentBytes int64 }

// GetCacheSizes divides totalBytes among the caches of a storage node. If it is 0, they get half of
// the memory budget, and at most MaxDefaultCacheBytes.
func GetCacheSizes(totalBytes int64) CacheSizes {
	twelfthBytes := cmp.Or(totalBytes, min(memlimit.GetBudgetBytes()/2, MaxDefaultCacheBytes)) / 12
	return CacheSizes{KeyBytes: 9 * twelfthBytes, BlockBytes: twelfthBytes, AgentBytes: 2 * twelfthBytes}
}
