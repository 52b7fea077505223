package raftlog

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/dirsync"
	"jubilee.example/jubilee/internal/storage/faultfs"
)

func requireLastIndex(t *testing.T, log *Log, expected uint64) {
	state, _ := log.GetState(1)
	require.Equal(t, expected, state.LastIndex)
}

func TestEveryDamagedByteBeforeLastFrameIsCorruption(t *testing.T) {
	disk := faultfs.NewDisk(1)
	options := newOptions(disk)
	options.SegmentBytes = 256
	log := openWithOptions(t, options)
	appendEntries(t, log, 1, 1, 8, 20)
	lastFrameOffset := log.getActiveSegment().length
	appendEntries(t, log, 1, 9, 9, 20)
	require.Len(t, log.segments, 3)
	image := disk.TakeImage()
	for _, current := range log.segments {
		for offset := range current.length {
			disk.Restore(image)
			require.NoError(t, disk.CorruptFile(log.directory.getSegmentPath(current.number), offset))
			if current == log.getActiveSegment() && offset >= lastFrameOffset {
				requireLastIndex(t, openLog(t, disk), 8)
				continue
			}
			_, err := Open(newOptions(disk))
			require.ErrorIs(t, err, ErrCorrupt, "segment %d, offset %d", current.number, offset)
		}
	}
}

func TestEveryMissingOrTruncatedFileIsCorruption(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 10, testSegmentBytes/4)
	require.NoError(t, dirsync.SyncDirectory(disk.GetFS(), testDirectory))
	image, files := disk.TakeImage(), disk.ListFiles(testDirectory)
	require.Len(t, files, 5)
	require.Contains(t, files[4].Path, "size-") // It holds no data, and a crash can lose it.
	for _, file := range files[:4] {
		disk.Restore(image)
		require.NoError(t, disk.GetFS().Remove(file.Path))
		_, err := Open(newOptions(disk))
		require.ErrorIs(t, err, ErrCorrupt, "without %s", file.Path)
		if file.SizeBytes > 0 {
			writeFile(t, disk.GetFS(), file.Path, nil)
			_, err = Open(newOptions(disk))
			require.ErrorIs(t, err, ErrCorrupt, "with an empty %s", file.Path)
		}
	}
}

// A later unsynced frame can reach the disk although an earlier one does not. It must not count as
// evidence of corruption, nor reappear once a new frame of the same length has been written.
func TestFrameAfterTornFrameIsNeverReplayed(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 1, 10)
	tornOffset := log.getActiveSegment().length
	for index := uint64(2); index <= 3; index++ {
		require.NoError(t, log.Write([]Update{{Group: 1, Entries: []*raftpb.Entry{newEntry(index, 1, 10)}}}, false))
	}
	require.NoError(t, disk.CorruptFile(log.directory.getSegmentPath(1), tornOffset))
	log = openLog(t, disk)
	requireLastIndex(t, log, 1)
	appendEntries(t, log, 1, 2, 2, 10)
	requireLastIndex(t, openLog(t, disk), 2)
}

// Frames of equal length align the end of the new frames with the start of an intact stale one.
func TestStaleFramesOfRecycledSegmentAreIgnored(t *testing.T) {
	disk := faultfs.NewDisk(1)
	options := newOptions(disk)
	options.SegmentBytes = pageBytes - 1 // No write is padded, as in a log of the first release.
	log := openWithOptions(t, options)
	for index := uint64(1); index <= 30; index++ {
		appendEntries(t, log, 1, index, index, pageBytes/4)
		truncateEntries(t, log, 1, index, true)
	}
	active := log.getActiveSegment()
	stale := make([]byte, frameHeaderBytes)
	require.NoError(t, readFully(active.file, stale, active.length))
	require.True(t, hasValidChecksum(stale), "an intact stale frame follows the last frame")
	expected := readModel(t, log)
	require.Equal(t, expected, readModel(t, openLog(t, disk)))
}

func TestReadOfDamagedEntryIsCorruption(t *testing.T) {
	disk := faultfs.NewDisk(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 1, 100)
	require.NoError(t, disk.CorruptFile(log.directory.getSegmentPath(1), log.getActiveSegment().length-1))
	_, err := log.ReadEntries(1, 1, 2, 0)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOtherFormatVersionIsNotCorruption(t *testing.T) {
	header := segmentHeader{number: 1}.encodeHeader()
	binary.LittleEndian.PutUint32(header[len(segmentMagic):], formatVersion+1)
	_, err := openSegmentContent(t, appendChecksum(header[:segmentHeaderBytes-checksumBytes]))
	require.ErrorIs(t, err, ErrUnsupportedFormat)
	require.NotErrorIs(t, err, ErrCorrupt)
}

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

// openSegmentContent opens a log whose only segment has this content.
func openSegmentContent(t testing.TB, content []byte) (*Log, error) {
	files := directory{fs: vfs.NewMem(), path: "/"}
	writeFile(t, files.fs, files.getMarkerPath(1, 1), nil)
	writeFile(t, files.fs, files.getSegmentPath(1), content)
	return Open(Options{FS: files.fs, Directory: files.path})
}

// FuzzOpen gives valid checksums to two arbitrary payloads, so that they reach the decoder, and
// appends arbitrary bytes. Open must refuse the segment or return a log that survives reopening.
func FuzzOpen(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	checkpoint := encodeCheckpoint(groupTable{7: {truncated: Position{5, 1}, lastIndex: 5, metadata: []byte("metadata")}})[frameHeaderBytes:]
	for range 8 {
		var encoder frameEncoder
		encoder.startFrame()
		for state := (model{}); len(encoder.frame) < 200; {
			update := state.generateUpdate(random)
			state = state.withUpdate(update)
			encoder.appendUpdate(&update)
		}
		payload := encoder.frame[frameHeaderBytes:]
		f.Add(checkpoint, payload, []byte{})
		f.Add(payload[:len(payload)/2], payload[1:], checkpoint)
	}
	f.Fuzz(func(t *testing.T, checkpoint, payload, tail []byte) {
		content := segmentHeader{number: 1}.encodeHeader()
		for _, data := range [][]byte{checkpoint, payload} {
			frame := append(make([]byte, frameHeaderBytes), data...)
			sealFrame(frame, 0, int64(len(content)), 0)
			content = append(content, frame...)
		}
		log, err := openSegmentContent(t, append(content, tail...))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		expected := readModel(t, log)
		require.NoError(t, log.Close())
		require.Equal(t, expected, readModel(t, openWithOptions(t, log.options)))
	})
}
