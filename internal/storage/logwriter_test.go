package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

func TestOldDiskStaysIncompleteAfterATruncationAndARestart(t *testing.T) {
	runSimulation(t, 4, func(s *simulation) { // This seed selects a log that is not truncated for its size.
		s.demoteThirdNode()
		s.copyDisks()
		s.waitForWrite(progressTimeout)
		for _, node := range s.nodes[:2] {
			s.replaceDisk(node, 0)
			r := node.getReplica()
			node.runStep(func() { r.writeUpdate(raftlog.Update{Truncate: new(r.log.applied)}) })
		}
		s.runForDuration(time.Second)
		s.restartNodes(s.nodes...)
		s.requireNoLeader()
		require.True(s.t, s.nodes[0].getStatus().IsQuorumIncomplete)
		s.acceptLossIfBlocked(true)
	})
}
