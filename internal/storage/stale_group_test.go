package storage

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// These tests check the rules of journal/storage-membership.md one by one.

// requireNoServiceInPartition starts the initial replicas without a table, cut off from all other nodes.
func (c *cluster) requireNoServiceInPartition() {
	c.t.Helper()
	c.splitNetwork(testNodeIDs...)
	c.startNodes(testNodeIDs...)
	c.requireNoService(testNodeIDs...)
}

func (c *cluster) requireRecovery(expected string) {
	c.t.Helper()
	c.removeFaults()
	c.waitUntilMembershipStable()
	c.requireValue(expected, c.replicas[0]...)
	c.requireEqualReplicas()
}

// A has a copy from before both moves, and C was dead during its removal. Only B's tombstone knows of them.
func TestStaleGroupDoesNotServe(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 5)
		oldImage := c.machines[nodeA].disk.TakeImage()
		c.crashNodes(faultfs.DropUnsynced, nodeC)
		c.moveShard(nodeA, nodeB, nodeD)
		c.moveShard(nodeA, nodeD, nodeE)
		c.writeValue("new", c.replicas[0]...)
		c.closeNode(nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeA)
		c.machines[nodeA].disk.Restore(oldImage)
		c.requireNoServiceInPartition()
		c.waitUntil("node C has deleted its replica", func() bool { return c.machines[nodeC].getShardStatus(0).Role == "" })
		c.requireRecovery("new")
	})
}

// startStaleGroupWithoutATombstone starts A and B with copies from before both moves, and C, which was dead during them.
func startStaleGroupWithoutATombstone(t *testing.T, rebootedNodes ...NodeID) *cluster {
	c := startMoveCluster(t, 5)
	c.requireEqualReplicas()
	oldImages := map[NodeID]faultfs.Image{nodeA: c.machines[nodeA].disk.TakeImage(), nodeB: c.machines[nodeB].disk.TakeImage()}
	c.crashNodes(faultfs.DropUnsynced, nodeC)
	c.moveShard(nodeA, nodeB, nodeD)
	c.moveShard(nodeA, nodeD, nodeE)
	c.writeValue("new", c.replicas[0]...)
	c.restartNode(nodeB) // Its sync record must outlast a start without the replica.
	for id, image := range oldImages {
		c.crashNodes(faultfs.DropUnsynced, id)
		if c.machines[id].disk.Restore(image); slices.Contains(rebootedNodes, id) {
			c.machines[id].memory = vfs.NewCrashableMem()
		}
	}
	c.crashNodes(faultfs.DropUnsynced, nodeD, nodeE)
	c.network.forgetLeaders()
	c.startNodes(testNodeIDs...)
	return c
}

func TestStaleGroupWithSyncRecordsDoesNotServe(t *testing.T) {
	for _, rebootedNodes := range [][]NodeID{nil, {nodeA}, {nodeB}} {
		t.Run(fmt.Sprint("rebooted ", rebootedNodes), func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startStaleGroupWithoutATombstone(t, rebootedNodes...)
				require.Empty(t, c.listServedValues())
				c.requireRecovery("new")
			})
		})
	}
}

func TestStaleGroupWithoutATombstoneDoesNotServe(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		startStaleGroupWithoutATombstone(t, nodeA, nodeB).expectStaleValue("former-replicas-serve")
	})
}

// Each of the initial replicas was dead during its own removal, so each knows one generation more than the last.
func TestRemovedNodesFindTheShardThroughEachOther(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 6)
		for index, ids := range [][]NodeID{{nodeD, nodeA, nodeB}, {nodeD, nodeE, nodeA}, {nodeD, nodeE, nodeF}} {
			c.crashNodes(faultfs.DropUnsynced, testNodeIDs[2-index])
			c.moveShard(ids...)
		}
		c.writeValue("new", c.replicas[0]...)
		c.requireNoServiceInPartition()
		c.network.unblockLinks()
		c.waitUntilMembershipStable()
		c.requireValue("new", c.replicas[0]...)
	})
}

func moveAwayAndWipeInitialReplicas(t *testing.T) *cluster {
	c := startMoveCluster(t, 6)
	c.moveShard(nodeD, nodeE, nodeF)
	c.crashNodes(faultfs.DropUnsynced, testNodeIDs...)
	for _, id := range testNodeIDs {
		c.machines[id].disk.Wipe()
	}
	return c
}

func TestWipedInitialReplicasDoNotBootstrap(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := moveAwayAndWipeInitialReplicas(t)
		c.requireNoServiceInPartition()
		// A current table without configurations names the nodes to ask.
		c.deliverPlacement(testNodeIDs...)
		c.requireNoService(testNodeIDs...)
		c.requireRecovery("old")
	})
}

func TestTableDeletesAReplicaThatReachesNoPeer(t *testing.T) {
	c := moveAwayAndWipeInitialReplicas(t)
	c.options.hasConfigurationsInTable = true
	c.isolateNode(nodeA)
	c.startNodes(nodeA)
	c.deliverPlacement(nodeA)
	c.waitUntilMembershipStable()
}

func TestMovedShardWithoutAnyCopyDoesNotRestartEmpty(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := moveAwayAndWipeInitialReplicas(t)
		c.crashNodes(faultfs.DropUnsynced, c.replicas[0]...)
		for _, id := range c.replicas[0] {
			c.machines[id].disk.Wipe()
		}
		c.options.hasConfigurationsInTable = true
		c.removeFaults()
		c.waitForMembers(nodeD, c.replicas[0], nil)
		c.requireNoService(c.ids...)
	})
}

func TestMovedShardContinuesFromItsLastCopy(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 5)
		c.moveShard(nodeA, nodeD, nodeE)
		c.requireEqualReplicas()
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeD)
		c.machines[nodeA].disk.Wipe()
		c.machines[nodeD].disk.Wipe()
		c.removeFaults()
		c.requireNoService(c.ids...)
		c.forceConfiguration(nodeE, nodeA)
		c.requireRecovery("old")
	})
}

func TestReplicaAcceptsNoEntriesFromALaterGeneration(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 6)
		c.isolateNode(nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeD, nodeE)
		c.startMove(nodeB, nodeD, nodeE)
		c.waitForMembers(nodeA, testNodeIDs, []NodeID{nodeD, nodeE})
		// B could otherwise hold the entry of generation 2 without knowing that generation 1 is committed.
		expected := c.machines[nodeB].getShardStatus(0).CommitIndex
		c.network.setFilter(func(sent sentMessage) bool { return sent.to != nodeB || len(sent.frame.Notices) == 0 })
		c.network.unblockLinks()
		advanceClock(t, quietPeriod)
		require.Equal(t, expected, c.machines[nodeB].getShardStatus(0).CommitIndex)
		c.requireRecovery("old")
	})
}

func TestJointConfigurationNeedsBothMajorities(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 4)
		c.network.setFilter(func(sent sentMessage) bool { return sent.getProposedGeneration() < 3 })
		c.startMove(nodeA, nodeB, nodeD)
		c.waitUntil("node D knows generation 2", func() bool { return c.machines[nodeD].getShardStatus(0).Configuration.Generation == 2 })
		c.splitNetwork(nodeA, nodeD)
		c.network.setFilter(nil)
		advanceClock(t, 2*electionTimeout)
		require.ErrorIs(t, (<-c.machines[nodeA].startOperation(scriptedGet)).err, kv.ErrUnavailable)
		c.requireNoService(nodeA, nodeD)
		c.requireRecovery("old")
	})
}

func TestRecoveryWaitsForALearnerWhosePromotionIsProposed(t *testing.T) {
	c := startMoveCluster(t, 4)
	// Nobody learns whether the promotion has committed, and C never receives it.
	var isProposed atomic.Bool
	c.network.setFilter(func(sent sentMessage) bool {
		isProposed.CompareAndSwap(false, sent.getProposedGeneration() == 2)
		return !isProposed.Load() || (len(sent.frame.RaftMessages) == 0 && sent.from != nodeD)
	})
	c.startMove(nodeA, nodeB, nodeD)
	c.waitUntil("the promotion is proposed", isProposed.Load)
	c.restartNode(nodeC)
	c.waitUntil("node C waits for node D", func() bool { return slices.Contains(c.machines[nodeC].getShardStatus(0).WaitingFor, nodeD) })
	c.requireRecovery("old")
}

func TestRecoveryDiscardsTheReportsOfAnEarlierGeneration(t *testing.T) {
	c := startMoveCluster(t, 4)
	c.isolateNode(nodeD)
	c.network.setFilter(func(sent sentMessage) bool {
		return sent.getProposedGeneration() < 2 && (sent.link != link{nodeB, nodeC} || len(sent.frame.Reports) == 0)
	})
	c.startMove(nodeA, nodeB, nodeD)
	c.waitForMembers(nodeC, testNodeIDs, []NodeID{nodeD})
	c.restartNode(nodeC)
	getStatus := func() ShardStatus { return c.machines[nodeC].getShardStatus(0) }
	c.waitUntil("node C has the report of node A", func() bool { return slices.Equal(getStatus().WaitingFor, []NodeID{nodeB}) })
	c.network.setFilter(func(sent sentMessage) bool { return sent.to != nodeC || len(sent.frame.Reports) == 0 })
	c.waitForMembers(nodeC, []NodeID{nodeA, nodeB}, []NodeID{nodeC, nodeD})
	require.Equal(t, []NodeID{nodeA, nodeB}, getStatus().WaitingFor)
	c.requireRecovery("old")
}

// A replica applies entries before it has synced them, so either of its log and its engine can be ahead.
func TestConfigurationSurvivesInTheLogAndInTheEngine(t *testing.T) {
	for _, oldDirectory := range []string{"log", "engine"} {
		t.Run("old "+oldDirectory, func(t *testing.T) {
			c := startMoveCluster(t, 4)
			disk, oldDisk := c.machines[nodeB].disk, faultfs.NewDisk(0)
			oldDisk.Restore(disk.TakeImage())
			c.moveShard(nodeA, nodeB, nodeD)
			c.isolateNode(nodeD) // The write then waits for B's sync.
			c.writeValue("new", nodeA, nodeB)
			c.closeNode(nodeB)
			path := testDirectory + "/state/" + oldDirectory
			require.NoError(t, disk.GetFS().RemoveAll(path))
			_, err := vfs.Clone(oldDisk.GetFS(), disk.GetFS(), path, path)
			require.NoError(t, err)
			c.isolateNode(nodeB)
			c.startNodes(nodeB)
			c.waitForMembers(nodeB, c.replicas[0], nil)
			c.requireRecovery("new")
		})
	}
}

func TestFormerVoterGetsNoAnswerToItsCampaign(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startMoveCluster(t, 4)
	c.isolateNode(nodeC)
	c.network.setFilter(dropSnapshots)
	c.startMove(nodeA, nodeB, nodeD)
	c.waitForMembers(nodeB, []NodeID{nodeA, nodeB}, []NodeID{nodeC, nodeD})
	c.crashNodes(faultfs.DropUnsynced, nodeA)
	var campaignCount, answerCount atomic.Int64
	c.network.setFilter(func(sent sentMessage) bool {
		if sent.link == (link{nodeC, nodeB}) && sent.hasRaftMessage(raftpb.MsgPreVote) {
			campaignCount.Add(1)
		} else if sent.link == (link{nodeB, nodeC}) && slices.ContainsFunc(sent.frame.RaftMessages, isPreVoteResponse) {
			answerCount.Add(1)
		}
		return sent.to != nodeC
	})
	c.network.unblockLinks()
	c.waitUntil("node C has campaigned", func() bool { return campaignCount.Load() >= 8 })
	require.Zero(t, answerCount.Load())
	c.requireRecovery("old")
}

func isPreVoteResponse(encoded *storagepb.RaftMessage) bool {
	return raftpb.MessageType(encoded.Type) == raftpb.MsgPreVoteResp
}

func TestRestartOfTheOnlyOtherVoterCommitsNothing(t *testing.T) {
	c := startReplacingDeadNode(t)
	var isSent atomic.Bool
	c.network.setFilter(func(sent sentMessage) bool {
		isSent.CompareAndSwap(false, sent.hasRaftMessage(raftpb.MsgApp) && sent.to != nodeD && sent.to != nodeC)
		return dropSnapshots(sent) && !sent.hasRaftMessage(raftpb.MsgApp)
	})
	leader := c.waitForLeader(nodeA, nodeB)
	completion := leader.startOperation(kv.Operation{Kind: kv.CompareAndSwap, Key: "unreplicated"})
	c.waitUntil("the write is proposed or refused", func() bool { return isSent.Load() || len(completion) > 0 })
	c.restartNode(nodeA + nodeB - leader.id)
	require.ErrorIs(t, (<-completion).err, kv.ErrUnavailable)
	c.requireRecovery("new")
}

// The table claims a generation that the leader has not committed, as it would for a deposed leader.
func TestLeaderStepsDownOnHearingOfALaterConfiguration(t *testing.T) {
	c := startMoveCluster(t, 3)
	leader := c.waitForLeader(testNodeIDs...)
	term := leader.getShardStatus(0).Term
	later := &storagepb.Configuration{Generation: 4, Voters: testNodeIDs, Members: []*storagepb.Member{{Node: nodeA}, {Node: nodeB}, {Node: nodeC}}}
	encoded, err := later.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, leader.process.Load().node.SetPlacement(Placement{
		Shards: []Assignment{{Replicas: testNodeIDs, Configuration: append([]byte{configurationTag}, encoded...)}},
	}))
	var actual ShardStatus
	c.waitUntil("the leader has adopted it", func() bool {
		actual = leader.getShardStatus(0)
		return actual.Configuration.Generation == later.Generation
	})
	require.Greater(t, actual.Term, term)
}
