package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

type receivedFrame struct {
	connection *Connection
	channel    Channel
	payload    []byte
}

// endpoint is a Transport that records what it receives.
type endpoint struct {
	*Transport
	frames           chan receivedFrame
	unreachableNodes chan NodeID
}

// startEndpoint starts a Transport, which listens if node is not 0. Its timeouts never expire,
// unless an option shortens them.
func startEndpoint(t testing.TB, cluster *transporttest.Cluster, role credentials.Role, node NodeID, options ...func(*Config)) *endpoint {
	e := &endpoint{frames: make(chan receivedFrame, 1<<15), unreachableNodes: make(chan NodeID, 1024)}
	config := Config{
		Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, role, node),
		DeadPeerTimeout: time.Hour, HandshakeTimeout: time.Hour,
		OnNodeUnreachable: func(node NodeID) { e.unreachableNodes <- node },
		Handler: func(connection *Connection, frames []Frame) {
			for _, frame := range frames {
				e.frames <- receivedFrame{connection, frame.Channel, bytes.Clone(frame.Payload)}
			}
		},
	}
	for _, option := range options {
		option(&config)
	}
	e.Transport = New(config)
	t.Cleanup(e.Close)
	if node != 0 {
		e.Serve(cluster.TakeListener(t, node))
	}
	return e
}

func startNode(t testing.TB, cluster *transporttest.Cluster, node NodeID, options ...func(*Config)) *endpoint {
	return startEndpoint(t, cluster, credentials.RoleStorage, node, options...)
}

func startClient(t testing.TB, cluster *transporttest.Cluster, options ...func(*Config)) *endpoint {
	return startEndpoint(t, cluster, credentials.RoleClient, 0, options...)
}

func withDeadPeerTimeout(timeout time.Duration) func(*Config) {
	return func(config *Config) { config.DeadPeerTimeout = timeout }
}

// withBlockedHandler makes a connection stop reading at its first protocol frame, until it closes.
func withBlockedHandler(config *Config) {
	handler := config.Handler
	config.Handler = func(connection *Connection, frames []Frame) {
		handler(connection, frames)
		if frames[0].Channel == ChannelProtocol {
			<-connection.GetContext().Done()
		}
	}
}

func (e *endpoint) expectPayload(t *testing.T, expected string) receivedFrame {
	t.Helper()
	actual := transporttest.Receive(t, e.frames)
	require.Equal(t, expected, string(actual.payload))
	return actual
}

func TestReplyReturnsOnTheRequestConnection(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 2), startClient(t, cluster)
	require.Zero(t, client.GetStatistics().ConnectionCount)
	require.True(t, client.Send(2, ChannelProtocol, Bytes("request"), 0))
	connection := node.expectPayload(t, "request").connection
	require.Equal(t, credentials.Identity{Role: credentials.RoleClient}, connection.GetPeer())
	require.True(t, node.GetConnection(connection.GetID()).Send(ChannelProtocol, Bytes("reply"), 0))
	require.Equal(t, NodeID(2), client.expectPayload(t, "reply").connection.GetPeer().NodeID)
	require.False(t, client.Send(9, ChannelProtocol, Bytes("unknown node"), 0))

	client.Close()
	transporttest.WaitUntil(t, "the connection is released", func() bool { return node.GetConnection(connection.GetID()) == nil })
	require.False(t, connection.Send(ChannelProtocol, Bytes("late"), 0))
	require.False(t, client.Send(1, ChannelProtocol, Bytes("closed"), 0))
}

func TestTwoNodesShareOneConnectionPerLane(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	first, second := startNode(t, cluster, 1), startNode(t, cluster, 2)
	for _, channel := range []Channel{ChannelProtocol, ChannelGossip, ChannelRaft} {
		first.Send(2, channel, Bytes("forward"), 0)
		require.Equal(t, channel, second.expectPayload(t, "forward").channel)
		second.Send(1, channel, Bytes("backward"), 0)
		require.Equal(t, NodeID(2), first.expectPayload(t, "backward").connection.GetPeer().NodeID)
	}
	require.Equal(t, int(laneCount), first.GetStatistics().ConnectionCount)
}

// A mix of small and large frames makes the inline and the background writer alternate.
func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 8, 1500
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	var senders sync.WaitGroup
	defer senders.Wait()
	for sender := range senderCount {
		senders.Go(func() {
			for index := range frameCount {
				payload := binary.BigEndian.AppendUint16([]byte{byte(sender)}, uint16(index))
				if index%200 == 199 {
					payload = append(payload, make([]byte, index*300)...)
				}
				assert.True(t, client.Send(1, ChannelProtocol, Bytes(payload), time.Duration(sender%2)*time.Millisecond))
			}
		})
	}
	var expectedIndexes [senderCount]uint16
	for range senderCount * frameCount {
		payload := transporttest.Receive(t, node.frames).payload
		require.Equal(t, expectedIndexes[payload[0]], binary.BigEndian.Uint16(payload[1:]))
		expectedIndexes[payload[0]]++
	}
}

func TestDelayedFramesShareTheWriteOfTheNext(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	client.Send(1, ChannelProtocol, Bytes("first"), 0)
	node.expectPayload(t, "first")
	connection := client.getDestination(1).links[laneProtocol].current.Load()
	transporttest.WaitUntil(t, "the writer is idle", func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return !connection.isWriting
	})
	for index := range 100 {
		client.Send(1, ChannelProtocol, Bytes("batched"), time.Duration(99-index)*time.Hour)
	}
	for range 100 {
		node.expectPayload(t, "batched")
	}
	require.Equal(t, uint64(2), client.GetStatistics().WriteCount)
}

func TestLargestPayload(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	payload := make([]byte, MaxPayloadBytes+1)
	rand.Read(payload)
	require.False(t, client.Send(1, ChannelProtocol, Bytes(payload), 0))
	require.True(t, client.Send(1, ChannelProtocol, Bytes(payload[1:]), 0))
	require.True(t, bytes.Equal(payload[1:], transporttest.Receive(t, node.frames).payload))
}

func TestFullProtocolQueueDropsFramesAndSparesRaft(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	receiver := startNode(t, cluster, 1, withBlockedHandler)
	sender := startNode(t, cluster, 2, func(config *Config) { config.MaxQueueBytes = 1 << 20 })
	sender.Send(1, ChannelProtocol, Bytes("blocks the reader"), 0)
	receiver.expectPayload(t, "blocks the reader")
	payload := make(Bytes, 100<<10)
	for sentBytes := 0; sender.Send(1, ChannelProtocol, payload, 0); sentBytes += len(payload) {
		require.Less(t, sentBytes, 256<<20)
	}
	require.Equal(t, uint64(1), sender.GetStatistics().DroppedFrameCount)
	require.True(t, sender.Send(1, ChannelRaft, Bytes("heartbeat"), 0))
	receiver.expectPayload(t, "heartbeat")
}

func TestTotalQueueBoundSparesSmallFramesAndRaft(t *testing.T) {
	const totalBytes = 4 << 20
	cluster := transporttest.NewCluster(t, 3, 3)
	stalled, healthy := startNode(t, cluster, 1, withBlockedHandler), startNode(t, cluster, 3)
	sender := startNode(t, cluster, 2, func(config *Config) { config.MemoryPool = memory.NewPool(0).FixLimit(memory.QueuedFrames, totalBytes) })
	sender.Send(1, ChannelProtocol, Bytes("blocks the reader"), 0)
	stalled.expectPayload(t, "blocks the reader")
	require.True(t, sender.Send(1, ChannelProtocol, make(Bytes, 48<<20), 0)) // Exceeds the kernel's buffers.

	large := make(Bytes, 2*unmeteredQueueBytes)
	require.False(t, sender.Send(3, ChannelProtocol, large, 0))
	require.True(t, sender.Send(3, ChannelProtocol, Bytes("small"), 0))
	healthy.expectPayload(t, "small")
	require.True(t, sender.Send(3, ChannelRaft, large, 0))
	healthy.expectPayload(t, string(large))

	stalled.Close()
	transporttest.WaitUntil(t, "the queues are released", func() bool { return sender.getQueueQuota().GetUsedBytes() == 0 })
	require.True(t, sender.Send(3, ChannelProtocol, large, 0))
}

func TestRolesAreLimitedToTheirChannels(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1)
	for _, test := range []struct {
		sender  *endpoint
		allowed Channel
		refused []Channel
	}{
		{startClient(t, cluster), ChannelProtocol, []Channel{ChannelRaft, ChannelGossip, ChannelAdmin}},
		{startEndpoint(t, cluster, credentials.RoleAdmin, 0), ChannelAdmin, []Channel{ChannelRaft, ChannelGossip}},
		{startNode(t, cluster, 2), ChannelRaft, []Channel{ChannelAdmin}},
	} {
		for _, channel := range test.refused {
			connection, err := test.sender.Dial(t.Context(), 1, test.sender.config.Handler)
			require.NoError(t, err)
			connection.Send(test.allowed, Bytes("allowed"), 0)
			node.expectPayload(t, "allowed")
			connection.Send(channel, Bytes("refused"), 0)
			transporttest.Receive(t, connection.GetContext().Done())
		}
	}
	require.Empty(t, node.frames)
}

func TestIncompatiblePeersAreRefused(t *testing.T) {
	cluster, otherCluster := transporttest.NewCluster(t, 3, 3), transporttest.NewCluster(t, 3, 3)
	startNode(t, cluster, 1)
	newerClient := startClient(t, cluster)
	newerClient.wireVersion++
	resharded, swapped := *cluster.Config, *cluster.Config
	resharded.ShardCount++
	swapped.StorageNodes = append(swapped.StorageNodes[:0:0], swapped.StorageNodes...)
	swapped.StorageNodes[1].Address = swapped.StorageNodes[0].Address
	for _, test := range []struct {
		client   *endpoint
		node     NodeID
		expected string
	}{
		{newerClient, 1, "peer storage-1 has wire version 4, but this process has version 5"},
		{startClient(t, cluster, func(config *Config) { config.Cluster = &resharded }), 1, "placement fingerprint"},
		{startClient(t, cluster, func(config *Config) { config.Cluster = &swapped }), 2, "not storage-2"},
		{startClient(t, otherCluster, func(config *Config) { config.Cluster = cluster.Config }), 1, "unknown authority"},
	} {
		test.client.Send(test.node, ChannelProtocol, Bytes("request"), 0)
		require.Equal(t, test.node, transporttest.Receive(t, test.client.unreachableNodes))
		require.ErrorContains(t, test.client.GetFailure(test.node), test.expected)
	}
}

func TestNodeRefusesCertificateOfAnotherCluster(t *testing.T) {
	cluster, otherCluster := transporttest.NewCluster(t, 3, 3), transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	tlsConfig := client.config.Credentials.NewClientConfig(1)
	tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &otherCluster.LoadCredentials(t, credentials.RoleAdmin, 0).NewClientConfig(1).Certificates[0], nil
	}
	connection, err := net.Dial("tcp", cluster.StorageNodes[0].Address)
	require.NoError(t, err)
	_, err = client.openSession(t.Context(), connection, func(s *socket) *tls.Conn { return tls.Client(s, tlsConfig) },
		func(_ context.Context, s *tlsSession) error {
			return client.sendHello(s, "", laneProtocol, purposeClient)
		})
	require.Error(t, err)
	require.Zero(t, node.GetStatistics().ConnectionCount)
}

func TestHandshakeTimesOutOnBothSides(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1, func(config *Config) { config.HandshakeTimeout = 50 * time.Millisecond })
	socket, err := net.Dial("tcp", cluster.StorageNodes[0].Address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(transporttest.Timeout)))
	_, err = socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	node.Send(2, ChannelProtocol, Bytes("node 2 never answers"), 0)
	require.Equal(t, NodeID(2), transporttest.Receive(t, node.unreachableNodes))
	require.ErrorIs(t, node.GetFailure(2), context.DeadlineExceeded)
}

func TestReconnectsAfterRestart(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	for range 2 {
		client.Send(1, ChannelProtocol, Bytes("request"), 0)
		node.expectPayload(t, "request")
		node.Close()
		require.Equal(t, NodeID(1), transporttest.Receive(t, client.unreachableNodes))
		transporttest.WaitUntil(t, "a send is dropped", func() bool { return !client.Send(1, channelKeepalive, Bytes(nil), 0) })
		node = startNode(t, cluster, 1)
		transporttest.WaitUntil(t, "the node is reachable", func() bool { return client.GetFailure(1) == nil })
	}
}

func TestFailureIsForgottenOnlyWithoutARecentDial(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	client := startClient(t, cluster)
	startNode(t, cluster, 1).Close()
	route := &client.getDestination(1).links[laneProtocol]
	for range 2 { // Each discovery of the failure is reported.
		client.Send(1, ChannelProtocol, Bytes("request"), 0)
		require.Equal(t, NodeID(1), transporttest.Receive(t, client.unreachableNodes))
		require.Error(t, client.GetFailure(1))
		transporttest.WaitUntil(t, "no dial is in progress", func() bool { return route.current.Load() == nil })
		route.mutex.Lock()
		route.redialAt = time.Now().Add(-client.config.DeadPeerTimeout)
		route.mutex.Unlock()
		require.NoError(t, client.GetFailure(1))
		require.Nil(t, route.current.Load(), "the query has started a dial")
	}
}

func TestPeerThatStopsReadingIsDetected(t *testing.T) {
	for name, payloadBytes := range map[string]int{"socket has room": 1, "socket is full": 40 << 20} {
		t.Run(name, func(t *testing.T) {
			cluster := transporttest.NewCluster(t, 3, 3)
			node, client := startNode(t, cluster, 1, withBlockedHandler), startClient(t, cluster, withDeadPeerTimeout(time.Second))
			connection, err := client.Dial(t.Context(), 1, nil)
			require.NoError(t, err)
			connection.Send(ChannelProtocol, Bytes("blocks the reader"), 0)
			node.expectPayload(t, "blocks the reader")
			connection.Send(ChannelProtocol, make(Bytes, payloadBytes), 0)
			transporttest.Receive(t, connection.GetContext().Done())
			require.ErrorContains(t, context.Cause(connection.GetContext()), "imeout 1s")
		})
	}
}

// The test supplies the ticks, so it does not depend on scheduling.
func TestKeepaliveAnswersUnansweredMessageOnce(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	client.Send(1, ChannelProtocol, Bytes("notification"), 0)
	accepted, dialled := node.expectPayload(t, "notification").connection, client.getDestination(1).links[laneProtocol].current.Load()
	require.NotZero(t, dialled.unansweredTicks.value.Load())
	for range keepaliveTicks {
		accepted.checkLiveness(true)
	}
	transporttest.WaitUntil(t, "the keepalive arrives", func() bool { return dialled.unansweredTicks.value.Load() == 0 })
	for range 2 * deadPeerTicks {
		accepted.checkLiveness(true)
		dialled.checkLiveness(true)
	}
	require.NoError(t, accepted.GetContext().Err())
	require.NoError(t, dialled.GetContext().Err())
	require.Equal(t, []uint64{1, 1}, []uint64{client.GetStatistics().WriteCount, node.GetStatistics().WriteCount})
}
