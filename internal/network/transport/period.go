package transport

import (
	"time"

	"jubilee.example/jubilee/internal/config/credentials"
)

// cyclePeriod is the time between two reads of a busy process, in periodUnits. Each process announces it in a
// keepalive frame, and its peers write no more often, since further packets would only wait in its sockets.
type cyclePeriod uint8

const periodUnit = 100 * time.Microsecond

// maxCyclePeriod keeps a stalled peer from delaying the writes that follow the stall.
const maxCyclePeriod = 100

// writeSpacingPercent is below 100, so that a sender with the same period can write in each of its cycles.
const writeSpacingPercent = 75

// announcePeriod runs before each write. The caller holds the mutex. Raft messages never wait for the peer.
func (c *Connection) announcePeriod() {
	c.writeTime = time.Now()
	period := cyclePeriod(max(min(c.transport.loop.GetPeriod()/periodUnit, maxCyclePeriod), c.transport.loop.GetWritePeriod()/periodUnit))
	var flags byte
	if c.transport.config.Credentials.Identity.Role != credentials.RoleStorage && c.transport.loop.PrefersLatency() {
		flags = latencyBoundFlag
	}
	if (period != c.announcedPeriod || flags != c.announcedFlags) && c.session.Load().lane != laneRaft {
		queuedBytes := len(*c.queue)
		c.announcedPeriod, c.announcedFlags = period, flags
		*c.queue = append(*c.queue, 0, 0, 0, 2, byte(channelKeepalive), byte(period), flags)
		c.transport.accountQueue(queuedBytes, len(*c.queue))
	}
}

// getWriteDelay returns the time until the next write is useful. The caller holds the mutex.
func (c *Connection) getWriteDelay() time.Duration {
	ownPeriod := min(c.announcedPeriod, cyclePeriod(c.transport.loop.GetWritePeriod()/periodUnit)) // Zero for Raft.
	period := max(cyclePeriod(c.peerPeriod.Load()), ownPeriod)
	return time.Duration(period)*periodUnit*writeSpacingPercent/100 - time.Since(c.writeTime)
}

// GetPeerPeriod returns the last cycle period that node has announced, or zero. It dials node if there is no connection.
func (t *Transport) GetPeerPeriod(node NodeID) time.Duration {
	if connection := t.GetNodeConnection(node); connection != nil {
		return time.Duration(connection.peerPeriod.Load()) * periodUnit
	}
	return 0
}
