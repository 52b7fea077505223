package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
)

// restoreRetainedCopy acts as the operator, while the node is down.
func (n *simulatedNode) restoreRetainedCopy() {
	fileSystem := n.disk.GetFS()
	require.NoError(n.simulation.t, fileSystem.RemoveAll("/data/state"))
	require.NoError(n.simulation.t, fileSystem.Rename("/data/retained-1/state", "/data/state"))
	n.memory = nil
}

func (n *simulatedNode) hasRetainedCopy() bool {
	_, err := n.disk.GetFS().Stat("/data/retained-1")
	return err == nil
}

func TestDiskFromBeforeABootstrapIsRetained(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		node := s.selectConvergedVoters(slices.Clone(s.nodes))[0]
		require.NoError(s.t, node.applier.store.Flush())
		s.waitForWrite(progressTimeout)
		expected := node.getReplica().synced
		s.crashNodes(s.nodes...)
		hosts := map[*simulatedNode]lostHost{}
		for _, other := range s.nodes {
			hosts[other] = s.replaceHost(other)
		}
		s.bootstrapShard(node)
		s.waitUntilConverged()
		s.restoreHost(hosts[node])
		s.waitUntilConverged()

		s.crashNodes(node)
		current := lostHost{node: node, image: node.disk.TakeImage()}
		node.restoreRetainedCopy()
		node.startProcess()
		term, err := node.getReplica().log.Term(expected.Index)
		require.NoError(s.t, err)
		require.Equal(s.t, expected.Term, term)
		require.NotZero(s.t, node.getReplica().log.applied.Index)
		s.restoreHost(current)
	})
}

func TestAcceptLossRetainsOnlyTheDisksWithGivenUpWrites(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		voters := s.selectConvergedVoters(slices.Clone(s.nodes))
		s.abandonWrites(voters)
		s.waitForWrite(progressTimeout)
		voters[2].startProcess()
		s.waitUntilConverged()
		require.Equal(s.t, []bool{false, false, true}, []bool{voters[0].hasRetainedCopy(), voters[1].hasRetainedCopy(), voters[2].hasRetainedCopy()})
	})
}

// The second voter restarts after its vote. Its last flush is before the start of the leader's log.
func TestSurvivorIsKeptIfTheLeaderHasTruncatedItsFlushedEntry(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		voters := s.selectConvergedVoters(slices.Clone(s.nodes))
		for _, node := range voters {
			require.NoError(s.t, node.applier.store.Flush())
		}
		for range 3 {
			s.waitForWrite(progressTimeout)
		}
		s.register.isClientPaused = true
		s.runForDuration(time.Second)
		s.crashNodes(voters[2])
		s.forceConfiguration(voters[0], voters[1])
		s.runUntil("a voter has an entry of the history", progressTimeout, func() bool {
			if voters[1].getStatus().LastTerm > voters[0].getStatus().LastTerm {
				voters[0], voters[1] = voters[1], voters[0]
			}
			return voters[0].getStatus().LastTerm > recovery.MinHistoryStep
		})
		require.NoError(s.t, voters[0].applier.store.Flush())
		voters[0].runStep(func() {
			r := voters[0].getReplica()
			r.writeUpdate(raftlog.Update{Truncate: new(r.log.applied)})
		})
		s.restartNodes(voters[1])
		second := voters[1].getReplica()
		require.True(s.t, second.history.isLogUnverified(second.peers[0]))
		require.Less(s.t, second.getCommitIndex(), voters[0].getReplica().log.truncated.Index)
		s.register.isClientPaused = false
		s.waitForWrite(progressTimeout)
		require.False(s.t, second.isDeleted)
	})
}

// abandonCorruptDisk stops node C after it has joined a new history on another disk, and returns its first disk with a corrupt log.
func abandonCorruptDisk(t *testing.T, c *cluster) *faultfs.Disk {
	c.createKeys(0, "key", 5)
	disk := corruptFileHeaders(t, c.crashNode(nodeC), "log", "segment")
	c.forceConfiguration(nodeA, nodeB)
	c.startNode(nodeC, newDisk())
	c.waitUntil("node C votes in the new history", func() bool {
		configuration := c.machines[nodeC].getShardStatus(0).Configuration
		return configuration.HistoryID > 0 && configuration.IsStable
	})
	c.requireEqualReplicas()
	c.crashNode(nodeC)
	c.machines[nodeC].isCorruptionExpected.Store(true)
	return disk
}

func TestCorruptDiskOfAnAbandonedHistoryIsRetained(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		disk := abandonCorruptDisk(t, c)
		c.startNode(nodeC, disk)
		c.waitUntil("the corrupt state is retained", func() bool { return len(listDirectories(t, disk, retainedPrefix)) == 1 })
	})
}

// The node restarts with a table of the new history. The second corrupt state is of that history, so it is deleted.
func TestRestartDuringARebuildRetainsOnlyTheStateOfAnAbandonedHistory(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		var storedTable *Placement
		c := startCluster(t, 1, func(config *Config) { config.Placement = storedTable })
		countDirectories := func(prefix string) int { return len(listDirectories(t, c.machines[nodeC].disk, prefix)) }
		rebuildWithRestart := func(disk *faultfs.Disk) {
			c.isolateNode(nodeC)
			c.startNode(nodeC, disk)
			c.waitUntil("the corrupt state is in quarantine", func() bool { return c.getStatus(nodeC).DiskFailureCount > 0 })
			storedTable = &Placement{Shards: []Assignment{{Replicas: testNodeIDs, Configuration: c.machines[nodeA].getShardStatus(0).Configuration.Encoded}}}
			c.restartNode(nodeC)
			c.reconnectNode(nodeC)
			c.waitUntil("the quarantine has ended", func() bool { return countDirectories(damagedPrefix) == 0 })
			require.Equal(t, 1, countDirectories(retainedPrefix))
		}
		rebuildWithRestart(abandonCorruptDisk(t, c))
		c.requireEqualReplicas()
		c.closeNode(nodeC)
		rebuildWithRestart(corruptFileHeaders(t, c.machines[nodeC].disk, "log", "segment"))
	})
}
