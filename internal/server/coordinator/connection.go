package coordinator

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minCoalescedCallCount is the number of calls in progress on a connection from which its writes may wait.
	minCoalescedCallCount = 16
	// coalescingDelay is the longest wait of a write.
	coalescingDelay = 500 * time.Microsecond
	// minEndedCallCount is the number of calls that must end during a wait for it to be useful. Otherwise
	// most calls are blocked, as on a contended key, and the next suspendedWriteCount writes do not wait.
	minEndedCallCount   = 2
	suspendedWriteCount = 64
	// Every HTTP/2 connection has a read buffer, but only one that has been busy has a write buffer.
	readBufferBytes  = 16 << 10
	writeBufferBytes = 64 << 10
	// closeTimeout bounds the last flush.
	closeTimeout = 250 * time.Millisecond
)

// coalescingConnection saves system calls on a busy HTTP/2 connection. For each call, net/http writes
// three frames and reads two, each with its own system calls. journal/coordinator-throughput.md has
// the measurements.
type coalescingConnection struct {
	net.Conn
	// callCount is the number of calls in progress, and endedCallCount counts those that ended since
	// the oldest buffered write.
	callCount, endedCallCount atomic.Int64
	// isMultiplexed is set by the first call. HTTP/1.1 connections are numerous, and get no buffers.
	isMultiplexed atomic.Bool

	readMutex sync.Mutex
	reader    *bufio.Reader

	writeMutex sync.Mutex
	// writer keeps its first error, and so returns that of a delayed write from the next Write.
	writer *bufio.Writer
	timer  *time.Timer
	// directWriteCount is the number of writes for which waiting remains suspended.
	directWriteCount int
}

// beginCall registers an HTTP/2 call, until endCall.
func (c *coalescingConnection) beginCall() {
	c.isMultiplexed.Store(true)
	c.callCount.Add(1)
}

func (c *coalescingConnection) endCall() {
	c.callCount.Add(-1)
	c.endedCallCount.Add(1)
}

func (c *coalescingConnection) Read(buffer []byte) (int, error) {
	if !c.isMultiplexed.Load() {
		return c.Conn.Read(buffer)
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(c.Conn, readBufferBytes)
	}
	return c.reader.Read(buffer)
}

func (c *coalescingConnection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	shouldWait := c.callCount.Load() >= minCoalescedCallCount && c.directWriteCount == 0
	c.directWriteCount = max(c.directWriteCount-1, 0)
	if c.writer == nil {
		if !shouldWait {
			return c.Conn.Write(data)
		}
		c.writer = bufio.NewWriterSize(c.Conn, writeBufferBytes)
		c.timer = time.AfterFunc(coalescingDelay, c.endWait)
	}
	if shouldWait && c.writer.Buffered() == 0 {
		c.endedCallCount.Store(0)
		c.timer.Reset(coalescingDelay)
	}
	count, err := c.writer.Write(data)
	if err == nil && !shouldWait {
		err = c.writer.Flush()
	}
	return count, err
}

func (c *coalescingConnection) endWait() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writer.Buffered() > 0 && c.endedCallCount.Load() < minEndedCallCount {
		c.directWriteCount = suspendedWriteCount
	}
	if c.writer.Flush() != nil {
		_ = c.Conn.Close() // This reports the failure to the reader, in case no Write follows.
	}
}

// Close sends the buffered writes, unless the peer has stopped reading.
func (c *coalescingConnection) Close() error {
	if !c.isMultiplexed.Load() {
		return c.Conn.Close()
	}
	_ = c.SetWriteDeadline(time.Now().Add(closeTimeout)) // It fails only on a closed connection.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writer != nil {
		_ = c.writer.Flush() // The peer observes a failure as a lost connection.
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver the last HTTP/1.1 reply of a connection that has unread input.
func (c *coalescingConnection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// coalescingListener wraps a TCP listener.
type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &coalescingConnection{Conn: connection}, nil
}

type connectionKey struct{}

// attachConnection is the http.Server.ConnContext of a coalescingListener.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) *coalescingConnection {
	return ctx.Value(connectionKey{}).(*coalescingConnection)
}
