package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/record"
	"jubilee.example/jubilee/internal/writer"
)

// Each test of this file reproduces a bug that a random seed found (journal/bugs-protocol.md).

func TestAgentWithoutClusterTimeLeavesIDClockAlone(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.areFaultsEnabled = true // Every fault rate is 0.
		s.getNewestHost(0).clusterTimeKnownAt = time.Hour
		s.runFor(time.Second)
		c, expiredID := s.addClient(), record.NewID(1, 0, 0).MoveToShard(0, s.shardCount)
		query := startCall(s, c, func(done func(*writer.OutcomeQuery)) { c.queryOutcome(expiredID, false, done) })()
		s.NoError(query.Err)
		s.InDelta(s.getWallTimeMs(), c.host.writer.NewID().GetTimeMs(), 10)
	})
}
