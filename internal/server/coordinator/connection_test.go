package coordinator

import (
	"bytes"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingConnection keeps the data of each Write.
type recordingConnection struct {
	net.Conn
	mutex    sync.Mutex
	writes   []string
	writeErr error
	isClosed bool
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	c.writes = append(c.writes, string(data))
	return len(data), nil
}

func (c *recordingConnection) takeWrites() (writes []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writes, c.writes = c.writes, nil
	return writes
}

func (*recordingConnection) SetWriteDeadline(time.Time) error { return nil }

func (c *recordingConnection) Close() error {
	c.isClosed = true
	return nil
}

func runWithConnection(t *testing.T, callCount int, test func(*testing.T, *coalescingConnection, *recordingConnection)) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &recordingConnection{}
		connection := &coalescingConnection{Conn: recorder}
		for range callCount {
			connection.beginCall()
		}
		test(t, connection, recorder)
	})
}

func writeFrames(t *testing.T, connection net.Conn, frames ...string) {
	t.Helper()
	for _, frame := range frames {
		count, err := connection.Write([]byte(frame))
		require.NoError(t, err)
		require.Len(t, frame, count)
	}
}

func waitForFlush() {
	time.Sleep(coalescingDelay)
	synctest.Wait()
}

func TestWritesWaitOnlyOnABusyConnection(t *testing.T) {
	runWithConnection(t, minCoalescedCallCount-1, func(t *testing.T, connection *coalescingConnection, recorder *recordingConnection) {
		writeFrames(t, connection, "a", "b")
		require.Equal(t, []string{"a", "b"}, recorder.takeWrites())

		connection.beginCall()
		writeFrames(t, connection, "c", "d")
		require.Empty(t, recorder.takeWrites())
		for range minEndedCallCount {
			connection.endCall()
			connection.beginCall()
		}
		waitForFlush()
		require.Equal(t, []string{"cd"}, recorder.takeWrites())

		writeFrames(t, connection, "e")
		connection.endCall()
		writeFrames(t, connection, "f")
		require.Equal(t, []string{"ef"}, recorder.takeWrites())
	})
}

func TestBlockedCallsSuspendCoalescing(t *testing.T) {
	runWithConnection(t, 1000, func(t *testing.T, connection *coalescingConnection, recorder *recordingConnection) {
		writeFrames(t, connection, "a")
		waitForFlush()
		require.Equal(t, []string{"a"}, recorder.takeWrites())
		for range suspendedWriteCount + 1 {
			writeFrames(t, connection, "b")
		}
		require.Len(t, recorder.takeWrites(), suspendedWriteCount)
	})
}

func TestCoalescingIsBoundedAndCloseFlushes(t *testing.T) {
	runWithConnection(t, minCoalescedCallCount, func(t *testing.T, connection *coalescingConnection, recorder *recordingConnection) {
		large := string(bytes.Repeat([]byte("x"), writeBufferBytes-1))
		writeFrames(t, connection, large, "yz")
		require.Equal(t, []string{large + "y"}, recorder.takeWrites())
		require.NoError(t, connection.Close())
		require.Equal(t, []string{"z"}, recorder.takeWrites())
	})
}

func TestFailedDelayedWriteClosesTheConnection(t *testing.T) {
	runWithConnection(t, minCoalescedCallCount, func(t *testing.T, connection *coalescingConnection, recorder *recordingConnection) {
		recorder.writeErr = net.ErrClosed
		writeFrames(t, connection, "a")
		waitForFlush()
		require.True(t, recorder.isClosed)
		_, err := connection.Write([]byte("b"))
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
