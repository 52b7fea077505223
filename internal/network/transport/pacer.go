package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// idleIntervals is the number of intervals without a write after which a frame does not wait.
const idleIntervals = 2

// heldBatch marks a frame whose write a Pacer has scheduled.
var heldBatch Batch

// Pacer writes all its busy connections together, once per interval. That bounds their packets,
// whatever the rate of frames. Its methods are safe for concurrent use, and it needs no closing.
type Pacer struct {
	interval atomic.Int64
	timer    *time.Timer

	mutex       sync.Mutex
	connections []*Connection
	flushTime   time.Time
}

// NewPacer returns a Pacer with the given interval. A Transport may have only one.
func NewPacer(interval time.Duration) *Pacer {
	p := &Pacer{}
	p.SetInterval(interval)
	p.timer = time.AfterFunc(time.Hour, p.flushConnections)
	p.timer.Stop()
	return p
}

// SetInterval applies from the next write on.
func (p *Pacer) SetInterval(interval time.Duration) { p.interval.Store(int64(interval)) }

// GetInterval returns the current interval.
func (p *Pacer) GetInterval() time.Duration { return time.Duration(p.interval.Load()) }

// Send is Connection.Send, except that batch applies only if connection is idle. Otherwise the frame
// waits for at most one interval.
func (p *Pacer) Send(connection *Connection, channel Channel, payload Payload, batch *Batch) bool {
	if !connection.isPaced.Load() && connection.getIdleTime() > idleIntervals*p.GetInterval() {
		return connection.Send(channel, payload, batch)
	}
	isSent := connection.Send(channel, payload, &heldBatch)
	if connection.isPaced.CompareAndSwap(false, true) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.connections = append(p.connections, connection); len(p.connections) == 1 {
			p.timer.Reset(p.GetInterval() - time.Since(p.flushTime))
		}
	}
	return isSent
}

func (c *Connection) getIdleTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.writeTime)
}

func (p *Pacer) flushConnections() {
	var buffer [64]*Connection
	p.mutex.Lock()
	connections := append(buffer[:0], p.connections...)
	clear(p.connections)
	p.connections, p.flushTime = p.connections[:0], time.Now()
	p.mutex.Unlock()
	for _, connection := range connections {
		connection.isPaced.Store(false)
		connection.flushInline()
	}
}
