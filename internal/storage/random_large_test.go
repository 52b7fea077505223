package storage

import (
	"testing"

	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv/kvtest"
)

// TestRandomFaultsWithLargeValues lowers the size from which values count as large. Some batches are then
// evaluated beside the Raft loop, entries and chunks travel in fragments, and restarts read placeholders.
// With odd seeds the shards also move.
func TestRandomFaultsWithLargeValues(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const largeValueBytes = 2 << 10
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startClusterWithOptions(t, clusterOptions{seed: seed, nodeCount: 3 + int(seed%2), shardCount: 1 + int(seed/2%2), adjustConfig: func(config *Config) {
			config.LargeValueBytes = largeValueBytes
		}})
		injector, config := newFaultInjector(c), c.newLoadConfig("large/")
		config.KeyCount, config.ClientCount, config.ValueBytes, config.Interval = 6, 3, 2*largeValueBytes, testTick
		injector.injectFaultsDuringLoad(kvtest.StartLoad(config), seed%2 == 1)
	})
}
