package storage

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/rollback"
)

// Node 3 has been cut off since the snapshot of node 2, whose clock has kept running.
func TestNodeFromAnOldSnapshotWithAnAdvancedClockFormsNoQuorum(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.partitionNodes(s.nodes[2:], s.nodes)
		resumeProcess, snapshotTime := s.nodes[1].takeMemorySnapshot(), rollback.ReadClock()
		s.waitForWrite(progressTimeout)
		s.blockLinks(s.nodes, s.nodes)
		s.runForDuration(rollback.MinLongPause + time.Second)
		resumeProcess()
		resumed := s.nodes[1].incarnation
		resumed.memoryMonitor.LastRunTime.Store(&snapshotTime)
		s.partitionNodes(s.nodes[:1], s.nodes)
		s.runUntil("node 2 recovers", progressTimeout, func() bool { return s.nodes[1].incarnation != resumed })
		s.requireNoLeader()
	})
}

func TestShardResumesAfterLongPauses(t *testing.T) {
	for name, test := range map[string]struct {
		pausedNodes []NodeID
		isNodeCDown bool
	}{
		"one node":          {pausedNodes: []NodeID{nodeA}},
		"two nodes":         {pausedNodes: []NodeID{nodeA, nodeB}},
		"all nodes":         {pausedNodes: []NodeID{nodeA, nodeB, nodeC}},
		"one of two voters": {pausedNodes: []NodeID{nodeA}, isNodeCDown: true},
		"both voters":       {pausedNodes: []NodeID{nodeA, nodeB}, isNodeCDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOldValue(t, enableDemotion, disableSyncRecords)
				if test.isNodeCDown {
					c.demoteNodeC()
				}
				var paused []*incarnation
				for _, id := range test.pausedNodes {
					paused = append(paused, c.getNode(id).current.Load())
					c.getNode(id).current.Load().memoryMonitor.LastRunTime.Store(new(rollback.ReadClock().Add(-time.Minute)))
				}
				advanceClock(t, 20*electionTimeout)
				for _, inc := range paused {
					require.ErrorIs(t, context.Cause(inc.lifetime), rollback.ErrLongPause)
				}
				c.writeValue("new", c.ids...)
			})
		})
	}
}

// deleteSyncRecords unlinks the files of running nodes, which keep writing to them.
func (c *cluster) deleteSyncRecords(ids ...NodeID) {
	for _, id := range ids {
		config := &c.getNode(id).config
		require.NoError(c.t, config.RuntimeFS.Remove(newSyncRecordFile(config).path))
	}
}

func TestTwoVotersResumeAfterRepeatedPausesWithoutSyncRecordFiles(t *testing.T) {
	for name, hasRuntimeDirectory := range map[string]bool{"deleted files": true, "no runtime directory": false} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOldValue(t, enableDemotion, func(config *Config) {
					if !hasRuntimeDirectory {
						disableSyncRecords(config)
					}
				})
				if c.demoteNodeC(); hasRuntimeDirectory {
					c.deleteSyncRecords(nodeA, nodeB)
				}
				a, b := c.getNode(nodeA), c.getNode(nodeB)
				for range 2 {
					stopped := []*incarnation{a.current.Load(), b.current.Load(), nil}
					stopped[0].stop(rollback.ErrLongPause)
					stopped[1].stop(rollback.ErrLongPause)
					c.waitUntil("both voters have reopened their disks", func() bool {
						return !slices.Contains(stopped, a.current.Load()) && !slices.Contains(stopped, b.current.Load())
					})
				}
				c.writeValue("new", nodeA, nodeB)
			})
		})
	}
}
