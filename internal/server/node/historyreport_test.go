package node

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// A transport that sends no probe replaces node 3. The controllers of the other nodes are inactive, and their tables lack the histories.
func TestLeaderReportsANewHistoryWithoutAProbe(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, false)
	c.bootstrapByMistake()
	c.stopNode(3)
	var isReported atomic.Bool
	receiver := transport.New(transport.Config{
		Cluster: c.Config, Credentials: c.LoadCredentials(t, credentials.RoleStorage, 3),
		Handler: func(_ *transport.Connection, frames []transport.Frame) {
			for _, frame := range frames {
				var received topologypb.Message
				if frame.Channel == transport.ChannelPlacement && proto.Unmarshal(frame.Payload, &received) == nil && len(received.Report.GetNewHistories()) > 0 {
					isReported.Store(true)
				}
			}
		},
	})
	defer receiver.Close()
	receiver.Serve(c.TakeListener(t, 3))

	var installed *topology.Placement
	transporttest.WaitUntil(t, "node 3 receives a report", func() bool {
		for _, node := range c.nodes {
			node.membership.controller.SetLeader(false)
		}
		if current := c.nodes[1].GetPlacement(); current != installed {
			table := proto.CloneOf(current.GetTable())
			table.Version += 100 // Exceeds a version that a controller stores concurrently.
			for _, shard := range table.Shards {
				shard.Configuration = nil
			}
			var err error
			installed, err = topology.NewPlacementFromTable(table)
			require.NoError(t, err)
			require.NoError(t, c.nodes[1].membership.follower.Install(installed))
		}
		return isReported.Load()
	})
}
