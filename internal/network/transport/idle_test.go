package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestClientClosesOnlyIdleConnectionsThatItDoesNotNeed(t *testing.T) {
	const idleNode, usedNode, neededNode = 1, 2, 3
	cluster := transporttest.NewCluster(t, 3, 3)
	client, nodes := startClient(t, cluster), []*endpoint{nil, startNode(t, cluster, 1), startNode(t, cluster, 2), startNode(t, cluster, 3)}
	exchangeMessages := func(node NodeID) {
		require.True(t, client.Send(node, ChannelProtocol, Bytes("request"), 0))
		nodes[node].expectPayload(t, "request").connection.Send(ChannelProtocol, Bytes("reply"), 0)
		client.expectPayload(t, "reply")
	}
	isNeeded := func(node NodeID) bool { return node == neededNode }
	for node := range NodeID(3) {
		exchangeMessages(node + 1)
	}
	readBytes := client.closeIdleConnections(nil, isNeeded)
	require.Len(t, readBytes, 3)
	exchangeMessages(usedNode)
	client.closeIdleConnections(readBytes, isNeeded)
	require.Equal(t, []bool{false, true, true}, []bool{client.IsConnected(idleNode), client.IsConnected(usedNode), client.IsConnected(neededNode)})
	transporttest.WaitUntil(t, "both sides have released the connection", func() bool {
		return nodes[idleNode].GetStatistics().ConnectionCount == 0 && client.GetStatistics().ConnectionCount == 2
	})
	require.Empty(t, client.unreachableNodes)
	exchangeMessages(idleNode)
}

func TestConnectionWithAnUnansweredRequestIsNotIdle(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	require.True(t, client.Send(1, ChannelProtocol, Bytes("request"), 0))
	node.expectPayload(t, "request").connection.Send(ChannelProtocol, Bytes("reply"), 0)
	connection := client.expectPayload(t, "reply").connection
	require.True(t, connection.Send(ChannelProtocol, Bytes("unanswered"), 0))
	node.expectPayload(t, "unanswered")
	transporttest.WaitUntil(t, "the client expects an answer", func() bool { return connection.unansweredTicks.value.Load() != 0 })
	isNeeded := func(NodeID) bool { return false }
	client.closeIdleConnections(client.closeIdleConnections(nil, isNeeded), isNeeded)
	require.NoError(t, connection.GetContext().Err())
}
