package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// maxPooledBytes is the largest buffer that is reused.
const maxPooledBytes = 4 << 20

// bufferPool holds send buffers, so that an idle connection has none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func getBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBytes {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}

// socket is the TCP connection under a tls.Conn. After the handshake it buffers what TLS writes.
// That turns several TLS records into one system call, and permits a write that does not block.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// closeMutex orders Close with replaceConnection.
	closeMutex sync.Mutex
	readBytes  atomic.Uint64
	// outputBytes includes what is still buffered.
	outputBytes atomic.Uint64
	// permit is nil after the TLS handshake.
	permit *handshakePermit

	mutex        sync.Mutex
	isBuffering  bool
	ciphertext   *[]byte // nil if everything is written.
	writtenBytes int
	// writeCallback is the method value of writeToDescriptor, allocated once.
	writeCallback func(descriptor uintptr) bool
}

func newSocket(connection net.Conn) (*socket, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	s := &socket{Conn: connection, raw: raw}
	s.writeCallback = s.writeToDescriptor
	return s, err
}

// replaceConnection continues on another descriptor of the same TCP connection. The caller holds
// mutex, and is the only reader.
func (s *socket) replaceConnection(connection net.Conn, raw syscall.RawConn) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	s.Conn, s.raw = connection, raw
}

// Close does not wait for a blocked write.
func (s *socket) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	return s.Conn.Close()
}

// Read separates the steps of a handshake.
func (s *socket) Read(buffer []byte) (int, error) {
	endsStep := s.permit != nil && s.permit.isStarted
	if endsStep {
		s.permit.endStep()
	}
	byteCount, err := s.Conn.Read(buffer)
	if byteCount > 0 {
		s.readBytes.Add(uint64(byteCount))
	}
	if endsStep && err == nil {
		err = s.permit.startStep()
	}
	return byteCount, err
}

func (s *socket) Write(ciphertext []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outputBytes.Add(uint64(len(ciphertext)))
	if !s.isBuffering {
		return s.Conn.Write(ciphertext)
	}
	if s.ciphertext == nil {
		s.ciphertext = getBuffer()
	}
	*s.ciphertext = append(*s.ciphertext, ciphertext...)
	return len(ciphertext), nil
}

func (s *socket) writeToDescriptor(descriptor uintptr) bool {
	s.writtenBytes += writeWithoutBlocking(descriptor, (*s.ciphertext)[s.writtenBytes:])
	return true
}

// tryFlush writes what the kernel accepts at once, and reports whether that was everything. It
// leaves errors for flush to report.
func (s *socket) tryFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ciphertext == nil {
		return true
	}
	if s.raw.Write(s.writeCallback) != nil || s.writtenBytes < len(*s.ciphertext) {
		return false
	}
	releaseBuffer(s.ciphertext)
	s.ciphertext, s.writtenBytes = nil, 0
	return true
}

// writeWithTimeout fails if the peer accepts no byte within timeout.
func (s *socket) writeWithTimeout(timeout time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	byteCount, err := s.Conn.Write((*s.ciphertext)[s.writtenBytes:])
	s.writtenBytes += byteCount
	if err != nil && (byteCount == 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
		return fmt.Errorf("write with timeout %s: %w", timeout, err)
	}
	return s.SetWriteDeadline(time.Time{})
}
