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

func TestBaseLearnsAHigherLatencyUpToItsBound(t *testing.T) {
	const maxBase = 100 * time.Millisecond
	var b Base
	require.Zero(t, b.MeasureDelay(10*time.Millisecond, maxBase, 0))
	require.Equal(t, 80*time.Millisecond, b.MeasureDelay(maxBase, maxBase, baseWindow))
	require.Zero(t, b.MeasureDelay(maxBase, maxBase, 2*baseWindow))
	for _, now := range []time.Duration{3 * baseWindow, 4 * baseWindow} {
		require.Equal(t, 800*time.Millisecond, b.MeasureDelay(time.Second, maxBase, now))
	}
}
