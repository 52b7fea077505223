package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/witness"
)

// shareCommits stands for gossip without a delay, and for a node without a replica that keeps running.
func shareCommits(table *witness.Table) func(*Config) {
	return func(config *Config) { config.KnownCommits = table }
}

func TestKnownCommitExposesAnOldImageAndAnEmptyDisk(t *testing.T) {
	for _, expected := range []string{"old", "new"} {
		t.Run(expected, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOldValue(t, disableSyncRecords, shareCommits(witness.NewTable(1)))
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
		c := startClusterWithOldValue(t, disableSyncRecords, shareCommits(witness.NewTable(1)))
		c.rollBackNodeBAfterGossip()
		require.NoError(t, c.getNode(nodeB).runInControlTask(t.Context(), func(inc *incarnation) error {
			inc.replicas[0].startRaft() // A resumed process skips the recovery.
			inc.replicas[0].updateCaughtUp()
			return nil
		}))
		require.Empty(t, c.listServedValues())
		c.startNodes(nodeA)
		c.requireValue("new", c.ids...)
	})
}

// The old voters first reach no other node, and overtake the index of the lost commit.
func TestLateKnownCommitStopsTwoOldVoters(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		table := witness.NewTable(1)
		c := startClusterWithOldValue(t, enableDemotion, func(config *Config) { config.KnownCommits = table })
		c.demoteNodeC()
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		a, b := c.machines[nodeA], c.machines[nodeB]
		diskA, diskB, memoryA, memoryB := c.copyDisk(nodeA), c.copyDisk(nodeB), a.memory, b.memory
		a.detachMemory()
		b.detachMemory()
		c.startNodes(nodeA, nodeB)
		c.writeAndPublishValue("new")
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.network.forgetLeaders()

		lostCommit := table.GetLatestCommit(0)
		table, a.memory, b.memory = witness.NewTable(1), memoryA, memoryB
		c.startNode(nodeA, diskA)
		c.startNode(nodeB, diskB)
		for table.GetLatestCommit(0).Index <= lostCommit.Index {
			c.writeAndPublishValue(fmt.Sprint("fork ", table.GetLatestCommit(0).Index))
		}
		table.AddCommit(0, lostCommit)
		require.Empty(t, c.listServedValues())
		c.forceConfiguration(nodeA, nodeB)
		c.writeValue("accepted", nodeA, nodeB)
	})
}

// A leader that has resumed from a snapshot of its memory keeps its term and its ID.
func TestKnownCommitWithOtherDataStopsItsOwnLeader(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		table := witness.NewTable(1)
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
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/3; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			table := witness.NewTable(1)
			runSimulationWithConfig(t, seed, shareCommits(table), func(s *simulation) {
				var commits []witness.Commit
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
			require.NotZero(t, table.GetLatestCommit(0).Index)
		})
	}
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
