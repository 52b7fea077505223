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
	c.waitUntilCaughtUp(2)
	c.waitUntilIdentical()
	require.NotZero(t, c.getStatus(2).InstalledSnapshotCount)
	c.crashNode(1)
	c.requireKeys(0, "key", 200)
}

func TestStalePairWaitsForTheCurrentDisk(t *testing.T) {
	for name, shouldRestartThird := range map[string]bool{"third restarted": true, "third only partitioned": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			oldCopy := c.copyDisk(2)
			c.isIsolated[3].Store(true)
			c.createKeys(0, "key", 20)
			currentDisk := c.crashNode(1)
			c.crashNode(2)
			c.startNode(2, oldCopy)
			if shouldRestartThird {
				c.startNode(3, c.crashNode(3))
			}
			c.isIsolated[3].Store(false)
			c.requireUnavailable(2, 3)
			require.Contains(t, c.getStatus(2).Shards[0].WaitingFor, NodeID(1))
			c.startNode(1, currentDisk)
			c.requireKeys(0, "key", 20)
			c.waitUntilIdentical()
		})
	}
}

// The stale pair has heard from every replica, but cannot get its entries.
func TestStalePairDoesNotElectBelowTheFloor(t *testing.T) {
	c := startCluster(t, 1)
	oldCopy := c.copyDisk(2)
	c.isIsolated[3].Store(true)
	c.createKeys(0, "key", 20)
	c.crashNode(2)
	c.filter.Store(new(func(from, _ NodeID, message []byte) bool {
		frame, _ := decodeFrame(message)
		return from != 1 || len(frame.RaftMessages) == 0
	}))
	c.waitUntil("node 1 has stepped down", func() bool { return c.getStatus(1).Shards[0].Role != RoleLeader })
	c.startNode(2, oldCopy)
	c.isIsolated[3].Store(false)
	c.waitUntil("node 2 has all reports", func() bool {
		status := c.getStatus(2).Shards[0]
		return status.Term > 0 && len(status.WaitingFor) == 0
	})
	c.requireUnavailable(2, 3)
	c.filter.Store(nil)
	c.requireKeys(0, "key", 20)
}

// Node 2 voted in a term that its disk has forgotten and that the deposed leader has never seen.
func TestRestartedFollowerDoesNotConfirmDeposedLeader(t *testing.T) {
	c := startCluster(t, 1)
	oldCopy := c.copyDisk(2)
	c.isIsolated[1].Store(true)
	c.createKeys(0, "key", 5)
	c.isIsolated[3].Store(true)
	c.crashNode(2)
	c.startNode(2, oldCopy)
	c.isIsolated[1].Store(false)
	c.requireUnavailable(1, 2)
	c.isIsolated[3].Store(false)
	c.requireKeys(0, "key", 5)
}

func TestRestartedReplicaDoesNotVoteTwiceInOneTerm(t *testing.T) {
	c := startCluster(t, 1)
	term := c.getStatus(1).Shards[0].Term
	c.filter.Store(new(func(_, to NodeID, message []byte) bool {
		frame, _ := decodeFrame(message)
		return to != 2 || len(frame.RaftMessages) == 0
	}))
	c.crashNode(2)
	c.startNode(2, newDisk())
	c.waitUntil("node 2 has joined", func() bool { return c.getStatus(2).Shards[0].Term >= term })
	inc := c.nodes[2].Load().current.Load()
	state := make(chan *raftpb.HardState)
	inc.events.pushItem(func() { state <- inc.replicas[0].raft.BasicStatus().HardState })
	require.Equal(t, NodeID(2), (<-state).GetVote())
}

func TestRestartOfAllNodesKeepsWritesOnOneCurrentDisk(t *testing.T) {
	c := startCluster(t, 3)
	oldCopy := c.copyDisk(1)
	for shard := range 3 {
		c.createKeys(shard, "key", 50)
	}
	c.waitUntilIdentical()
	c.waitUntil("node 3 has synced", func() bool {
		inc := c.nodes[3].Load().current.Load()
		isSynced := make(chan bool)
		inc.events.pushItem(func() { isSynced <- inc.unsyncedBytes == 0 })
		return <-isSynced
	})
	c.crashNode(1)
	c.crashNode(2)
	c.startNode(3, c.crashNode(3))
	c.startNode(1, oldCopy)
	c.startNode(2, newDisk())
	for shard := range 3 {
		c.requireKeys(shard, "key", 50)
	}
	c.waitUntilBalanced()
	c.waitUntilIdentical()
}

func TestReplayedMessagesOfOldIncarnationsAreIgnored(t *testing.T) {
	c := startCluster(t, 1)
	var mutex sync.Mutex
	var replays []func()
	c.filter.Store(new(func(from, to NodeID, message []byte) bool {
		mutex.Lock()
		defer mutex.Unlock()
		replays = append(replays, func() { c.nodes[to].Load().Receive(from, message) })
		return true
	}))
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
		c.waitUntilCaughtUp(2)
	}
	c.waitUntilIdentical()
	c.requireKeys(0, "first", 30)
}

// An earlier release has recorded that nodes 1 and 2 joined without the report of node 3.
func TestLostNodeMarkerRefusesTheNodeUntilItsDirectoryIsEmpty(t *testing.T) {
	c := startCluster(t, 1)
	c.createKeys(0, "key", 5)
	c.waitUntilIdentical()
	for _, id := range []NodeID{1, 2} {
		require.NoError(t, c.nodes[id].Load().directory.createEmptyFile(formatLostMarker(3)))
		c.startNode(id, c.crashNode(id))
	}
	c.requireUnavailable(testNodeIDs...)

	c.crashNode(3)
	c.startNode(3, newDisk())
	c.waitUntilBalanced()
	c.waitUntilIdentical()
	c.requireKeys(0, "key", 5)
	for _, id := range testNodeIDs { // The replacement is an ordinary replica.
		c.startNode(id, c.crashNode(id))
		c.waitUntilBalanced()
	}
}

// corruptFiles inverts the start of each file in a directory of the state whose name has infix.
func corruptFiles(t *testing.T, disk *faultfs.Disk, directory, infix string) *faultfs.Disk {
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
			c := startCluster(t, 1)
			c.createKeys(0, "key", 200)
			c.waitUntil("node 2 has flushed", func() bool { return c.getStatus(2).Shards[0].FirstIndex > 1 })
			c.isIsolated[3].Store(true)
			c.startNode(2, corruptFiles(t, c.crashNode(2), directory, infix))
			c.waitUntil("node 2 has detected the corruption", func() bool { return c.getStatus(2).DiskFailureCount > 0 })
			c.requireUnavailable(2)
			require.Len(t, listDirectories(t, c.disks[2], damagedPrefix), 1)
			c.isIsolated[3].Store(false)
			c.waitUntil("the corrupt state is deleted", func() bool { return len(listDirectories(t, c.disks[2], damagedPrefix)) == 0 })
			require.Empty(t, listDirectories(t, c.disks[2], retainedPrefix))
			c.waitUntilIdentical()
			c.requireKeys(0, "key", 200)
		})
	}
}

func TestShardWithoutIntactCopyDoesNotRestartEmpty(t *testing.T) {
	c := startCluster(t, 1)
	c.createKeys(0, "key", 5)
	disks := []*faultfs.Disk{c.crashNode(1), c.crashNode(2), c.crashNode(3)}
	for offset, id := range testNodeIDs {
		c.startNode(id, corruptFiles(t, disks[offset], "log", "segment"))
	}
	c.requireUnavailable(testNodeIDs...)
}

func TestCorruptStateIsRetainedIfAnotherReplicaLostData(t *testing.T) {
	c := startCluster(t, 1)
	c.createKeys(0, "key", 5)
	c.crashNode(3)
	c.startNode(2, corruptFiles(t, c.crashNode(2), "log", "segment"))
	c.filter.Store(new(func(_, to NodeID, message []byte) bool {
		frame, _ := decodeFrame(message)
		return to != 3 || len(frame.RaftMessages) == 0
	}))
	c.startNode(3, newDisk())
	c.waitUntil("node 2 has detected the loss", func() bool { return c.getStatus(2).Shards[0].IsQuorumIncomplete })
	require.NoError(t, c.nodes[1].Load().ForceConfiguration(t.Context(), ForcedConfiguration{SecondVoter: 2}))
	c.waitUntil("the corrupt state is retained", func() bool { return len(listDirectories(t, c.disks[2], retainedPrefix)) == 1 })
	c.requireKeys(0, "key", 5)
}

func TestServiceReturnsAfterAllDisksWereFull(t *testing.T) {
	for name, pathInfix := range map[string]string{"log": "/log/", "manifest": "MANIFEST", "table": ".sst"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.createKeys(0, "key", 100)
			for _, id := range testNodeIDs {
				c.diskHooks[id].Store(new(func(operation errorfs.Op) error {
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
			time.Sleep(quietPeriod)
			for _, id := range testNodeIDs {
				require.Empty(t, listDirectories(t, c.disks[id], damagedPrefix))
				c.diskHooks[id].Store(nil)
			}
			<-done
			c.requireKeys(0, "key", 100)
			c.requireKeys(0, "later", 200)
			c.waitUntilIdentical()
		})
	}
}

// Node 1 has never heard of the new node 3, so it would still accept messages of the old one.
func TestReportIsUnusableUntilItsSenderHasFencedTheThirdReplica(t *testing.T) {
	c := startCluster(t, 1)
	c.filter.Store(new(func(from, to NodeID, _ []byte) bool { return from == 2 || to == 2 }))
	c.startNode(3, c.crashNode(3))
	c.startNode(2, c.crashNode(2))
	time.Sleep(quietPeriod)
	c.waitUntil("node 2 waits for node 1", func() bool { return slices.Contains(c.getStatus(2).Shards[0].WaitingFor, 1) })
	c.filter.Store(nil)
	c.waitUntilBalanced()
}
