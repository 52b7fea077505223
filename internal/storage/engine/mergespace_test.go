package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/space"
	"jubilee.example/jubilee/kv"
)

const (
	testFileBytes   = 4 * targetBlockBytes
	testMarginBytes = 2 * testFileBytes
	testKeyCount    = 600
)

// limitedShard starts with one run of testKeyCount incompressible values with the prefix "m", in about 40 files.
type limitedShard struct {
	*modelShard
	disk *faultfs.Disk
}

func runWithLimitedShard(t *testing.T, test func(*testing.T, limitedShard)) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewDisk(1)
		engine, err := openEngine(disk.GetFS(), func(options *Options) {
			options.PurgeInterval = time.Hour
			options.Space = space.NewAllocator(space.Options{FS: options.FS, Directory: options.Directory, SegmentBytes: testMarginBytes / space.MarginSegmentCount})
		})
		require.NoError(t, err)
		defer engine.Close()
		m := limitedShard{newModelShard(t, engine.OpenShard(1, 0), 1), disk}
		m.setFreeBytes(1 << 30)
		for range 2 {
			m.flushRange("m", testKeyCount, 1, 1<<10)
			require.NoError(t, m.Purge(t.Context()))
		}
		test(t, m)
		require.NoError(t, engine.getFailure())
		m.requireContents(m.Shard)
	})
}

// flushRange writes every stride-th of keyCount keys. A valueBytes of 0 deletes them.
func (m limitedShard) flushRange(prefix string, keyCount, stride, valueBytes int) {
	for index := 0; index < keyCount; index += stride {
		key, written := fmt.Sprintf("%s%04d", prefix, index), kv.Result{}
		if m.version++; valueBytes > 0 {
			written = kv.Result{Version: m.version, Value: make([]byte, valueBytes)}
			_, _ = rand.NewChaCha8([32]byte{byte(m.version), byte(m.version >> 8)}).Read(written.Value)
		}
		m.Apply([]Record{append(NewRecord(key, written.Version, 0), written.Value...)}, fmt.Append(nil, m.version))
		m.model[key] = written
	}
	require.NoError(m.t, m.Flush())
}

func (m limitedShard) setFreeBytes(freeBytes uint64) {
	synctest.Wait()
	m.disk.SetFaults(faultfs.Faults{CapacityBytes: 1 << 40})
	usage, err := m.disk.GetFS().GetDiskUsage("/engine")
	require.NoError(m.t, err)
	m.disk.SetFaults(faultfs.Faults{CapacityBytes: usage.UsedBytes + freeBytes})
}

func TestMergeShortensItsStepsToTheFreeSpace(t *testing.T) {
	runWithLimitedShard(t, func(t *testing.T, m limitedShard) {
		m.setFreeBytes(8 * testFileBytes)
		m.flushRange("m", testKeyCount, 20, 1<<10)
		require.NoError(t, m.Purge(t.Context()))
		m.flushRange("m", testKeyCount, 20, 1<<10)
		time.Sleep(time.Hour)
		require.Len(t, m.getManifest().runs, 1)
	})
}

func TestPostponedMergeKeepsTheFreeSpaceAndRunsOnceItFits(t *testing.T) {
	runWithLimitedShard(t, func(t *testing.T, m limitedShard) {
		m.flushRange("m0", testKeyCount*10, 30, 1<<10) // These keys lie between the existing ones.
		m.setFreeBytes(6 * testFileBytes)
		require.ErrorIs(t, m.Purge(t.Context()), ErrInsufficientSpace)
		other := limitedShard{newModelShard(t, m.engine.OpenShard(2, 0), 1), m.disk}
		for range 2 {
			other.flushRange("a", 1, 1, 100)
		}
		time.Sleep(time.Hour)
		require.Len(t, other.getManifest().runs, 1)
		require.Len(t, m.getManifest().runs, 2)
		require.Greater(t, m.engine.options.Space.MeasureFreeBytes(), int64(5*testFileBytes))
		m.requireContents(m.Shard)

		m.setFreeBytes(1 << 30)
		time.Sleep(2 * maxRetryDelay)
		require.Len(t, m.getManifest().runs, 1)
	})
}

func TestPurgeFreesDeletedValuesBehindNewKeysThatDoNotFit(t *testing.T) {
	for _, stride := range []int{1, 2} {
		runWithLimitedShard(t, func(t *testing.T, m limitedShard) {
			m.flushRange("a", testKeyCount/4, 1, 1<<10)
			m.flushRange("m", testKeyCount, stride, 0)
			m.setFreeBytes(testMarginBytes)
			require.NoError(t, m.Purge(t.Context()))
			require.Len(t, m.getManifest().runs, 1)
		})
	}
}

func TestMergesKeepTheMarginWhileAReaderPinsTheirInputs(t *testing.T) {
	runWithLimitedShard(t, func(t *testing.T, m limitedShard) {
		m.flushRange("m", testKeyCount, 20, 1<<10)
		reader, err := m.NewSnapshotReader()
		require.NoError(t, err)
		m.setFreeBytes(8 * testFileBytes)
		time.Sleep(time.Hour + 10*maxRetryDelay)
		require.Greater(t, m.engine.options.Space.MeasureFreeBytes(), int64(testMarginBytes*3/4))
		reader.Close()
		time.Sleep(2 * maxRetryDelay)
		require.Len(t, m.getManifest().runs, 1)
	})
}

func TestPostponedMergeDoesNotPreventTheMergesOfNewerRuns(t *testing.T) {
	runWithLimitedShard(t, func(t *testing.T, m limitedShard) {
		m.flushRange("a", testKeyCount/3, 1, 1<<10)
		m.setFreeBytes(8 * testFileBytes)
		for range 3 * maxRunCount {
			m.flushRange("z", 1, 1, 200)
			time.Sleep(time.Second)
			require.LessOrEqual(t, len(m.getManifest().runs), maxRunCount)
		}
	})
}

func TestOverwritesDoNotFillTheDiskWhileAMergeIsPostponed(t *testing.T) {
	runWithLimitedShard(t, func(t *testing.T, m limitedShard) {
		m.flushRange("n", testKeyCount/2, 1, 1<<10)
		m.setFreeBytes(8 * testFileBytes)
		for range maxRunCount / 2 {
			m.flushRange("hot", 8, 1, 1<<10)
			time.Sleep(time.Second)
			require.Greater(t, m.engine.options.Space.MeasureFreeBytes(), int64(testMarginBytes))
		}
		require.ErrorIs(t, m.Purge(t.Context()), ErrInsufficientSpace)
	})
}

// The overwritten values take a quarter or a third of the free space, so two runs of them cannot be merged.
func TestLargerOverwritesDoNotFillTheDiskWhileAMergeIsPostponed(t *testing.T) {
	for _, test := range []struct {
		prefix           string
		keyCount, stride int
	}{{"hot", 32, 1}, {"hot", 44, 1}, {"n", testKeyCount / 2, 10}} {
		runWithLimitedShard(t, func(t *testing.T, m limitedShard) {
			m.flushRange("n", testKeyCount/2, 1, 1<<10)
			m.setFreeBytes(8 * testFileBytes)
			for round := range 20 {
				m.flushRange(test.prefix, test.keyCount-round%3, test.stride, 1<<10)
				m.flushRange("m", round+1, 1, 0)
				time.Sleep(time.Second)
				synctest.Wait() // A retry of the postponed merge leaves only the margin, which these flushes exceed.
				require.Greater(t, m.engine.options.Space.MeasureFreeBytes(), int64(testMarginBytes), "%v round %d", test, round)
			}
		})
	}
}

func TestCrashesOfMergesWithLittleSpaceKeepTheContents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := limitedShard{newModelShard(t, nil, 1), faultfs.NewDisk(1)}
		for range 40 {
			engine, err := openEngine(m.disk.GetFS(), func(options *Options) { options.fileBytes = targetBlockBytes })
			require.NoError(t, err)
			m.Shard = engine.OpenShard(1, 0)
			m.requireContents(m.Shard)
			m.writeKeys(100, m.random.IntN(800), 1+m.random.IntN(400))
			require.NoError(t, m.Flush())
			m.setFreeBytes(1 << 30)
			usage, err := m.disk.GetFS().GetDiskUsage("/engine")
			require.NoError(t, err)
			m.disk.SetFaults(faultfs.Faults{CapacityBytes: usage.UsedBytes + m.random.Uint64N(6*targetBlockBytes), FailingOperation: 1 + m.random.IntN(600)})
			_ = m.Purge(t.Context())
			require.NotErrorIs(t, engine.getFailure(), ErrCorrupt)
			require.NoError(t, engine.Close())
			m.disk.SetFaults(faultfs.Faults{})
			require.NoError(t, m.disk.Crash(faultfs.CrashMode(m.random.IntN(int(faultfs.CrashModeCount))), nil))
		}
	})
}

func TestCrashesOfTrimsKeepTheContentsAndTheBaseStates(t *testing.T) {
	m := limitedShard{newModelShard(t, nil, 1), faultfs.NewDisk(1)}
	for range 30 {
		engine, err := openEngine(m.disk.GetFS(), func(options *Options) { options.fileBytes = targetBlockBytes })
		require.NoError(t, err)
		m.Shard = engine.OpenShard(1, 0)
		m.requireContents(m.Shard)
		_ = m.runMerge(t.Context(), func(job *backgroundJob) error { // The permit keeps the merger waiting.
			for range 3 {
				m.writeKeys(60, m.random.IntN(100), 1+m.random.IntN(200))
				require.NoError(t, m.Flush())
			}
			m.disk.SetFaults(faultfs.Faults{FailingOperation: 1 + m.random.IntN(600)})
			return m.trimNewerRuns(job)
		})
		runs := m.getManifest().runs
		for _, run := range runs[:2] {
			require.NotNil(t, run.baseState)
		}
		require.NotErrorIs(t, engine.getFailure(), ErrCorrupt)
		require.NoError(t, engine.Close())
		m.disk.SetFaults(faultfs.Faults{})
		require.NoError(t, m.disk.Crash(faultfs.CrashMode(m.random.IntN(int(faultfs.CrashModeCount))), nil))
	}
}
