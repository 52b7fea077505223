package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

// observedFS counts the reads of files.
type observedFS struct {
	vfs.FS
	readCount, prefetchCount atomic.Int64
	// onRead, if set, may fail a read.
	onRead func() error
}

type observedFile struct {
	vfs.File
	fs *observedFS
}

func (f *observedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return observedFile{file, f}, err
}

func (f observedFile) Prefetch(int64, int64) error {
	f.fs.prefetchCount.Add(1)
	return nil
}

func (f observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.readCount.Add(1); f.fs.onRead != nil {
		if err := f.fs.onRead(); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(buffer, offset)
}

const uncachedKeyCount, uncachedRunCount = 600, 30

func formatUncachedKey(index int) string { return fmt.Sprintf("k%03d", index) }

// openUncachedShard returns a shard that holds its keys only in overlapping runs, and that merges none. Its indexes are cached.
func openUncachedShard(t *testing.T) (*Shard, *observedFS) {
	fs := &observedFS{FS: vfs.NewMem()}
	engine, err := openEngine(fs)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	engine.mergePermit <- struct{}{}
	shard := engine.OpenShard(1, 0)
	for run := range uncachedRunCount {
		for index := run; index < uncachedKeyCount; index += uncachedRunCount {
			value := make([]byte, 2500)
			shard.Apply([]Record{append(NewRecord(formatUncachedKey(index), kv.Version(index+1), len(value)), value...)}, []byte("state"))
		}
		require.NoError(t, shard.Flush())
	}
	dropTable(shard)
	_, err = shard.Scan(kv.ScanRequest{Limit: uncachedKeyCount})
	require.NoError(t, err)
	fs.readCount.Store(0)
	fs.prefetchCount.Store(0)
	return shard, fs
}

func listUncachedKeys(suffix string) *LookupSet {
	set := &LookupSet{}
	for index := range uncachedKeyCount {
		set.AddKey(formatUncachedKey(index) + suffix)
	}
	return set
}

func TestLoadReadsOneBlockPerKeyAndStartsAllReadsFirst(t *testing.T) {
	shard, fs := openUncachedShard(t)
	fs.onRead = func() error {
		require.EqualValues(t, uncachedKeyCount, fs.prefetchCount.Load())
		return nil
	}
	set := listUncachedKeys("")
	require.NoError(t, shard.Load(set))
	for index, lookup := range set.Lookups {
		require.EqualValues(t, index+1, lookup.Record.GetVersion())
	}
	require.Len(t, shard.engine.handles.handles, shard.engine.options.MaxOpenFiles)
	require.InEpsilon(t, uncachedKeyCount, fs.readCount.Load(), 0.02)
}

func TestLoadOfAbsentKeysReadsNoBlock(t *testing.T) {
	shard, fs := openUncachedShard(t)
	set := listUncachedKeys("-absent")
	require.NoError(t, shard.Load(set))
	for _, lookup := range set.Lookups {
		require.Zero(t, lookup.Record.GetVersion())
	}
	require.Less(t, fs.readCount.Load(), int64(uncachedKeyCount/50))
}

func TestLoadReturnsTheErrorOfARead(t *testing.T) {
	shard, fs := openUncachedShard(t)
	expected := errors.New("injected read error")
	fs.onRead = func() error { return map[int64]error{10: expected}[fs.readCount.Load()] }
	require.ErrorIs(t, shard.Load(listUncachedKeys("")), expected)
}

func TestLoadDoesNotCacheARecordThatAFlushHasReplaced(t *testing.T) {
	shard, _ := openUncachedShard(t)
	shard.SetLimits(TableLimits{1 << 20, 1 << 20, 1 << 20}, 0)
	key := formatUncachedKey(0)
	load := shard.StartLoad(newLookupSet(key), nil)
	shard.Apply([]Record{NewRecord(key, 0, 0)}, []byte("state"))
	require.NoError(t, shard.Flush())
	require.NoError(t, load.Finish())
	for _, set := range []*LookupSet{load.set, newLookupSet(key)} {
		require.NoError(t, shard.Load(set))
		require.Zero(t, set.Lookups[0].Record.GetVersion())
	}
}

func TestScanPassesLeadingDeletionsOnlyOnce(t *testing.T) {
	shard, fs := openUncachedShard(t)
	for index := range uncachedKeyCount - 1 {
		shard.Apply([]Record{NewRecord(formatUncachedKey(index), 0, 0)}, []byte("state"))
	}
	scanFirstKey := func() string {
		require.NoError(t, shard.Flush())
		fs.readCount.Store(0)
		page, err := shard.Scan(kv.ScanRequest{Start: "k", Limit: 1})
		require.NoError(t, err)
		return page.Entries[0].Key
	}
	for range 2 {
		require.Equal(t, formatUncachedKey(uncachedKeyCount-1), scanFirstKey())
	}
	require.EqualValues(t, 1, fs.readCount.Load())
	applyPrivateValue(shard, formatUncachedKey(5), 1)
	require.Equal(t, formatUncachedKey(5), scanFirstKey())
}

func TestFilterHasItsStatedRateOfFalsePositives(t *testing.T) {
	const keyCount = 100_000
	hashes := make([]uint64, 2*keyCount)
	for index := range hashes {
		hashes[index] = hashForFilter(fmt.Sprint(index))
	}
	for bitsPerKey, maxRate := range map[int]float64{newerRunBitsPerKey: 0.0015, oldestRunBitsPerKey: 0.012} {
		filter, counts := newKeyFilter(hashes[:keyCount], bitsPerKey), [2]float64{}
		for index, hash := range hashes {
			if filter.mayContain(hash) {
				counts[index/keyCount]++
			}
		}
		require.EqualValues(t, keyCount, counts[0])
		require.Less(t, counts[1]/keyCount, maxRate)
	}
}

func TestDirectBatchFindsEveryKeyAndDetectsDamage(t *testing.T) {
	engine, err := openEngine(vfs.Default, func(options *Options) {
		options.Directory, options.MaxOpenFiles, options.MinDirectBytes = t.TempDir(), 30, 1
	})
	require.NoError(t, err)
	defer engine.Close()
	m, direct := newModelShard(t, engine.OpenShard(1, 0), 1), NewDirectBatch()
	defer direct.Close()
	m.writeKeys(500, 0, 500)
	require.NoError(t, m.Purge(t.Context()))
	m.writeKeys(100, 0, 500)
	require.NoError(t, m.Flush())
	startLoad := func() Load {
		dropTable(m.Shard)
		defer direct.ReadBlocks()
		return m.StartLoad(newLookupSet(slices.Collect(maps.Keys(m.model))...), direct)
	}
	load := startLoad()
	require.Equal(t, direct != nil, slices.ContainsFunc(load.probes, func(p probe) bool { return p.record != nil }))
	require.NoError(t, load.Finish())
	for _, lookup := range load.set.Lookups {
		require.Equal(t, m.model[lookup.Key], lookup.Record.GetResult())
	}
	file := m.getManifest().runs[0].files[0]
	require.NoError(t, os.WriteFile(engine.getPath(file.getName()), make([]byte, file.getSizeBytes()), 0o600))
	load = startLoad()
	require.ErrorIs(t, load.Finish(), ErrCorrupt)
}

func TestDirectBatchContinuesAfterFalsePositives(t *testing.T) {
	engine, err := openEngine(vfs.Default, func(options *Options) { options.Directory, options.MaxOpenFiles = t.TempDir(), 100 })
	require.NoError(t, err)
	defer engine.Close()
	engine.mergePermit <- struct{}{} // The first purge is due at a random time, and would merge the three runs.
	m, direct := newModelShard(t, engine.OpenShard(1, 0), 1), NewDirectBatch()
	defer direct.Close()
	for range 3 {
		m.writeKeys(100, 0, 300)
		require.NoError(t, m.Flush())
	}
	for file := range new(m.getManifest()).iterateFiles {
		reader, err := file.getSharedReader()
		require.NoError(t, err)
		copy(reader.index.filter, bytes.Repeat([]byte{0xff}, len(reader.index.filter)))
	}
	dropTable(m.Shard)
	load := m.StartLoad(newLookupSet(append(slices.Collect(maps.Keys(m.model)), "a10-absent")...), direct)
	direct.ReadBlocks()
	require.Equal(t, direct == nil, slices.ContainsFunc(load.probes, func(p probe) bool { return p.record == nil && p.reader.tableFile != nil }))
	require.NoError(t, load.Finish())
	for _, lookup := range load.set.Lookups {
		require.Equal(t, m.model[lookup.Key], lookup.Record.GetResult())
	}

	dropTable(m.Shard)
	load = m.StartLoad(newLookupSet("a20-absent"), direct)
	oldest := m.getManifest().runs[2].listFilesFrom("a20-absent")[0]
	engine.indexes.removeIndex(oldest)
	require.NoError(t, os.Truncate(engine.getPath(oldest.getName()), 0))
	direct.ReadBlocks()
	require.ErrorIs(t, load.Finish(), ErrCorrupt)
	require.False(t, m.FindCached(newLookupSet("a20-absent")), "a failed load cached the key as absent")
}

func TestDirectMergeKeepsTheContentsAndDetectsATruncatedFile(t *testing.T) {
	engine, err := openEngine(vfs.Default, func(options *Options) { options.Directory, options.MinDirectBytes = t.TempDir(), 1 })
	require.NoError(t, err)
	defer engine.Close()
	m := newModelShard(t, engine.OpenShard(1, 0), 1)
	for range 3 {
		m.writeKeys(300, 0, 500)
		require.NoError(t, m.Purge(t.Context()))
		dropTable(m.Shard)
		m.requireContents(m.Shard)
	}
	file := m.getManifest().runs[0].files[0]
	require.NoError(t, os.Truncate(engine.getPath(file.getName()), file.getSizeBytes()-1))
	m.writeKeys(300, 0, 500)
	require.ErrorIs(t, m.Purge(t.Context()), ErrCorrupt)
}

func TestNextPageOfAScanDoesNotSeekAgain(t *testing.T) {
	shard, fs := openUncachedShard(t)
	for index, start := 0, ""; index < uncachedKeyCount; index++ {
		page, err := shard.Scan(kv.ScanRequest{Start: start, Limit: 1})
		require.NoError(t, err)
		require.Equal(t, formatUncachedKey(index), page.Entries[0].Key)
		start = page.Entries[0].Key + "\x00"
	}
	require.LessOrEqual(t, fs.readCount.Load(), int64(uncachedKeyCount))
}
