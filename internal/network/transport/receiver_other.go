//go:build !linux

package transport

import (
	"context"
	"errors"
	"os"
	"time"
)

// receiveFrames reads the connection on the caller's goroutine until that is closed.
func (c *Connection) receiveFrames(session *tlsSession, reader frameReader) error {
	defer reader.releaseLargeBuffer()
	wakeups := make(chan struct{}, 1)
	c.upload.wake = func() {
		_ = session.socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed.
		select {
		case wakeups <- struct{}{}:
		default:
		}
	}
	for {
		switch err := c.receiveBatch(&reader); {
		case errors.Is(err, errAwaitingMemory):
			select {
			case <-wakeups:
			case <-c.ctx.Done():
				return context.Cause(c.ctx)
			}
		case errors.Is(err, os.ErrDeadlineExceeded):
			_ = session.socket.SetReadDeadline(time.Time{})
		case err != nil:
			return err
		}
	}
}
