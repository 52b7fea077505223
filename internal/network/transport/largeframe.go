package transport

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/wait"
)

const (
	// encoderCount is the number of large frames that a process encodes at a time.
	encoderCount = 2
	// A written reply counts as queued for socketBufferDuration, since it may still be in the buffers of the sockets.
	// Those hold fewer than maxBufferedReplies.
	socketBufferDuration, maxBufferedReplies = 3 * time.Second, 256
	// transferIdleTimeout is how long IsTransferring holds after a part of a large frame.
	transferIdleTimeout = time.Second
)

// The errors of SendLarge.
var (
	ErrAlreadyQueued = errors.New("a large frame with this request ID is queued on the connection")
	ErrQueueFull     = errors.New("the large frames of the connection exceed its share of the memory pool")
)

// ProtocolMessage is the payload of ChannelProtocol. It is never modified after it was sent.
type ProtocolMessage interface {
	Payload
	GetRequestId() uint64
	// GetTimeout returns the time after which the message is useless, or 0.
	GetTimeout() time.Duration
}

// LargeMessage is the argument of SendLarge. Its Payload is never modified afterwards.
type LargeMessage struct {
	Channel Channel
	Payload Payload
	// RequestID is the same in all copies.
	RequestID uint64
	// SizeBytes may be an estimate.
	SizeBytes int
	// IsReply means that the receiver needs no copy once it has the message.
	IsReply bool
	// If the message has waited for a positive QueueTimeout, it is dropped. OnTimeout, if set, is then called, and must not block.
	QueueTimeout time.Duration
	OnTimeout    func()

	queuedAt time.Time
}

// largeQueue holds the large messages of one Connection, whose mutex guards it. A goroutine encodes them one at a
// time, as fast as the socket accepts them, so small frames pass them and no sender holds a lock during a long copy.
type largeQueue struct {
	// messages starts with the one that is being sent. sizeBytes is their sum.
	messages  []LargeMessage
	sizeBytes int
	// writtenReplies starts with the oldest.
	writtenReplies []writtenReply
	// frame is nil unless it waits for runWriter, which signals written after it.
	frame   *[]byte
	written chan struct{}
	// isShared is set by every small message.
	isShared bool
	// transferredAt is when a part of a large frame was last written or read. It needs no mutex.
	transferredAt atomic.Pointer[time.Time]
	// endOffset is the socket.outputBytes after the latest large frame, math.MaxUint64 during its write, or 0 once it is acknowledged.
	endOffset atomic.Uint64
}

type writtenReply struct {
	requestID uint64
	writtenAt time.Time
}

// SendLarge is Send for a message that is encoded later, and that other frames may pass.
func (c *Connection) SendLarge(message LargeMessage) error {
	if faults := c.transport.faults.Load(); faults != nil {
		faults.sendFrame(c, message.Channel, message.Payload, 0)
		return nil
	}
	return c.enqueueLarge(message)
}

// IsTransferring reports whether a large frame to or from node is making progress, and so delays small ones.
func (t *Transport) IsTransferring(node NodeID) bool {
	connection := t.GetNodeConnection(node)
	if connection == nil {
		return false
	}
	transferredAt := connection.large.transferredAt.Load()
	return transferredAt != nil && time.Since(*transferredAt) < transferIdleTimeout
}

// IsUploading reports whether a large frame has not yet reached node, and its connection has advanced within maxIdleTime.
// Unlike IsTransferring, it follows the acknowledgments of the kernel, so it is false for a dead node, and on other systems than Linux.
func (t *Transport) IsUploading(node NodeID, maxIdleTime time.Duration) bool {
	destination := t.getDestination(node)
	if destination == nil {
		return false
	}
	connection := destination.links[laneProtocol].current.Load() // GetNodeConnection would dial a node that has a relay.
	if connection == nil {
		return false
	}
	endOffset := connection.large.endOffset.Load()
	if endOffset == 0 {
		return false
	}
	state := connection.session.Load().socket.getState()
	if state.acknowledgedBytes >= endOffset {
		connection.large.endOffset.CompareAndSwap(endOffset, 0)
		return false
	}
	return state.acknowledgedBytes > 0 && state.outputIdleTime < maxIdleTime
}

func (q *largeQueue) recordTransfer() { q.transferredAt.Store(new(time.Now())) }

func (q *largeQueue) recordReply(requestID uint64) {
	q.writtenReplies = append(q.writtenReplies[max(len(q.writtenReplies)-maxBufferedReplies, 0):], writtenReply{requestID, time.Now()})
}

func (q *largeQueue) hasCopy(added LargeMessage) bool {
	return slices.ContainsFunc(q.messages, func(queued LargeMessage) bool { return queued.RequestID == added.RequestID }) ||
		slices.ContainsFunc(q.writtenReplies, func(written writtenReply) bool {
			return written.requestID == added.RequestID && time.Since(written.writtenAt) < socketBufferDuration
		})
}

func (c *Connection) enqueueLarge(added LargeMessage) error {
	t, q := c.transport, &c.large
	added.queuedAt = time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case q.hasCopy(added):
		return ErrAlreadyQueued
	case t.getLargeQuota().IsFullFor(int64(q.sizeBytes), t.largeQueueCount.Load()):
		return ErrQueueFull
	case c.isClosed || len(q.messages) == 0 && !t.startGoroutine(func() { c.sendLargeQueue(added) }):
		return ErrClosed
	case len(q.messages) == 0:
		t.largeQueueCount.Add(1)
	}
	q.messages, q.sizeBytes = append(q.messages, added), q.sizeBytes+added.SizeBytes
	t.getLargeQuota().AddBytes(int64(added.SizeBytes))
	return nil
}

// sendLargeQueue returns when the queue is empty. Its pauses let the buffers of both sockets drain, in which small
// frames cannot pass.
func (c *Connection) sendLargeQueue(next LargeMessage) {
	for q := &c.large; ; {
		var writeDuration time.Duration
		isExpired := next.QueueTimeout > 0 && time.Since(next.queuedAt) > next.QueueTimeout
		if !isExpired {
			writeDuration = c.writeLarge(next)
		} else if next.OnTimeout != nil {
			next.OnTimeout()
		}
		c.mutex.Lock()
		if next.IsReply && !isExpired {
			q.recordReply(next.RequestID)
		}
		q.sizeBytes -= next.SizeBytes
		c.transport.getLargeQuota().AddBytes(-int64(next.SizeBytes))
		if q.messages = slices.Delete(q.messages, 0, 1); len(q.messages) == 0 {
			c.transport.largeQueueCount.Add(-1)
			c.mutex.Unlock()
			return
		}
		isShared := q.isShared
		next, q.isShared = q.messages[0], false
		if c.mutex.Unlock(); isShared && next.SizeBytes > writeChunkBytes { // A timer could last many times as long as a smaller frame.
			_ = wait.ForDuration(c.ctx, bulk.GetPause(writeDuration)) // writeLarge checks the context.
		}
	}
}

// writeLarge drops message if the connection closes.
func (c *Connection) writeLarge(message LargeMessage) (writeDuration time.Duration) {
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
func (t *Transport) encodeLarge(message LargeMessage) (frame *[]byte) {
	t.encoderPermits <- struct{}{}
	defer func() { <-t.encoderPermits }()
	size, frame := message.Payload.SizeVT(), getBuffer()
	err := errors.New("its size exceeds MaxPayloadBytes")
	if size <= MaxPayloadBytes {
		*frame, err = appendFrame(*frame, message.Channel, message.Payload, size)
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
