//go:build unix

package storage

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// BenchmarkLargeRecords creates large values on three shards at once, under the default election timeout.
// It reports the elections and failed requests that they cause.
func BenchmarkLargeRecords(b *testing.B) {
	const shardCount = 3
	for _, valueBytes := range []int{1 << 20, 20 << 20, kv.MaxValueBytes} {
		b.Run(fmt.Sprintf("MiB=%d", valueBytes>>20), func(b *testing.B) {
			c := startDiskCluster(b, shardCount)
			sumTerms := func() (total uint64) {
				for _, status := range c.getStatus(1).Shards {
					total += status.Term
				}
				return total
			}
			initialTerms, operation := sumTerms(), newCreation(valueBytes)
			var failureCount atomic.Int64
			var writers sync.WaitGroup
			b.SetBytes(int64(shardCount * valueBytes))
			b.ResetTimer()
			for shard := range shardCount {
				writers.Go(func() {
					for index := range b.N {
						creation := kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint(index), Value: operation.Value}
						if !slices.ContainsFunc(testNodeIDs, func(id NodeID) bool {
							_, err := executeOperations(c.getNode(id), shard, creation)
							return err == nil
						}) {
							failureCount.Add(1)
							time.Sleep(time.Second)
						}
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(sumTerms()-initialTerms), "elections")
			b.ReportMetric(float64(failureCount.Load()), "failures")
		})
	}
}

// A value of MaxValueBytes exceeds the chunk size, and the data that the rate allows between two resends.
func TestLargestValueIsRebuilt(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1, func(config *Config) { config.TickInterval = 200 * time.Millisecond })
		operation := newCreation(kv.MaxValueBytes)
		c.executeOnShard(0, operation)
		batchCount := 0
		c.waitUntil("the leader has truncated its log", func() bool {
			batchCount++ // The number of segments that the keys fill depends on how the log writer batches them.
			c.createKeys(0, fmt.Sprintf("key%d/", batchCount), 50)
			return c.getStatus(1).Shards[0].FirstIndex > 2
		})
		c.crashNode(2)
		c.startNode(2, newDisk())
		c.waitUntilVoting(2)
		c.requireEqualReplicas()
		require.NotZero(t, c.getStatus(2).InstalledSnapshotCount)
	})
}
