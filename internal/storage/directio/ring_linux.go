package directio

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These constants and structures are those of linux/io_uring.h.
const (
	ringOpcodeWrite       = 23        // IORING_OP_WRITE
	ringRegisterFiles     = 2         // IORING_REGISTER_FILES
	ringRegisterEventFD   = 4         // IORING_REGISTER_EVENTFD
	ringEnterGetEvents    = 1         // IORING_ENTER_GETEVENTS
	ringSubmissionsOffset = 0x1 << 28 // IORING_OFF_SQES
	// ringNativeWorkers is IORING_FEAT_NATIVE_WORKERS, of Linux 5.12. It implies that one mapping holds both queues.
	ringNativeWorkers = 1 << 9
)

// ringParameters is struct io_uring_params.
type ringParameters struct {
	_                              [5]uint32
	features                       uint32
	_                              [5]uint32
	submissionTail                 uint32
	_                              [8]uint32
	completionHead, completionTail uint32
	completionMask                 uint32
	_                              [2]uint32
	completions                    uint32
	_                              [4]uint32
}

// ringSubmission is struct io_uring_sqe.
type ringSubmission struct {
	opcode         uint8
	descriptor     int32
	offset, buffer uint64
	length         uint32
	_              [9]uint32
}

// ringCompletion is struct io_uring_cqe.
type ringCompletion struct {
	_         uint64
	result, _ int32
}

// ringWriter is the asyncWriter of io_uring. The kernel destroys a ring after the process has ended, so it does not delay
// the closing of a killed node's sockets. journal/immediate-elections.md has the measurements.
type ringWriter struct {
	descriptor int
	// completions is an eventfd. The ring's own event would vanish if another thread took the result first.
	completions int32
	// offsets locates the fields of queues.
	offsets             ringParameters
	queues, submissions []byte
}

// newRingWriter keeps lockDescriptor open until the last write has ended, which may be after the end of the process.
func newRingWriter(lockDescriptor int32) (asyncWriter, error) {
	w := &ringWriter{}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&w.offsets)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	w.descriptor = int(descriptor)
	var queuesErr, submissionsErr error
	const protection = unix.PROT_READ | unix.PROT_WRITE
	w.queues, queuesErr = unix.Mmap(w.descriptor, 0, alignmentBytes, protection, unix.MAP_SHARED)
	w.submissions, submissionsErr = unix.Mmap(w.descriptor, ringSubmissionsOffset, alignmentBytes, protection, unix.MAP_SHARED)
	//mutation:ring.lock skip
	_, _, errno = unix.Syscall6(unix.SYS_IO_URING_REGISTER, descriptor, ringRegisterFiles, uintptr(unsafe.Pointer(&lockDescriptor)), 1, 0, 0)
	completions, _ := unix.Eventfd(0, unix.EFD_CLOEXEC) // After an error, the registration of -1 fails.
	w.completions = int32(completions)
	_, _, eventErrno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, descriptor, ringRegisterEventFD, uintptr(unsafe.Pointer(&w.completions)), 1, 0, 0)
	if queuesErr != nil || submissionsErr != nil || errno != 0 || eventErrno != 0 || w.offsets.features&ringNativeWorkers == 0 {
		w.closeWriter()
		return nil, errors.ErrUnsupported
	}
	return w, nil
}

func (w *ringWriter) getField(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&w.queues[offset]))
}

func (w *ringWriter) getDescriptor() int { return int(w.completions) }

// startWrite uses the only submission entry, which the initial zeros of the index array select.
func (w *ringWriter) startWrite(descriptor uintptr, data []byte, offset int64) bool {
	*(*ringSubmission)(unsafe.Pointer(&w.submissions[0])) = ringSubmission{
		opcode: ringOpcodeWrite, descriptor: int32(descriptor), offset: uint64(offset),
		buffer: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint32(len(data)),
	}
	tail := w.getField(w.offsets.submissionTail)
	tail.Add(1)
	// The call is not raw, because it may wait for the file system, and a raw call would stop the collector.
	count, _, _ := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(w.descriptor), 1, 0, 0, 0, 0)
	if count != 1 {
		tail.Store(tail.Load() - 1)
	}
	return count == 1
}

func (w *ringWriter) takeResult(shouldWait bool) (result int64, hasEnded bool, err error) {
	head := w.getField(w.offsets.completionHead)
	for head.Load() == w.getField(w.offsets.completionTail).Load() {
		if !shouldWait {
			return 0, false, nil
		}
		_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(w.descriptor), 0, 1, ringEnterGetEvents, 0, 0)
		if errno != 0 && errno != unix.EINTR {
			return 0, true, os.NewSyscallError("io_uring_enter", errno)
		}
	}
	index := head.Load() & w.getField(w.offsets.completionMask).Load()
	result = int64((*ringCompletion)(unsafe.Pointer(&w.queues[w.offsets.completions+index*uint32(unsafe.Sizeof(ringCompletion{}))])).result)
	head.Add(1)
	return result, true, nil
}

func (w *ringWriter) closeWriter() {
	_, _ = unix.Munmap(w.queues), unix.Munmap(w.submissions) // They fail only without a mapping.
	unix.Close(w.descriptor)
	unix.Close(int(w.completions))
}
