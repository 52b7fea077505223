package faultfs

import (
	"bytes"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// createFile durably creates the file "/file" with this content.
func createFile(t *testing.T, disk *Disk, content string) vfs.File {
	file, err := disk.GetFS().Create("/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writeString(t, file, content)
	require.NoError(t, file.Sync())
	syncRoot(t, disk)
	return file
}

func syncRoot(t *testing.T, disk *Disk) {
	root, err := disk.GetFS().OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
}

func writeString(t *testing.T, file vfs.File, content string) {
	_, err := io.WriteString(file, content)
	require.NoError(t, err)
}

func readFile(t *testing.T, disk *Disk) string {
	file, err := disk.GetFS().Open("/file")
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(content)
}

func TestCrashModes(t *testing.T) {
	unsynced := string(bytes.Repeat([]byte("u"), 64*4096))
	contents := make(map[CrashMode]string)
	for mode := range CrashModeCount {
		disk := NewDisk(1)
		file := createFile(t, disk, "synced")
		writeString(t, file, unsynced)
		isDisconnected := false
		require.NoError(t, disk.Crash(mode, func() { isDisconnected = true }))
		require.True(t, isDisconnected)
		writeString(t, file, "detached")
		require.NoError(t, file.Sync())
		contents[mode] = readFile(t, disk)
	}
	require.Equal(t, "synced"+unsynced, contents[KeepUnsynced])
	require.Equal(t, "synced", contents[DropUnsynced])
	require.Regexp(t, "^synced.*\x00u", contents[DropRandomBlocks], "a later block survives an earlier one")
	require.Regexp(t, "^syncedu+$", contents[TearLastWrite])
	require.Less(t, len(contents[TearLastWrite]), len(contents[KeepUnsynced]))
}

func TestErrors(t *testing.T) {
	disk := NewDisk(1)
	file := createFile(t, disk, "content")
	getErrors := func(faults Faults) []error {
		disk.SetFaults(faults)
		_, readErr := file.ReadAt(make([]byte, 1), 0)
		_, writeErr := file.WriteAt([]byte("c"), 0)
		return []error{readErr, writeErr, file.SyncData()}
	}
	require.Equal(t, []error{syscall.EIO, nil, nil}, getErrors(Faults{ReadErrorProbability: 1}))
	require.Equal(t, []error{nil, syscall.EIO, nil}, getErrors(Faults{WriteErrorProbability: 1}))
	require.Equal(t, []error{nil, nil, syscall.EIO}, getErrors(Faults{SyncErrorProbability: 1}))
	require.Equal(t, []error{nil, syscall.EIO, syscall.EIO}, getErrors(Faults{FailingOperation: 2}))
	require.Equal(t, []error{nil, nil, nil}, getErrors(Faults{}))
	require.Equal(t, 5, disk.GetErrorCount())
}

func TestFailedSyncLosesPagesUntilTheyAreWrittenAgain(t *testing.T) {
	oldPage, newPage := strings.Repeat("o", pageBytes), strings.Repeat("n", pageBytes)
	disk := NewDisk(1)
	file := createFile(t, disk, oldPage+oldPage)
	_, err := file.WriteAt([]byte(newPage+newPage+"end"), 0)
	require.NoError(t, err)
	disk.SetFaults(Faults{SyncErrorProbability: 1, LosesPagesOnSyncError: true})
	require.ErrorIs(t, file.SyncData(), syscall.EIO)
	disk.SetFaults(Faults{})
	require.NoError(t, disk.GetFS().Rename("/file", "/renamed"))
	require.NoError(t, disk.Crash(KeepUnsynced, nil))

	file, err = disk.GetFS().ReuseForWrite("/renamed", "/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writeString(t, file, "n")
	require.NoError(t, file.Sync())
	syncRoot(t, disk)
	require.Equal(t, newPage+newPage+"end", readFile(t, disk))
	require.NoError(t, disk.Crash(DropUnsynced, nil))
	require.Equal(t, newPage+oldPage+"\x00\x00\x00", readFile(t, disk))
}

func TestFullDiskAllowsOnlyOverwrites(t *testing.T) {
	disk := NewDisk(1)
	file := createFile(t, disk, "content")
	disk.SetFaults(Faults{IsFull: true})
	count, err := file.WriteAt([]byte("XXXX"), 5)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 2, count)
	require.Equal(t, "conteXX", readFile(t, disk))
	_, err = disk.GetFS().OpenReadWrite("/other", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestSyncLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := NewDisk(1)
		file := createFile(t, disk, "content")
		disk.SetFaults(Faults{SyncLatency: time.Hour})
		start := time.Now()
		require.NoError(t, file.SyncData())
		require.Equal(t, time.Hour, time.Since(start))
	})
}

func TestCorruptionImageAndWipe(t *testing.T) {
	disk := NewDisk(1)
	createFile(t, disk, "old")
	image := disk.TakeImage()
	require.NoError(t, disk.CorruptFile("/file", 1))
	require.Equal(t, "o\x93d", readFile(t, disk))
	require.Equal(t, []File{{Path: "/file", SizeBytes: 3}}, disk.ListFiles("/"))
	disk.Wipe()
	require.Empty(t, disk.ListFiles("/"))
	disk.Restore(image)
	require.Equal(t, "old", readFile(t, disk))
}
