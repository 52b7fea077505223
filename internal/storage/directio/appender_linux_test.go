package directio

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/verify/testtier"
)

const appendedFileBytes = 8 * alignmentBytes

// newTestAppender returns an Appender that follows prefix in a file of appendedFileBytes.
func newTestAppender(t *testing.T, prefix []byte) (appender *Appender, path string) {
	return newGatedAppender(t, prefix, permitRing)
}

func permitRing() bool { return true }

func newGatedAppender(t *testing.T, prefix []byte, mayOutliveProcess func() bool) (appender *Appender, path string) {
	path = filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, append(prefix, make([]byte, appendedFileBytes-len(prefix))...), 0o600))
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	require.NoError(t, file.Sync())
	appender = NewAppender(filepath.Dir(path), mayOutliveProcess)
	if appender == nil {
		testtier.SkipUnsupported(t, "the kernel refuses asynchronous I/O")
	}
	t.Cleanup(appender.Close)
	appender.SetFile(file)
	if appender.file == nil {
		testtier.SkipUnsupported(t, "the temporary directory does not support direct I/O")
	}
	require.NoError(t, appender.SetPosition(int64(len(prefix)), appendedFileBytes))
	return appender, path
}

func TestAppendsKeepEarlierBytesAndFileSize(t *testing.T) {
	t.Run("default", func(t *testing.T) { checkAppends(t, func(*Appender) {}) })
	t.Run("io_submit", func(t *testing.T) {
		checkAppends(t, func(appender *Appender) {
			writer, err := newContextWriter(nil)
			if err != nil {
				testtier.SkipUnsupported(t, "the kernel refuses io_setup")
			}
			appender.writer.closeWriter()
			appender.writer, appender.ring = writer, nil
		})
	})
}

func checkAppends(t *testing.T, adjustAppender func(*Appender)) {
	expected := bytes.Repeat([]byte("p"), alignmentBytes+5)
	appender, path := newTestAppender(t, expected)
	adjustAppender(appender)
	for index, length := range []int{1, alignmentBytes - 6, alignmentBytes, 2*alignmentBytes + 7, 3*alignmentBytes - 7} {
		data := bytes.Repeat([]byte{byte(index + 1)}, length)
		require.True(t, appender.StartAppend(data))
		hasEnded, err := appender.FinishAppend(true)
		require.NoError(t, err)
		require.True(t, hasEnded)
		expected = append(expected, data...)
		require.Eventually(t, func() bool {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(appender.GetDescriptor()), Events: unix.POLLIN}}, 0)
			return readyCount == 1
		}, 10*time.Second, time.Millisecond, "the event outlasts the result")
	}
	require.False(t, appender.StartAppend([]byte{1}))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestAppendsAreSynchronized(t *testing.T) {
	appender, _ := newTestAppender(t, nil)
	require.True(t, appender.StartAppend([]byte{1}))
	flags, err := unix.FcntlInt(appender.file.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.Equal(t, unix.O_DSYNC, flags&unix.O_DSYNC)
}

func TestShortAppendIsNotDurable(t *testing.T) {
	appender, _ := newTestAppender(t, nil)
	require.True(t, appender.StartAppend([]byte{1}))
	appender.pendingPageBytes += alignmentBytes
	_, err := appender.FinishAppend(true)
	require.ErrorIs(t, err, ErrNotAppended)
	require.False(t, appender.StartAppend([]byte{1}))
}

// The end of a process closes its descriptor of the directory, while the ring may still have a write in progress.
func TestDirectoryStaysLockedUntilTheRingIsDestroyed(t *testing.T) {
	path := t.TempDir()
	appender := NewAppender(path, permitRing)
	if appender == nil {
		testtier.SkipUnsupported(t, "the kernel refuses asynchronous I/O")
	}
	if _, isRing := appender.writer.(*ringWriter); !isRing {
		appender.Close()
		testtier.SkipUnsupported(t, "the kernel refuses io_uring")
	}
	require.NoError(t, appender.directory.Close())
	directory, err := os.Open(path)
	require.NoError(t, err)
	defer directory.Close()
	require.ErrorIs(t, unix.Flock(int(directory.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	appender.writer.closeWriter()
	NewAppender(path, permitRing).Close()
}

func TestRingIsUsedOnlyOnceAWriteMayOutliveTheProcess(t *testing.T) {
	mayOutliveProcess := false
	appender, path := newGatedAppender(t, nil, func() bool { return mayOutliveProcess })
	if appender.ring == nil || appender.writer == nil {
		testtier.SkipUnsupported(t, "the kernel refuses io_uring or io_setup")
	}
	descriptor := appender.GetDescriptor()
	for _, mayOutliveProcess = range []bool{false, true} {
		require.True(t, appender.StartAppend([]byte("ab")))
		require.Equal(t, mayOutliveProcess, appender.writer == appender.ring)
		_, err := unix.Read(descriptor, make([]byte, 8)) // It waits for the completion.
		require.NoError(t, err)
		_, err = appender.FinishAppend(true)
		require.NoError(t, err)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "abab", string(content[:4]))
}
