package storage

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/smallfile"
)

func (n *simulatedNode) listRuntimeFiles() []string {
	names, err := n.memory.List("/")
	require.NoError(n.simulation.t, err)
	return names
}

func TestSyncRecordsProveADiskCurrentOnlyDuringADemotion(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		requireRecord := func(isDetectionOnly bool) {
			records := s.nodes[0].incarnation.syncRecords.readRecords()
			require.Len(s.t, records, 1)
			require.Equal(s.t, isDetectionOnly, records[0].IsDetectionOnly)
		}
		s.waitUntilConverged()
		requireRecord(true)
		s.demoteThirdNode()
		requireRecord(false)
		s.waitUntilConverged()
		requireRecord(true)
	})
}

func TestVoterWithoutASyncRecordNeedsARunningVoterOrTheThirdReplica(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		for _, node := range s.nodes[:2] {
			s.rebootNodes(node)
			s.waitForWrite(5 * time.Second)
		}
		s.restartNodes(s.nodes[:2]...)
		s.waitForWrite(5 * time.Second)

		s.rebootNodes(s.nodes[0])
		s.restartNodes(s.nodes[1])
		s.requireNoLeader()
		for _, node := range s.nodes[:2] {
			require.Equal(s.t, []NodeID{3}, node.getStatus().WaitingFor)
		}
		s.forceConfiguration(s.nodes[0], s.nodes[1])
		s.waitForWrite(5 * time.Second)
	})
}

func TestRefusedDuplicateKeepsTheSyncRecordsOfItsOriginal(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		config := *s.nodes[0].incarnation.config
		config.DataDirectory, config.FS = "/copy", vfs.NewMem()
		duplicate, err := newNode(config)
		require.NoError(s.t, err)
		inc, err := openIncarnation(duplicate)
		require.NoError(s.t, err)
		inc.stop(nil)
		inc.closeDisk()
		s.restartNodes(s.nodes[:2]...)
		s.waitForWrite(5 * time.Second)
	})
}

func TestDamagedSyncRecordProvesNothing(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.crashNodes(s.nodes...)
		file, err := s.nodes[0].memory.OpenReadWrite(s.nodes[0].listRuntimeFiles()[0], vfs.WriteCategoryUnspecified)
		require.NoError(s.t, err)
		_, err = file.WriteAt(make([]byte, 8), syncHeaderBytes+syncRecordBytes-8) // The index.
		require.NoError(s.t, err)
		require.NoError(s.t, file.Close())
		s.restartNodes(s.nodes[:2]...)
		s.requireNoLeader()
	})
}

func TestSyncRecordThatCannotBeUpdatedIsDeletedOrFailsTheWrite(t *testing.T) {
	for _, canRemove := range []bool{true, false} {
		isFailing := false
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing && (operation.Kind == errorfs.OpFileWriteAt || (operation.Kind == errorfs.OpRemove && !canRemove)) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		f := &syncRecordFile{config: &Config{RuntimeFS: fs, Logger: slog.New(slog.DiscardHandler)}, path: "/records", records: map[uint32]recovery.SyncRecord{}}
		f.setRecord(0, recovery.SyncRecord{Term: 1})
		require.NoError(t, f.saveRecords())
		isFailing = true
		f.setRecord(0, recovery.SyncRecord{Term: 2})
		if err := f.saveRecords(); canRemove {
			_, statErr := fs.Stat("/records")
			require.NoError(t, err)
			require.Error(t, statErr)
		} else {
			require.ErrorIs(t, err, errorfs.ErrInjected)
		}
	}
}

// No replica has the last writes, and only the sync records show that they existed.
func TestRollbackOfBothVotersDuringADemotionIsReported(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.copyDisks()
		s.waitForWrite(progressTimeout)
		s.replaceDisk(s.nodes[0], 0)
		s.replaceDisk(s.nodes[1], 0)
		s.requireNoLeader()
		s.restartNodes(s.nodes...)
		s.requireNoLeader()
		require.True(s.t, s.nodes[0].getStatus().IsQuorumIncomplete)
		s.acceptLossIfBlocked(true)
	})
}

// Node 2 is an old copy, and has joined Raft with the report of node 1. Node 1 is rolled back before node 2 has caught up.
func TestVoterThatIsCatchingUpDoesNotTakeItsFloorFromAnOldCopy(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.copyDisks()
		s.waitForWrite(progressTimeout)
		s.nodes[1].memory = nil
		s.replaceDisk(s.nodes[1], 0)
		s.rebootNodes(s.nodes[1])
		s.runUntil("node 2 joins", progressTimeout, func() bool { return s.nodes[1].getReplica().raft != nil })
		s.nodes[0].memory = nil
		s.replaceDisk(s.nodes[0], 0)
		s.rebootNodes(s.nodes[0])
		s.runForDuration(5 * time.Second)
		s.restartNodes(s.nodes[0])
		s.requireNoLeader()
		require.False(s.t, slices.ContainsFunc(s.nodes[:2], func(node *simulatedNode) bool { return node.getReplica().recovery.IsCaughtUp }))
		s.forgetWrites() // Node 3 has not received them.
	})
}

// The nodes continue on other machines. Their first machines, with the old disks and sync records, then start them again.
func TestOldMachinesWaitBrieflyForTheThirdReplica(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.crashNodes(s.nodes...)
		s.copyDisks()
		memories := []vfs.FS{s.nodes[0].memory, s.nodes[1].memory}
		s.rebootNodes(s.nodes...)
		s.waitUntilConverged()
		s.crashNodes(s.nodes...)
		for index, memory := range memories {
			s.nodes[index].memory = memory
			s.replaceDisk(s.nodes[index], 0)
		}
		s.runForDuration(1500 * time.Millisecond)
	})
}

// Node 2 lags, so it writes its term before it has reached the floor.
func TestCurrentDiskKeepsItsSyncRecordDuringRecovery(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.blockLinks(s.nodes[:1], s.nodes[1:2])
		s.nodes[0].runStep(func() { s.startWrite(s.nodes[0], 0, 0) })
		s.runForDuration(100 * time.Millisecond)
		s.network.blockedLinks = nil
		s.restartNodes(s.nodes[:2]...)
		s.runUntil("node 2 joins", progressTimeout, func() bool { return s.nodes[1].getReplica().raft != nil })
		s.crashNodes(s.nodes[0])
		s.runForDuration(time.Second)
		require.False(s.t, s.nodes[1].getReplica().recovery.IsCaughtUp)
		s.restartNodes(s.nodes[:2]...)
		s.waitForWrite(5 * time.Second)
	})
}

// restartWithFormatVersion starts the nodes with data directories that have the given version.
func (s *simulation) restartWithFormatVersion(version int, nodes ...*simulatedNode) {
	for _, node := range nodes {
		config := &Config{ClusterID: "simulation", NodeID: node.id}
		require.NoError(s.t, node.disk.GetFS().Rename("/data/"+formatIdentity(FormatVersion, config), "/data/"+formatIdentity(version, config)))
		node.startProcess()
	}
}

func TestUpgradeIgnoresSyncRecordsOfARevertedUpgrade(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.crashNodes(s.nodes...)
		s.copyDisks()
		s.restartWithFormatVersion(FormatVersion-1, s.nodes...)
		s.demoteThirdNode()
		s.waitForWrite(progressTimeout)
		s.crashNodes(s.nodes...)
		for _, node := range s.nodes[:2] {
			current := node.disk.TakeImage()
			require.NotEmpty(s.t, node.listRuntimeFiles())
			node.disk.Restore(node.images[0])
			s.restartWithFormatVersion(FormatVersion-1, node)
			require.Zero(s.t, node.getReplica().recovery.RebuildFloor)
			s.crashNodes(node)
			node.disk.Restore(current) // The oracle does not permit the loss of a revert.
		}
	})
}

// crashWithVersion4Records leaves two voters with the sync records of the release with format version 4.
func (s *simulation) crashWithVersion4Records() {
	s.demoteThirdNode()
	files := []*syncRecordFile{s.nodes[0].incarnation.syncRecords, s.nodes[1].incarnation.syncRecords}
	s.crashNodes(s.nodes...)
	for _, f := range files {
		record := f.records[0]
		body, err := binary.Append(nil, binary.LittleEndian, []uint64{1, 0, record.Generation, record.Term, record.Last.Term, record.Last.Index})
		require.NoError(s.t, err)
		checksum := binary.LittleEndian.AppendUint64(nil, xxhash.Sum64String("/data")^xxhash.Sum64(body))
		require.NoError(s.t, smallfile.WriteFile(f.config.RuntimeFS, f.path, slices.Concat(checksum, body)))
	}
}

func TestUpgradeUsesSyncRecordsOfTheEarlierRelease(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.crashWithVersion4Records()
		s.restartWithFormatVersion(4, s.nodes[:2]...)
		s.restartNodes(s.nodes[:2]...)
		s.waitForWrite(5 * time.Second)
	})
}

func TestInterruptedUpgradeKeepsSyncRecords(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.crashWithVersion4Records()
		for _, node := range s.nodes[:2] {
			config := &Config{ClusterID: "simulation", NodeID: node.id, FS: node.disk.GetFS(), DataDirectory: "/data"}
			require.NoError(s.t, config.FS.Rename("/data/"+formatIdentity(FormatVersion, config), "/data/"+formatIdentity(4, config)))
			directory, err := openDataDirectory(config)
			require.NoError(s.t, err)
			require.NoError(s.t, directory.releaseLock()) // The process ends before it has opened its log.
			node.startProcess()
		}
		s.waitForWrite(5 * time.Second)
	})
}

func (s *simulation) restartInDirectory(node *simulatedNode, dataDirectory string) {
	node.dataDirectory = dataDirectory
	s.restartNodes(node)
}

func TestTwoWrongDataDirectoriesDoNotHideALostWrite(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.restartInDirectory(s.nodes[0], "/wrong")
		s.waitUntilConverged()
		s.crashNodes(s.nodes[2])
		s.waitForWrite(progressTimeout)
		s.crashNodes(s.nodes...)
		s.restartInDirectory(s.nodes[0], "")
		s.restartInDirectory(s.nodes[1], "/wrong")
		s.restartNodes(s.nodes[2])
		s.requireNoLeader()
		s.restartInDirectory(s.nodes[1], "")
		s.waitForWrite(5 * time.Second)
	})
}

func TestSyncRecordOfAnotherPathDoesNotProveADiskCurrent(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.crashNodes(s.nodes...)
		require.NoError(s.t, s.nodes[0].disk.GetFS().Rename("/data", "/moved"))
		s.nodes[0].dataDirectory = "/moved"
		s.nodes[0].startProcess()
		s.nodes[1].startProcess()
		s.requireNoLeader()
	})
}

func TestNodeSendsNoCommitAfterItsSyncRecordHasFailed(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.register.isClientPaused = true
		s.runForDuration(time.Second)
		node := s.nodes[0]
		inc, r := node.incarnation, node.getReplica()
		s.blockLinks(s.nodes[1:], s.nodes)
		node.runStep(func() {
			require.NoError(s.t, r.raft.Propose(nil))
			r.markDirty()
		})
		s.runForDuration(simulatedTick)
		inc.syncRecords.closeFile()
		inc.config.RuntimeFS = errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpRemove {
				return errorfs.ErrInjected
			}
			return nil
		}))
		for _, id := range []NodeID{2, 3} {
			r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, Term: &r.log.term, Index: &r.log.last.Index})
		}
		r.partition.processReplicas()
		require.ErrorIs(s.t, context.Cause(inc.lifetime), errorfs.ErrInjected)
		require.Less(s.t, node.getStatus().CommitIndex, r.log.last.Index)
		for _, session := range inc.sessions {
			require.Nil(s.t, session.frame)
		}
		s.crashNodes(node)
		s.register.isClientPaused = false
	})
}
