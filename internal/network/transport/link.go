package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/credentials"
)

// The delay between two dials doubles between these bounds, with a jitter of 50%. A client has the second pair after a
// handshake has timed out, since the node may have a queue of them.
const (
	minRedialDelay, maxRedialDelay               = 10 * time.Millisecond, 500 * time.Millisecond
	minTimeoutRedialDelay, maxTimeoutRedialDelay = 500 * time.Millisecond, 2 * time.Second
)

var errConnectionReplaced = errors.New("another connection to the node has answered first")

// link is the route to one storage node on one lane.
type link struct {
	transport *Transport
	node      NodeID
	lane      lane

	// current is nil, being dialled, or established. It changes under mutex.
	current atomic.Pointer[Connection]
	// stalled is nil, or the former current whose peer is silent. It competes with a new dial. It changes under mutex.
	stalled atomic.Pointer[Connection]
	// failure is the reason why the last connection ended; nil once another is established, or the reason is outdated.
	failure atomic.Pointer[error]

	mutex       sync.Mutex
	redialDelay time.Duration
	redialAt    time.Time
	// isFailureLogged lasts until a connection is established.
	isFailureLogged bool
}

// getFailure returns failure, and dials again once the delay has passed. It forgets a failure that no dial has confirmed
// for DeadPeerTimeout. Otherwise a node that has long returned would seem unreachable at its first use, until a
// handshake with each process that had noticed its absence.
func (l *link) getFailure() error {
	failure := l.failure.Load()
	if failure == nil {
		return nil
	}
	l.mutex.Lock()
	isOutdated := l.current.Load() == nil && time.Since(l.redialAt) >= l.transport.config.DeadPeerTimeout
	if isOutdated {
		l.failure.Store(nil)
	}
	l.mutex.Unlock()
	if isOutdated {
		return nil
	}
	l.getConnection()
	return *failure
}

// getConnection returns the connection of l, which it starts to dial if necessary, or nil during the
// delay after a failure.
func (l *link) getConnection() *Connection {
	if connection := l.current.Load(); connection != nil {
		return connection
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current.Load() == nil && !time.Now().Before(l.redialAt) {
		l.transport.startGoroutine(l.prepareDial())
	}
	return l.current.Load()
}

// prepareDial installs a new connection, and returns the function that dials and serves it.
func (l *link) prepareDial() func() {
	t := l.transport
	connection := t.newConnection(credentials.Identity{Role: credentials.RoleStorage, NodeID: l.node}, t.config.Handler)
	connection.link = l
	l.current.Store(connection)
	return func() {
		session, err := t.dialSession(connection.ctx, l.node, l.lane)
		if err != nil {
			connection.releaseResources(err)
			return
		}
		l.offerConnection(connection)
		connection.runSession(session)
	}
}

// offerConnection makes an authenticated connection the route, unless l has an established one. A
// connection that the peer dialled serves as well as any, so a node that returns is reachable at once.
func (l *link) offerConnection(connection *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current := l.current.Load(); current == nil || current.session.Load() == nil {
		l.current.Store(connection)
	}
	if stalled := l.stalled.Swap(nil); stalled != nil {
		stalled.cancel(errConnectionReplaced)
	}
	l.clearFailure()
}

// resumeConnection makes connection the route again if it is the stalled one, and abandons the dial of its replacement.
func (l *link) resumeConnection(connection *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.stalled.CompareAndSwap(connection, nil) || connection.ctx.Err() != nil {
		return
	}
	if replacement := l.current.Swap(connection); replacement != nil {
		replacement.cancel(errConnectionReplaced)
	}
	l.clearFailure()
}

// clearFailure requires the mutex.
func (l *link) clearFailure() {
	l.redialDelay = 0
	if l.failure.Store(nil); l.isFailureLogged {
		l.isFailureLogged = false
		l.transport.config.Logger.Info("connection restored", "peer_node_id", l.node, "lane", l.lane)
	}
}

// handleStall is handleFailure for a connection that stays open.
func (l *link) handleStall(connection *Connection, err error) { l.removeRoute(connection, err, true) }

func (l *link) handleFailure(connection *Connection) {
	l.removeRoute(connection, context.Cause(connection.ctx), false)
}

// removeRoute records err as the failure of l, if connection is its route.
func (l *link) removeRoute(connection *Connection, err error, isStalled bool) {
	t := l.transport
	l.mutex.Lock()
	if t.ctx.Err() != nil || !l.current.CompareAndSwap(connection, nil) {
		l.mutex.Unlock()
		return
	}
	if isStalled {
		l.stalled.Store(connection)
	}
	isFirstFailure, wasLogged := l.failure.Swap(&err) == nil, l.isFailureLogged
	l.isFailureLogged = true
	minDelay, maxDelay := minRedialDelay, maxRedialDelay
	if errors.Is(err, errHandshakeTimeout) && t.config.Credentials.Identity.Role != credentials.RoleStorage {
		minDelay, maxDelay = minTimeoutRedialDelay, maxTimeoutRedialDelay
	}
	l.redialDelay = min(max(2*l.redialDelay, minDelay), maxDelay)
	l.redialAt = time.Now().Add(l.redialDelay/2 + rand.N(l.redialDelay))
	l.mutex.Unlock()

	if !wasLogged {
		t.config.Logger.Warn("connection failed", "peer_node_id", l.node, "lane", l.lane, "error", err)
	}
	if isFirstFailure && l.lane == laneProtocol && t.config.OnNodeUnreachable != nil {
		t.config.OnNodeUnreachable(l.node)
	}
}
