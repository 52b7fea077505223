package directio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBlock is struct iocb of linux/aio_abi.h. Its zero opcode is a read.
type controlBlock struct {
	readIndex              uint64
	_                      [2]uint32
	opcode, _              uint16
	descriptor             uint32
	buffer, length, offset uint64
	_                      uint64
	flags, notified        uint32
}

const (
	// opcodeWrite is IOCB_CMD_PWRITE.
	opcodeWrite = 1
	// flagNotify is IOCB_FLAG_RESFD: the completion increments the eventfd in controlBlock.notified.
	flagNotify = 1
)

// createContext returns 0 if the kernel refuses asynchronous I/O.
func createContext(maxTransferCount uintptr) (context uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, maxTransferCount, uintptr(unsafe.Pointer(&context)), 0)
	return context
}

// destroyContext waits for the transfers in progress.
func destroyContext(context uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) // It fails only if context is 0.
}

// completion is struct io_event.
type completion struct {
	readIndex, _ uint64
	result, _    int64
}

// readBufferBytes holds a read of MaxReadBytes at any offset.
const readBufferBytes = MaxReadBytes + alignmentBytes

// Queue is a context of the kernel's asynchronous I/O. It is not safe for concurrent use.
type Queue struct {
	// context is zero once the queue is closed.
	context     uintptr
	buffer      []byte
	blocks      [MaxReadCount]controlBlock
	pointers    [MaxReadCount]*controlBlock
	completions [MaxReadCount]completion
}

// NewQueue returns nil if the kernel refuses asynchronous I/O.
func NewQueue() *Queue {
	q := &Queue{buffer: allocateAligned(MaxReadCount * readBufferBytes), context: createContext(MaxReadCount)}
	if q.context == 0 {
		return nil
	}
	return q
}

// SetEnabled makes the transfers of an open file bypass the page cache or use it again, and reports whether that succeeded.
// Those that bypass it must be aligned.
func SetEnabled(descriptor uintptr, isEnabled bool) bool {
	flags := 0
	if isEnabled {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err == nil
}

// ReadAll returns when all reads have ended.
func (q *Queue) ReadAll(reads []Read) {
	for index, read := range reads {
		skippedBytes := read.Offset % alignmentBytes
		q.blocks[index] = controlBlock{
			readIndex: uint64(index), descriptor: uint32(read.Descriptor), offset: uint64(read.Offset - skippedBytes),
			buffer: uint64(uintptr(unsafe.Pointer(&q.buffer[index*readBufferBytes]))),
			length: min(uint64(alignUp(skippedBytes+read.Length)), readBufferBytes),
		}
		q.pointers[index], reads[index].Data = &q.blocks[index], nil
	}
	pendingCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(reads)), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return
	}
	for pendingCount > 0 {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, pendingCount, pendingCount, uintptr(unsafe.Pointer(&q.completions)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			q.Close() // A later call must not receive the completions of this one.
			return
		}
		for _, done := range q.completions[:count] {
			if read := &reads[done.readIndex]; done.result >= read.Offset%alignmentBytes+read.Length {
				read.Data = q.buffer[done.readIndex*readBufferBytes:][read.Offset%alignmentBytes:][:read.Length]
			}
		}
		pendingCount -= count
	}
}

// Close makes all later reads fail.
func (q *Queue) Close() {
	destroyContext(q.context)
	q.context = 0
}
