//go:build !linux

package transport

// receiveFrames reads the connection on the caller's goroutine until that is closed.
func (c *Connection) receiveFrames(_ *tlsSession, reader frameReader) error {
	for {
		if err := c.receiveBatch(&reader); err != nil {
			return err
		}
	}
}
