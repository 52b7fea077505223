package largecluster

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDelayProxy returns an address that leads to targetAddress with roundTrip added, until the test ends.
func startDelayProxy(t *testing.T, targetAddress string, roundTrip time.Duration) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { _ = source.Close() })
			target, err := new(net.Dialer).DialContext(t.Context(), "tcp", targetAddress)
			if err != nil {
				_ = source.Close()
				continue
			}
			group.Go(func() { copyWithDelay(target, source, roundTrip/2) })
			group.Go(func() { copyWithDelay(source, target, roundTrip/2) })
		}
	})
	return listener.Addr().String()
}

// copyWithDelay closes destination after the end of source.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data) // After an error, the other direction closes source.
	}
}
