package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func shortenFutureTolerance(config *agent.Config) { config.IDFutureTolerance = time.Second }

// runWithWallTimeOffset changes the cluster time, and restarts all agents.
func (s *scenario) runWithWallTimeOffset(offset time.Duration) {
	s.wallTimeOffset = offset
	for shard := range s.shardCount {
		s.restartAgent(shard)
	}
	s.runFor(time.Second)
}

func TestCollectionResumesAfterClocksThatWereAheadAreCorrected(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const clockError = time.Minute
		s.runWithWallTimeOffset(clockError)
		s.runFor(scenarioRetention)
		s.runWithWallTimeOffset(0)
		request := s.newIncrement()
		request.ID = record.NewID(s.loadShardRecord(2).IdHorizonMs+scenarioRetention.Milliseconds(), 1, 1).MoveToShard(2, s.shardCount)
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{Writes: request.Writes})().Err)
		s.runFor(scenarioRetention)
		s.False(s.isExpired(request.ID))
		s.waitUntilCollected()
		s.ErrorIs(s.startCommit(s.addClient(), request)().Err, writer.ErrIDOutOfRange)
		s.requireCounters(2, 2)
		s.runFor(2 * clockError)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err, "an ID with the wall time")
	}, shortenFutureTolerance)
}

func TestIDHorizonOfRestoreWaitsForTheClusterTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		horizonMs := s.getWallTimeMs() + 5000
		s.sendRestoreRequest(message.SnapshotRequest_BEGIN_RESTORE, 0, horizonMs)
		s.sendRestoreRequest(message.SnapshotRequest_END_RESTORE, 0, horizonMs)
		s.runFor(5 * time.Second)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
	}, shortenFutureTolerance)
}

func TestClocksThatWereBehindLeaveNoLeadOfTheIDTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.runWithWallTimeOffset(-24 * time.Hour)
		s.runWithWallTimeOffset(0)
		s.LessOrEqual(s.loadShardRecord(2).IdHorizonMs, s.getWallTimeMs()-scenarioRetention.Milliseconds())
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
	})
}

func TestAgentWithoutClusterTimeRefusesAFutureID(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for shard := range s.shardCount {
			s.getNewestHost(shard).clusterTimeKnownAt = time.Hour
		}
		s.getNewestHost(2).clusterTimeError = -24 * time.Hour // Its own clock alone would refuse current IDs.
		s.runFor(2 * s.agentConfig.IDFutureTolerance)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		request := s.newIncrement()
		request.ID = record.NewID(s.getWallTimeMs()+time.Hour.Milliseconds(), 1, 1)
		s.ErrorIs(s.startCommit(s.addClient(), request)().Err, writer.ErrIDOutOfRange)
		s.requireCounters(1, 1)
	}, shortenFutureTolerance)
}

func TestStartWithClocksAheadExpiresNoRecentID(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.runFor(2 * s.agentConfig.CollectInterval)
		s.runWithWallTimeOffset(time.Hour)
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.runWithWallTimeOffset(0)
		s.LessOrEqual(s.loadShardRecord(2).IdHorizonMs, s.getWallTimeMs()-scenarioRetention.Milliseconds())
		s.requireCounters(1, 1)
	})
}

func TestHorizonFollowsAJumpAfterOneRetentionPeriodDespiteTakeovers(t *testing.T) {
	s := newScenario(t, 0, nil)
	s.runFor(time.Second)
	client := s.addClient()
	s.runWithWallTimeOffset(time.Hour)
	s.NoError(s.startCommit(client, writer.CommitRequest{Writes: s.newIncrement().Writes})().Err)
	s.InDelta(s.getWallTimeMs(), client.host.writer.NewID().GetTimeMs(), 1000)
	for range 2 {
		s.runWithWallTimeOffset(time.Hour)
	}
	s.InDelta(s.getWallTimeMs()-scenarioRetention.Milliseconds(), s.loadShardRecord(2).IdHorizonMs, 1000)
	s.requireNoViolation()
}
