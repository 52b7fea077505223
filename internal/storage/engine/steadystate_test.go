package engine

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

var measuresSteadyState = flag.Bool("steady-state", false, "run TestSteadyStateCost, which takes a minute")

// TestSteadyStateCost drives the merger in simulated time with the writes of boards at 750 transactions/s per node, scaled down.
func TestSteadyStateCost(t *testing.T) {
	if !*measuresSteadyState {
		t.Skip("needs -steady-state")
	}
	const shardCount, keyCount, flushInterval = 3, 16_000, 35 * time.Second
	for _, test := range []struct {
		gigabytes     float64
		purgeInterval time.Duration
		hours         int
	}{{15.7, time.Hour, 8}, {15.7, 24 * time.Hour, 24}, {161, time.Hour, 8}, {161, 24 * time.Hour, 72}} {
		synctest.Test(t, func(t *testing.T) {
			var readCount atomic.Int64
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt {
					readCount.Add(1)
				}
				return nil
			}))
			engine, err := openEngine(fs, func(options *Options) {
				options.PurgeInterval, options.fileBytes, options.IndexCacheBytes, options.MaxOpenFiles = test.purgeInterval, 160<<10, 1<<30, 10_000
			})
			require.NoError(t, err)
			defer engine.Close()
			random, version, noise := rand.New(rand.NewPCG(1, 1)), kv.Version(0), make([]byte, 1<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
			drawKey := func() int { return int(keyCount * math.Pow(random.Float64(), 5)) } // Zipf 0.8
			formatKey := func(index int) string { return fmt.Sprintf("dbench/0123456789ab/card/%08x", uint32(index)*clockStride) }
			var appliedBytes int64
			writeKey := func(shard *Shard, index int) {
				length := 100 + random.IntN(400)
				if version++; random.IntN(10) < 3 {
					length = 500 + random.IntN(1500)
				}
				record := append(NewRecord(formatKey(index), version, length), noise[random.IntN(len(noise)-length):][:length]...)
				shard.Apply([]Record{record}, []byte("state"))
				appliedBytes += int64(len(record))
			}
			for number := range uint32(shardCount) {
				shard := engine.OpenShard(number, 1<<30)
				for index := range keyCount {
					writeKey(shard, index)
				}
				require.NoError(t, shard.Purge(t.Context()))
				time.Sleep(test.purgeInterval / shardCount)
			}
			liveBytes, flushCount := engine.GetDiskBytes(), test.hours*int(time.Hour/flushInterval)
			writeCount := int(keyCount * 6300 * flushInterval.Seconds() / (test.gigabytes * 1e9 / 650))
			var initialBytes, diskBytesSum int64
			var missCount, missReadCount int64
			for step := -flushCount / 2; step < flushCount; step++ {
				if step == 0 {
					initialBytes, appliedBytes, diskBytesSum, missCount, missReadCount = engine.writtenBytes.Load(), 0, 0, 0, 0
				}
				for _, shard := range engine.listShards() {
					for range writeCount {
						writeKey(shard, drawKey())
					}
					require.NoError(t, shard.Flush())
					synctest.Wait()
					dropTable(shard)
					set := newLookupSet(formatKey(drawKey()))
					require.NoError(t, shard.Load(set)) // It caches the indexes.
					dropTable(shard)
					before := readCount.Load()
					set = newLookupSet(set.Lookups[0].Key)
					require.NoError(t, shard.Load(set))
					require.GreaterOrEqual(t, len(set.Lookups[0].Record.GetResult().Value), 100)
					missCount, missReadCount = missCount+1, missReadCount+readCount.Load()-before
				}
				diskBytesSum += engine.GetDiskBytes()
				time.Sleep(flushInterval)
			}
			t.Logf("%v GB, purge interval %v: %.2f bytes written per applied byte, %.2f times the live size, %.2f reads per miss", test.gigabytes, test.purgeInterval,
				float64(engine.writtenBytes.Load()-initialBytes)/float64(appliedBytes), float64(diskBytesSum)/float64(flushCount)/float64(liveBytes), float64(missReadCount)/float64(missCount))
		})
	}
}
