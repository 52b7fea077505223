package directio

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// contextWriter is the asyncWriter of io_submit, for the containers and hosts that forbid io_uring. A killed process
// waits two RCU grace periods for the end of its context, and only then closes its sockets.
type contextWriter struct {
	context uintptr
	// completions is an eventfd.
	completions int
	block       controlBlock
}

// newContextWriter signals the descriptor of ring too, unless that is nil.
func newContextWriter(ring asyncWriter) (asyncWriter, error) {
	var completions int
	var err error
	if ring != nil {
		completions, err = unix.FcntlInt(uintptr(ring.getDescriptor()), unix.F_DUPFD_CLOEXEC, 0)
	} else {
		completions, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	}
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	context := createContext(1)
	if context == 0 {
		unix.Close(completions)
		return nil, errors.ErrUnsupported
	}
	return &contextWriter{context: context, completions: completions}, nil
}

func (w *contextWriter) getDescriptor() int { return w.completions }

func (w *contextWriter) startWrite(descriptor uintptr, data []byte, offset int64) bool {
	w.block = controlBlock{
		opcode: opcodeWrite, descriptor: uint32(descriptor), offset: uint64(offset), length: uint64(len(data)),
		buffer: uint64(uintptr(unsafe.Pointer(&data[0]))), flags: flagNotify, notified: uint32(w.completions),
	}
	block := &w.block
	// The call is not raw, because it may wait for the file system's journal, and a raw call would stop the collector.
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&block)))
	return errno == 0
}

func (w *contextWriter) takeResult(shouldWait bool) (result int64, hasEnded bool, err error) {
	var done completion
	minCount := uintptr(0)
	if shouldWait {
		minCount = 1
	}
	count, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, w.context, minCount, 1, uintptr(unsafe.Pointer(&done)), 0, 0)
	}
	if errno != 0 {
		return 0, true, os.NewSyscallError("io_getevents", errno)
	}
	return done.result, count > 0, nil
}

func (w *contextWriter) closeWriter() {
	destroyContext(w.context)
	unix.Close(w.completions)
}
