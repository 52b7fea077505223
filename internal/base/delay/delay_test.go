package delay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterRisesWithTimeAndFallsAtOnce(t *testing.T) {
	var m Meter
	now := time.Hour
	for range 1000 {
		m.AddSample(time.Second, now)
	}
	require.Equal(t, maxRise, m.GetDelay(now), "the end of one stall")
	for range 10 {
		now += samplePeriod
		m.AddSample(time.Second, now)
	}
	require.Equal(t, maxRise+10*samplePeriod, m.GetDelay(now))
	now += samplePeriod
	m.AddSample(time.Millisecond, now)
	require.Equal(t, time.Millisecond, m.GetDelay(now+idleTimeout))
	require.Zero(t, m.GetDelay(now+2*idleTimeout))
}

func TestBaseRisesOnlyWhileRequestsAreFew(t *testing.T) {
	var b Base
	require.Zero(t, b.MeasureDelay(10*time.Millisecond, minQueueLength))
	for range 100 {
		require.Equal(t, 980*time.Millisecond, b.MeasureDelay(time.Second, minQueueLength))
	}
	for range idleSampleCount - 1 {
		require.Positive(t, b.MeasureDelay(time.Second, minQueueLength-1))
	}
	for range baseSmoothing {
		require.Zero(t, b.MeasureDelay(time.Second, minQueueLength-1))
	}
	require.Zero(t, b.MeasureDelay(time.Second, minQueueLength))
}
