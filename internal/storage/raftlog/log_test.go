package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

const (
	testDirectory    = "/log"
	testSegmentBytes = 16 << 10
)

func newOptions(disk *faultfs.Disk) Options {
	return Options{FS: disk.GetFS(), Directory: testDirectory, SegmentBytes: testSegmentBytes, MaxSpareSegments: 2}
}

func openLog(t testing.TB, disk *faultfs.Disk) *Log {
	return openWithOptions(t, newOptions(disk))
}

func openWithOptions(t testing.TB, options Options) *Log {
	log, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

// appendEntries writes and syncs the entries first to last of term 1, one in each frame.
func appendEntries(t testing.TB, log *Log, groupID, first, last uint64, sizeBytes int) {
	for index := first; index <= last; index++ {
		require.NoError(t, log.Write([]Update{{Group: groupID, Entries: []*raftpb.Entry{newEntry(index, 1, sizeBytes)}}}, true))
	}
}

func truncateEntries(t testing.TB, log *Log, groupID, index uint64, mustSync bool) {
	require.NoError(t, log.Write([]Update{{Group: groupID, Truncate: &Position{Index: index, Term: 1}}}, mustSync))
}

func TestRandomUpdatesSurviveReopeningOnRealFiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	options := Options{Directory: t.TempDir(), SegmentBytes: testSegmentBytes}
	expected := model{}
	for range 4 {
		log := openWithOptions(t, options)
		require.Equal(t, expected, readModel(t, log))
		for index := range 100 {
			update := expected.generateUpdate(random)
			expected = expected.withUpdate(update)
			require.NoError(t, log.Write([]Update{update}, index%20 == 0))
		}
		require.Equal(t, expected, readModel(t, log))
		require.NoError(t, log.Close())
	}
}

func TestReadBounds(t *testing.T) {
	log := openLog(t, faultfs.NewDisk(1))
	appendEntries(t, log, 1, 1, 10, 100)
	truncateEntries(t, log, 1, 4, true)
	truncateEntries(t, log, 1, 2, true)
	for index, expected := range map[uint64]error{3: raft.ErrCompacted, 4: nil, 10: nil, 11: raft.ErrUnavailable} {
		_, err := log.GetTerm(1, index)
		require.Equal(t, expected, err, "term of index %d", index)
	}
	for _, test := range []struct {
		low, high, maxBytes uint64
		expectedCount       int
		expectedErr         error
	}{
		{4, 6, math.MaxUint64, 0, raft.ErrCompacted},
		{5, 12, math.MaxUint64, 0, raft.ErrUnavailable},
		{5, 11, math.MaxUint64, 6, nil},
		{5, 11, 250, 2, nil},
		{5, 11, 0, 1, nil},
	} {
		entries, err := log.ReadEntries(1, test.low, test.high, test.maxBytes)
		require.Equal(t, test.expectedErr, err, "%+v", test)
		require.Len(t, entries, test.expectedCount, "%+v", test)
	}
	require.NoError(t, log.Close())
	_, err := log.ReadEntries(1, 5, 6, 0)
	require.ErrorIs(t, err, ErrClosed)
	require.ErrorIs(t, log.Write(nil, true), ErrClosed)
}

func TestInvalidUpdateWritesNothing(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 5, 10)
	truncateEntries(t, log, 1, 2, true)
	expected := readModel(t, log)
	for name, invalid := range map[string]Update{
		"gap":                    {Group: 1, Entries: []*raftpb.Entry{newEntry(8, 1, 0)}},
		"truncated index":        {Group: 1, Entries: []*raftpb.Entry{newEntry(2, 1, 0)}},
		"repeated index":         {Group: 1, Entries: []*raftpb.Entry{newEntry(4, 1, 0), newEntry(4, 1, 0)}},
		"truncation past end":    {Group: 1, Truncate: &Position{Index: 7}},
		"append after removal":   {Group: 1, Remove: true, Entries: []*raftpb.Entry{newEntry(7, 1, 0)}},
		"overflowing reset":      {Group: 1, Reset: &Position{Index: math.MaxUint64}},
		"oversized metadata":     {Group: 1, Metadata: make([]byte, MaxMetadataBytes+1)},
		"oversized entry":        {Group: 1, Entries: []*raftpb.Entry{{Index: new(uint64(7)), Data: make([]byte, MaxEntryBytes+1)}}},
		"new group without head": {Group: 2, Entries: []*raftpb.Entry{newEntry(2, 1, 0)}},
	} {
		valid := Update{Group: 1, Entries: []*raftpb.Entry{newEntry(6, 1, 0)}}
		require.ErrorIs(t, log.Write([]Update{valid, invalid}, true), ErrInvalidUpdate, name)
	}
	require.NoError(t, log.Write(nil, true))
	require.Equal(t, expected, readModel(t, openLog(t, disk)))
}

func TestLargestEntry(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	log := openWithOptions(t, options)
	appendEntries(t, log, 1, 1, 1, MaxEntryBytes)
	require.NoError(t, log.Close())
	entries, err := openWithOptions(t, options).ReadEntries(1, 1, 2, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(newEntry(1, 1, MaxEntryBytes).GetData(), entries[0].GetData()))
}

func TestNewLogIsSmall(t *testing.T) {
	disk := faultfs.NewDisk(1)
	openWithOptions(t, Options{FS: disk.GetFS(), Directory: testDirectory})
	for _, file := range disk.ListFiles(testDirectory) {
		require.Less(t, file.SizeBytes, int64(4096), file.Path)
	}
}

func TestFailureIsSticky(t *testing.T) {
	for expected, faults := range map[syscall.Errno]faultfs.Faults{syscall.EIO: {SyncErrorProbability: 1}, syscall.ENOSPC: {IsFull: true}} {
		disk := faultfs.NewDisk(1)
		log := openLog(t, disk)
		disk.SetFaults(faults)
		require.ErrorIs(t, log.Write([]Update{{Group: 1, Metadata: []byte("metadata")}}, true), expected)
		disk.SetFaults(faultfs.Faults{})
		require.ErrorIs(t, log.Write(nil, true), expected)
	}
}

func TestOpenRewritesTailAfterFailedSync(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 2, 10)
	expected := fmt.Sprintf("write at %d, sync, ", log.getActiveSegment().length)
	disk.SetFaults(faultfs.Faults{SyncErrorProbability: 1})
	require.Error(t, log.Write([]Update{{Group: 1, Metadata: []byte("metadata")}}, true))
	disk.SetFaults(faultfs.Faults{})

	actual, options := "", newOptions(disk)
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == log.directory.getSegmentPath(1) && operation.Kind == errorfs.OpFileWriteAt {
			actual += fmt.Sprintf("write at %d, ", operation.Offset)
		} else if operation.Path == log.directory.getSegmentPath(1) && operation.Kind == errorfs.OpFileSyncData {
			actual += "sync, "
		}
		return nil
	}))
	openWithOptions(t, options)
	require.Equal(t, expected, actual)
}

func TestPinsPreventReuseUntilTruncationIsSynced(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 2, 10)
	appendEntries(t, log, 2, 1, 24, testSegmentBytes/4)
	require.Equal(t, []Pin{{Group: 1, Index: 2}, {Group: 2, Index: 4}}, log.GetUsage().Pins)
	truncateEntries(t, log, 2, 24, true)
	require.Equal(t, Usage{SegmentCount: 7, FirstSegment: 1, EntryCount: 2, Pins: []Pin{{Group: 1, Index: 2}}}, log.GetUsage())
	truncateEntries(t, log, 1, 2, false)
	require.Equal(t, Usage{SegmentCount: 7, FirstSegment: 1}, log.GetUsage())
	require.NoError(t, log.Write(nil, true))
	require.Equal(t, Usage{SegmentCount: 1, FirstSegment: 7}, log.GetUsage())
	require.Len(t, disk.ListFiles(testDirectory), 5, "two markers, the active segment and two spares")

	appendEntries(t, log, 2, 25, 29, testSegmentBytes/4)
	require.Equal(t, 2, log.GetUsage().SegmentCount)
	require.Len(t, disk.ListFiles(testDirectory), 5, "the new segment is a former spare")
}

func TestLowSpaceLeavesOneSpare(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openWithOptions(t, Options{FS: disk.GetFS(), Directory: testDirectory, SegmentBytes: testSegmentBytes, IsSpaceLow: func() bool { return true }})
	appendEntries(t, log, 1, 1, 24, testSegmentBytes/4)
	truncateEntries(t, log, 1, 24, true)
	require.Len(t, disk.ListFiles(testDirectory), 4, "two markers, the active segment and one spare")
}

func TestRewriteOfTheLastPinnedEntryRetiresItsSegment(t *testing.T) {
	log := openLog(t, faultfs.NewDisk(1))
	appendEntries(t, log, 1, 1, 1, 10)
	segmentNumber, err := log.StartPurge()
	require.NoError(t, err)
	appendEntries(t, log, 1, 1, 1, 10)
	require.Equal(t, Usage{SegmentCount: 1, FirstSegment: segmentNumber}, log.GetUsage())
}

func TestReadsRunDuringWritesAndReuse(t *testing.T) {
	const lastIndex = 2000
	log := openWithOptions(t, Options{FS: vfs.NewMem(), Directory: testDirectory, SegmentBytes: 4096})
	var readers errgroup.Group
	for range 2 {
		readers.Go(func() error {
			for state := (GroupState{}); state.LastIndex < lastIndex; state, _ = log.GetState(1) {
				entries, err := log.ReadEntries(1, state.Truncated.Index+1, state.LastIndex+1, math.MaxUint64)
				if err != nil && !errors.Is(err, raft.ErrCompacted) {
					return err
				}
				for _, entry := range entries {
					if !bytes.Equal(newEntry(entry.GetIndex(), 1, 500).GetData(), entry.GetData()) {
						return fmt.Errorf("entry %d has wrong data", entry.GetIndex())
					}
				}
			}
			return nil
		})
	}
	for index := uint64(10); index <= lastIndex; index += 10 {
		appendEntries(t, log, 1, index-9, index, 500)
		truncateEntries(t, log, 1, index-2, true)
	}
	require.NoError(t, readers.Wait())
}

// BenchmarkWrite measures one synced 4 KiB append on real files.
func BenchmarkWrite(b *testing.B) {
	for _, isRecycled := range []bool{false, true} {
		b.Run(fmt.Sprintf("recycled=%t", isRecycled), func(b *testing.B) {
			log := openWithOptions(b, Options{Directory: b.TempDir()})
			index := uint64(0)
			if isRecycled {
				appendEntries(b, log, 1, 1, 2, defaultSegmentBytes)
				truncateEntries(b, log, 1, 2, true)
				appendEntries(b, log, 1, 3, 3, defaultSegmentBytes)
				index = 3
			}
			entry := newEntry(0, 1, 4096)
			for b.Loop() {
				index++
				entry.Index = &index
				require.NoError(b, log.Write([]Update{{Group: 1, Entries: []*raftpb.Entry{entry}}}, true))
			}
		})
	}
}

func TestWriteToRecycledSegmentCompletesItsLastPage(t *testing.T) {
	disk := faultfs.NewDisk(1)
	options := newOptions(disk)
	options.SegmentBytes = 4 * pageBytes
	log, paddedCount := openWithOptions(t, options), 0
	for index := uint64(1); index <= 100; index++ {
		appendEntries(t, log, 1, index, index, 1000)
		truncateEntries(t, log, 1, index, true)
		if active := log.getActiveSegment(); active.number > 3 && active.length < options.SegmentBytes {
			padding := make([]byte, -active.length&(pageBytes-1))
			require.NoError(t, readFully(active.file, padding, active.length))
			require.Equal(t, zeroFill[:len(padding)], padding)
			paddedCount++
		}
	}
	require.Positive(t, paddedCount)
	require.Equal(t, readModel(t, log), readModel(t, openLog(t, disk)))
}
