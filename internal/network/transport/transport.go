// Package transport carries frames between the processes of a cluster over mutual TLS. Sending
// never blocks and may lose frames. docs/internals/network.md describes the wire format and the limits.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/anonymous"
	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/filelimit"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

// NodeID identifies a storage node.
type NodeID = topology.NodeID

// ErrClosed is the reason why a connection ended if this process closed it.
var ErrClosed = errors.New("connection closed locally")

const (
	// maxPendingHandshakes bounds unauthenticated connections. A further one replaces one that has exceeded its grace period, or waits.
	maxPendingHandshakes  = 512
	acceptRetryDelay      = 50 * time.Millisecond
	refusalLogInterval    = time.Second
	recentConnectionCount = 2048
	// connectionStateBytes is the memory of the TLS state, the goroutines and the small buffers of a connection.
	connectionStateBytes = 64 << 10
)

// Handler consumes the frames of one read from connection. Calls are concurrent and must not block.
// The frames and their payloads are valid only during the call.
type Handler func(connection *Connection, frames []Frame)

// Config configures a Transport. Cluster and Credentials are required.
type Config struct {
	Cluster     *topology.Config
	Credentials *credentials.Credentials
	// Placement supplies the first storage nodes. The default is the initial placement of Cluster.
	Placement *topology.Placement
	// KnownPlacementVersion is that of a client's previous Transport. Nodes of an earlier history stay refused.
	KnownPlacementVersion uint64
	// VersionGate receives the cluster version that the process learns. The default is a new one.
	VersionGate *version.Gate
	// SaveVersionState, if set, makes a state durable before VersionGate receives it. Calls are sequential.
	SaveVersionState func(version.State) error
	// Handler receives the frames of every connection, except those opened by Dial.
	Handler Handler
	// OnNodeUnreachable, if set, is called when GetFailure(node) changes from nil to an error. It
	// must not block.
	OnNodeUnreachable func(node NodeID)
	// OnDuplicate, if set, is called when a peer reports that another process answers at the address of this
	// storage node. It must not block.
	OnDuplicate func(cause error)
	// OnNewerPlacement, if set, precedes the first frame of a connection to a storage node that has a newer
	// placement table. It must not block.
	OnNewerPlacement func(connection *Connection, version uint64)
	// MaxQueueBytes is the size of a connection's send queue at which further frames are dropped.
	// The default is 64 MiB.
	MaxQueueBytes int
	// MemoryPool bounds all send queues together, and the large messages that wait to be encoded. At the bound, a frame is
	// dropped unless it is for ChannelRaft or its queue stays within 64 KiB. The default has 256 and 512 MiB for them.
	// It also bounds the frames that are arriving from clients, which wait in their sockets, and with a budget the number of clients.
	MemoryPool *memory.Pool
	// DeadPeerTimeout is how long a peer may fail to accept a connection, accept bytes, or send
	// anything after a message to it. The default is 3 s.
	DeadPeerTimeout time.Duration
	// HandshakeTimeout bounds authentication. The default is 5 s.
	HandshakeTimeout time.Duration
	// Logger defaults to discarding all records.
	Logger *slog.Logger

	// handshakes is processHandshakes except in tests.
	handshakes *handshakeQueue
}

// Transport owns the connections of one process. Its methods are safe for concurrent use.
type Transport struct {
	config               Config
	wireVersion          uint16
	placementFingerprint uint64
	placementVersion     atomic.Uint64
	identity             *identity
	nodes                atomic.Pointer[map[NodeID]*destination] // Copied on write.
	connections          sync.Map                                // From ID to *Connection.
	resolver             *net.Resolver                           // nil except in tests.
	slowLookups          sync.Map                                // From host name to *[]string, the addresses.
	connectionCount      atomic.Int64
	lastConnectionID     atomic.Uint64
	loop                 *eventloop.Loop
	demand               demandMeter
	encoderPermits       chan struct{}
	uploads              *uploadQueues
	faults               atomic.Pointer[faultInjector] // nil if there are no faults.

	// protocolNames is the list for ALPN.
	protocolNames  []string
	queuedVersions version.Gate
	versionMutex   sync.Mutex // Serializes AdoptVersionState.
	// adoptedState is the last that it has applied to the connections. A lease can raise the Gate beyond it.
	adoptedState version.State

	ctx        context.Context
	cancel     context.CancelCauseFunc
	closeMutex sync.Mutex // Orders the start of a goroutine with Close.
	goroutines sync.WaitGroup

	lastRefusalLogTime atomic.Int64
	delayedBytes       atomic.Int64
	// largeQueueCount is the number of connections that share the quota of large messages.
	largeQueueCount                                   atomic.Int64
	receivedFrameCount, droppedFrameCount, writeCount atomic.Uint64

	// recentConnections holds the newest open one of connections for each remainder of the ID. Each reply needs a
	// lookup, which in connections takes several cache misses.
	recentConnections [recentConnectionCount]atomic.Pointer[Connection]
}

// New returns a Transport that dials each storage node when it first sends to it.
func New(config Config) *Transport {
	config.MaxQueueBytes = cmp.Or(config.MaxQueueBytes, 64<<20)
	if config.MemoryPool == nil {
		config.MemoryPool = memory.NewPool(0).FixLimit(memory.QueuedFrames, 256<<20).FixLimit(memory.LargeMessages, 512<<20)
	}
	config.DeadPeerTimeout = cmp.Or(config.DeadPeerTimeout, 3*time.Second)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, 5*time.Second)
	config.handshakes = cmp.Or(config.handshakes, processHandshakes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.VersionGate = cmp.Or(config.VersionGate, &version.Gate{})
	if config.Placement == nil {
		config.Placement = topology.NewPlacement(config.Cluster)
	}
	t := &Transport{config: config, wireVersion: WireVersion, placementFingerprint: config.Placement.GetFingerprint(), identity: newIdentity()}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.loop, t.encoderPermits = eventloop.New(config.Cluster.Tuning), make(chan struct{}, encoderCount)
	t.protocolNames, t.uploads = []string{versionsProtocol}, newUploadQueues(config.MemoryPool)
	t.SetNodes(config.Placement)
	t.goroutines.Go(t.monitorLiveness)
	t.goroutines.Go(t.monitorCredentials)
	t.goroutines.Go(t.adoptQueuedStates)
	return t
}

// Close closes the listener and every connection. No callback runs after it returns.
func (t *Transport) Close() {
	t.closeMutex.Lock()
	t.cancel(ErrClosed)
	t.closeMutex.Unlock()
	t.goroutines.Wait()
	t.loop.Close()
}

// IsClosed reports whether Close has been called.
func (t *Transport) IsClosed() bool { return t.ctx.Err() != nil }

// GetLoop returns the event loop that reads and writes the connections. Other components may add tasks until Close.
func (t *Transport) GetLoop() *eventloop.Loop { return t.loop }

// GetVersionGate returns the cluster version that this process knows.
func (t *Transport) GetVersionGate() *version.Gate { return t.config.VersionGate }

// startGoroutine runs function, and reports true, unless the Transport is closed.
func (t *Transport) startGoroutine(function func()) bool {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(function)
	return true
}

func (t *Transport) newConnection(peer credentials.Identity, handler Handler) *Connection {
	connection := &Connection{
		transport: t, id: t.lastConnectionID.Add(1), peer: peer, handler: handler,
		isWriting: true, isClosed: t.ctx.Err() != nil, wakeups: make(chan struct{}, 1), large: largeQueue{written: make(chan struct{}, 1)},
	}
	connection.upload.queues, connection.upload.isExempt = t.uploads, peer.Role == credentials.RoleStorage || peer.Role == credentials.RoleAgent
	connection.sendTask = t.loop.NewTask(eventloop.Send, connection.flushQueue)
	connection.ctx, connection.cancel = context.WithCancelCause(t.ctx)
	t.connections.Store(connection.id, connection)
	t.recentConnections[connection.id%recentConnectionCount].Store(connection)
	t.connectionCount.Add(1)
	return connection
}

// Send is Connection.Send on the connection to node. It also returns false during the delay after a
// failed dial.
func (t *Transport) Send(node NodeID, channel Channel, payload Payload, maxDelay time.Duration) bool {
	if destination := t.getDestination(node); destination != nil {
		if connection := destination.links[channel.getLane()].getConnection(); connection != nil {
			return connection.Send(channel, payload, maxDelay)
		}
	}
	t.droppedFrameCount.Add(1)
	return false
}

// GetFailure returns nil, or the reason why the last connection to the storage node failed if that is recent,
// and none has been established since. In that case it dials again, once the delay has passed.
func (t *Transport) GetFailure(node NodeID) error {
	destination := t.getDestination(node)
	if destination == nil {
		return errUnknownNode
	}
	return destination.links[laneProtocol].getFailure()
}

// GetConnection returns the open connection with the given ID, or nil.
func (t *Transport) GetConnection(id uint64) *Connection {
	if recent := t.recentConnections[id%recentConnectionCount].Load(); recent != nil && recent.id == id {
		return recent
	}
	value, _ := t.connections.Load(id)
	connection, _ := value.(*Connection)
	return connection
}

// Dial opens a connection to node that Send does not use, and that has its own handler. The caller
// closes it. ctx applies only to the dial.
func (t *Transport) Dial(ctx context.Context, node NodeID, handler Handler) (*Connection, error) {
	session, err := t.dialSession(ctx, node, laneProtocol)
	if err != nil {
		return nil, err
	}
	return t.startConnection(session, handler)
}

func (t *Transport) startConnection(session *tlsSession, handler Handler) (*Connection, error) {
	connection := t.newConnection(session.peer, handler)
	connection.session.Store(session)
	if !t.startGoroutine(func() { connection.runSession(session) }) {
		session.socket.Close()
		return nil, ErrClosed
	}
	return connection, nil
}

// Listen binds the address of a storage node, for Serve.
func Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: tcpKeepaliveInterval}).Listen(context.Background(), "tcp", address)
}

// Serve accepts connections from a TCP listener in the background, until Close closes it.
func (t *Transport) Serve(listener net.Listener) {
	pendingHandshakes := anonymous.NewLimiter(func() int { return min(maxPendingHandshakes, filelimit.GetMaxHandshakes()) })
	t.goroutines.Go(func() {
		<-t.ctx.Done()
		listener.Close()
	})
	t.goroutines.Go(func() {
		for t.ctx.Err() == nil {
			socket, err := listener.Accept()
			if err != nil {
				t.logRefusal(err) // For example, the process has no free file descriptor.
				select {
				case <-time.After(acceptRetryDelay):
				case <-t.ctx.Done():
				}
				continue
			}
			slot, _ := pendingHandshakes.AcquireSlot(t.ctx, socket, clientHelloGracePeriod)
			t.goroutines.Go(func() {
				session, err := t.acceptSession(socket, slot)
				if err != nil {
					t.logRefusal(err)
					return
				}
				t.serveSession(session)
			})
		}
	})
}

func (t *Transport) serveSession(session *tlsSession) {
	if session.isProbe {
		session.socket.Close()
		return
	}
	if session.peer.Role == credentials.RoleClient {
		quota := t.config.MemoryPool.GetConnectionQuota()
		defer quota.AddBytes(-connectionStateBytes)
		if usedBytes, maxBytes := quota.AddBytes(connectionStateBytes), quota.GetMaxBytes(); maxBytes > 0 && usedBytes > maxBytes {
			t.logRefusal(fmt.Errorf("peer %s: the memory budget of this node permits %d connections of clients", session.peer, maxBytes/connectionStateBytes))
			session.socket.Close()
			return
		}
	}
	connection := t.newConnection(session.peer, t.config.Handler)
	// A storage node that this process does not know may connect: one of the two needs a newer table.
	if destination := t.getDestination(session.peer.NodeID); destination != nil && session.peer != t.config.Credentials.Identity {
		connection.link = &destination.links[session.lane]
		connection.link.offerConnection(connection)
	}
	connection.runSession(session)
}

// logRefusal logs at most one refused connection per refusalLogInterval.
func (t *Transport) logRefusal(err error) {
	interval := time.Now().UnixNano() / int64(refusalLogInterval)
	if t.ctx.Err() == nil && t.lastRefusalLogTime.Swap(interval) != interval {
		t.config.Logger.Warn("connection refused", "error", err)
	}
}

// Statistics holds the gauges and counters of a Transport.
type Statistics struct {
	ConnectionCount int
	// OpenedCount counts the dials and the authenticated incoming connections.
	OpenedCount uint64
	// DroppedFrameCount counts the calls of Send that returned false. WriteCount counts batches.
	ReceivedFrameCount, DroppedFrameCount, WriteCount uint64
}

// GetStatistics returns the current statistics.
func (t *Transport) GetStatistics() Statistics {
	return Statistics{
		ConnectionCount:    int(t.connectionCount.Load()),
		OpenedCount:        t.lastConnectionID.Load(),
		ReceivedFrameCount: t.receivedFrameCount.Load(),
		DroppedFrameCount:  t.droppedFrameCount.Load(),
		WriteCount:         t.writeCount.Load(),
	}
}
