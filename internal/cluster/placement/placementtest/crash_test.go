package placementtest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/tools/localcluster"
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

// startSlowlyMovingCluster gives each shard 2.25 MiB. The first chunk of a snapshot is sent at once, so at
// 1 MiB/s a move then lasts about 2 s, which is long enough to interrupt it.
func startSlowlyMovingCluster(t *testing.T, shardCount int, zones ...string) *testCluster {
	c := startCluster(t, shardCount, zones...)
	c.addMarkers()
	c.addMarkers()
	return c
}

func (c *testCluster) setMaxMoves(count uint32) {
	require.NoError(c.t, c.admin.Configure(c.ctx, &topologypb.Change_SetSettings{MaxMoves: &count}))
}

// selectNode returns the node with the given role in move, or 0.
func selectNode(status *admin.ClusterStatus, move admin.Move, nodeRole role) topology.NodeID {
	return map[role]topology.NodeID{
		roleSource: move.Source, roleTarget: move.Target, roleLeader: status.Shards[move.Shard].Leader, roleController: status.Membership.Controller,
	}[nodeRole]
}

func hasFinishedMoves(status *admin.ClusterStatus) bool {
	return status.Membership.Controller != 0 && status.Membership.PendingWork == "" && len(status.Membership.Moves) == 0
}

// findNodeInMove returns the node with the given role in a move, or 0 once the controller has no work left.
func (c *testCluster) findNodeInMove(victimRole role) (victim topology.NodeID) {
	c.waitForStatus("a move is in progress or all have ended", func(status *admin.ClusterStatus) bool {
		for _, move := range status.Membership.Moves {
			victim = selectNode(status, move, victimRole)
			c.t.Logf("the %s of move %+v is node %d", victimRole, move, victim)
		}
		return victim != 0 || hasFinishedMoves(status)
	})
	return victim
}

// startOneMove permits moves only briefly, so that a slow test process does not miss many of them.
func (c *testCluster) startOneMove() (shard int) {
	for shard = -1; shard < 0; {
		c.setMaxMoves(1)
		time.Sleep(250 * time.Millisecond)
		c.setMaxMoves(0)
		shard = slices.IndexFunc(c.admin.GetPlacement().GetTable().Shards, func(shard *topologypb.Shard) bool { return shard.Move != nil })
	}
	return shard
}

// waitForMove waits until the move of shard satisfies condition, or has ended.
func (c *testCluster) waitForMove(shard int, condition func(admin.Move) bool) {
	c.waitForStatus("the move has advanced", func(status *admin.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Membership.Moves, func(move admin.Move) bool { return move.Shard == shard && !condition(move) })
	})
}

// crashDuringMoves kills and restarts the node of each role during a move of its own. The caller has
// paused the moves.
func (c *testCluster) crashDuringMoves(roles []role) {
	for _, victimRole := range roles {
		shard := c.startOneMove()
		move := c.admin.GetPlacement().GetTable().Shards[shard].Move
		var victim *localcluster.Node
		c.waitForStatus("a node has the role", func(status *admin.ClusterStatus) bool {
			id := selectNode(status, admin.Move{Shard: shard, Source: move.Source, Target: move.Target}, victimRole)
			if id != 0 {
				victim = c.getNode(id)
				c.t.Logf("killing node %d, the %s of the move of shard %d; moves in progress: %+v", id, victimRole, shard, status.Membership.Moves)
			}
			return id != 0
		})
		c.setMaxMoves(1)
		c.waitForMove(shard, func(move admin.Move) bool { return move.SnapshotBytes >= 1<<20 })
		require.NoError(c.t, victim.Kill())
		time.Sleep(500 * time.Millisecond)
		require.NoError(c.t, victim.Start())
		c.waitForMove(shard, func(admin.Move) bool { return false })
		c.setMaxMoves(0)
		c.waitForStatus("every replica votes", func(status *admin.ClusterStatus) bool {
			return !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool {
				return shard.VotingReplicaCount < topology.DefaultReplicaCount
			})
		})
	}
	c.setMaxMoves(topology.DefaultMaxMoves)
}

func TestCrashesDuringAdd(t *testing.T) {
	c := startSlowlyMovingCluster(t, crashShardCount, "", "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.setMaxMoves(0)
		c.addNode("", 0)
		c.crashDuringMoves(allRoles)
		require.Equal(t, map[topology.NodeID]int{1: 6, 2: 6, 3: 6, 4: 6, 5: 6}, c.waitUntilFinal())
	})
}

func TestCrashesDuringDrain(t *testing.T) {
	c := startSlowlyMovingCluster(t, crashShardCount, "", "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.setMaxMoves(0)
		c.runNodeCommand("drain", 2)
		c.crashDuringMoves(allRoles)
		require.Equal(t, map[topology.NodeID]int{1: 10, 3: 10, 4: 10}, c.waitUntilFinal())
	})
}

// Node 1 is the first controller.
func TestCrashesDuringRemove(t *testing.T) {
	c := startSlowlyMovingCluster(t, crashShardCount, "", "", "", "")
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
	c := startSlowlyMovingCluster(t, 6, "a", "b", "c")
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
		// On a slow host the moves can end before the last crash. The remaining roles then get another rebuild.
		for roles := []role{roleTarget, roleLeader, roleController}; len(roles) > 0; {
			roles = c.crashDuringRebuild(roles)
			require.Equal(t, map[topology.NodeID]int{2: 16, 3: 16, 4: 16}, c.waitUntilFinal())

			// The node returns with an empty disk and the initial table.
			require.NoError(t, c.getNode(1).Start())
			c.waitForStatus("the node is alive", func(status *admin.ClusterStatus) bool { return !status.Nodes[0].IsDead })
			require.Equal(t, []int{12, 12, 12, 12}, slices.Collect(maps.Values(c.waitUntilFinal())))
		}
	})
}

// crashDuringRebuild wipes node 1, and restarts the node of each role while replicas move. It returns the roles for which no move was left.
func (c *testCluster) crashDuringRebuild(roles []role) []role {
	require.NoError(c.t, c.getNode(1).Wipe())
	c.waitForStatus("every replica of the dead node is being copied or has moved", func(status *admin.ClusterStatus) bool {
		return status.Nodes[0].IsDead && !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool { return slices.Contains(shard.Replicas, 1) }) &&
			(hasFinishedMoves(status) || slices.ContainsFunc(status.Membership.Moves, func(move admin.Move) bool { return move.SnapshotBytes > 0 }))
	})
	for ; len(roles) > 0; roles = roles[1:] {
		victim := c.findNodeInMove(roles[0])
		if victim == 0 {
			c.t.Logf("the rebuild has ended before the crashes of roles %v", roles)
			break
		}
		require.NoError(c.t, c.getNode(victim).Restart())
	}
	return roles
}

func TestMoveToATargetThatNeverReturnsIsUndone(t *testing.T) {
	c := startCluster(t, 4, "", "", "")
	c.runUnderLoad(crashTransactionTimeout, func() {
		c.runNodeCommand("configure", "--dead-node-timeout=5s", "--max-moves=1")
		c.addNode("", 0)
		target := c.findNodeInMove(roleTarget)
		for ; target == 0; target = c.findNodeInMove(roleTarget) { // A slow test process has missed every move.
			c.runNodeCommand("drain", 4)
			c.waitUntilFinal()
			c.runNodeCommand("activate", 4)
		}
		require.NoError(t, c.getNode(target).Kill())
		require.Equal(t, map[topology.NodeID]int{1: 4, 2: 4, 3: 4}, c.waitUntilFinal())
	})
}
