package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/dirsync"
	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/smallfile"
)

// damageLogTail corrupts the last frame of a node that is down, which then looks like a torn write. It spares the checkpoint of a segment.
func (n *simulatedNode) damageLogTail() {
	files := slices.DeleteFunc(n.disk.ListFiles("/data/state/log"), func(file faultfs.File) bool { return !strings.Contains(file.Path, raftlog.SegmentPrefix) })
	path := slices.MaxFunc(files, func(a, b faultfs.File) int { return strings.Compare(a.Path, b.Path) }).Path
	content, err := smallfile.ReadFile(n.disk.GetFS(), path)
	require.NoError(n.simulation.t, err)
	const saltOffset, saltBytes, checkpointOffset = 16, 8, 36
	if offset := bytes.LastIndex(content, content[saltOffset:][:saltBytes]); offset > checkpointOffset {
		n.mayBeCorrupt = true
		require.NoError(n.simulation.t, n.disk.CorruptFile(path, int64(offset)))
	}
}

// losePowerAfterAWrite stops all nodes just after nodes 1 and 2 have acknowledged a write that node 3 lacks.
func (s *simulation) losePowerAfterAWrite() {
	s.waitUntilConverged()
	s.crashNodes(s.nodes[2])
	s.waitForWrite(progressTimeout)
	s.crashNodes(s.nodes...)
	for _, node := range s.nodes {
		node.memory = nil
	}
}

func TestReplicaWithADamagedLogTailIsNotIntact(t *testing.T) {
	for _, hasRecords := range []bool{true, false} {
		t.Run(fmt.Sprint("has_records=", hasRecords), func(t *testing.T) {
			runWithoutDiskRollback(t, 4, func(s *simulation) {
				s.losePowerAfterAWrite()
				if s.nodes[1].damageLogTail(); !hasRecords {
					s.nodes[1].recordDisk.Wipe()
				}
				for range 2 { // The second start finds the records of the first.
					s.rebootNodes(s.nodes[1:]...)
					s.requireNoLeader()
				}
			})
		})
	}
}

func TestEarlierDirectoryInTheMountPointIsNotIntact(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		for _, dataDirectory := range []string{"/mount-point", ""} {
			s.nodes[1].memory = nil
			s.restartInDirectory(s.nodes[1], dataDirectory)
			s.waitUntilConverged()
			s.runForDuration(time.Second)
		}
		s.losePowerAfterAWrite()
		s.restartInDirectory(s.nodes[1], "/mount-point")
		s.restartNodes(s.nodes[2])
		s.requireNoLeader()
		s.restartInDirectory(s.nodes[1], "")
	})
}

func TestTwoImagesFromTheTimeOfTheSettingDoNotServe(t *testing.T) {
	for _, isEnabled := range []bool{false, true} {
		t.Run(fmt.Sprint("is_enabled=", isEnabled), func(t *testing.T) {
			runWithFiveReplicas(t, 0, func(s *simulation) {
				s.placement.Shards = []Assignment{{Replicas: []NodeID{1, 2, 3}}}
				s.minReplicaCount = 3
				s.switchAssumption(true)
				s.waitUntilConverged()
				s.copyDisks()
				s.placement.Shards = []Assignment{{Replicas: s.initialVoters}}
				s.switchAssumption(isEnabled)
				s.waitUntilConverged()
				require.Equal(s.t, isEnabled, len(s.nodes[0].recordDisk.ListFiles("/")) > 0)
				s.crashNodes(s.nodes...)
				for _, node := range s.nodes[:2] {
					node.memory = nil
					s.replaceDisk(node, 0)
				}
				s.requireNoLeader()
			})
		})
	}
}

func TestSettingIsNotReportedWithoutDurableRecords(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.nodes[1].recordDisk.SetFaults(faultfs.Faults{IsFull: true})
		s.placement.Version, s.placement.AssumesNoDiskRollback = 1, true
		s.waitUntilConverged()
		s.runForDuration(time.Second)
		require.True(s.t, s.nodes[0].incarnation.node.GetStatus().Shards[0].AssumesNoDiskRollback)
		require.False(s.t, s.nodes[1].incarnation.node.GetStatus().Shards[0].AssumesNoDiskRollback)
	})
}

func loadDurableRecordFiles(t *testing.T, fileSystem vfs.FS) *durableRecordFiles {
	f := &durableRecordFiles{}
	require.NoError(t, f.loadRecords(&Config{RecordDirectory: "/", RecordFS: fileSystem, Logger: slog.New(slog.DiscardHandler)}))
	return f
}

func recordTerm(f *durableRecordFiles, term uint64) error {
	return f.recordWrites([]logWrite{{replica: &replica{}, record: recovery.SyncRecord{Term: term}, hasTrustedPosition: true}})
}

func TestDurableRecordSurvivesAPowerLossAndATornWrite(t *testing.T) {
	disk := newDisk()
	for term := uint64(1); term <= 4; term++ {
		require.NoError(t, recordTerm(loadDurableRecordFiles(t, disk.GetFS()), term))
		require.NoError(t, disk.Crash(faultfs.DropUnsynced, nil))
		require.Equal(t, term, loadDurableRecordFiles(t, disk.GetFS()).records[0].Term)
	}
	f := loadDurableRecordFiles(t, disk.GetFS())
	require.NoError(t, disk.CorruptFile(f.getPath(f.sequenceNumber%durableSlotCount), syncHeaderBytes))
	require.EqualValues(t, 3, loadDurableRecordFiles(t, disk.GetFS()).records[0].Term)
}

func TestDurableRecordThatCannotBeUpdatedIsDeletedOrFailsTheWrite(t *testing.T) {
	for _, canRemove := range []bool{true, false} {
		memory, failingKinds := vfs.NewMem(), []errorfs.OpKind{}
		f := loadDurableRecordFiles(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slices.Contains(failingKinds, operation.Kind) {
				return errorfs.ErrInjected
			}
			return nil
		})))
		require.NoError(t, errors.Join(recordTerm(f, 1), recordTerm(f, 2)))
		if failingKinds = append(failingKinds, errorfs.OpFileWriteAt); canRemove {
			require.NoError(t, recordTerm(f, 3))
			require.Empty(t, loadDurableRecordFiles(t, memory).records)
		} else {
			failingKinds = append(failingKinds, errorfs.OpRemove)
			require.ErrorIs(t, recordTerm(f, 3), errorfs.ErrInjected)
		}
	}
}

func TestChangedRecordFilesAreRewrittenBeforeAWriteIsAcknowledged(t *testing.T) {
	for name, sequenceNumber := range map[string]uint64{"deleted": 0, "earlier copy": 1, "copy of another period": 100} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMem()
			f := loadDurableRecordFiles(t, memory)
			require.NoError(t, errors.Join(recordTerm(f, 1), recordTerm(f, 2), memory.Remove(f.getPath(0)), memory.Remove(f.getPath(1))))
			if sequenceNumber > 0 {
				content := encodeSyncRecords(nil, map[uint32]recovery.SyncRecord{0: {Term: 1}}, sequenceNumber)
				require.NoError(t, smallfile.WriteFile(memory, f.getPath(1), content))
			}
			require.NoError(t, recordTerm(f, 3))
			require.EqualValues(t, 3, loadDurableRecordFiles(t, memory).records[0].Term)
		})
	}
}

func TestIdleNodeRecreatesDeletedRecordFiles(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		memory := vfs.NewMem()
		c := startClusterWithOldValue(t, func(config *Config) { config.RecordDirectory, config.RecordFS = "/", memory })
		node := c.getNode(nodeA)
		require.NoError(t, node.SetPlacement(Placement{Version: 1, AssumesNoDiskRollback: true, Shards: []Assignment{{Replicas: c.ids}}}))
		advanceClock(t, quietPeriod)
		f := &durableRecordFiles{config: &node.config}
		expected, _, err := f.readLatestFile()
		require.NoError(t, errors.Join(err, f.deleteFiles()))
		require.NotEmpty(t, expected)
		advanceClock(t, 2*directoryPollTicks*testTick)
		actual, _, err := f.readLatestFile()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func (s *simulation) startInEmptyDirectory(node *simulatedNode) {
	node.memory = nil
	s.restartInDirectory(node, "/mount-point")
}

func TestStartThatWaitsInAWrongDirectoryKeepsTheVolumeIntact(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		s.crashNodes(s.nodes...)
		s.rebootNodes(s.nodes[2])
		for range 2 {
			s.startInEmptyDirectory(s.nodes[1])
			s.requireNoLeader()
		}
		s.restartInDirectory(s.nodes[1], "")
		s.waitForWrite(intactMajorityTimeout)
	})
}

// The volume would lack the term or the claim that the other directory has confirmed.
func TestWrongDirectoryReplacesTheRecordBeforeItAcknowledges(t *testing.T) {
	for name, acknowledge := range map[string]func(*replica){
		"join": func(r *replica) {
			r.recovery.adoptFloor(recovery.Decision{Term: 100, Floor: position{Term: 100, Index: 100}})
		},
		"claim": func(r *replica) { r.disks.storeClaim(3, 7) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutDiskRollback(t, 0, func(s *simulation) {
				node := s.nodes[1]
				s.crashNodes(s.nodes[0])
				s.startInEmptyDirectory(node)
				s.runForDuration(time.Second)
				s.crashNodes(s.nodes[2])
				node.runStep(func() { acknowledge(node.getReplica()) })
				s.runForDuration(time.Second)
				node.memory = nil
				s.restartInDirectory(node, "")
				require.False(s.t, node.getReplica().recovery.IsDiskVerified)
			})
		})
	}
}

func TestLoadedRecordOfAKilledProcessSurvivesAPowerLoss(t *testing.T) {
	disk := newDisk()
	f := loadDurableRecordFiles(t, disk.GetFS())
	require.NoError(t, errors.Join(recordTerm(f, 1), recordTerm(f, 2)))
	_, err := f.files[1].WriteAt(encodeSyncRecords(nil, map[uint32]recovery.SyncRecord{0: {Term: 3}}, 3), 0)
	require.NoError(t, err)
	require.EqualValues(t, 3, loadDurableRecordFiles(t, disk.GetFS()).records[0].Term)
	require.NoError(t, disk.Crash(faultfs.DropUnsynced, nil))
	require.EqualValues(t, 3, loadDurableRecordFiles(t, disk.GetFS()).records[0].Term)
}

// Release 0.5.0 deletes state/staging at each start, and updates no durable record.
func TestRecordFromBeforeARunOfThePreviousReleaseVerifiesNothing(t *testing.T) {
	runWithoutDiskRollback(t, 4, func(s *simulation) {
		s.waitUntilConverged()
		node := s.nodes[1]
		outdatedRecords := node.recordDisk.TakeImage()
		s.waitForWrite(progressTimeout)
		s.losePowerAfterAWrite()
		node.recordDisk.Restore(outdatedRecords)
		require.NoError(t, node.disk.GetFS().RemoveAll("/data/state/staging"))
		require.NoError(t, dirsync.SyncDirectory(node.disk.GetFS(), "/data/state"))
		node.damageLogTail()
		for range 2 {
			s.rebootNodes(s.nodes[1:]...)
			s.requireNoLeader()
		}
	})
}
