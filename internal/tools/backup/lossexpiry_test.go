package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestExpiryCoversEveryClockWithoutAClusterTime(t *testing.T) {
	const nowMs, yearMs = 1_800_000_000_000, 365 * 86_400_000
	known := &message.SnapshotReply{ClusterTimeMs: nowMs, UsedIdBoundMs: nowMs + 1000}
	newEstimate := func(offsetMs int64) *message.SnapshotReply {
		return &message.SnapshotReply{EstimatedTimeMs: nowMs + offsetMs, UsedIdBoundMs: nowMs + offsetMs + 1000}
	}
	for name, testCase := range map[string]struct {
		first, second *message.SnapshotReply
		localTimeMs   int64
		expected      expiryPlan
		failsSecond   bool
	}{
		"a cluster time overrides the local clock": {known, known, nowMs + yearMs, expiryPlan{nowMs + 1000, time.Second, 0}, false},
		"an estimate is ahead":                     {newEstimate(0), newEstimate(30_000), nowMs, expiryPlan{nowMs + 31_000, 31 * time.Second, 30 * time.Second}, false},
		"all estimates are behind":                 {newEstimate(-30_000), newEstimate(-30_000), nowMs, expiryPlan{nowMs, 30 * time.Second, 30 * time.Second}, false},
		"an estimate is far ahead":                 {newEstimate(0), newEstimate(yearMs), nowMs, expiryPlan{nowMs + 1000, time.Second, 0}, true},
		"only a shard that fails has an extrapolated time": {
			newEstimate(-60_000), &message.SnapshotReply{EstimatedTimeMs: nowMs + yearMs, ExtrapolatedTimeMs: nowMs},
			nowMs - 60_000, expiryPlan{nowMs, time.Minute, time.Minute}, true,
		},
		"an estimate is far behind": {known, newEstimate(-yearMs), nowMs - yearMs, expiryPlan{nowMs + 1000, time.Second, 0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			errs := []error{nil, nil, errors.New("the shard is down")}
			require.Equal(t, testCase.expected, planExpiry([]*message.SnapshotReply{testCase.first, testCase.second, nil}, errs, testCase.localTimeMs))
			require.NoError(t, errs[0])
			require.Equal(t, testCase.failsSecond, errs[1] != nil)
		})
	}
}

func TestExpiryRefusesALocalClockBehindTheShardRecords(t *testing.T) {
	const nowMs = 1_800_000_000_000
	states := []*message.SnapshotReply{nil, {EstimatedTimeMs: nowMs, MinTimeMs: nowMs}, {EstimatedTimeMs: nowMs - 95_000}}
	require.ErrorContains(t, checkLocalClock(states, nowMs-95_000, true), "at least 1m35s behind")
	require.Error(t, checkLocalClock(states, nowMs-2001, true))
	require.NoError(t, checkLocalClock(states, nowMs-2000, true))
	require.NoError(t, checkLocalClock(append(states, &message.SnapshotReply{ClusterTimeMs: nowMs}), nowMs-95_000, true))
}

func TestExpiryRequiresAnExtrapolatedTimeOrATrustedClock(t *testing.T) {
	const nowMs = 1_800_000_000_000
	states := []*message.SnapshotReply{nil, {EstimatedTimeMs: nowMs - 60_000, MinTimeMs: nowMs - 70_000}}
	require.ErrorContains(t, checkLocalClock(states, nowMs-60_000, false), "--trust-local-clock")
	require.NoError(t, checkLocalClock(states, nowMs, true))
	require.NoError(t, checkLocalClock(states[:1], nowMs, false), "the error of the shard is reported instead")

	states = append(states, &message.SnapshotReply{EstimatedTimeMs: nowMs, MinTimeMs: nowMs, ExtrapolatedTimeMs: nowMs})
	require.NoError(t, checkLocalClock(states, nowMs-600_000, false))
	require.ErrorContains(t, checkLocalClock(states, nowMs-601_000, true), "at least 10m1s behind")
}
