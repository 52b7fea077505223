package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func dropDataToNodeC(sent sentMessage) bool {
	return dropSnapshots(sent) && (sent.to != nodeC || !sent.hasRaftMessage(raftpb.MsgApp))
}

func TestDemotedReplicaIsRecoveringWhileItsReplacementIsRebuilt(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startReplacingDeadNode(t)
		c.network.setFilter(dropDataToNodeC)
		c.startNode(nodeC, newDisk())
		c.waitForMembers(nodeC, []NodeID{nodeA, nodeB}, []NodeID{nodeC, nodeD})
		require.Equal(t, RoleRecovering, c.machines[nodeC].getShardStatus(0).Role)
	})
}

// Node 3 answers heartbeats, so node 1 stays the leader. It syncs nothing, whether it is being rebuilt or has all committed entries.
func TestLeaderReportsAQuorumThatCannotCommit(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		runSimulation(t, 0, func(s *simulation) {
			s.waitUntilConverged()
			s.register.isClientPaused = true
			s.runForDuration(10 * time.Second)
			require.False(s.t, s.nodes[0].getStatus().IsQuorumStalled)
			if isEmpty {
				s.replaceDisk(s.nodes[2], -1)
				s.runUntil("node 3 has joined Raft", progressTimeout, func() bool { return s.nodes[2].getReplica() != nil && s.nodes[2].getReplica().raft != nil })
			}
			s.nodes[2].syncLatency, s.register.isClientPaused = 20*time.Second, isEmpty
			s.crashNodes(s.nodes[1])
			s.runUntil("node 1 reports the stall", 8*time.Second, func() bool { return s.nodes[0].getStatus().IsQuorumStalled })
			s.register.isClientPaused = false
			s.waitUntilConverged()
			s.runForDuration(time.Second)
			require.False(s.t, s.nodes[0].getStatus().IsQuorumStalled)
		})
	}
}
