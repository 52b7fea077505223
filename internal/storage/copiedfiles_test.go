package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/smallfile"
)

func TestOnlyACopyChangesTheBirthTime(t *testing.T) {
	skipWithoutBirthTimes(t)
	original, duplicate := &dataDirectory{fs: vfs.Default, path: t.TempDir()}, &dataDirectory{fs: vfs.Default, path: t.TempDir()}
	require.False(t, original.getBirthTimeFile().IsCopy())
	require.NoError(t, original.getBirthTimeFile().RenewBirthTime())
	time.Sleep(fileTimeGranularity)
	require.NoError(t, os.CopyFS(duplicate.path, os.DirFS(original.path)))
	require.True(t, duplicate.getBirthTimeFile().IsCopy())

	renamed := &dataDirectory{fs: vfs.Default, path: filepath.Join(t.TempDir(), "renamed")}
	require.NoError(t, os.Rename(original.path, renamed.path))
	require.NoError(t, os.Chown(renamed.getPath(birthTimeName), os.Getuid(), os.Getgid()))
	require.False(t, renamed.getBirthTimeFile().IsCopy())
}

func TestRestoreOfACopyFromTheSameIncarnationIsDetected(t *testing.T) {
	skipWithoutBirthTimes(t)
	node, err := Open(Config{NodeID: nodeA, ClusterID: "test", DataDirectory: t.TempDir(), Replicas: [][]NodeID{{nodeA}}})
	require.NoError(t, err)
	defer func() { _ = node.Close() }()
	path := node.directory.getPath(birthTimeName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copied, err := os.Stat(path)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		current, err := os.Stat(path)
		return err == nil && current.ModTime().Unix() != copied.ModTime().Unix()
	}, time.Minute, 50*time.Millisecond, "rsync skips a file with the same size and modification time")

	require.NoError(t, node.Close())
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.True(t, (&dataDirectory{fs: vfs.Default, path: filepath.Dir(path)}).getBirthTimeFile().IsCopy())
}

func TestCopyFromTheEndOfARunIsDetected(t *testing.T) {
	skipWithoutBirthTimes(t)
	directory := &dataDirectory{fs: vfs.Default, path: t.TempDir()}
	node, err := Open(Config{NodeID: nodeA, ClusterID: "test", DataDirectory: directory.path, Replicas: [][]NodeID{{nodeA}}})
	require.NoError(t, err)
	content, err := os.ReadFile(directory.getPath(birthTimeName))
	time.Sleep(fileTimeGranularity)
	require.NoError(t, errors.Join(err, node.Close()))
	require.False(t, directory.getBirthTimeFile().IsCopy())
	require.NoError(t, os.WriteFile(directory.getPath(birthTimeName), content, 0o600))
	require.True(t, directory.getBirthTimeFile().IsCopy())
}

// `cp -al` links each file of the backup to that of the original.
func TestHardLinkBackupIsACopyOnceTheOriginalHasRun(t *testing.T) {
	skipWithoutBirthTimes(t)
	original, backup := &dataDirectory{fs: vfs.Default, path: t.TempDir()}, &dataDirectory{fs: vfs.Default, path: t.TempDir()}
	runNode := func() {
		node, err := Open(Config{NodeID: nodeA, ClusterID: "test", DataDirectory: original.path, Replicas: [][]NodeID{{nodeA}}})
		require.NoError(t, err)
		require.NoError(t, node.Close())
	}
	runNode()
	require.NoError(t, os.Link(original.getPath(birthTimeName), backup.getPath(birthTimeName)))
	require.False(t, backup.getBirthTimeFile().IsCopy())
	runNode()
	require.False(t, original.getBirthTimeFile().IsCopy())
	require.True(t, backup.getBirthTimeFile().IsCopy())
}

// copyFiles returns a copy of a node's disk whose files have other birth times.
func (c *cluster) copyFiles(id NodeID) *faultfs.Disk {
	path, disk := c.getNode(id).directory.getPath(birthTimeName), c.copyDisk(id)
	require.NoError(c.t, smallfile.WriteFile(disk.GetFS(), path, []byte("1.000000000")))
	return disk
}

func TestCopiedFilesAndEmptyDiskDoNotHideALostWrite(t *testing.T) {
	for expected, resumeShard := range map[string]func(*cluster, *faultfs.Disk){
		"old": func(c *cluster, _ *faultfs.Disk) { c.forceConfiguration(nodeC, nodeB) },
		"new": func(c *cluster, current *faultfs.Disk) {
			c.crashNode(nodeA)
			c.startNode(nodeA, current)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOldValue(t, disableSyncRecords)
				oldCopy := c.copyFiles(nodeB)
				c.isolateNode(nodeC)
				c.writeValue("new", nodeA)
				current := c.copyFiles(nodeA)
				c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
				c.startNode(nodeA, newDisk())
				c.startNode(nodeB, oldCopy)
				c.reconnectNode(nodeC)
				require.Empty(t, c.listServedValues())
				require.True(t, c.machines[nodeB].getShardStatus(0).IsUnconfirmedCopy)
				c.restartNode(c.ids...)
				require.Empty(t, c.listServedValues())
				resumeShard(c, current)
				c.requireValue(expected, c.ids...)
			})
		})
	}
}

func TestCopiesOfAllDirectoriesServeAndSurviveALaterLoss(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		copies := []*faultfs.Disk{c.copyFiles(nodeA), c.copyFiles(nodeB), c.copyFiles(nodeC)}
		c.crashNodes(faultfs.DropUnsynced, c.ids...)
		for index, id := range c.ids {
			c.startNode(id, copies[index])
		}
		c.writeValue("new", c.ids...)
		advanceClock(t, quietPeriod)
		c.crashNodes(faultfs.DropUnsynced, c.ids...)
		c.startNode(nodeA, newDisk())
		c.startNodes(nodeB, nodeC)
		c.requireValue("new", c.ids...)
	})
}

// The copy learns a later generation, and that log write creates a sync record.
func TestCopiedFilesRemainUnconfirmedAfterARestart(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		oldCopy := c.copyFiles(nodeB)
		c.demoteNodeC()
		c.reconnectNode(nodeC)
		advanceClock(t, 20*electionTimeout)
		c.isolateNode(nodeC)
		c.writeValue("new", nodeA, nodeB)
		c.deleteSyncRecords(nodeA, nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.startNode(nodeA, newDisk())
		c.startNode(nodeB, oldCopy)
		c.reconnectNode(nodeC)
		require.Empty(t, c.listServedValues())
		c.restartNode(nodeB)
		require.Empty(t, c.listServedValues())
	})
}

// A replica may be deleted before it has caught up. The replicas that replace it are no copies.
func TestBirthTimeIsRenewedBeforeAnyCatchUp(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		copiedDisk := c.copyFiles(nodeB)
		c.crashNodes(faultfs.DropUnsynced, c.ids...)
		c.startNode(nodeB, copiedDisk)
		require.False(t, c.getNode(nodeB).directory.getBirthTimeFile().IsCopy())
	})
}

// Node B keeps its sync records, which the upgrade of its copy deletes.
func TestCopyFromBeforeAnUpgradeAndEmptyDiskDoNotHideALostWrite(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		node, oldCopy := c.getNode(nodeB), c.copyDisk(nodeB)
		getIdentityPath := func(version int) string { return node.directory.getPath(formatIdentity(version, &node.config)) }
		require.NoError(t, oldCopy.GetFS().Rename(getIdentityPath(FormatVersion), getIdentityPath(FormatVersion-1)))
		c.isolateNode(nodeC)
		c.writeValue("new", nodeA)
		c.deleteSyncRecords(nodeA)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.startNode(nodeA, newDisk())
		c.startNode(nodeB, oldCopy)
		c.reconnectNode(nodeC)
		require.Empty(t, c.listServedValues())
		c.forceConfiguration(nodeC, nodeB)
		c.requireValue("old", c.ids...)
	})
}

// Node B starts on a disk that lacks the write, which creates a sync record, before it is restored from a copy.
func TestSyncRecordFromBeforeACatchUpDoesNotConfirmACopy(t *testing.T) {
	for name, createDisk := range map[string]func(*cluster) *faultfs.Disk{
		"empty disk": func(*cluster) *faultfs.Disk { return newDisk() },
		"same copy":  func(c *cluster) *faultfs.Disk { return c.copyFiles(nodeB) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOldValue(t, enableDemotion)
				firstDisk, oldCopy := createDisk(c), c.copyFiles(nodeB)
				c.demoteNodeC()
				c.reconnectNode(nodeC)
				advanceClock(t, 20*electionTimeout)
				c.isolateNode(nodeC)
				c.writeValue("new", nodeA, nodeB)
				c.deleteSyncRecords(nodeA, nodeB)
				c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
				c.startNode(nodeA, newDisk())
				c.startNode(nodeB, firstDisk)
				c.reconnectNode(nodeC)
				require.Empty(t, c.listServedValues())
				c.crashNode(nodeB)
				c.startNode(nodeB, oldCopy)
				require.Empty(t, c.listServedValues())
			})
		})
	}
}

func TestSyncRecordStaysCompleteWhileItsLogPositionDoesNotDecrease(t *testing.T) {
	f := &syncRecordFile{records: map[uint32]recovery.SyncRecord{0: {Last: position{Term: 1, Index: 5}}}}
	f.setRecord(0, recovery.SyncRecord{Term: 2, Last: position{Term: 1, Index: 5}, IsIncomplete: true})
	require.False(t, f.records[0].IsIncomplete)
	for _, index := range []uint64{4, 6} {
		f.setRecord(0, recovery.SyncRecord{Term: 2, Last: position{Term: 1, Index: index}, IsIncomplete: true})
		require.True(t, f.records[0].IsIncomplete)
	}
}

// No engine has flushed the last write, so only the known commit shows that the copies are from different times.
func TestCopiesOfKilledNodesFromDifferentTimesDoNotServe(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		copies := map[NodeID]*faultfs.Disk{nodeB: c.copyFiles(nodeB), nodeC: c.copyFiles(nodeC)}
		c.writeAndPublishValue("new")
		advanceClock(t, 2*electionTimeout+testTick)
		copies[nodeA] = c.copyFiles(nodeA)
		c.crashNodes(faultfs.DropUnsynced, c.ids...)
		for _, id := range c.ids {
			c.startNode(id, copies[id])
		}
		require.Empty(t, c.listServedValues())
		require.True(t, c.machines[nodeA].getShardStatus(0).IsQuorumIncomplete)
	})
}
