package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
)

func TestSmallClientOfSmallClusterRelaysOnlyWhileNodesAreCrowded(t *testing.T) {
	const nodeCount = 3
	cluster := transporttest.NewCluster(t, nodeCount, nodeCount)
	var nodes []*endpoint
	for id := range topology.NodeID(nodeCount) {
		nodes = append(nodes, startEndpoint(t, cluster, id+1))
	}
	client := startEndpoint(t, cluster, 0)
	client.tuning = tuning.Values{}.FillDefaults()
	client.SetPlacement(topology.NewPlacement(cluster.Config))
	expectDirect := func(reason string) {
		client.sendRead(2, 1)
		require.Equal(t, delivery{requestID: 1, isDirect: true}, transporttest.Receive(t, nodes[1].deliveries), reason)
	}
	crowded := &message.Message{ClientCount: message.ManyClientCount, QueueingMs: uint32(minCrowdQueueing.Milliseconds())}

	expectDirect("no report")
	client.ObserveReplies([]*message.Message{
		{ClientCount: crowded.ClientCount - 1, QueueingMs: 1000}, {ClientCount: crowded.ClientCount, QueueingMs: crowded.QueueingMs - 1},
	})
	expectDirect("few clients, or a short queue")

	client.ObserveReplies([]*message.Message{crowded})
	for _, node := range nodes {
		expectRoundTrip(t, client, node, 2)
	}
	require.Zero(t, client.DrawRelay())
	client.elapsed.Add(int64(crowdDuration))
	expectDirect("the report has expired")

	client.ObserveReplies([]*message.Message{crowded})
	client.ObserveLoss(crowdDuration)
	expectDirect("the network loses messages")
	client.elapsed.Add(int64(crowdDuration))

	largeCount := client.tuning.RelayStartRate * int(rateSamplePeriod) / int(time.Second)
	client.ObserveReplies(slices.Repeat([]*message.Message{crowded}, largeCount))
	expectDirect("the client is large")
}
