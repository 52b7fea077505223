package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// listServedValues allows time for an election, and returns the values of the scripted key that the nodes then serve.
func (c *cluster) listServedValues() (values []string) {
	advanceClock(c.t, 20*electionTimeout)
	for _, id := range c.ids {
		if result := <-c.machines[id].startOperation(scriptedGet); result.err == nil {
			values = append(values, string(result.Value))
		}
	}
	return values
}

// loseLeaderBeforeCatchUp restarts node B on disk, and crashes the leader once B has its floor but no further entry.
func (c *cluster) loseLeaderBeforeCatchUp(disk *faultfs.Disk) {
	c.writeValue("new", nodeA)
	c.requireEqualReplicas()
	c.crashNode(nodeB)
	hasJoined := make(chan struct{}, 1)
	c.network.setFilter(func(sent sentMessage) bool {
		if sent.from == nodeB && sent.hasRaftMessage(raftpb.MsgHeartbeatResp) && len(hasJoined) == 0 {
			hasJoined <- struct{}{}
		}
		return sent.to != nodeB || !sent.hasRaftMessage(raftpb.MsgApp) && len(sent.frame.SnapshotChunks) == 0
	})
	c.startNode(nodeB, disk)
	c.waitUntil("node B has joined", func() bool { return len(hasJoined) > 0 })
	c.crashNode(nodeA)
	c.network.setFilter(nil)
	require.Equal(c.t, RoleRecovering, c.machines[nodeB].getShardStatus(0).Role)
}

func TestEmptyReplicaDoesNotVoteBeforeItIsRebuilt(t *testing.T) {
	for name, resumeShard := range map[string]func(*cluster){
		"leader returns": func(c *cluster) { c.startNodes(nodeA) },
		"loss is accepted": func(c *cluster) {
			require.NoError(c.t, c.getNode(nodeC).ForceConfiguration(c.t.Context(), ForcedConfiguration{SecondVoter: nodeB}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1)
				c.loseLeaderBeforeCatchUp(newDisk())
				require.Empty(t, c.listServedValues())
				resumeShard(c)
				c.requireValue("new", c.ids...)
			})
		})
	}
}

func TestOldCopyDoesNotVoteBeforeItHasCaughtUp(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		c.loseLeaderBeforeCatchUp(c.copyDisk(nodeB))
		require.Empty(t, c.listServedValues())
		c.startNodes(nodeA)
		c.requireValue("new", c.ids...)
	})
}

// startClusterWithOldValue returns once all three nodes have synced the value "old".
func startClusterWithOldValue(t *testing.T, adjustments ...func(*Config)) *cluster {
	c := startCluster(t, 1, adjustments...)
	c.writeValue("old", nodeA)
	advanceClock(t, quietPeriod)
	return c
}

// disableSyncRecords makes each start equal to one after a reboot, or on another machine.
func disableSyncRecords(config *Config) { config.RuntimeDirectory = "" }

func enableDemotion(config *Config) { config.DemotionTimeout = 6 * electionTimeout }

func (c *cluster) demoteNodeC() {
	c.isolateNode(nodeC)
	advanceClock(c.t, 20*electionTimeout)
	require.Equal(c.t, []NodeID{nodeA, nodeB}, c.machines[nodeB].getShardStatus(0).Configuration.Voters)
}

func (c *cluster) expectStaleValue(bugName string) {
	values := c.listServedValues()
	knownbug.ExpectFailure(c.t, bugName, func(t require.TestingT) { require.NotContains(t, values, "old") })
}

// rollBackNodeB restarts node B without a write that only A and B had, while A is down.
func (c *cluster) rollBackNodeB() {
	oldCopy := c.copyDisk(nodeB)
	c.isolateNode(nodeC)
	c.writeValue("new", nodeA)
	c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
	c.startNode(nodeB, oldCopy)
	c.reconnectNode(nodeC)
}

func TestOldDiskAndEmptyDiskDoNotHideALostWrite(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		c.rollBackNodeB()
		c.startNode(nodeA, newDisk())
		require.Empty(t, c.listServedValues())
		c.forceConfiguration(nodeC, nodeB)
		c.requireValue("old", c.ids...)
	})
}

// The old disk is an image, so its files keep their birth times. No sync record and no other node survives.
func TestOldDiskOfARebootedMachineAndEmptyDiskDoNotHideALostWrite(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		c.rollBackNodeB()
		c.startNode(nodeA, newDisk())
		c.expectStaleValue("old-disk-and-second-loss")
	})
}

// A test cannot copy a process, so it gives node B the Raft state that its memory had at the time of the copy.
// Node C has been cut off since then, and the clock of B has kept running, for less than rollback.MinLongPause.
func TestNodeFromAMemorySnapshotDoesNotLoseAWrite(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		snapshotTime := rollback.ReadClock()
		c.rollBackNodeB()
		inc := c.getNode(nodeB).current.Load()
		inc.memoryMonitor.LastRunTime.Store(&snapshotTime)
		require.Less(t, rollback.ReadClock().Sub(snapshotTime), rollback.MinLongPause)
		inc.events.pushItem(func() {
			inc.replicas[0].startRaft()
			inc.replicas[0].recovery.updateCaughtUp()
		})
		c.expectStaleValue("memory-snapshot-skips-recovery")
	})
}

func TestVotersWithOldDisksAndOldSyncRecordsDoNotServe(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		c.demoteNodeC()
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		oldMachines := map[NodeID]*machine{}
		for _, id := range []NodeID{nodeA, nodeB} {
			oldMachines[id] = &machine{disk: c.copyDisk(id), memory: c.machines[id].memory}
			c.machines[id].detachMemory()
		}
		c.startNodes(nodeA, nodeB)
		c.writeValue("new", nodeA, nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.network.forgetLeaders()
		for id, old := range oldMachines {
			c.machines[id].memory = old.memory
			c.startNode(id, old.disk)
		}
		c.expectStaleValue("two-old-voters-serve")
	})
}

func TestFormerRuntimeDirectoriesDoNotProveOldDisksCurrent(t *testing.T) {
	for name, otherDirectory := range map[string]string{"other directory": "/other", "no directory": ""} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				runtimeDirectory := "/"
				c := startClusterWithOldValue(t, enableDemotion, func(config *Config) {
					require.NoError(t, config.RuntimeFS.MkdirAll("/other", 0o700))
					config.RuntimeDirectory = runtimeDirectory
				})
				c.demoteNodeC()
				c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
				copyA, copyB := c.copyDisk(nodeA), c.copyDisk(nodeB)
				runtimeDirectory = otherDirectory
				c.reconnectNode(nodeC)
				c.startNodes(nodeA, nodeB)
				c.writeValue("new", c.ids...)
				for _, id := range c.ids {
					c.closeNode(id)
				}
				c.network.forgetLeaders()
				runtimeDirectory = "/"
				c.startNode(nodeA, copyA)
				c.startNode(nodeB, copyB)
				require.Empty(t, c.listServedValues())
			})
		})
	}
}

func TestCopyOfAllDisksDoesNotServeAfterTheOriginalHasContinued(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		copies := []*faultfs.Disk{c.copyDisk(nodeA), c.copyDisk(nodeB), c.copyDisk(nodeC)}
		c.writeValue("new", nodeA)
		c.crashNodes(faultfs.DropUnsynced, c.ids...)
		for index, id := range c.ids {
			c.startNode(id, copies[index])
		}
		c.expectStaleValue("cluster-copy-accepted")
	})
}

func TestVoterAndDemotedReplicaResumeWithoutAnOperator(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		c.demoteNodeC()
		c.writeValue("new", nodeA)
		c.crashNode(nodeB)
		c.reconnectNode(nodeC)
		values := c.listServedValues()
		knownbug.ExpectFailure(t, "two-intact-replicas-wait", func(t require.TestingT) { require.Equal(t, []string{"new"}, values) })
	})
}

func TestRestartBeforeADemotionResumesWithoutAnOperator(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		c.crashNode(nodeA)
		c.closeNode(nodeB)
		c.startNodes(nodeB)
		values := c.listServedValues()
		knownbug.ExpectFailure(t, "two-intact-replicas-wait", func(t require.TestingT) { require.NotEmpty(t, values) })
	})
}

func TestRebootOfOneOfTwoRestartedVotersResumesWithoutAnOperator(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		c.demoteNodeC()
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.machines[nodeB].memory = vfs.NewCrashableMem()
		c.startNodes(nodeA, nodeB)
		values := c.listServedValues()
		knownbug.ExpectFailure(t, "two-intact-replicas-wait", func(t require.TestingT) { require.NotEmpty(t, values) })
	})
}

// Node C sees the orderly shutdown of B, and is then given up. B returns to a copy of its disk from that shutdown, and reaches only C.
func TestOrderlyShutdownDoesNotProveADiskCurrent(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		c.closeNode(nodeB)
		oldCopy := c.copyDisk(nodeB)
		c.isolateNode(nodeC)
		c.startNodes(nodeB)
		require.Empty(t, c.listServedValues())
		c.forceConfiguration(nodeA, nodeB)
		c.writeValue("new", nodeA, nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.startNode(nodeB, oldCopy)
		c.reconnectNode(nodeC)
		require.Empty(t, c.listServedValues())
	})
}

// Node A is cut off from the other voter, and reaches the demoted node C. It later reboots with a copy of its disk, and reaches only B.
// To both, that is an ordinary reboot during the outage of C, so they serve. Hence A and C must not have acknowledged a write.
func TestVoterAndDemotedReplicaAcknowledgeNothingThatAnOldDiskLoses(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion, disableSyncRecords)
		c.demoteNodeC()
		oldCopy, expected := c.copyDisk(nodeA), "old"
		c.network.unblockLinks()
		c.isolateNode(nodeB)
		if len(c.listServedValues()) > 0 {
			expected = "new"
			c.writeValue(expected, nodeA, nodeC)
		}
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeC)
		c.network.unblockLinks()
		c.startNode(nodeA, oldCopy)
		require.Equal(t, []string{expected}, c.listServedValues())
	})
}

// Node B has stopped before its machine is copied. If its sync record could replace the report of A, it would serve with C.
func TestSyncRecordDoesNotReplaceTheReportOfAThirdVoter(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		c.crashNode(nodeB)
		oldDisk, oldMemory := c.copyDisk(nodeB), c.machines[nodeB].memory
		c.machines[nodeB].detachMemory()
		c.startNodes(nodeB)
		advanceClock(t, 5*electionTimeout)
		c.isolateNode(nodeC)
		c.writeValue("new", nodeA, nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.machines[nodeB].memory = oldMemory
		c.startNode(nodeB, oldDisk)
		c.reconnectNode(nodeC)
		require.Empty(t, c.listServedValues())
		c.startNodes(nodeA)
		c.requireValue("new", c.ids...)
	})
}

// stopLaterHistory gives up node A, which keeps running, and then crashes the two survivors. It returns a copy of B's disk from before that history.
func (c *cluster) stopLaterHistory() *faultfs.Disk {
	c.demoteNodeC()
	oldCopy := c.copyDisk(nodeB)
	c.network.unblockLinks()
	c.isolateNode(nodeA)
	c.forceConfiguration(nodeB, nodeC)
	c.writeValue("new", nodeB, nodeC)
	c.crashNodes(faultfs.DropUnsynced, nodeB, nodeC)
	c.network.unblockLinks()
	return oldCopy
}

// Node A is given up, but keeps running. Node B returns to a copy from before that, and reaches only A.
func TestOldCopyDoesNotRejoinAnAbandonedHistory(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		c.startNode(nodeB, c.stopLaterHistory())
		require.Empty(t, c.listServedValues())
		c.startNodes(nodeC)
		c.requireValue("new", c.ids...)
	})
}

func TestOldImageOfARebootedMachineDoesNotRejoinAnAbandonedHistory(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		image := c.stopLaterHistory()
		c.machines[nodeB].memory = vfs.NewCrashableMem()
		c.startNode(nodeB, image)
		c.expectStaleValue("given-up-node-keeps-serving")
	})
}

// Only node A, whose disk is empty, keeps its sync record. No log write follows the commit.
func TestOneSyncRecordRevealsACommitThatAllDisksLack(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		oldCopy := c.copyDisk(nodeB)
		c.crashNode(nodeC)
		c.writeValue("new", nodeA)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		currentCopy := c.copyDisk(nodeB)
		c.machines[nodeB].memory = vfs.NewCrashableMem()
		c.startNode(nodeA, newDisk())
		c.startNode(nodeB, oldCopy)
		c.startNodes(nodeC)
		require.Empty(t, c.listServedValues())
		c.restartNode(c.ids...)
		require.Empty(t, c.listServedValues())
		c.crashNode(nodeB)
		c.startNode(nodeB, currentCopy)
		c.requireValue("new", c.ids...)
	})
}
