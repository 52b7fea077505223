package transport

import (
	"fmt"
	"sync/atomic"
	"time"
)

// Liveness is measured in ticks of DeadPeerTimeout / deadPeerTicks, not in elapsed time, so that a
// process that was paused does not conclude that its peers are dead.
const (
	deadPeerTicks  = 12
	keepaliveTicks = 2
	// tcpKeepaliveInterval lets the kernel discover that the peer of an idle connection is gone. It is
	// below the idle timeouts of firewalls and overlay networks, which can delay the next packet.
	tcpKeepaliveInterval = 20 * time.Second
)

// tickCounter counts the ticks since start. Its value is 0 while it is stopped.
type tickCounter struct{ value atomic.Int32 }

func (c *tickCounter) startCount() { c.value.CompareAndSwap(0, 1) }

func (c *tickCounter) stopCount() { c.value.Store(0) }

// countTick counts a tick and returns the number of ticks since start.
func (c *tickCounter) countTick() int32 {
	if value := c.value.Load(); value != 0 && c.value.CompareAndSwap(value, value+1) {
		return value
	}
	return 0
}

// checkLiveness runs once per tick. A side that has received bytes, and has sent none since, sends
// a keepalive. So a side that has sent a message and receives nothing has lost its peer, and an idle
// connection carries nothing.
func (c *Connection) checkLiveness() {
	if c.unacknowledgedTicks.countTick() == keepaliveTicks {
		c.enqueueFrame(channelKeepalive, Bytes(nil), 0)
	}
	if c.unansweredTicks.countTick() > deadPeerTicks {
		c.cancel(fmt.Errorf("peer sent nothing within DeadPeerTimeout %s", c.transport.config.DeadPeerTimeout))
	}
}

func (t *Transport) monitorLiveness() {
	ticker := time.NewTicker(t.config.DeadPeerTimeout / deadPeerTicks)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			for _, connection := range t.connections.Range {
				connection.(*Connection).checkLiveness()
				connection.(*Connection).announceVersionState()
			}
		case <-t.ctx.Done():
			return
		}
	}
}
