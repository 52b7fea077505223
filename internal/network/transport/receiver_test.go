package transport

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestReceiverDeliversFramesOfEverySizeInOrder(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	var payloads [][]byte
	for size := 1; size < 16<<20; size += 1 + size/2 {
		payload := make([]byte, size)
		_, _ = rand.Read(payload)
		payloads = append(payloads, payload, []byte("small"))
	}
	for _, payload := range payloads {
		require.True(t, client.Send(1, ChannelProtocol, Bytes(payload), 0))
	}
	for _, expected := range payloads {
		request := transporttest.Receive(t, node.frames)
		require.True(t, request.connection.Send(ChannelProtocol, Bytes(request.payload), 0))
		reply := transporttest.Receive(t, client.frames)
		require.True(t, bytes.Equal(expected, reply.payload), "payload of %d bytes", len(expected))
	}
}

func TestReceiverReleasesAConnectionThatThePeerCloses(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1)
	for range 20 { // File descriptors are reused.
		client := startClient(t, cluster)
		client.Send(1, ChannelProtocol, Bytes("request"), 0)
		node.expectPayload(t, "request")
		client.Close()
		transporttest.WaitUntil(t, "the connection is released", func() bool { return node.connectionCount.Load() == 0 })
	}
}

func TestConnectionFailsIfThePeerAcceptsNothing(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1, withBlockedHandler)
	client := startClient(t, cluster, withDeadPeerTimeout(time.Second))
	client.Send(1, ChannelProtocol, Bytes("blocks the handler"), 0)
	node.expectPayload(t, "blocks the handler")
	client.Send(1, ChannelProtocol, Bytes(make([]byte, 40<<20)), 0)
	require.Equal(t, NodeID(1), transporttest.Receive(t, client.unreachableNodes))
}
