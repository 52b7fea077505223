package transport

import (
	"sync"
	"time"
)

// journal/client-coalescing.md has the measurements behind these values.
const (
	// minCoalescedCalls is the number of calls in progress below which no frame waits.
	minCoalescedCalls = 16
	// With n calls in progress, frames wait until there are n * n / callsPerFrame of them. A small
	// closed loop then loses little throughput, and a busy client writes once per maxCoalescingDelay.
	callsPerFrame = 32
	// maxCoalescingDelay bounds the wait of a frame.
	maxCoalescingDelay = time.Millisecond
	// A wait that ends with fewer than minFramesPerWrite frames per connection was not worth its
	// latency. The next bypassFrameCount frames then do not wait.
	minFramesPerWrite = 2
	bypassFrameCount  = 256
)

// Coalescer lets the frames of concurrent calls share their writes. The more calls are in progress,
// the more frames it gathers. Its methods are safe for concurrent use.
type Coalescer struct {
	transport             *Transport
	batch, deferringBatch Batch
	throttle              *throttle
	maxDelay              time.Duration
	timer                 *time.Timer

	mutex sync.Mutex
	// connections had an empty queue when a frame was sent on them with batch.
	connections             []*Connection
	frameCount, bypassCount int
}

// NewCoalescer returns a Coalescer for the connections of transport. It needs no closing.
func NewCoalescer(transport *Transport) *Coalescer {
	c := &Coalescer{transport: transport, throttle: newThrottle(), maxDelay: maxCoalescingDelay}
	c.batch, c.deferringBatch = Batch{coalescer: c}, Batch{coalescer: c, isDeferring: true}
	c.timer = time.AfterFunc(time.Hour, func() {
		c.mutex.Lock()
		c.flushAndUnlock(c.frameCount > 0)
	})
	c.timer.Stop()
	return c
}

// GetBatch returns the argument for Send. Goroutines may share it, and call Submit instead of its
// Flush. A connection that it is used with must be used with no other Batch.
// A busy client with many connections holds a frame with isDeferrable for up to maxDeferral, so that
// it shares the write of a later one.
func (c *Coalescer) GetBatch(isDeferrable bool) *Batch {
	if isDeferrable {
		return &c.deferringBatch
	}
	return &c.batch
}

// GetLoad returns the recent frames per second, and the mean latency of a call divided by its frames. Both
// are zero unless the client is busy and has many connections.
func (c *Coalescer) GetLoad() (frameRate float64, latencyPerFrame time.Duration) {
	if c.throttle.writeInterval.Load() == 0 {
		return 0, 0
	}
	return float64(c.throttle.frameRate.Load()), time.Duration(c.throttle.latencyPerFrame.Load())
}

func (c *Coalescer) addConnection(connection *Connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connections = append(c.connections, connection)
}

// Submit reports that the caller has sent frameCount frames, while callCount calls are in progress.
// It writes all queued frames, without blocking, or leaves them for at most maxCoalescingDelay,
// except those that the throttle holds.
func (c *Coalescer) Submit(frameCount, callCount int) {
	isBusy := callCount >= minCoalescedCalls
	if isBusy && c.transport.hasManyConnections() {
		c.throttle.addSample(time.Now(), frameCount, callCount, int(c.transport.connectionCount.Load()))
	} else {
		c.throttle.clearInterval()
	}
	c.mutex.Lock()
	isFirst := c.frameCount == 0
	c.frameCount += frameCount
	switch {
	case !isBusy || c.bypassCount > 0 || c.throttle.writeInterval.Load() != 0:
		c.bypassCount -= min(frameCount, c.bypassCount)
		c.flushAndUnlock(false)
	case c.frameCount >= callCount*callCount/callsPerFrame:
		c.flushAndUnlock(!isFirst)
	default:
		if isFirst {
			c.timer.Reset(c.maxDelay)
		}
		c.mutex.Unlock()
	}
}

func (c *Coalescer) flushAndUnlock(hasWaited bool) {
	if hasWaited && c.frameCount < minFramesPerWrite*max(len(c.connections), 1) {
		c.bypassCount = bypassFrameCount
	}
	var buffer [16]*Connection
	connections := append(buffer[:0], c.connections...)
	clear(c.connections)
	c.connections, c.frameCount = c.connections[:0], 0
	c.mutex.Unlock()
	for _, connection := range connections {
		connection.flushInline()
	}
}
