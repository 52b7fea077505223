package transport

import (
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// idleInterval is the least time without input after which a connection counts as idle. Every message causes input.
const idleInterval = time.Minute

// StartClosingIdleConnections makes a client close its idle connections to the nodes for which isNeeded returns false.
// That is no failure of those nodes, and the next Send dials again.
func (t *Transport) StartClosingIdleConnections(isNeeded func(NodeID) bool) {
	t.startGoroutine(func() {
		var readBytes map[*Connection]uint64
		for wait.ForDuration(t.ctx, idleInterval) == nil {
			readBytes = t.closeIdleConnections(readBytes, isNeeded)
		}
	})
}

// closeIdleConnections returns the input so far of the remaining connections. previousBytes is its last result.
func (t *Transport) closeIdleConnections(previousBytes map[*Connection]uint64, isNeeded func(NodeID) bool) map[*Connection]uint64 {
	readBytes := map[*Connection]uint64{}
	for _, connection := range t.listConnections(isNode) {
		byteCount := connection.session.Load().socket.readBytes.Load()
		isIdle := byteCount == previousBytes[connection] && connection.unansweredTicks.value.Load() == 0
		if l := connection.link; l != nil && isIdle && !isNeeded(l.node) {
			l.closeConnection(connection)
		} else {
			readBytes[connection] = byteCount
		}
	}
	return readBytes
}

func (l *link) closeConnection(connection *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.current.CompareAndSwap(connection, nil)
	connection.Close()
}
