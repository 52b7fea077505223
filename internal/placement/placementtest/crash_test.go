package placementtest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/admin"
	"jubilee.example/jubilee/internal/topology"
	"jubilee.example/jubilee/internal/topology/topologypb"
)

const (
	crashShardCount = 10
	// crashTransactionTimeout is the benchmark's default. Transactions may fail during a crash.
	crashTransactionTimeout = 5 * time.Second
)

// role is the part that a node has in a move.
type role string

const (
	roleSource     role = "source"
	roleTarget     role = "target"
	roleLeader     role = "leader"
	roleController role = "controller"
)

var allRoles = []role{roleSource, roleTarget, roleLeader, roleController}

func (c *testCluster) setMaxMoves(count uint32) {
	require.NoError(c.t, c.admin.Configure(c.ctx, &topologypb.Change_SetSettings{MaxMoves: &count}))
}

// findNodeInMove waits for a move, and returns the node with the given role in it.
func (c *testCluster) findNodeInMove(victimRole role) (victim topology.NodeID) {
	c.waitForStatus("a move is in progress", func(status *admin.ClusterStatus) bool {
		for _, move := range status.Membership.Moves {
			victim = map[role]topology.NodeID{
				roleSource: move.Source, roleTarget: move.Target, roleLeader: status.Shards[move.Shard].Leader, roleController: status.Membership.Controller,
			}[victimRole]
			c.t.Logf("the %s of move %+v is node %d", victimRole, move, victim)
		}
		return victim != 0
	})
	return victim
}

// crashDuringMoves kills and restarts the node of each role during a move of its own. The caller has
// paused the moves.
func (c *testCluster) crashDuringMoves(roles []role) {
	for _, victimRole := range roles {
		c.setMaxMoves(1)
		victim := c.getNode(c.findNodeInMove(victimRole))
		require.NoError(c.t, victim.Kill())
		c.setMaxMoves(0)
		time.Sleep(500 * time.Millisecond)
		require.NoError(c.t, victim.Start())
		c.waitForStatus("the move has ended and every replica votes", func(status *admin.ClusterStatus) bool {
			return len(status.Membership.Moves) == 0 && !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool {
				return shard.VotingReplicaCount < topology.ReplicaCount
			})
		})
	}
	c.setMaxMoves(topology.DefaultMaxMoves)
}

func TestCrashesDuringAdd(t *testing.T) {
	c := startCluster(t, crashShardCount, "", "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.setMaxMoves(0)
		c.addNode("", 0)
		c.crashDuringMoves(allRoles)
		require.Equal(t, map[topology.NodeID]int{1: 6, 2: 6, 3: 6, 4: 6, 5: 6}, c.waitUntilFinal())
	})
}

func TestCrashesDuringDrain(t *testing.T) {
	c := startCluster(t, crashShardCount, "", "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.setMaxMoves(0)
		c.runNodeCommand("drain", 2)
		c.crashDuringMoves(allRoles)
		require.Equal(t, map[topology.NodeID]int{1: 10, 3: 10, 4: 10}, c.waitUntilFinal())
	})
}

// Node 1 is the first controller.
func TestCrashesDuringRemove(t *testing.T) {
	c := startCluster(t, crashShardCount, "", "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.setMaxMoves(0)
		c.runNodeCommand("remove", 1)
		c.crashDuringMoves(allRoles)
		require.Equal(t, "nodes [1] are removed\n", c.runNodeCommand("remove", 1, "--wait=90s"))
		require.NoError(t, c.getNode(1).Kill())
		require.Equal(t, map[topology.NodeID]int{2: 10, 3: 10, 4: 10}, c.waitUntilFinal())
	})
}

func TestCrashesDuringReplace(t *testing.T) {
	c := startCluster(t, 6, "a", "b", "c")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.setMaxMoves(0)
		c.addNode("", 2)
		c.crashDuringMoves(allRoles)
		require.Equal(t, map[topology.NodeID]int{1: 6, 3: 6, 4: 6}, c.waitUntilFinal())
	})
	successor, err := c.admin.GetPlacement().GetNode(4)
	require.NoError(t, err)
	require.Equal(t, "b", successor.Zone)
}

// The dead node is the first controller. With it gone, each further crash stops the shards that it
// shared with the victim, until the victim has restarted.
func TestCrashesDuringRebuild(t *testing.T) {
	c := startCluster(t, 16, "", "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.runNodeCommand("configure", "--dead-node-timeout=5s")
		c.waitUntilFinal()
		require.NoError(t, c.getNode(1).Wipe())
		c.waitForStatus("every replica of the dead node is being copied or has moved", func(status *admin.ClusterStatus) bool {
			return status.Nodes[0].IsDead && !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool { return slices.Contains(shard.Replicas[:], 1) }) &&
				slices.ContainsFunc(status.Membership.Moves, func(move admin.Move) bool { return move.SnapshotBytes > 0 })
		})
		for _, victimRole := range []role{roleTarget, roleLeader, roleController} {
			require.NoError(t, c.getNode(c.findNodeInMove(victimRole)).Restart())
		}
		require.Equal(t, map[topology.NodeID]int{2: 16, 3: 16, 4: 16}, c.waitUntilFinal())

		// The node returns with an empty disk and the initial table.
		require.NoError(t, c.getNode(1).Start())
		c.waitForStatus("the node is alive", func(status *admin.ClusterStatus) bool { return !status.Nodes[0].IsDead })
		require.Equal(t, []int{12, 12, 12, 12}, slices.Collect(maps.Values(c.waitUntilFinal())))
	})
}

func TestMoveToATargetThatNeverReturnsIsUndone(t *testing.T) {
	c := startCluster(t, 4, "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.runNodeCommand("configure", "--dead-node-timeout=5s", "--max-moves=1")
		c.addNode("", 0)
		require.NoError(t, c.getNode(c.findNodeInMove(roleTarget)).Kill())
		require.Equal(t, map[topology.NodeID]int{1: 4, 2: 4, 3: 4}, c.waitUntilFinal())
	})
}
