package storage

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// These nodes have no replica of shard 0 at first.
const nodeD, nodeE, nodeF NodeID = 4, 5, 6

// getProposedGeneration returns the highest generation among the entries of the frame, or zero.
func (m sentMessage) getProposedGeneration() (generation uint64) {
	for _, raftMessage := range m.frame.RaftMessages {
		for _, entry := range raftMessage.Entries {
			proposed := &storagepb.Configuration{}
			if len(entry.Data) > 0 && entry.Data[0] == configurationTag && proposed.UnmarshalVT(entry.Data[1:]) == nil {
				generation = max(generation, proposed.Generation)
			}
		}
	}
	return generation
}

// getAnnouncedGeneration returns the highest generation among the notices of the frame, or zero.
func (m sentMessage) getAnnouncedGeneration() (generation uint64) {
	for _, notice := range m.frame.Notices {
		generation = max(generation, notice.Configuration.Generation)
	}
	return generation
}

func dropSnapshots(sent sentMessage) bool { return len(sent.frame.SnapshotChunks) == 0 }

func startMoveCluster(t *testing.T, nodeCount int) *cluster {
	markParallel(t)
	c := startClusterWithOptions(t, clusterOptions{nodeCount: nodeCount})
	c.writeValue("old", nodeA)
	return c
}

// hasKeys reports whether the node has a replica of shard 0 with applied entries.
func (m *machine) hasKeys() bool { return m.getShardStatus(0).AppliedIndex > 0 }

func TestMovesUnderLoad(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, clusterOptions{nodeCount: 6, shardCount: 2})
	load := c.startWorkload()
	// A follower, the preferred leader alone, the leader, all replicas, and all of them back.
	for _, ids := range [][]NodeID{{1, 2, 4}, {2, 1, 4}, {5, 1, 4}, {6, 2, 3}, {1, 4, 5}} {
		c.moveShard(ids...)
		load.waitForProgress()
	}
	load.finishAndCheck()
}

func TestRemovedReplicaReleasesItsDiskSpace(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, clusterOptions{nodeCount: 4})
	c.startWorkload().finishAndCheck()
	require.NotEmpty(t, c.listStateFiles(nodeC, ".sst"))
	c.moveShard(nodeA, nodeB, nodeD)
	c.waitUntil("node C has no table file", func() bool { return len(c.listStateFiles(nodeC, ".sst")) == 0 })
}

func TestOldReplicaKeepsItsDataUntilThreeVotersAreCurrent(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 4)
		c.network.setFilter(dropSnapshots)
		c.startMove(nodeA, nodeB, nodeD)
		c.waitForMembers(nodeA, []NodeID{nodeA, nodeB, nodeC}, []NodeID{nodeD})
		advanceClock(t, quietPeriod)
		require.Equal(t, []NodeID{nodeA, nodeB, nodeC}, c.machines[nodeA].getShardStatus(0).Configuration.Voters)

		// While C is silent it is demoted. It is not deleted, and it votes again as soon as it answers.
		c.isolateNode(nodeC)
		c.waitForMembers(nodeA, []NodeID{nodeA, nodeB}, []NodeID{nodeC, nodeD})
		advanceClock(t, quietPeriod)
		c.network.unblockLinks()
		c.waitForMembers(nodeA, []NodeID{nodeA, nodeB, nodeC}, []NodeID{nodeD})
		require.True(t, c.machines[nodeC].hasKeys())
		c.removeFaults()
		c.waitUntilMembershipStable()
	})
}

// startReplacingDeadNode stops in the middle of the rebuild of C's replica on D.
func startReplacingDeadNode(t *testing.T) *cluster {
	c := startMoveCluster(t, 4)
	c.crashNodes(faultfs.DropUnsynced, nodeC)
	c.network.setFilter(dropSnapshots)
	c.startMove(nodeA, nodeB, nodeD)
	for _, id := range []NodeID{nodeA, nodeB} {
		c.waitForMembers(id, []NodeID{nodeA, nodeB}, []NodeID{nodeC, nodeD})
	}
	c.writeValue("new", nodeA, nodeB)
	return c
}

func (c *cluster) restartNode(ids ...NodeID) {
	c.crashNodes(faultfs.DropUnsynced, ids...)
	c.startNodes(ids...)
}

func TestDeadNodeBlocksNoRestartDuringOrAfterItsReplacement(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startReplacingDeadNode(t)
	for _, ids := range [][]NodeID{{nodeB}, {nodeA}, {nodeA, nodeB, nodeD}} {
		c.restartNode(ids...)
		c.requireValue("new", nodeA, nodeB)
	}
	c.network.setFilter(nil)
	c.deliverPlacement(c.ids...)
	c.waitUntilMembershipStable()
	c.restartNode(nodeA, nodeB, nodeD)
	c.requireValue("new", nodeA, nodeB, nodeD)

	// The dead node returns with its own disk and no table.
	c.startNodes(nodeC)
	c.waitUntilMembershipStable()
}

func TestDeadLeaderIsReplaced(t *testing.T) {
	c := startMoveCluster(t, 4)
	c.crashNodes(faultfs.DropUnsynced, nodeA)
	c.moveShard(nodeD, nodeB, nodeC)
	c.requireValue("old", nodeD)
}

func TestForcedConfigurationUnblocksTheReplacementAfterASecondRestart(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 4)
		c.crashNodes(faultfs.DropUnsynced, nodeC)
		c.restartNode(nodeB)
		c.startMove(nodeA, nodeB, nodeD)
		c.requireNoService(nodeA, nodeB)
		c.forceConfiguration(nodeA, nodeB)
		c.moveShard(nodeA, nodeB, nodeD)

		// The lost node can return, and its old replica is not reused.
		c.startMove(nodeA, nodeB, nodeC)
		c.waitForMembers(nodeB, []NodeID{nodeA, nodeB, nodeD}, []NodeID{nodeC})
		c.startNodes(nodeC)
		c.waitUntilMembershipStable()
		c.requireEqualReplicas()
		require.Positive(t, c.machines[nodeC].getStatus().InstalledSnapshotCount)
	})
}

// TestCrashInEachStepOfAMove stops the network at the first frame that proposes, or announces, each of the next
// generations, and at the first snapshot chunk. It then cuts the power of some nodes.
func TestCrashInEachStepOfAMove(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for _, victims := range []string{"leader", "follower", "old", "new", "all"} {
		for _, oldReplica := range []string{"follower", "leader", "dead"} {
			t.Run(fmt.Sprintf("crash=%s/old=%s", victims, oldReplica), func(t *testing.T) {
				t.Parallel()
				c := startClusterWithOptions(t, clusterOptions{nodeCount: 4})
				load := c.startWorkload()
				// A live replica is replaced in four generations, and a dead one in six.
				for step := range map[bool]uint64{false: 9, true: 13}[oldReplica == "dead"] {
					c.interruptMove(step, victims, oldReplica)
					load.waitForProgress()
				}
				load.finishAndCheck()
			})
		}
	}
}

func (c *cluster) interruptMove(step uint64, victims, oldReplica string) {
	previous, generation := c.replicas[0], c.observed[0].Generation+(step+1)/2
	next, oldIndex := slices.Clone(previous), 2
	switch oldReplica {
	case "leader":
		oldIndex = 0
	case "dead":
		c.crashNodes(faultfs.DropUnsynced, previous[oldIndex])
	}
	next[oldIndex] = c.ids[slices.IndexFunc(c.ids, func(id NodeID) bool { return !slices.Contains(previous, id) })]
	var isReached atomic.Bool
	c.network.setFilter(func(sent sentMessage) bool {
		isStep := len(sent.frame.SnapshotChunks) > 0
		if step > 0 {
			isStep = []uint64{sent.getAnnouncedGeneration(), sent.getProposedGeneration()}[step%2] >= generation
		}
		return !isReached.Load() && (!isStep || !isReached.Swap(true))
	})
	c.startMove(next...)
	c.waitUntil(fmt.Sprintf("the move reaches step %d", step), isReached.Load)
	c.crashNodes(faultfs.CrashMode(step%uint64(faultfs.CrashModeCount)), map[string][]NodeID{
		"leader": {previous[0]}, "follower": {previous[1]}, "old": {previous[oldIndex]}, "new": {next[oldIndex]}, "all": c.ids,
	}[victims]...)
	c.removeFaults()
	c.waitUntilBalanced()
}

// TestCrashAtEachOperationOfDeletion also checks that no key of the old replica survives in the next one.
func TestCrashAtEachOperationOfDeletion(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startMoveCluster(t, 4)
	c.requireEqualReplicas() // It flushes them.
	c.crashNodes(faultfs.DropUnsynced, nodeC)
	disk := c.machines[nodeC].disk
	image := disk.TakeImage()
	c.moveShard(nodeA, nodeB, nodeD)
	for attempt, isInterrupted := 1, true; isInterrupted; attempt++ {
		disk.Restore(image)
		c.isolateNode(nodeC)
		c.startNodes(nodeC)
		errorCount := disk.GetErrorCount()
		disk.SetFaults(faultfs.Faults{FailingOperation: attempt})
		c.network.unblockLinks()
		c.waitUntil("the deletion has ended", func() bool {
			isInterrupted = disk.GetErrorCount() > errorCount
			return isInterrupted || len(c.listStateFiles(nodeC, ".sst")) == 0
		})
		c.crashNodes(faultfs.DropRandomBlocks, nodeC)
		c.removeFaults()
		c.waitUntil("node C has no table file", func() bool { return len(c.listStateFiles(nodeC, ".sst")) == 0 })
		c.crashNodes(faultfs.DropUnsynced, nodeC)
	}
}

func TestReplicaThatReturnsIgnoresTheMessagesOfItsPredecessor(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 4)
		var mutex sync.Mutex
		var recorded []sentMessage
		c.network.setFilter(func(sent sentMessage) bool {
			mutex.Lock()
			defer mutex.Unlock()
			recorded = append(recorded, sent)
			return true
		})
		c.writeValue("new", nodeA)
		c.requireEqualReplicas()
		time.Sleep(electionTimeout) // For heartbeats.
		c.network.setFilter(nil)
		c.moveShard(nodeA, nodeB, nodeD)
		c.network.setFilter(dropSnapshots)
		c.startMove(nodeA, nodeB, nodeC)
		c.waitUntil("the new replica of C follows the leader", func() bool { return c.machines[nodeC].getShardStatus(0).Leader != 0 })
		for _, sent := range recorded {
			c.deliverMessage(sent)
		}
		advanceClock(t, 2*electionTimeout)
		for _, progress := range c.waitForLeader(nodeA, nodeB, nodeD).getShardStatus(0).Progress {
			require.True(t, progress.Node != nodeC || progress.MatchIndex == 0, "%+v", progress)
		}
		c.removeFaults()
		c.waitUntilMembershipStable()
		c.requireEqualReplicas()
	})
}

func TestLeaderWithAnOldTableDoesNotUndoAMove(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startMoveCluster(t, 4)
		c.startMove(nodeB, nodeA, nodeC)
		c.waitUntilBalanced()
		c.assignShard(0, nodeB, nodeA, nodeD)
		c.deliverPlacement(nodeB)
		c.waitUntilMembershipStable()
		expected := c.observed[0]
		c.closeNode(nodeB)
		c.waitForLeader(nodeA, nodeD)
		c.isolateNode(nodeC)
		advanceClock(t, quietPeriod)
		require.Equal(t, expected, c.machines[nodeA].getShardStatus(0).Configuration)
	})
}

func TestRebuildRateIsLimitedOnBothSides(t *testing.T) {
	const bytesPerSecond, valueBytes, keyCount = 200_000, 10_000, 21
	for name, limitedNodes := range map[string][]NodeID{"sender": {nodeA, nodeB, nodeC}, "receiver": {nodeD}} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{nodeCount: 4, adjustConfig: func(config *Config) {
					if config.LogRetentionBytes = 16 << 20; slices.Contains(limitedNodes, config.NodeID) {
						config.RebuildBytesPerSecond = bytesPerSecond
					}
				}})
				for index := range keyCount {
					c.executeOnLeader(kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint(index), Value: make([]byte, valueBytes)}, nodeA, nodeB, nodeC)
				}
				startTime := time.Now()
				c.startMove(nodeA, nodeB, nodeD)
				c.waitUntil("the leader reports a part of the snapshot", func() bool {
					return slices.ContainsFunc(c.waitForLeader(c.ids...).getShardStatus(0).Progress, func(progress ReplicaProgress) bool {
						return progress.Node == nodeD && progress.SnapshotBytes > 0
					})
				})
				c.waitUntil("node D has the keys", c.machines[nodeD].hasKeys)
				require.GreaterOrEqual(t, time.Since(startTime), (keyCount-1)*valueBytes*time.Second/bytesPerSecond)
			})
		})
	}
}
