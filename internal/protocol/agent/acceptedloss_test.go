package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestAcceptedLossClosesOnlyEmptyShardWithoutLossID(t *testing.T) {
	isClosed := func(shard *record.Shard) bool {
		o := &ownership{executionContext: &executionContext{}, storedShard: shard}
		o.config.GetLossID = func() uint64 { return 7 }
		o.loadLossID(shard)
		return o.awaitsIDExpiry()
	}
	require.True(t, isClosed(&record.Shard{}))
	require.False(t, isClosed(&record.Shard{Epoch: 3}), "an earlier release has accepted the loss")
}

func TestMinTimeFollowsOnlyAHorizonFromTheClusterTime(t *testing.T) {
	const horizonMs = 1_800_000_000_000
	a := newHarness(nil).agent
	a.horizonAdvancedAt, a.takeoverAt, a.now = 0, 20*time.Second, 25*time.Second
	a.proposedShard.IdHorizonMs = horizonMs
	require.Equal(t, horizonMs+a.config.IDRetention.Milliseconds()+5000, a.getMinTimeMs(), "the earlier owner may have advanced idHorizon until the takeover")
	a.proposedShard.RestoreTimeMs = horizonMs
	require.Zero(t, a.getMinTimeMs())
}

func TestRaisedRetentionDoesNotAdvanceTheEstimatedTime(t *testing.T) {
	h := newHarness(nil)
	h.agent.proposeHorizon()
	h.advanceTime(time.Second)
	h.agent.config.IDRetention *= 2
	h.replaceAgent()
	require.InDelta(t, h.GetClusterTimeMs(), h.agent.getMinTimeMs(), 2000)
	require.InDelta(t, h.GetClusterTimeMs(), h.agent.estimateIDTimeMs(), 2000)
}

func TestExtrapolatedTimeBoundsIDsIfTheOwnClockIsBehind(t *testing.T) {
	const extrapolatedTimeMs = testTimeMs + 60_000
	h := newHarness(func(config *Config) {
		config.GetOwnEstimateMs, config.GetExtrapolatedTimeMs = func() int64 { return testTimeMs }, func() int64 { return extrapolatedTimeMs }
	})
	require.EqualValues(t, extrapolatedTimeMs, h.agent.estimateIDTimeMs())
}

func TestLossCoversAnExtrapolatedTimeAheadOfTheClusterTime(t *testing.T) {
	var extrapolatedTimeMs int64
	h := newHarness(func(config *Config) { config.GetExtrapolatedTimeMs = func() int64 { return extrapolatedTimeMs } })
	extrapolatedTimeMs = h.GetClusterTimeMs() + 30_000
	require.Equal(t, extrapolatedTimeMs+maxUnrecordedIDLeadMs+1, h.agent.describeLoss().UsedIdBoundMs)
	extrapolatedTimeMs += time.Hour.Milliseconds()
	require.Equal(t, h.GetClusterTimeMs()+h.agent.config.IDFutureTolerance.Milliseconds()+1, h.agent.describeLoss().UsedIdBoundMs)
}
