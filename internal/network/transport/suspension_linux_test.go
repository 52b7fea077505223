package transport

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestSuspendedTransportDeliversFramesInOrderWhenRead(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, peer, client := startNode(t, cluster, 1), startNode(t, cluster, 2), startClient(t, cluster)
	for range 3 {
		read, resume := node.SuspendReading()
		for index := range 20 {
			require.True(t, client.Send(1, ChannelProtocol, Bytes(strconv.Itoa(index)), nil))
			transporttest.WaitUntil(t, "a frame is read", func() bool {
				read()
				return len(node.frames) > 0
			})
			node.expectPayload(t, strconv.Itoa(index))
		}
		// Only a poller that was already waiting could deliver this frame before resume.
		client.Send(1, ChannelProtocol, Bytes("held"), nil)
		peer.Send(1, ChannelRaft, Bytes("raft"), nil)
		payloads := []string{string(transporttest.Receive(t, node.frames).payload)}
		resume()
		payloads = append(payloads, string(transporttest.Receive(t, node.frames).payload))
		require.ElementsMatch(t, []string{"held", "raft"}, payloads)

		client.Send(1, ChannelProtocol, Bytes("resumed"), nil)
		requirePolled(t, node.expectPayload(t, "resumed").connection)
	}
}
