package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

func TestShardStaysDownAfterTwoReplicasLostTheirLogs(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startWithLaggingReplica(t)
		removeFiles("/log/")(c, nodeA, faultfs.Image{})
		removeFiles("/log/")(c, nodeB, faultfs.Image{})
		for range 2 {
			c.startNodes(c.ids...)
			c.requireNoService(c.ids...)
			c.waitUntil("node C reports the loss", func() bool { return c.machines[nodeC].getShardStatus(0).IsQuorumIncomplete })
			c.crashNodes(faultfs.DropUnsynced, c.ids...)
		}
		require.NotEmpty(t, listDataFiles(c.machines[nodeA].disk, damagedPrefix+"1"))
	})
}

func TestMovedReplicaThatLostItsLogIsRebuilt(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 4)
		c.moveShard(nodeA, nodeB, nodeD)
		c.requireEqualReplicas()
		c.closeNode(nodeD)
		removeFiles("/log/")(c, nodeD, faultfs.Image{})
		c.removeFaults()
		c.waitUntilVoting(nodeD)
		c.requireEqualReplicas()
	})
}
