package storage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Node 3 has been cut off since the snapshot of node 2, whose clock has kept running.
func TestNodeFromAnOldSnapshotWithAnAdvancedClockFormsNoQuorum(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.partitionNodes(s.nodes[2:], s.nodes)
		resumeProcess, snapshotTime := s.nodes[1].takeMemorySnapshot(), readClock()
		s.waitForWrite(progressTimeout)
		s.blockLinks(s.nodes, s.nodes)
		s.runForDuration(minLongPause + time.Second)
		resumeProcess()
		resumed := s.nodes[1].incarnation
		resumed.node.lastRunTime.Store(&snapshotTime)
		s.partitionNodes(s.nodes[:1], s.nodes)
		s.runUntil("node 2 recovers", progressTimeout, func() bool { return s.nodes[1].incarnation != resumed })
		resumed.node.lastRunTime.Store(nil) // The simulation has no goroutine that updates it.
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
					c.getNode(id).lastRunTime.Store(new(readClock().Add(-time.Minute)))
				}
				advanceClock(t, 20*electionTimeout)
				for _, inc := range paused {
					require.ErrorIs(t, context.Cause(inc.lifetime), errLongPause)
				}
				c.writeValue("new", c.ids...)
			})
		})
	}
}
