package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/tuning"
)

func TestAdmissionIntervalFollowsTheRateWithHysteresis(t *testing.T) {
	loop := eventloop.New(tuning.Values{})
	defer loop.Close()
	inc := &incarnation{config: &Config{Loop: loop, Tuning: tuning.Values{AdmissionInterval: time.Millisecond, AdmissionStartRate: 100}}}
	for _, step := range []struct {
		rate     float64
		expected time.Duration
	}{{99, 0}, {100, time.Millisecond}, {90, time.Millisecond}, {80, 0}, {90, 0}} {
		inc.meter.operationRate = step.rate
		inc.updateAdmissionInterval()
		require.Equal(t, step.expected, inc.admissionInterval, "rate %v", step.rate)
	}
}

func TestOnlyTheWritesOfLeadersWaitToShareASync(t *testing.T) {
	leader, follower := logWrite{replica: &replica{leadership: &leadership{}}}, logWrite{replica: &replica{}}
	require.Positive(t, getWriteDelay([]logWrite{leader}, time.Millisecond))
	require.Zero(t, getWriteDelay([]logWrite{leader}, 0))
	require.Zero(t, getWriteDelay([]logWrite{leader, follower}, time.Millisecond))
}
