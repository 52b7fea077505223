package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestNodePrefersLatencyIfMostOfItsFramesAreLatencyBound(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, bound, other := startNode(t, cluster, 1), startClient(t, cluster), startClient(t, cluster)
	sendFrames := func(senders ...*endpoint) bool {
		for range demandWindowFrames {
			for _, sender := range senders {
				bound.GetLoop().PreferLatency()
				sender.Send(1, ChannelProtocol, Bytes("frame"), 0)
				node.expectPayload(t, "frame")
			}
		}
		return node.GetLoop().PrefersLatency()
	}
	require.False(t, sendFrames(bound, other))
	transporttest.WaitUntil(t, "the node prefers latency", func() bool { return sendFrames(bound) })
	transporttest.WaitUntil(t, "the preference ends", func() bool { return !sendFrames(bound, other) })
}
