package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// announcementPath runs only in the profile "announcements".
const announcementPath = "agent: C12 commit announced"

func TestAnnouncementSeeds(t *testing.T) {
	t.Parallel()
	report, err := Run(t.Context(), Options{FirstSeed: 1, SeedCount: 60, Profile: "announcements"})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Positive(t, report.PathCounts[announcementPath])
}

func TestSlowStatusShardDoesNotDelayOtherWritesOfList(t *testing.T) {
	t.Parallel()
	const slowShard, extraLatency = 1, 100 * time.Millisecond
	l := newClosureLoad(t)
	key := findKeyOnShard(0, 0, len(l.agents))
	l.agents[slowShard].extraLatency = extraLatency
	for index := range 4000 {
		id := record.NewID(l.agents[0].GetClusterTimeMs(), l.random.Uint64(), l.random.Uint64())
		l.startCommit(writer.CommitRequest{ID: id, Writes: []writer.Write{setField(key, getMemberName(index%listMemberCount))}})
		if l.runUntil(l.now + time.Millisecond); index == 1000 {
			l.resetResults()
		}
	}
	l.waitForClosures()
	require.Empty(t, l.otherErrors)
	require.Empty(t, l.refusalLatencies)
	require.Less(t, getPercentile(l.commitLatencies, 90), extraLatency/5, "one of 15 IDs is on slowShard")
}

func isAnnouncement(e envelope) bool { return e.message.GetStatus() != nil && !isStatus(e) }

// makeStatusShardSlow makes the agent of the first key require announcements from shard 2. It gets no Resolve of a commit from then on.
func (s *scenario) makeStatusShardSlow() {
	for range 3 { // The key must be busy.
		s.requireCommit(s.addClient(), setField(s.keys[0], "c"))
	}
	s.holdMessages(func(e envelope) bool { return e.message.GetResolve().GetCommitTs() != 0 })
	held := s.holdMessages(isStatus)
	s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "c")}})().Err)
	waitForCommit := s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{setField(s.keys[0], "d")}})
	held.waitForMessage()
	s.runFor(2 * s.agentConfig.SlowQueryRoundTrip)
	held.deliverAll()
	s.NoError(waitForCommit().Err)
}

// commitFromFasterClock sets a field of the first key under an ID of the slow shard 2.
func (s *scenario) commitFromFasterClock(isHeld func(envelope) bool) (commitTs uint64) {
	s.makeStatusShardSlow()
	s.advanceClock(2, 10*time.Second)
	s.holdMessages(isHeld)
	commit := s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], "a")}})()
	s.NoError(commit.Err)
	s.Positive(s.getNewestHost(2).agent.GetStatistics().PathCounts["C12 commit announced"])
	return commit.Result.CommitTs
}

func TestRaceWriteFollowsAnnouncedCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		firstTs := s.commitFromFasterClock(isResolve)
		s.Greater(s.requireCommit(s.addClient(), setField(s.keys[0], "b")), firstTs)
	})
}

func TestCommitSucceedsAlthoughAnnouncementsAreLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		firstTs := s.commitFromFasterClock(isAnnouncement)
		s.Greater(s.requireCommit(s.addClient(), setField(s.keys[0], "b")), firstTs)
	}, func(config *agent.Config) { config.RequestTimeout = 200 * time.Millisecond })
}
