package transport

import (
	"errors"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/wait"
)

// encoderCount is the number of large frames that a process encodes at a time.
const encoderCount = 2

// The errors of SendLarge.
var (
	ErrAlreadyQueued = errors.New("a large frame with this request ID is queued on the connection")
	ErrQueueFull     = errors.New("the large frames of the process exceed MaxLargeQueueBytes")
)

// ProtocolMessage is the payload of ChannelProtocol. It is never modified after it was sent.
type ProtocolMessage interface {
	Payload
	GetRequestId() uint64
}

// largeQueue holds the large messages of one Connection, whose mutex guards it. A goroutine encodes them one at a
// time, as fast as the socket accepts them, so small frames pass them and no sender holds a lock during a long copy.
type largeQueue struct {
	// messages starts with the one that is being sent.
	messages []largeMessage
	// frame is nil unless it waits for runWriter, which signals written after it.
	frame   *[]byte
	written chan struct{}
	// isShared is set by every small message.
	isShared bool
}

type largeMessage struct {
	ProtocolMessage
	sizeBytes int
}

// SendLarge is Send on ChannelProtocol for a message whose size, about sizeBytes, would take long to compute.
func (c *Connection) SendLarge(message ProtocolMessage, sizeBytes int) error {
	if faults := c.transport.faults.Load(); faults != nil {
		faults.sendFrame(c, ChannelProtocol, message, 0)
		return nil
	}
	return c.enqueueLarge(largeMessage{message, sizeBytes})
}

func (c *Connection) enqueueLarge(added largeMessage) error {
	t, q := c.transport, &c.large
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case slices.ContainsFunc(q.messages, func(queued largeMessage) bool { return queued.GetRequestId() == added.GetRequestId() }):
		return ErrAlreadyQueued
	case len(q.messages) > 0 && t.largeQueueBytes.Load() >= int64(t.config.MaxLargeQueueBytes):
		return ErrQueueFull
	case c.isClosed || len(q.messages) == 0 && !t.startGoroutine(func() { c.sendLargeQueue(added) }):
		return ErrClosed
	}
	q.messages = append(q.messages, added)
	t.largeQueueBytes.Add(int64(added.sizeBytes))
	return nil
}

// sendLargeQueue returns when the queue is empty. Its pauses let the buffers of both sockets drain, in which small
// frames cannot pass.
func (c *Connection) sendLargeQueue(next largeMessage) {
	for q := &c.large; ; {
		writeDuration := c.writeLarge(next)
		c.mutex.Lock()
		c.transport.largeQueueBytes.Add(-int64(next.sizeBytes))
		if q.messages = slices.Delete(q.messages, 0, 1); len(q.messages) == 0 {
			c.mutex.Unlock()
			return
		}
		isShared := q.isShared
		next, q.isShared = q.messages[0], false
		if c.mutex.Unlock(); isShared && next.sizeBytes > writeChunkBytes { // A timer could last many times as long as a smaller frame.
			_ = wait.ForDuration(c.ctx, bulk.GetPause(writeDuration)) // writeLarge checks the context.
		}
	}
}

// writeLarge drops message if the connection closes.
func (c *Connection) writeLarge(message largeMessage) (writeDuration time.Duration) {
	if c.ctx.Err() != nil {
		return 0
	}
	frame := c.transport.encodeLarge(message)
	if frame == nil {
		return 0
	}
	defer releaseBuffer(frame)
	startTime := time.Now()
	c.mutex.Lock()
	if c.large.frame = frame; !c.isWriting {
		c.isWriting = true
		c.wakeups <- struct{}{}
	}
	c.mutex.Unlock()
	select {
	case <-c.large.written:
	case <-c.ctx.Done():
		if c.takeLargeFrame() == nil {
			<-c.large.written
		}
	}
	return time.Since(startTime)
}

// encodeLarge returns nil if message cannot be sent.
func (t *Transport) encodeLarge(message largeMessage) (frame *[]byte) {
	t.encoderPermits <- struct{}{}
	defer func() { <-t.encoderPermits }()
	size, frame := message.SizeVT(), getBuffer()
	err := errors.New("its size exceeds MaxPayloadBytes")
	if size <= MaxPayloadBytes {
		*frame, err = appendFrame(*frame, ChannelProtocol, message, size)
	}
	if err != nil {
		t.config.Logger.Error("message cannot be encoded", "error", err)
		return nil
	}
	return frame
}

// takeLargeFrame returns nil if no frame waits for runWriter.
func (c *Connection) takeLargeFrame() (frame *[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	frame, c.large.frame = c.large.frame, nil
	return frame
}
