package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/commitgossip"
	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/smallfile"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// shareCommits stands for gossip without a delay, and for a node without a replica that keeps running.
func shareCommits(table *commitgossip.Table) func(*Config) {
	return func(config *Config) { config.KnownCommits = table }
}

func TestKnownCommitExposesAnOldImageAndAnEmptyDisk(t *testing.T) {
	for _, expected := range []string{"old", "new"} {
		t.Run(expected, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOldValue(t, disableSyncRecords, shareCommits(commitgossip.NewTable(1)))
				c.rollBackNodeBAfterGossip()
				current := c.copyDisk(nodeA)
				c.startNode(nodeA, newDisk())
				require.Empty(t, c.listServedValues())
				for _, id := range c.ids {
					require.True(t, c.machines[id].getShardStatus(0).LacksKnownCommit)
				}
				if expected == "old" {
					c.forceConfiguration(nodeC, nodeB)
				} else {
					c.crashNode(nodeA)
					c.startNode(nodeA, current)
				}
				c.requireValue(expected, c.ids...)
			})
		})
	}
}

// rollBackNodeBAfterGossip is rollBackNodeB with time for the leader to publish the commit.
func (c *cluster) rollBackNodeBAfterGossip() {
	c.isolateNode(nodeC)
	image := c.copyDisk(nodeB)
	c.writeAndPublishValue("new")
	c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
	c.reconnectNode(nodeC)
	c.startNode(nodeB, image)
}

func (c *cluster) writeAndPublishValue(value string) {
	c.writeValue(value, nodeA, nodeB)
	advanceClock(c.t, electionTimeout)
}

func TestKnownCommitExposesAMemorySnapshot(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords, shareCommits(commitgossip.NewTable(1)))
		c.rollBackNodeBAfterGossip()
		require.NoError(t, c.getNode(nodeB).runInControlTask(t.Context(), func(inc *incarnation) error {
			inc.replicas[0].startRaft() // A resumed process skips the recovery.
			inc.replicas[0].recovery.updateCaughtUp()
			return nil
		}))
		require.Empty(t, c.listServedValues())
		c.startNodes(nodeA)
		c.requireValue("new", c.ids...)
	})
}

// The old voters first reach no other node, and overtake the index of the lost commit.
func TestLateKnownCommitStopsTwoOldVoters(t *testing.T) {
	for _, promotingGroup := range []string{"none", "lost", "old"} {
		t.Run("later configuration: "+promotingGroup, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				table := commitgossip.NewTable(1)
				c := startClusterWithOldValue(t, enableDemotion, func(config *Config) {
					if config.NodeID != nodeC { // Its file would report the lost commit early.
						config.KnownCommits = table
					}
				})
				c.demoteNodeC()
				c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
				a, b := c.machines[nodeA], c.machines[nodeB]
				diskA, diskB, memoryA, memoryB := c.copyDisk(nodeA), c.copyDisk(nodeB), a.memory, b.memory
				a.detachMemory()
				b.detachMemory()
				if c.startNodes(nodeA, nodeB); promotingGroup == "lost" {
					c.promoteAndDemoteNodeC()
				}
				c.writeAndPublishValue("new")
				c.crashNodes(faultfs.DropUnsynced, c.ids...)
				c.network.forgetLeaders()

				lostCommit := table.GetLatestCommit(0)
				table, a.memory, b.memory = commitgossip.NewTable(1), memoryA, memoryB
				c.startNode(nodeA, diskA)
				c.startNode(nodeB, diskB)
				for table.GetLatestCommit(0).CommitIndex <= lostCommit.CommitIndex {
					c.writeAndPublishValue(fmt.Sprint("fork ", table.GetLatestCommit(0).CommitIndex))
				}
				if promotingGroup == "old" {
					c.promoteAndDemoteNodeC()
				}
				require.Equal(t, promotingGroup == "none", table.GetLatestCommit(0).Generation == lostCommit.Generation)
				table.AddCommit(0, lostCommit)
				require.Empty(t, c.listServedValues())
				c.forceConfiguration(nodeA, nodeB)
				c.writeValue("accepted", nodeA, nodeB)
			})
		})
	}
}

func (c *cluster) promoteAndDemoteNodeC() {
	c.startNodes(nodeC)
	c.reconnectNode(nodeC)
	advanceClock(c.t, 20*electionTimeout)
	c.demoteNodeC()
}

func TestLogIsComparedWithACommitOfAnEarlierConfiguration(t *testing.T) {
	requireStopAfterConflictingCommit(t, func(commit *commitgossip.Commit) { commit.Checksum++ })
}

func TestLogIsComparedWithTheTermOfAnEarlierCommit(t *testing.T) {
	requireStopAfterConflictingCommit(t, func(commit *commitgossip.Commit) { commit.Term-- })
}

func requireStopAfterConflictingCommit(t *testing.T, changeCommit func(*commitgossip.Commit)) {
	runWithSimulatedClock(t, func(t *testing.T) {
		table := commitgossip.NewTable(1)
		c := startClusterWithOldValue(t, enableDemotion, shareCommits(table))
		earlier := table.GetLatestCommit(0)
		c.demoteNodeC()
		c.crashNode(nodeC) // It would take the earlier commits from the shared table.
		c.restartNode(nodeA, nodeB)
		c.writeAndPublishValue("new")
		table.AddCommit(0, earlier)
		require.Equal(t, []string{"new"}, c.listServedValues())
		changeCommit(&earlier)
		table.AddCommit(0, earlier)
		require.Empty(t, c.listServedValues())
	})
}

// A new leader can publish a commit before it has applied the configuration that its predecessor has committed.
func TestLaterCommitOfAnEarlierConfigurationIsNoFork(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		table := commitgossip.NewTable(1)
		c := startClusterWithOldValue(t, enableDemotion, shareCommits(table))
		successor := table.GetLatestCommit(0)
		c.demoteNodeC()
		c.crashNode(nodeC)
		latest := table.GetLatestCommit(0)
		successor.Term, successor.PreviousTerm, successor.StartIndex, successor.CommitIndex = latest.Term+1, latest.Term, latest.CommitIndex+1, latest.CommitIndex+1
		table.AddCommit(0, successor)
		require.Equal(t, []string{"old"}, c.listServedValues())
	})
}

func TestCommitOfFormerReplicasDoesNotStopTheCurrentOnes(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startStaleGroupWithoutATombstone(t, nodeA, nodeB)
		require.Equal(t, []string{"old"}, c.listServedValues())
		staleCommit := c.waitForLeader(testNodeIDs...).process.Load().node.config.KnownCommits.GetLatestCommit(0)
		require.NotZero(t, staleCommit.CommitIndex)
		staleCommit.Term += 100 // As after further elections. It then contradicts any commit of the current replicas.
		c.network.forgetLeaders()
		c.crashNodes(faultfs.DropUnsynced, testNodeIDs...)
		c.startNode(nodeA, newDisk())
		c.startNodes(nodeD, nodeE)
		c.writeValue("current", nodeD, nodeE)
		advanceClock(t, electionTimeout)
		for _, id := range c.replicas[0] {
			c.getNode(id).config.KnownCommits.AddCommit(0, staleCommit)
		}
		require.Equal(t, []string{"current"}, c.listServedValues())
	})
}

// A leader that has resumed from a snapshot of its memory keeps its term and its ID.
func TestKnownCommitWithOtherDataStopsItsOwnLeader(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		table := commitgossip.NewTable(1)
		c := startClusterWithOldValue(t, shareCommits(table))
		earlier := table.GetLatestCommit(0)
		c.writeAndPublishValue("new")
		table.AddCommit(0, earlier)
		require.Equal(t, []string{"new"}, c.listServedValues())
		earlier.Checksum++
		table.AddCommit(0, earlier)
		require.Empty(t, c.listServedValues())
	})
}

// TestSimulationWithKnownCommits checks that no fault without a loss stops the shard, even if old commits arrive again.
func TestSimulationWithKnownCommits(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/3; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			table := commitgossip.NewTable(1)
			runSimulationWithConfig(t, seed, shareCommits(table), func(s *simulation) {
				var commits []commitgossip.Commit
				var repeatCommit func()
				repeatCommit = func() {
					commits = append(commits, table.GetLatestCommit(0))
					require.False(s.t, commits[len(commits)-1].IsForked)
					table.AddCommit(0, commits[max(0, len(commits)-1-s.random.IntN(200))])
					s.scheduleEvent(2*simulatedTick, repeatCommit)
				}
				repeatCommit()
				s.injectRandomFaults()
			})
			require.NotZero(t, table.GetLatestCommit(0).CommitIndex)
		})
	}
}

// TestSimulationOfRollbacksWithKnownCommits adds a rollback that only a known commit exposes.
// With seed 45, two voters can hold an election before their first tick.
func TestSimulationOfRollbacksWithKnownCommits(t *testing.T) {
	seeds := []uint64{45}
	for offset := range *simulationSeedCount / 3 {
		seeds = append(seeds, *firstSimulationSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runSimulationWithConfig(t, seed, shareCommits(commitgossip.NewTable(1)), func(s *simulation) {
				s.injectRollbacks(s.rebootWithImageAndLoseSecondDisk, s.rollBackAndLoseSecondDisk, s.resumeFromMemorySnapshot, s.resumeWithStoppedClock)
			})
		})
	}
}

// rebootWithImageAndLoseSecondDisk leaves no disk and no sync record with the last writes.
func (s *simulation) rebootWithImageAndLoseSecondDisk(voters []*simulatedNode) {
	s.partitionNodes(voters[:1], voters[1:])
	s.runForDuration(maxSimulatedDelay)
	s.copyDisks()
	s.waitForWrite(progressTimeout)
	s.runForDuration(2*heartbeatTicks*simulatedTick + s.drawDuration(time.Second))
	s.crashNodes(voters...)
	for _, node := range voters {
		node.memory = nil
	}
	s.replaceDisk(voters[1], len(voters[1].images)-1)
	s.replaceDisk(voters[2], -1)
	s.removeFaults()
	s.requireNoLeader()
	s.acceptLoss(true)
	s.waitUntilConverged()
}

// Only the disk of node C has the commit, which it has heard of through gossip.
func TestKnownCommitOutlastsARestartOfAllNodes(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		leaderCommits := c.getNode(nodeA).config.KnownCommits
		c.rollBackNodeBAfterGossip()
		c.getNode(nodeC).config.KnownCommits.AddCommit(0, leaderCommits.GetLatestCommit(0))
		require.Empty(t, c.listServedValues())
		c.crashNodes(faultfs.DropUnsynced, nodeB, nodeC)
		c.startNode(nodeA, newDisk())
		c.startNodes(nodeB, nodeC)
		require.Empty(t, c.listServedValues())
	})
}

func TestKnownCommitIsSavedWithinTwoElectionTimeoutsAndAtShutdown(t *testing.T) {
	for name, stopNode := range map[string]func(*cluster){
		"shutdown": func(c *cluster) { c.closeNode(nodeC) },
		"power failure": func(c *cluster) {
			advanceClock(c.t, 2*electionTimeout+testTick)
			c.crashNode(nodeC)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOldValue(t)
				c.restartNode(nodeC)
				expected := c.addLeaderCommitToNodeC()
				stopNode(c)
				c.startNodes(nodeC)
				require.Equal(t, expected, c.getNode(nodeC).config.KnownCommits.GetLatestCommit(0))
			})
		})
	}
}

func (c *cluster) addLeaderCommitToNodeC() commitgossip.Commit {
	commit := c.getNode(nodeA).config.KnownCommits.GetLatestCommit(0)
	require.NotZero(c.t, commit.CommitIndex)
	c.getNode(nodeC).config.KnownCommits.AddCommit(0, commit)
	return commit
}

func TestInterruptedSaveKeepsTheKnownCommits(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		expected := c.addLeaderCommitToNodeC()
		advanceClock(t, 20*electionTimeout)
		resume := c.stallOperations(nodeC, errorfs.OpFileWrite, knownCommitsName)
		defer resume()
		advanceClock(t, 20*electionTimeout)
		directory, table := c.getNode(nodeC).directory, commitgossip.NewTable(1)
		encoded, err := smallfile.ReadFile(directory.fs, directory.getPath(stateName, knownCommitsName))
		require.NoError(t, err)
		table.AddEncodedCommits(encoded)
		require.Equal(t, expected, table.GetLatestCommit(0))
	})
}
