//go:build unix

package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

// startDiskCluster starts three nodes with default settings on the real file system.
func startDiskCluster(b *testing.B, shardCount int, adjustments ...func(*Config)) *cluster {
	directory := b.TempDir()
	return startClusterWithOptions(b, clusterOptions{shardCount: shardCount, adjustConfig: func(config *Config) {
		useRealFiles(config, filepath.Join(directory, fmt.Sprint(rand.Uint64()))) // Each start has an empty directory.
		config.Network = directNetwork{config.Network.(*process)}
		for _, adjust := range adjustments {
			adjust(config)
		}
	}})
}

// directNetwork omits the copy and the checks of each frame, which a benchmark would measure.
type directNetwork struct{ *process }

func (n directNetwork) Send(to NodeID, data []byte) {
	if n.network.frameCount.Add(1); !n.network.isIsolated(n.id) && !n.network.isIsolated(to) {
		n.network.receive(sentMessage{link: link{n.id, to}, data: data})
	}
}

// newCreation returns a CAS that creates a random key of 40 bytes with a random value.
func newCreation(valueBytes int) kv.Operation {
	const keyBytes = 40
	data := make([]byte, 0, keyBytes+valueBytes+8)
	for len(data) < keyBytes+valueBytes {
		data = binary.LittleEndian.AppendUint64(data, rand.Uint64())
	}
	return kv.Operation{Kind: kv.CompareAndSwap, Key: string(data[:keyBytes]), Value: data[keyBytes:][:valueBytes]}
}

// BenchmarkSubmit measures the three kinds of batch that shard agents submit, in a closed loop.
func BenchmarkSubmit(b *testing.B) {
	const shardCount = 15
	get := kv.Operation{Kind: kv.Get, Key: "owner"}
	for name, newOperations := range map[string]func() []kv.Operation{
		"relaxed": func() []kv.Operation { return []kv.Operation{{Kind: kv.GetRelaxed, Key: "owner"}} },
		"get":     func() []kv.Operation { return []kv.Operation{get} },
		"cas": func() []kv.Operation {
			return []kv.Operation{newCreation(304), newCreation(304), newCreation(304), newCreation(304), get}
		},
	} {
		for suffix, clientCount := range map[string]int{"/idle": 1, "/busy": 240} {
			b.Run(name+suffix, func(b *testing.B) {
				c := startDiskCluster(b, shardCount)
				var startedCount atomic.Int64
				c.network.frameCount.Store(0)
				latencies := make([]time.Duration, b.N)
				var clients sync.WaitGroup
				b.ResetTimer()
				for client := range clientCount {
					clients.Go(func() {
						shard := client % shardCount
						for index := startedCount.Add(1) - 1; index < int64(b.N); index = startedCount.Add(1) - 1 {
							start := time.Now()
							results, err := executeOperations(c.getNode(c.replicas[shard][0]), shard, newOperations()...)
							if latencies[index] = time.Since(start); err != nil || results[0].Mismatch {
								b.Errorf("batch on shard %d has a mismatch or error %v", shard, err)
								return
							}
						}
					})
				}
				clients.Wait()
				b.StopTimer()
				reportLatencies(b, latencies)
				b.ReportMetric(float64(c.network.frameCount.Load())/float64(b.N), "frames/op")
			})
		}
	}
}

// BenchmarkSlowDisk measures writes on three shards while each sync of node 1 takes longer. That node
// leads one shard and follows the other two.
func BenchmarkSlowDisk(b *testing.B) {
	for _, syncDelay := range []time.Duration{0, 50 * time.Millisecond} {
		b.Run(syncDelay.String(), func(b *testing.B) {
			c := startDiskCluster(b, 3, func(config *Config) {
				if config.LogSegmentBytes, config.LogRetentionBytes = 1<<20, 8<<20; config.NodeID != 1 {
					return
				}
				config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
						time.Sleep(syncDelay)
					}
					return nil
				}))
			})
			var latencies []time.Duration
			for index := 0; b.Loop(); index++ {
				start := time.Now()
				_, err := executeOperations(c.getNode(c.ids[index%3]), index%3, newCreation(4<<10))
				require.NoError(b, err)
				latencies = append(latencies, time.Since(start))
			}
			reportLatencies(b, latencies)
		})
	}
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkFailover measures the time from the loss of a leader to the next acknowledged write.
func BenchmarkFailover(b *testing.B) {
	c := startDiskCluster(b, 1)
	var worst time.Duration
	for b.Loop() {
		start := time.Now()
		c.isolateNode(1)
		c.createKeys(0, "key", 1)
		worst = max(worst, time.Since(start))
		b.StopTimer()
		c.reconnectNode(1)
		c.waitUntil("node 1 follows", func() bool { return c.getStatus(1).Shards[0].Role == RoleFollower })
		c.waitUntilBalanced()
		b.StartTimer()
	}
	b.ReportMetric(float64(worst.Milliseconds()), "max-ms")
}

// BenchmarkRebuild measures the rebuild of one replica with b.N MiB of incompressible data.
func BenchmarkRebuild(b *testing.B) {
	c := startDiskCluster(b, 1)
	for range b.N {
		operations := make([]kv.Operation, 1<<10)
		for index := range operations {
			operations[index] = newCreation(1<<10 - 40)
		}
		c.waitUntil("a node serves the batch", func() bool {
			return slices.ContainsFunc(testNodeIDs, func(id NodeID) bool {
				_, err := executeOperations(c.getNode(id), 0, operations...)
				return err == nil
			})
		})
	}
	c.closeNode(3)
	b.SetBytes(1 << 20)
	b.ResetTimer()
	c.startNodes(3)
	c.waitUntilVoting(3)
	b.StopTimer()
	b.ReportMetric(float64(c.getStatus(3).InstalledSnapshotCount), "snapshots")
}

// BenchmarkIdle reports the CPU use of one idle node with 15 replicas, excluding the transport.
func BenchmarkIdle(b *testing.B) {
	startDiskCluster(b, 15)
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := getCPUTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(getCPUTime()-start).Seconds()/b.Elapsed().Seconds()/float64(len(testNodeIDs)), "%core/node")
}
