package transport

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// The tests of this file supply the ticks, so they do not depend on scheduling.

// busyPeer is a client that has sent a request which its node has not read.
type busyPeer struct {
	node, client      *endpoint
	accepted, dialled *Connection
	// resumed lets the node read again when it is closed.
	resumed chan struct{}
}

func runTicks(connection *Connection, tickCount int, isServing bool) {
	for range tickCount {
		connection.checkLiveness(isServing)
	}
}

// sendUnreadFrame returns when the kernel has a frame for receiver, which does not read, and sender waits for an answer.
func sendUnreadFrame(t *testing.T, sender, receiver *Connection) {
	s := receiver.session.Load().socket
	previousBytes := s.getState().receivedBytes
	require.True(t, sender.Send(ChannelProtocol, Bytes("unread"), 0))
	transporttest.WaitUntil(t, "the frame is acknowledged", func() bool {
		return s.getState().receivedBytes > previousBytes && sender.session.Load().socket.getState().isAcknowledging
	})
}

func startBusyPeer(t *testing.T, clientOptions ...func(*Config)) *busyPeer {
	p, cluster := &busyPeer{resumed: make(chan struct{})}, transporttest.NewCluster(t, 3, 3)
	p.node = startNode(t, cluster, 1, func(config *Config) {
		handler := config.Handler
		config.Handler = func(connection *Connection, frames []Frame) {
			if handler(connection, frames); string(frames[0].Payload) == "blocks the reader" {
				select {
				case <-p.resumed:
				case <-connection.GetContext().Done():
				}
			}
		}
	})
	p.client = startClient(t, cluster, clientOptions...)
	p.client.Send(1, ChannelProtocol, Bytes("blocks the reader"), 0)
	p.accepted, p.dialled = p.node.expectPayload(t, "blocks the reader").connection, p.client.GetNodeConnection(1)
	p.accepted.unacknowledgedTicks.stopCount()
	sendUnreadFrame(t, p.dialled, p.accepted)
	return p
}

func TestBusyNodeAnswersInputThatItHasNotRead(t *testing.T) {
	p := startBusyPeer(t)
	runTicks(p.accepted, deadPeerTicks, false)
	require.Zero(t, p.node.GetStatistics().WriteCount, "keepalives of a process whose loop is stuck")
	runTicks(p.accepted, 2*pollTicks, true)
	transporttest.WaitUntil(t, "the keepalive arrives", func() bool { return p.dialled.unansweredTicks.value.Load() == 0 })
	runTicks(p.dialled, maxStalledTicks+1, true)
	require.NoError(t, p.client.GetFailure(1))
}

func TestBusyClientCountsInputThatItHasNotRead(t *testing.T) {
	p := startBusyPeer(t, withBlockedHandler)
	p.accepted.Send(ChannelProtocol, Bytes("reply"), 0)
	p.client.expectPayload(t, "reply")
	sendUnreadFrame(t, p.dialled, p.accepted)
	sendUnreadFrame(t, p.accepted, p.dialled)
	runTicks(p.dialled, 2*deadPeerTicks, false)
	require.NoError(t, p.client.GetFailure(1))

	sendUnreadFrame(t, p.dialled, p.accepted)
	runTicks(p.dialled, deadPeerTicks+1, false)
	require.Len(t, p.client.unreachableNodes, 1, "the same input has counted twice")
}

func TestPausedNodeFailsAndReturnsWithoutAHandshake(t *testing.T) {
	p := startBusyPeer(t)
	runTicks(p.dialled, deadPeerTicks+1, true)
	require.Len(t, p.client.unreachableNodes, 1)
	require.False(t, p.client.IsConnected(1))

	close(p.resumed)
	p.node.expectPayload(t, "unread")
	p.accepted.Send(ChannelProtocol, Bytes("reply"), 0)
	p.client.expectPayload(t, "reply")
	require.NoError(t, p.client.GetFailure(1))
	require.Same(t, p.dialled, p.client.GetNodeConnection(1))
}

// A proxy can acknowledge the data of one connection and discard it.
func TestNewConnectionReplacesAStalledOne(t *testing.T) {
	p := startBusyPeer(t)
	runTicks(p.dialled, deadPeerTicks+1, true)
	transporttest.WaitUntil(t, "the node is reachable", func() bool { return p.client.GetFailure(1) == nil })
	require.ErrorIs(t, context.Cause(p.dialled.GetContext()), errConnectionReplaced)
	p.client.Send(1, ChannelProtocol, Bytes("request"), 0)
	p.node.expectPayload(t, "request")
}

func TestNodeKeepsTheConnectionOfAPausedClientForALimitedTime(t *testing.T) {
	p := startBusyPeer(t, withBlockedHandler)
	p.accepted.Send(ChannelProtocol, Bytes("reply"), 0)
	p.client.expectPayload(t, "reply")
	p.accepted.input.receivedBytes = p.accepted.session.Load().socket.getState().receivedBytes
	sendUnreadFrame(t, p.accepted, p.dialled)
	runTicks(p.accepted, maxStalledTicks, false)
	require.NoError(t, p.accepted.GetContext().Err())
	runTicks(p.accepted, 1, false)
	require.ErrorContains(t, context.Cause(p.accepted.GetContext()), "DeadPeerTimeout")
}

func TestSilentConnectionClosesAtOnceIfItsHostDoesNotAcknowledge(t *testing.T) {
	p := startBusyPeer(t)
	const minTTL = 255 // The socket discards every segment, since the sender's TTL is lower.
	require.NoError(t, p.accepted.session.Load().socket.raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, minTTL))
	}))
	require.True(t, p.dialled.Send(ChannelProtocol, Bytes("lost"), 0))
	transporttest.WaitUntil(t, "the kernel retransmits", func() bool { return !p.dialled.session.Load().socket.getState().isAcknowledging })
	runTicks(p.dialled, deadPeerTicks+1, true)
	require.ErrorContains(t, context.Cause(p.dialled.GetContext()), "DeadPeerTimeout")
}

func TestSilentConnectionFromDialClosesAtOnce(t *testing.T) {
	p := startBusyPeer(t)
	dialled, err := p.client.Dial(t.Context(), 1, p.client.config.Handler)
	require.NoError(t, err)
	require.True(t, dialled.Send(ChannelProtocol, Bytes("blocks the reader"), 0))
	sendUnreadFrame(t, dialled, p.node.expectPayload(t, "blocks the reader").connection)
	runTicks(dialled, deadPeerTicks+1, true)
	require.ErrorContains(t, context.Cause(dialled.GetContext()), "DeadPeerTimeout")
}

// fullConnection accepts no output. Its first Write calls onWrite and times out, and later ones fail with net.ErrClosed.
type fullConnection struct {
	net.Conn
	onWrite    func()
	writeCount int
}

func (c *fullConnection) Write([]byte) (int, error) {
	if c.writeCount++; c.writeCount > 1 {
		return 0, net.ErrClosed
	}
	c.onWrite()
	return 0, os.ErrDeadlineExceeded
}

type fullRawConnection struct{ syscall.RawConn }

func (fullRawConnection) Write(func(uintptr) bool) error { return syscall.EAGAIN }

func TestOnlyAStorageNodeThatSendsExtendsTheWriteTimeout(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	client, listener := startClient(t, cluster), cluster.TakeListener(t, 1)
	defer listener.Close()
	local, err := client.dialTCP(t.Context(), cluster.StorageNodes[0].Address)
	require.NoError(t, err)
	defer local.Close()
	remote, err := listener.Accept()
	require.NoError(t, err)
	defer remote.Close()
	s, err := newSocket(local)
	require.NoError(t, err)
	s.raw, s.ciphertext = fullRawConnection{s.raw}, &[]byte{0}
	receiveByte := func() {
		previousBytes := s.getState().receivedBytes
		_, err := remote.Write([]byte{0})
		require.NoError(t, err)
		transporttest.WaitUntil(t, "the byte arrives", func() bool { return s.getState().receivedBytes > previousBytes })
	}
	flushOutput := func(role credentials.Role, onWrite func()) error {
		s.Conn = &fullConnection{Conn: local, onWrite: onWrite}
		return (&Connection{transport: client.Transport, peer: credentials.Identity{Role: role}}).flushOutput(s)
	}
	require.ErrorIs(t, flushOutput(credentials.RoleStorage, receiveByte), net.ErrClosed)
	require.ErrorIs(t, flushOutput(credentials.RoleStorage, func() {}), os.ErrDeadlineExceeded)
	require.ErrorIs(t, flushOutput(credentials.RoleClient, receiveByte), os.ErrDeadlineExceeded)
}

func TestNodeComputesNoHandshakeThatItsPeerHasAbandoned(t *testing.T) {
	cluster, queue := transporttest.NewCluster(t, 3, 3), newBusyHandshakeQueue()
	node, client := startNode(t, cluster, 1, withHandshakeQueue(queue)), startClient(t, cluster)
	connection, err := client.dialTCP(t.Context(), cluster.StorageNodes[0].Address)
	require.NoError(t, err)
	defer connection.Close()
	result := make(chan error, 1)
	go func() { result <- tls.Client(connection, client.config.Credentials.NewClientConfig(1)).Handshake() }()
	transporttest.WaitUntil(t, "the handshake waits", func() bool { return queue.countWaiters(priorityNew) == 1 })
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	clientSocket, err := newSocket(connection)
	require.NoError(t, err)
	transporttest.WaitUntil(t, "the node's kernel has acknowledged the FIN", func() bool {
		var info *unix.TCPInfo
		require.NoError(t, clientSocket.raw.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		}))
		return err == nil && info.State == unix.BPF_TCP_FIN_WAIT2
	})
	queue.releasePermit()
	require.ErrorContains(t, transporttest.Receive(t, result), "remote error")
	require.Zero(t, node.GetStatistics().OpenedCount)
}
