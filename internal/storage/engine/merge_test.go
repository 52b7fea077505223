package engine

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/kv"
)

// modelShard applies random writes to a shard and to a map.
type modelShard struct {
	*Shard
	t       *testing.T
	random  *rand.Rand
	model   map[string]kv.Result
	version kv.Version
}

func newModelShard(t *testing.T, shard *Shard, seed uint64) *modelShard {
	return &modelShard{Shard: shard, t: t, random: rand.New(rand.NewPCG(seed, 0)), model: map[string]kv.Result{}}
}

// writeKeys deletes or writes count of the keys from first to first+width. Half of the values are compressible.
func (m *modelShard) writeKeys(count, first, width int) {
	for range count {
		m.version++
		index, written := first+m.random.IntN(width), kv.Result{Version: m.version, Value: bytes.Repeat([]byte{byte(m.version)}, m.random.IntN(600))}
		for offset := range len(written.Value) * (index / 100 % 2) {
			written.Value[offset] = byte(m.random.Uint32())
		}
		if m.random.IntN(4) == 0 {
			written = kv.Result{}
		}
		key := fmt.Sprintf("%c%d", 'a'+index/400, index)
		m.Apply([]Record{append(NewRecord(key, written.Version, 0), written.Value...)}, fmt.Append(nil, m.version))
		m.model[key] = written
	}
}

func (m *modelShard) requireContents(shard *Shard) {
	request := kv.ScanRequest{Limit: len(m.model) + 1}
	page, err := shard.Scan(request)
	require.NoError(m.t, err)
	require.Equal(m.t, scanModel(m.model, request), page)
	set := newLookupSet(slices.Collect(maps.Keys(m.model))...)
	require.NoError(m.t, shard.Load(set))
	for _, lookup := range set.Lookups {
		require.Equal(m.t, m.model[lookup.Key], lookup.Record.GetResult())
	}
}

func TestMergesAndCrashesKeepTheFlushedContents(t *testing.T) {
	for seed := range uint64(3) {
		disk, m := faultfs.NewDisk(seed), newModelShard(t, nil, seed)
		for range 12 {
			engine, err := openEngine(disk.GetFS(), func(options *Options) { options.IndexCacheBytes, options.fileBytes = 1000, targetBlockBytes<<seed/2 })
			require.NoError(t, err)
			m.Shard = engine.OpenShard(1, 8<<10)
			m.requireContents(m.Shard)
			require.LessOrEqual(t, engine.GetIndexBytes(), int64(2000))
			for range m.random.IntN(8) {
				m.writeKeys(m.random.IntN(150), m.random.IntN(800), 1+m.random.IntN(400))
				require.NoError(t, m.Flush())
			}
			disk.SetFaults(faultfs.Faults{FailingOperation: 1 + m.random.IntN(300)})
			for range 2 {
				_ = m.runMerge(t.Context(), []func(*backgroundJob) error{m.mergeAllRuns, m.mergeLargestLevel}[m.random.IntN(2)])
			}
			require.NotErrorIs(t, engine.getFailure(), ErrCorrupt)
			require.NoError(t, engine.Close())
			disk.SetFaults(faultfs.Faults{})
			require.NoError(t, disk.Crash(faultfs.CrashMode(m.random.IntN(int(faultfs.CrashModeCount))), nil))
		}
	}
}

func TestPurgeRewritesOnlyTheFilesThatChanged(t *testing.T) {
	m := newModelShard(t, openTestShard(t, 0), 1)
	m.engine.options.fileBytes /= 2
	m.writeKeys(4000, 0, 4000)
	require.NoError(t, m.Purge(t.Context()))
	before := m.getManifest().runs[0].files
	m.writeKeys(1, 2000, 1)
	require.NoError(t, m.Purge(t.Context()))
	after := m.getManifest().runs[0].files
	require.Greater(t, len(before), 20)
	require.LessOrEqual(t, len(slices.DeleteFunc(slices.Clone(after), func(file *tableFile) bool { return slices.Contains(before, file) })), 3)
	m.requireContents(m.Shard)
}

func TestMergerBoundsTheRunsAndTheSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelShard(t, openTestShard(t, 0), 1)
		m.writeKeys(4000, 0, 1000)
		require.NoError(t, m.Purge(t.Context()))
		purgedBytes := m.engine.GetDiskBytes()
		for step := range 3 * maxRunCount {
			m.writeKeys(1+step/(2*maxRunCount)*30, 0, 1000) // The first runs are too small to be merged for their size.
			require.NoError(t, m.Flush())
			synctest.Wait()
			require.LessOrEqual(t, len(m.getManifest().runs), maxRunCount)
			require.Less(t, m.engine.GetDiskBytes(), purgedBytes*9/4)
		}
		m.requireContents(m.Shard)
	})
}

func TestSnapshotRoundsCarryTheChangesAcrossMerges(t *testing.T) {
	m, receiver := newModelShard(t, openTestShard(t, 0), 1), openTestShard(t, 0)
	m.writeKeys(500, 0, 500)
	reader, err := m.NewSnapshotReader()
	require.NoError(t, err)
	writer := receiver.NewSnapshotWriter(reader.State)
	for round, hasChanges := 0, true; hasChanges; round++ {
		for page := (kv.ScanResult{HasMore: true}); page.HasMore; {
			page, err = reader.ReadPage(20 << 10)
			require.NoError(t, err)
			for _, entry := range page.Entries {
				require.NoError(t, writer.AddEntry([]byte(entry.Key), entry.Version, entry.Value))
			}
			m.writeKeys(40*max(3-round, 0), 0, 500)
			require.NoError(t, m.runMerge(t.Context(), m.mergeAllRuns))
		}
		hasChanges, err = reader.StartNextRound()
		require.NoError(t, err)
		require.Equal(t, round < 3, hasChanges)
		require.NoError(t, receiver.InstallSnapshot(writer))
		writer = receiver.NewIncrementalWriter(reader.State)
	}
	reader.Close()
	require.Equal(t, fmt.Sprint(m.version), string(receiver.getManifest().state))
	m.requireContents(receiver)
	require.NoError(t, m.Purge(t.Context()), "the closed reader pins no file")
}

func TestBackgroundJobsShareOneBudgetOnlyWhileRequestsArrive(t *testing.T) {
	const sliceCount = 100
	for name, test := range map[string]struct {
		hasRequests, isLate bool
		expected            time.Duration
	}{
		"busy": {true, false, 2 * sliceCount * (backgroundTimeDivisor - 1) * minSliceDuration},
		"idle": {false, false, sliceCount * minSliceDuration},
		"late": {true, true, sliceCount * minSliceDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			engine, startTime := &Engine{}, time.Now()
			var jobs sync.WaitGroup
			for range 2 {
				jobs.Go(func() {
					job := engine.startJob(context.Background(), func(*backgroundJob) bool { return test.isLate })
					for range sliceCount {
						if time.Sleep(minSliceDuration); test.hasRequests {
							engine.budget.countRequest()
						}
						_ = job.yieldToRequests()
					}
				})
			}
			jobs.Wait()
			require.InEpsilon(t, test.expected, time.Since(startTime), 0.05, name)
		})
	}
}

func TestFullMergeReleasesTheOldestRunInSteps(t *testing.T) {
	m := newModelShard(t, openTestShard(t, 0), 1)
	m.writeKeys(4000, 0, 4000)
	require.NoError(t, m.Purge(t.Context()))
	first := m.getManifest().runs[0].files[0]
	m.writeKeys(2000, 0, 4400)
	require.NoError(t, m.Flush())
	merge, stepCount := fullMerge{Shard: m.Shard, job: m.engine.startMergeJob(t.Context()), runs: slices.Clone(m.getManifest().runs)}, 0
	for ; merge.runs != nil; stepCount++ {
		isCommitted, err := merge.mergeNextFiles()
		require.NoError(t, err)
		require.True(t, isCommitted)
		require.Zero(t, first.referenceCount.Load())
		m.requireContents(m.Shard)
	}
	require.Greater(t, stepCount, 1)
	require.False(t, new(m.getManifest()).mayHaveObsoleteRecords())
}

func TestPagedScansSeeTheWritesBetweenTheirPages(t *testing.T) {
	m := newModelShard(t, openTestShard(t, 4<<10), 1)
	request := kv.ScanRequest{}
	for step := range 3000 {
		if m.writeKeys(m.random.IntN(10), 0, 40); step%50 == 0 {
			require.NoError(t, m.Flush())
		}
		request.Limit = 1 + m.random.IntN(5)
		page, err := m.Scan(request)
		require.NoError(t, err)
		require.Equal(t, scanModel(m.model, request), page)
		if request.Start = ""; page.HasMore {
			request.Start = page.Entries[len(page.Entries)-1].Key + "\x00"
		}
	}
}

func TestFirstMergeWaitsForTheRecoveryOrItsTimeout(t *testing.T) {
	for _, recoveryDuration := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			engine, err := openEngine(vfs.NewMem(), func(options *Options) {
				options.IsRecovering = func() bool { return time.Since(startTime) < recoveryDuration }
			})
			require.NoError(t, err)
			defer engine.Close()
			m := newModelShard(t, engine.OpenShard(1, 0), 1)
			for range 4 * minMergedRunCount {
				m.writeKeys(10, 0, 100)
				require.NoError(t, m.Flush())
			}
			time.Sleep(min(recoveryDuration, maxRecoveryDelay) - recoveryPollInterval)
			require.Len(t, m.getManifest().runs, 4*minMergedRunCount)
			time.Sleep(2 * recoveryPollInterval)
			require.Len(t, m.getManifest().runs, 1)
		})
	}
}

func TestFlushIfFullWritesNothingOnceAnotherFlushHasMadeRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelShard(t, openTestShard(t, 8<<10), 1)
		synctest.Wait()
		m.writeKeys(100, 0, 1000)
		require.NoError(t, m.FlushIfFull())
		require.Len(t, m.getManifest().runs, 1)

		synctest.Wait() // A background merge flushes too.
		m.writeKeys(1, 0, 1000)
		require.NoError(t, m.FlushIfFull())
		require.Len(t, m.getManifest().runs, 1)
		m.requireContents(m.Shard)
	})
}
