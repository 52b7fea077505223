package directio

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// MaxAppendBytes bounds the pages that one append touches.
const MaxAppendBytes = 512 << 10

// ErrNotAppended means that the kernel has refused all or part of an append. The caller repeats it in the ordinary way.
var ErrNotAppended = errors.New("asynchronous append was refused")

// Appender writes and syncs with one system call, which does not wait for the device. It has at most one append in
// progress, and is not safe for concurrent use.
type Appender struct {
	context uintptr
	// completions is an eventfd.
	completions int
	// buffer starts with the bytes between the last page boundary and offset.
	buffer []byte
	block  controlBlock
	// file is nil if content cannot be written past the page cache.
	file         *os.File
	content      vfs.File
	offset, size int64
	pendingBytes int64
}

// NewAppender returns nil if the kernel refuses asynchronous I/O.
func NewAppender() *Appender {
	completions, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	context := createContext(1)
	if context == 0 {
		unix.Close(completions)
		return nil
	}
	return &Appender{context: context, completions: completions, buffer: allocateAligned(MaxAppendBytes)}
}

// GetDescriptor returns a descriptor that has an edge-triggered input event at the end of each append.
func (a *Appender) GetDescriptor() int { return a.completions }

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
	if a.file == nil || end > a.size || end-start > MaxAppendBytes {
		return false
	}
	rest := a.buffer[a.offset-start : end-start]
	clear(rest[copy(rest, data):])
	a.block = controlBlock{
		opcode: opcodeWrite, descriptor: uint32(a.file.Fd()), offset: uint64(start), length: uint64(end - start),
		buffer: uint64(uintptr(unsafe.Pointer(&a.buffer[0]))), flags: flagNotify, notified: uint32(a.completions),
	}
	block := &a.block
	// The call is not raw, because it may wait for the file system's journal, and a raw call would stop the collector.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
		return false
	}
	a.pendingBytes = int64(len(data))
	return true
}

// FinishAppend reports whether the append in progress has ended. If so, and err is nil, its data is durable.
func (a *Appender) FinishAppend(shouldWait bool) (hasEnded bool, err error) {
	var done completion
	minCount := uintptr(0)
	if shouldWait {
		minCount = 1
	}
	count, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, a.context, minCount, 1, uintptr(unsafe.Pointer(&done)), 0, 0)
	}
	switch {
	case errno != 0:
		return true, os.NewSyscallError("io_getevents", errno)
	case count == 0:
		return false, nil
	case done.result < 0 && unix.Errno(-done.result) != unix.EINVAL:
		return true, os.NewSyscallError("write", unix.Errno(-done.result))
	//mutation:appender.length false
	case done.result != int64(a.block.length): // The device needs another alignment, or is full.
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
	destroyContext(a.context)
	a.closeFile()
	unix.Close(a.completions)
}
