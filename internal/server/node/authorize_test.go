package node

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestRestartedNodeServesServicesOnlyOnTheShardsThatItLeads(t *testing.T) {
	n := &Node{config: Config{NodeID: 1}, leaders: make([]atomic.Uint32, 2)}
	n.membership.follower = placement.NewFollower(placement.FollowerConfig{Initial: topology.NewPlacement(transporttest.NewCluster(t, 3, 2).Config)})
	n.leaders[1].Store(1)
	require.Equal(t, []bool{false, true, false}, []bool{n.hasComparedTable(0), n.hasComparedTable(1), n.hasComparedTable(2)})
	n.membership.follower.HandleAnnouncement(nil, topology.InitialVersion+1)
	require.False(t, n.hasComparedTable(1), "a peer has a newer table")
}
