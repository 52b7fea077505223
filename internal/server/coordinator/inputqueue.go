package coordinator

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	inputChunkBytes = 16 << 10
	// maxInputBytes is the flow control window of an HTTP/2 connection, and the most that net/http allows.
	maxInputBytes = 4<<20 - 1
)

type inputChunk struct {
	buffer    [inputChunkBytes]byte
	unread    []byte
	arrivedAt time.Duration
}

var inputChunks = sync.Pool{New: func() any { return new(inputChunk) }}

// inputQueue buffers the input of an HTTP/2 connection. It takes a backlog out of the socket buffers of
// both ends, where its age would be unknown.
type inputQueue struct {
	mutex  sync.Mutex
	chunks []*inputChunk
	// oldestArrivedAt is 0 if chunks is empty.
	oldestArrivedAt atomic.Int64
}

// getDelay returns how long the oldest unread input has waited.
func (q *inputQueue) getDelay(now time.Duration) time.Duration {
	if arrivedAt := q.oldestArrivedAt.Load(); arrivedAt != 0 {
		return now - time.Duration(arrivedAt)
	}
	return 0
}

func (q *inputQueue) readFrom(socket net.Conn, buffer []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.chunks) == 0 {
		isFull, err := q.appendChunk(socket.Read)
		if len(q.chunks) == 0 {
			return 0, err
		} else if isFull {
			q.appendBacklog(socket)
		}
	}
	oldest := q.chunks[0]
	count := copy(buffer, oldest.unread)
	if oldest.unread = oldest.unread[count:]; len(oldest.unread) == 0 {
		inputChunks.Put(oldest)
		if q.chunks = slices.Delete(q.chunks, 0, 1); len(q.chunks) == 0 {
			q.oldestArrivedAt.Store(0)
			return count, nil
		}
		q.appendBacklog(socket)
	}
	q.oldestArrivedAt.Store(int64(q.chunks[0].arrivedAt))
	return count, nil
}

func (q *inputQueue) appendChunk(read func([]byte) (int, error)) (isFull bool, err error) {
	chunk := inputChunks.Get().(*inputChunk)
	count, err := read(chunk.buffer[:])
	if count <= 0 {
		inputChunks.Put(chunk)
		return false, err
	}
	chunk.unread, chunk.arrivedAt = chunk.buffer[:count], getElapsed()
	q.chunks = append(q.chunks, chunk)
	return count == inputChunkBytes, err
}

// appendBacklog does not block. After an error here, the next blocking read fails too.
func (q *inputQueue) appendBacklog(socket net.Conn) {
	rawSocket, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = rawSocket.Read(func(descriptor uintptr) bool {
		for isFull := true; isFull && len(q.chunks) <= maxInputBytes/inputChunkBytes; {
			isFull, _ = q.appendChunk(func(buffer []byte) (int, error) { return syscall.Read(int(descriptor), buffer) })
		}
		return true
	})
}
