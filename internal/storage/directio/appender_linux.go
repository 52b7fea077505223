package directio

import (
	"cmp"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// asyncWriter is an interface of the kernel that has at most one write in progress.
type asyncWriter interface {
	// getDescriptor returns a descriptor that has an edge-triggered input event at the end of each write.
	getDescriptor() int
	// startWrite reports whether it has started. data must not change until the write has ended.
	startWrite(descriptor uintptr, data []byte, offset int64) bool
	// takeResult returns the number of bytes written, or a negated errno.
	takeResult(shouldWait bool) (result int64, hasEnded bool, err error)
	closeWriter()
}

// Appender writes and syncs with one system call, which does not wait for the device. It has at most one append in
// progress, and is not safe for concurrent use.
type Appender struct {
	// ring is nil without io_uring. It becomes writer once mayOutliveProcess returns true. Until then writer may be nil.
	writer, ring      asyncWriter
	mayOutliveProcess func() bool
	// directory is locked while a write may be in progress.
	directory *os.File
	// buffer starts with the bytes between the last page boundary and offset.
	buffer []byte
	// file is nil if content cannot be written past the page cache.
	file         *os.File
	content      vfs.File
	offset, size int64
	// pendingBytes is the length of the data in progress, and pendingPageBytes that of its pages, or 0.
	pendingBytes, pendingPageBytes int64
}

// NewAppender returns an Appender for the files in directoryPath, or nil if the kernel refuses asynchronous I/O. It first
// waits until the earlier ones are closed, or their processes and writes have ended. No write outlasts the process until
// mayOutliveProcess returns true, which requires that every later user of the directory waits in the same way.
func NewAppender(directoryPath string, mayOutliveProcess func() bool) *Appender {
	directory, err := os.Open(directoryPath)
	if err != nil {
		return nil
	}
	a := &Appender{directory: directory, mayOutliveProcess: mayOutliveProcess}
	//mutation:appender.lock replace unix.LOCK_EX => unix.LOCK_SH
	if unix.Flock(int(directory.Fd()), unix.LOCK_EX) == nil {
		a.ring, _ = newRingWriter(int32(directory.Fd()))
	}
	if a.selectRing(); a.writer == nil {
		a.writer, _ = newContextWriter(a.ring)
	}
	if a.writer == nil && a.ring == nil {
		_ = directory.Close()
		return nil
	}
	a.buffer = allocateAligned(MaxAppendBytes)
	return a
}

// selectRing requires that no append is in progress.
func (a *Appender) selectRing() {
	//mutation:appender.earlierRelease false 3 of 3
	if a.ring == nil || a.writer == a.ring || !a.mayOutliveProcess() {
		return
	}
	if a.writer != nil {
		go a.writer.closeWriter() // That takes two RCU grace periods.
	}
	a.writer = a.ring
}

// GetDescriptor returns a descriptor that has an edge-triggered input event at the end of each append.
func (a *Appender) GetDescriptor() int { return cmp.Or(a.ring, a.writer).getDescriptor() }

// SetFile opens file a second time, for the appends that follow SetPosition.
func (a *Appender) SetFile(file vfs.File) {
	a.closeFile()
	a.content = file
	//mutation:appender.sync replace unix.O_DSYNC => 0
	a.file, _ = os.OpenFile(fmt.Sprint("/proc/self/fd/", file.Fd()), os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0)
}

// SetPosition makes appends overwrite the file from offset to size. The file must be synced.
func (a *Appender) SetPosition(offset, size int64) error {
	a.offset, a.size = offset, size
	//mutation:appender.partialPage replace offset%alignmentBytes => 0
	partialPage := a.buffer[:offset%alignmentBytes]
	_, err := a.content.ReadAt(partialPage, alignDown(offset))
	return err
}

// StartAppend reports whether it has started to append a copy of data. It never extends the file, since the kernel
// would wait for that.
func (a *Appender) StartAppend(data []byte) bool {
	start, end := alignDown(a.offset), alignUp(a.offset+int64(len(data)))
	if a.selectRing(); a.writer == nil || a.file == nil || end > a.size || end-start > MaxAppendBytes {
		return false
	}
	rest := a.buffer[a.offset-start : end-start]
	clear(rest[copy(rest, data):])
	if !a.writer.startWrite(a.file.Fd(), a.buffer[:end-start], start) {
		return false
	}
	a.pendingBytes, a.pendingPageBytes = int64(len(data)), end-start
	return true
}

// FinishAppend reports whether the append in progress has ended. If so, and err is nil, its data is durable.
func (a *Appender) FinishAppend(shouldWait bool) (hasEnded bool, err error) {
	result, hasEnded, err := a.writer.takeResult(shouldWait)
	if !hasEnded || err != nil {
		return hasEnded, err
	}
	pageBytes := a.pendingPageBytes
	a.pendingPageBytes = 0
	switch errno := unix.Errno(-result); {
	case result < 0 && errno != unix.EINVAL && errno != unix.ECANCELED && errno != unix.EAGAIN:
		return true, os.NewSyscallError("write", errno)
	//mutation:appender.length false
	case result != pageBytes: // The device needs another alignment or is full, or the kernel has no thread for the write.
		a.closeFile()
		return true, ErrNotAppended
	}
	start := alignDown(a.offset)
	a.offset += a.pendingBytes
	copy(a.buffer, a.buffer[alignDown(a.offset)-start:a.offset-start])
	return true, nil
}

// closeFile refuses appends until the next SetFile.
func (a *Appender) closeFile() {
	_ = a.file.Close() // Every append has reported its own result.
	a.file = nil
}

// Close waits for the append in progress.
func (a *Appender) Close() {
	if a.pendingPageBytes > 0 {
		_, _ = a.FinishAppend(true) // Nothing has been acknowledged that depends on it.
	}
	if a.writer != nil && a.writer != a.ring {
		a.writer.closeWriter()
	}
	if a.ring != nil {
		a.ring.closeWriter()
	}
	a.closeFile()
	_ = unix.Flock(int(a.directory.Fd()), unix.LOCK_UN) // A closed ring would keep the lock for tens of milliseconds.
	_ = a.directory.Close()
}
