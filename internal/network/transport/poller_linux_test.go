package transport

import (
	"bytes"
	"crypto/rand"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func withPollers(config *Config) { config.minManyConnections = 1 }

func requirePolled(t *testing.T, connection *Connection) {
	t.Helper()
	socket := connection.session.Load().socket
	socket.closeMutex.Lock()
	defer socket.closeMutex.Unlock()
	require.IsType(t, &detachedSocket{}, socket.Conn)
}

func TestPollerDeliversFramesOfEverySizeInOrder(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1, withPollers), startClient(t, cluster, withPollers)
	var payloads [][]byte
	for size := 1; size < 16<<20; size += 1 + size/2 {
		payload := make([]byte, size)
		_, _ = rand.Read(payload)
		payloads = append(payloads, payload, []byte("small"))
	}
	for _, payload := range payloads {
		require.True(t, client.Send(1, ChannelProtocol, Bytes(payload), nil))
	}
	for _, expected := range payloads {
		request := transporttest.Receive(t, node.frames)
		require.True(t, request.connection.Send(ChannelProtocol, Bytes(request.payload), nil))
		reply := transporttest.Receive(t, client.frames)
		require.True(t, bytes.Equal(expected, reply.payload), "payload of %d bytes", len(expected))
		requirePolled(t, request.connection)
		requirePolled(t, reply.connection)
	}
}

func TestPollerAdoptsAConnectionInUseAndLeavesRaftAlone(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1, func(config *Config) { config.minManyConnections = 3 })
	peer, client := startNode(t, cluster, 2), startClient(t, cluster)
	const frameCount = 5000
	var connection *Connection
	for index := range frameCount {
		if client.Send(1, ChannelProtocol, Bytes(strconv.Itoa(index)), nil); index == frameCount/2 {
			for range 2 {
				_, err := peer.Dial(t.Context(), 1, nil)
				require.NoError(t, err)
			}
			transporttest.WaitUntil(t, "the node has many connections", node.hasManyConnections)
		}
	}
	for index := range frameCount {
		connection = node.expectPayload(t, strconv.Itoa(index)).connection
	}
	client.Send(1, ChannelProtocol, Bytes("last"), nil)
	node.expectPayload(t, "last")
	requirePolled(t, connection)

	peer.Send(1, ChannelRaft, Bytes("raft"), nil)
	_, isDetached := node.expectPayload(t, "raft").connection.session.Load().socket.Conn.(*detachedSocket)
	require.False(t, isDetached)
}

func TestPollerReleasesAConnectionThatThePeerCloses(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1, withPollers)
	for range 20 { // File descriptors are reused.
		client := startClient(t, cluster, withPollers)
		client.Send(1, ChannelProtocol, Bytes("request"), nil)
		node.expectPayload(t, "request")
		client.Close()
		transporttest.WaitUntil(t, "the connection is released", func() bool { return node.connectionCount.Load() == 0 })
	}
}

func TestPolledConnectionFailsIfThePeerAcceptsNothing(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1, withBlockedHandler)
	client := startClient(t, cluster, withPollers, withDeadPeerTimeout(time.Second))
	client.Send(1, ChannelProtocol, Bytes("blocks the handler"), nil)
	node.expectPayload(t, "blocks the handler")
	client.Send(1, ChannelProtocol, Bytes(make([]byte, 40<<20)), nil)
	require.Equal(t, NodeID(1), transporttest.Receive(t, client.unreachableNodes))
}

func TestPollerPausesOnlyAfterABusyPeriod(t *testing.T) {
	var meter eventMeter
	now, framesPerEvent := time.Unix(1, 0), maxPacedFrames
	runPeriod := func(eventCount int, duration time.Duration) bool {
		meter.addEvents(now, eventCount, framesPerEvent*eventCount)
		now = now.Add(duration)
		return meter.addEvents(now, 0, 0)
	}
	require.False(t, runPeriod(minPacedEvents-1, paceSamplePeriod))
	require.True(t, runPeriod(minPacedEvents, paceSamplePeriod))
	require.False(t, runPeriod(minPacedEvents, time.Second))
	framesPerEvent++
	require.False(t, runPeriod(minPacedEvents, paceSamplePeriod))
}
