package transport

import (
	"fmt"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/credentials"
)

// Liveness is measured in ticks of DeadPeerTimeout / deadPeerTicks, not in elapsed time, so that a
// process that was paused does not conclude that its peers are dead.
const (
	deadPeerTicks  = 12
	keepaliveTicks = 2
	// pollTicks separates the checks for input that the event loop has not read.
	pollTicks = 3
	// maxStalledTicks is the silence after which a connection closes although the peer's host acknowledges.
	maxStalledTicks = 10 * deadPeerTicks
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

// inputProgress is the input of a connection at the last poll of its socket. It belongs to checkLiveness.
type inputProgress struct {
	tickCount                uint64
	readBytes, receivedBytes uint64
}

// checkLiveness runs once per tick. A side that has received bytes, and has sent none since, sends a keepalive.
// So a side that has sent a message and receives nothing has lost its peer, and an idle connection carries nothing.
// Neither side depends on its event loop for that, which can be seconds behind. isServing is false if that loop may be stuck.
func (c *Connection) checkLiveness(isServing bool) {
	session := c.session.Load()
	if session == nil {
		return
	}
	c.input.tickCount++
	isPollDue := isServing && (c.input.tickCount+c.id)%pollTicks == 0
	if c.upload.isWaiting.Load() { // The peer cannot send until this process reads again.
		c.recordInput()
		c.unacknowledgedTicks.startCount()
	}
	if c.unacknowledgedTicks.countTick() == keepaliveTicks || isPollDue && c.hasUnreadInput(session.socket) {
		c.enqueueFrame(channelKeepalive, Bytes(nil), 0)
		c.flushQueue()
	}
	if silentTicks := c.unansweredTicks.countTick(); silentTicks > deadPeerTicks {
		c.handleSilence(session.socket, silentTicks)
	}
}

// hasUnreadInput reports whether input waits in s, which has not been read since the last call.
func (c *Connection) hasUnreadInput(s *socket) bool {
	previousBytes := c.input.readBytes
	c.input.readBytes = s.readBytes.Load()
	return c.input.readBytes == previousBytes && s.getState().receivedBytes > previousBytes
}

// getInputProgress implements upload.getProgress.
func (s *socket) getInputProgress() (readBytes uint64, hasUnreadInput bool) {
	receivedBytes := s.getState().receivedBytes
	readBytes = s.readBytes.Load()
	return readBytes, receivedBytes > readBytes+retainedReadBytes
}

// handleSilence runs on each tick after the peer has exceeded DeadPeerTimeout. If its host still acknowledges, the peer may be
// paused. It then counts as failed, but the connection stays open as a stalled one, so that its return needs no handshakes.
func (c *Connection) handleSilence(s *socket, silentTicks int32) {
	state := s.getState()
	if state.receivedBytes > max(s.readBytes.Load(), c.input.receivedBytes) { // This process is the slow one.
		c.input.receivedBytes = state.receivedBytes
		c.recordInput()
		return
	}
	err := fmt.Errorf("peer sent nothing within DeadPeerTimeout %s", c.transport.config.DeadPeerTimeout)
	// The caller of Dial learns of a failure only by the end of the connection.
	isFromDial := c.link == nil && c.peer.Role == credentials.RoleStorage
	if !state.isAcknowledging || isFromDial || silentTicks > maxStalledTicks {
		c.cancel(err)
	} else if c.link != nil {
		c.link.handleStall(c, err)
	}
}

// recordInput ends the silence of the peer.
func (c *Connection) recordInput() {
	c.unansweredTicks.stopCount()
	if c.link != nil && c.link.stalled.Load() == c {
		c.link.resumeConnection(c)
	}
}

func (t *Transport) monitorLiveness() {
	ticker := time.NewTicker(t.config.DeadPeerTimeout / deadPeerTicks)
	defer ticker.Stop()
	frameCount, ticksWithoutFrame := uint64(0), deadPeerTicks
	for {
		select {
		case <-ticker.C:
			ticksWithoutFrame++
			if latestCount := t.receivedFrameCount.Load(); latestCount != frameCount {
				frameCount, ticksWithoutFrame = latestCount, 0
			}
			for index := range t.uploads {
				t.uploads[index].handleTick()
			}
			for _, connection := range t.connections.Range {
				connection.(*Connection).checkLiveness(ticksWithoutFrame < deadPeerTicks)
				connection.(*Connection).announceVersionState()
			}
		case <-t.ctx.Done():
			return
		}
	}
}
