package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

// forceConfiguration makes source and secondVoter the only members of shard 0.
func (c *cluster) forceConfiguration(source, secondVoter NodeID) {
	c.t.Helper()
	c.network.forgetLeaders() // The survivors may reuse the terms of the lost replicas.
	require.NoError(c.t, c.getNode(source).ForceConfiguration(c.t.Context(), ForcedConfiguration{
		ExpectedGeneration: c.machines[source].getShardStatus(0).Configuration.Generation, SecondVoter: secondVoter, RequestTime: time.Now(),
	}))
}

// startWithLaggingReplica stops all nodes after a write of "new" that C lacks.
func startWithLaggingReplica(t *testing.T) *cluster {
	c := startMoveCluster(t, 3)
	c.requireEqualReplicas()
	c.closeNode(nodeC)
	c.writeValue("new", nodeA, nodeB)
	c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
	return c
}

func TestShardStaysDownAfterTwoReplicasLostTheirData(t *testing.T) {
	for name, damage := range map[string]dataLoss{"empty": wipeDisk, "corrupt": corruptFiles("segment-", 0)} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startWithLaggingReplica(t)
				damage(c, nodeA, faultfs.Image{})
				damage(c, nodeB, faultfs.Image{})
				for range 2 {
					c.restartNode(c.ids...)
					c.requireNoService(c.ids...)
					c.waitUntil("node C reports the loss", func() bool { return c.machines[nodeC].getShardStatus(0).IsQuorumIncomplete })
				}
				c.forceConfiguration(nodeC, nodeA)
				c.requireRecovery("old")
			})
		})
	}
}

func TestRestoredDiskEndsTheWaitWithoutLoss(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startWithLaggingReplica(t)
		image := c.machines[nodeA].disk.TakeImage()
		c.machines[nodeA].disk.Wipe()
		c.machines[nodeB].disk.Wipe()
		c.startNodes(c.ids...)
		c.requireNoService(c.ids...)
		c.crashNodes(faultfs.DropUnsynced, nodeA)
		c.machines[nodeA].disk.Restore(image)
		c.requireRecovery("new")
	})
}

// B and C reuse the log indexes of a write that only A holds. If A kept its replica, it would acknowledge them.
func TestFencedNodeRejoinsWithItsDivergentDisk(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startWithLaggingReplica(t)
		c.machines[nodeB].disk.Wipe()
		c.startNodes(nodeB, nodeC)
		c.requireNoService(nodeB, nodeC)
		c.forceConfiguration(nodeC, nodeB)
		c.requireValue("old", nodeB, nodeC)
		c.writeValue("later", nodeB, nodeC)
		c.restartNode(nodeB, nodeC)
		c.requireRecovery("later")
	})
}

func TestStatusNamesOnlyTheNodeThatIsDown(t *testing.T) {
	c := startMoveCluster(t, 3)
	c.crashNodes(faultfs.DropUnsynced, nodeB, nodeC)
	c.startNodes(nodeB)
	c.waitUntil("node B waits for one node", func() bool { return len(c.machines[nodeB].getShardStatus(0).WaitingFor) == 1 })
	require.Equal(t, []NodeID{nodeC}, c.machines[nodeB].getShardStatus(0).WaitingFor)
}

func TestForceConfigurationRefusesInvalidRequests(t *testing.T) {
	c := startMoveCluster(t, 3)
	c.requireEqualReplicas()
	for expected, request := range map[string]ForcedConfiguration{
		"SecondVoter is 0":            {},
		"SecondVoter is 1":            {SecondVoter: nodeA},
		"has no data of the shard":    {SecondVoter: nodeB, Shard: 1},
		"generation is 0, expected 7": {SecondVoter: nodeB, ExpectedGeneration: 7},
	} {
		require.ErrorContains(t, c.getNode(nodeA).ForceConfiguration(t.Context(), request), expected)
	}
}
