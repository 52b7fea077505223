package raftlog

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

func TestCrashDuringARelocationLosesNoEntry(t *testing.T) {
	for _, entryCount := range []uint64{3, 12} { // The second exceeds a segment.
		for failingOperation, hasFailed := 1, true; hasFailed; failingOperation++ {
			for mode := range faultfs.CrashModeCount {
				disk := faultfs.NewDisk(uint64(failingOperation))
				log := openLog(t, disk)
				appendEntries(t, log, 1, 1, entryCount, 4000)
				expected := readModel(t, log)
				firstKept, err := log.StartPurge()
				require.NoError(t, err)
				disk.SetFaults(faultfs.Faults{FailingOperation: failingOperation})
				hasFailed = log.RelocateEntries(1) != nil || log.Write(nil, true) != nil
				disk.SetFaults(faultfs.Faults{})
				require.Equal(t, expected, readModel(t, log))
				require.True(t, hasFailed || log.GetUsage().FirstSegment >= firstKept)
				require.NoError(t, disk.Crash(mode, nil))
				require.Equal(t, expected, readModel(t, openLog(t, disk)), "operation %d, mode %d", failingOperation, mode)
			}
		}
	}
}

// measuredFS records the size of the largest buffer that a segment was read into or written from.
type measuredFS struct {
	vfs.FS
	maxBufferBytes int
}

type measuredFile struct {
	vfs.File
	fs *measuredFS
}

func (fs *measuredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return measuredFile{file, fs}, err
}

func (f measuredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.maxBufferBytes = max(f.fs.maxBufferBytes, len(buffer))
	return f.File.ReadAt(buffer, offset)
}

func (f measuredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.maxBufferBytes = max(f.fs.maxBufferBytes, len(data))
	return f.File.WriteAt(data, offset)
}

func TestRelocationAndItsReplayUseBoundedBuffers(t *testing.T) {
	fs := &measuredFS{FS: vfs.Default}
	options := Options{FS: fs, Directory: t.TempDir(), SegmentBytes: windowBytes}
	log := openWithOptions(t, options)
	appendEntries(t, log, 1, 1, 10, 1<<20)
	expected := readModel(t, log)
	require.NoError(t, log.RelocateEntries(1))
	require.NoError(t, log.Close())
	require.Equal(t, expected, readModel(t, openWithOptions(t, options)))
	require.LessOrEqual(t, fs.maxBufferBytes, windowBytes)
}

func TestTruncatedLastSegmentIsCorrupt(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 5, 100)
	frameEnd := log.getActiveSegment().length
	appendEntries(t, log, 1, 6, 10, 100)
	path := log.directory.getSegmentPath(log.directory.last)
	for _, length := range []int64{frameEnd, frameEnd - 1} {
		require.NoError(t, disk.Crash(faultfs.KeepUnsynced, nil))
		original, err := disk.GetFS().Open(path)
		require.NoError(t, err)
		truncated, err := disk.GetFS().Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = io.CopyN(truncated, original, length)
		require.NoError(t, err)
		_, err = Open(newOptions(disk))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}
