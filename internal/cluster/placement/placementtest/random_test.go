package placementtest

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

var (
	seedCount = flag.Uint64("seeds", 1, "number of runs of TestRandomChangesAndFaults")
	stepCount = flag.Int("steps", 6, "number of changes, each with one fault, in a run")
)

const maxRandomNodeCount = 8

// A seed fixes the choices, but not the timing of the moves that they interrupt.
func TestRandomChangesAndFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c, random := startCluster(t, 5, "a", "b", "c", "a"), rand.New(rand.NewPCG(seed, 0))
			c.runUnderLoad(crashTransactionTimeout, func() {
				c.runNodeCommand("configure", "--dead-node-timeout=1s")
				for range *stepCount {
					c.applyRandomChange(random)
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
					c.injectRandomFault(random)
				}
				c.runNodeCommand("configure", "--dead-node-timeout=5s")
				c.waitUntilFinal()
			})
		})
	}
}

func (c *testCluster) applyRandomChange(random *rand.Rand) {
	nodes := c.admin.GetPlacement().GetNodes()
	id, choice, zone := nodes[random.IntN(len(nodes))].ID, random.IntN(5), string(rune('a'+random.IntN(3)))
	c.t.Logf("change %d of node %d", choice, id)
	var err error
	switch {
	case choice <= int(topologypb.Node_LEAVING):
		err = c.admin.SetNodeState(c.ctx, topologypb.Node_State(choice), id)
	case len(c.StorageNodes) == maxRandomNodeCount:
	case choice == 3:
		_, err = c.AddStorageNode(c.ctx, zone, 0)
	default:
		_, err = c.AddStorageNode(c.ctx, "", id)
	}
	if !errors.Is(err, admin.ErrRefused) {
		require.NoError(c.t, err)
	}
}

// injectRandomFault takes a node out of service for up to 4 s, which may be long enough to count as dead.
func (c *testCluster) injectRandomFault(random *rand.Rand) {
	nodes := c.admin.GetPlacement().GetNodes()
	node, choice, duration := c.getNode(nodes[random.IntN(len(nodes))].ID), random.IntN(3), time.Duration(random.IntN(4000))*time.Millisecond
	c.t.Logf("fault %d of node %d for %s", choice, node.ID, duration)
	inject, repair := node.Kill, node.Start
	switch choice {
	case 1:
		inject, repair = node.Pause, node.Resume
	case 2:
		// Two disks of a shard must not be lost together.
		c.waitForStatus("every shard has three voting replicas", func(status *admin.ClusterStatus) bool {
			return !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool { return shard.VotingReplicaCount < topology.DefaultReplicaCount })
		})
		inject = node.Wipe
	}
	require.NoError(c.t, inject())
	time.Sleep(duration)
	require.NoError(c.t, repair())
}
