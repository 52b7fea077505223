package storage

import (
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

func TestWipedFollowerRebuildsFromSnapshot(t *testing.T) {
	c := startCluster(t, 1)
	c.createKeys(0, "key", 200)
	c.waitUntil("the leader has truncated its log", func() bool { return c.getStatus(1).Shards[0].FirstIndex > 1 })
	c.crashNode(2)
	c.startNode(2, newDisk())
	c.waitUntilVoting(2)
	c.requireEqualReplicas()
	require.NotZero(t, c.getStatus(2).InstalledSnapshotCount)
	c.crashNode(1)
	c.requireKeys(0, "key", 200)
}

func TestStalePairWaitsForTheCurrentDisk(t *testing.T) {
	for name, shouldRestartThird := range map[string]bool{"third restarted": true, "third only partitioned": false} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1)
				oldCopy := c.copyDisk(2)
				c.isolateNode(3)
				c.createKeys(0, "key", 20)
				currentDisk := c.crashNode(1)
				c.crashNode(2)
				c.startNode(2, oldCopy)
				if shouldRestartThird {
					c.startNode(3, c.crashNode(3))
				}
				c.reconnectNode(3)
				c.requireNoReads(2, 3)
				require.Contains(t, c.getStatus(2).Shards[0].WaitingFor, NodeID(1))
				c.startNode(1, currentDisk)
				c.requireKeys(0, "key", 20)
				c.requireEqualReplicas()
			})
		})
	}
}

// The stale pair has heard from every replica, but cannot get its entries.
func TestStalePairDoesNotElectBelowTheFloor(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		oldCopy := c.copyDisk(2)
		c.isolateNode(3)
		c.createKeys(0, "key", 20)
		c.crashNode(2)
		c.network.setFilter(func(sent sentMessage) bool {
			return sent.from != 1 || len(sent.frame.RaftMessages) == 0
		})
		c.waitUntil("node 1 has stepped down", func() bool { return c.getStatus(1).Shards[0].Role != RoleLeader })
		c.startNode(2, oldCopy)
		c.reconnectNode(3)
		c.waitUntil("node 2 has all reports", func() bool {
			status := c.getStatus(2).Shards[0]
			return status.Term > 0 && len(status.WaitingFor) == 0
		})
		c.requireNoReads(2, 3)
		c.network.setFilter(nil)
		c.requireKeys(0, "key", 20)
	})
}

// Node 2 voted in a term that its disk has forgotten and that the deposed leader has never seen.
func TestRestartedFollowerDoesNotConfirmDeposedLeader(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		oldCopy := c.copyDisk(2)
		c.isolateNode(1)
		c.createKeys(0, "key", 5)
		c.isolateNode(3)
		c.crashNode(2)
		c.startNode(2, oldCopy)
		c.reconnectNode(1)
		c.requireNoReads(1, 2)
		c.reconnectNode(3)
		c.requireKeys(0, "key", 5)
	})
}

func TestRestartedReplicaDoesNotVoteTwiceInOneTerm(t *testing.T) {
	c := startCluster(t, 1)
	term := c.getStatus(1).Shards[0].Term
	c.network.setFilter(func(sent sentMessage) bool {
		return sent.to != 2 || len(sent.frame.RaftMessages) == 0
	})
	c.crashNode(2)
	c.startNode(2, newDisk())
	c.waitUntil("node 2 has joined", func() bool { return c.getStatus(2).Shards[0].Term >= term })
	inc := c.getNode(2).current.Load()
	state := make(chan *raftpb.HardState)
	inc.events.pushItem(func() { state <- inc.replicas[0].raft.BasicStatus().HardState })
	require.Equal(t, NodeID(2), (<-state).GetVote())
}

func TestRestartOfAllNodesKeepsWritesOnOneCurrentDisk(t *testing.T) {
	c := startCluster(t, 3)
	waitUntilSynced := func(id NodeID) {
		c.waitUntil("the node has synced", func() bool {
			inc := c.getNode(id).current.Load()
			isSynced := make(chan bool)
			inc.events.pushItem(func() { isSynced <- inc.unsyncedBytes.GetUsedBytes() == 0 })
			return <-isSynced
		})
	}
	// A copy without a term is an empty disk, and two empty disks require an operator.
	c.waitUntil("node 1 has a term for each shard", func() bool {
		return !slices.ContainsFunc(c.getStatus(1).Shards, func(status ShardStatus) bool { return status.Term == 0 })
	})
	waitUntilSynced(1)
	oldCopy := c.copyDisk(1)
	for shard := range 3 {
		c.createKeys(shard, "key", 50)
	}
	c.requireEqualReplicas()
	waitUntilSynced(3)
	c.crashNode(1)
	c.crashNode(2)
	c.startNode(3, c.crashNode(3))
	c.startNode(1, oldCopy)
	c.startNode(2, newDisk())
	for shard := range 3 {
		c.requireKeys(shard, "key", 50)
	}
	c.waitUntilBalanced()
	c.requireEqualReplicas()
}

func TestReplayedMessagesOfOldIncarnationsAreIgnored(t *testing.T) {
	c := startCluster(t, 1)
	var mutex sync.Mutex
	var replays []func()
	c.network.setFilter(func(sent sentMessage) bool {
		mutex.Lock()
		defer mutex.Unlock()
		replays = append(replays, func() { c.getNode(sent.to).Receive(sent.from, sent.data) })
		return true
	})
	for _, prefix := range []string{"first", "second", "third"} {
		c.createKeys(0, prefix, 30)
		c.crashNode(2)
		c.startNode(2, newDisk())
		mutex.Lock()
		recorded := slices.Clone(replays)
		mutex.Unlock()
		for _, replay := range recorded {
			replay()
			time.Sleep(10 * time.Microsecond)
		}
		c.waitUntilVoting(2)
	}
	c.requireEqualReplicas()
	c.requireKeys(0, "first", 30)
}

// An earlier release has recorded that nodes 1 and 2 joined without the report of node 3.
func TestLostNodeMarkerRefusesTheNodeUntilItsDirectoryIsEmpty(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "key", 5)
		c.requireEqualReplicas()
		for _, id := range []NodeID{1, 2} {
			require.NoError(t, c.getNode(id).directory.createEmptyFile(formatLostMarker(3)))
			c.startNode(id, c.crashNode(id))
		}
		c.requireNoReads(testNodeIDs...)

		c.crashNode(3)
		c.startNode(3, newDisk())
		c.waitUntilBalanced()
		c.requireEqualReplicas()
		c.requireKeys(0, "key", 5)
		for _, id := range testNodeIDs { // The replacement is an ordinary replica.
			c.startNode(id, c.crashNode(id))
			c.waitUntilBalanced()
		}
	})
}

// corruptFileHeaders inverts the start of each file in a directory of the state whose name has infix.
func corruptFileHeaders(t *testing.T, disk *faultfs.Disk, directory, infix string) *faultfs.Disk {
	fs := disk.GetFS()
	path := fs.PathJoin(testDirectory, stateName, directory)
	names, err := fs.List(path)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, infix) })
	require.NotEmpty(t, names)
	for _, name := range names {
		file, err := fs.OpenReadWrite(fs.PathJoin(path, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		for index := range min(len(content), 20) {
			content[index] ^= 0xff
		}
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return disk
}

func listDirectories(t *testing.T, disk *faultfs.Disk, prefix string) []string {
	names, err := disk.GetFS().List(testDirectory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func TestCorruptStateIsKeptUntilTheRebuildCompletes(t *testing.T) {
	for infix, directory := range map[string]string{"segment": "log", "MANIFEST-": "engine", ".sst": "engine"} {
		t.Run(infix, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1)
				c.createKeys(0, "key", 200)
				c.waitUntil("node 2 has flushed", func() bool { return c.getStatus(2).Shards[0].FirstIndex > 1 })
				c.isolateNode(3)
				c.machines[2].isCorruptionExpected.Store(true)
				c.startNode(2, corruptFileHeaders(t, c.crashNode(2), directory, infix))
				c.waitUntil("node 2 has detected the corruption", func() bool { return c.getStatus(2).DiskFailureCount > 0 })
				c.requireNoReads(2)
				require.Len(t, listDirectories(t, c.machines[2].disk, damagedPrefix), 1)
				c.reconnectNode(3)
				c.waitUntil("the corrupt state is deleted", func() bool { return len(listDirectories(t, c.machines[2].disk, damagedPrefix)) == 0 })
				require.Empty(t, listDirectories(t, c.machines[2].disk, retainedPrefix))
				c.requireEqualReplicas()
				c.requireKeys(0, "key", 200)
			})
		})
	}
}

func TestShardWithoutIntactCopyDoesNotRestartEmpty(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "key", 5)
		disks := []*faultfs.Disk{c.crashNode(1), c.crashNode(2), c.crashNode(3)}
		for offset, id := range testNodeIDs {
			c.machines[id].isCorruptionExpected.Store(true)
			c.startNode(id, corruptFileHeaders(t, disks[offset], "log", "segment"))
		}
		c.requireNoReads(testNodeIDs...)
	})
}

func TestCorruptStateIsRetainedIfAnotherReplicaLostData(t *testing.T) {
	c := startCluster(t, 1)
	c.createKeys(0, "key", 5)
	c.crashNode(3)
	c.machines[2].isCorruptionExpected.Store(true)
	c.startNode(2, corruptFileHeaders(t, c.crashNode(2), "log", "segment"))
	c.network.setFilter(func(sent sentMessage) bool {
		return sent.to != 3 || len(sent.frame.RaftMessages) == 0
	})
	c.startNode(3, newDisk())
	c.waitUntil("node 2 has detected the loss", func() bool { return c.getStatus(2).Shards[0].IsQuorumIncomplete })
	require.NoError(t, c.getNode(1).ForceConfiguration(t.Context(), ForcedConfiguration{SecondVoter: 2}))
	c.waitUntil("the corrupt state is retained", func() bool { return len(listDirectories(t, c.machines[2].disk, retainedPrefix)) == 1 })
	c.requireKeys(0, "key", 5)
}

func TestServiceReturnsAfterAllDisksWereFull(t *testing.T) {
	for name, pathInfix := range map[string]string{"log": "/log/", "manifest": "MANIFEST", "table": ".sst"} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1)
				c.createKeys(0, "key", 100)
				for _, id := range testNodeIDs {
					c.machines[id].diskHook.Store(new(func(operation errorfs.Op) error {
						if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && strings.Contains(operation.Path, pathInfix) {
							return syscall.ENOSPC
						}
						return nil
					}))
				}
				done := make(chan struct{})
				go func() {
					defer close(done)
					c.createKeys(0, "later", 200)
				}()
				c.waitUntil("a disk has failed", func() bool {
					return slices.ContainsFunc(testNodeIDs, func(id NodeID) bool { return strings.Contains(c.getStatus(id).DiskError, syscall.ENOSPC.Error()) })
				})
				advanceClock(t, quietPeriod)
				for _, id := range testNodeIDs {
					require.Empty(t, listDirectories(t, c.machines[id].disk, damagedPrefix))
					c.machines[id].diskHook.Store(nil)
				}
				<-done
				c.requireKeys(0, "key", 100)
				c.requireKeys(0, "later", 200)
				c.requireEqualReplicas()
			})
		})
	}
}

// Node 1 has never heard of the new node 3, so it would still accept messages of the old one.
func TestReportIsUnusableUntilItsSenderHasFencedTheThirdReplica(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.network.setFilter(func(sent sentMessage) bool { return sent.from == 2 || sent.to == 2 })
		c.startNode(3, c.crashNode(3))
		c.startNode(2, c.crashNode(2))
		advanceClock(t, quietPeriod)
		c.waitUntil("node 2 waits for node 1", func() bool { return slices.Contains(c.getStatus(2).Shards[0].WaitingFor, 1) })
		c.network.setFilter(nil)
		c.waitUntilBalanced()
	})
}
