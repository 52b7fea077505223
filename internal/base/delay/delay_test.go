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

func TestBaseLearnsAHigherLatencyAfterTwoWindows(t *testing.T) {
	var b Base
	require.Zero(t, b.MeasureDelay(10*time.Millisecond, 0))
	require.Equal(t, 80*time.Millisecond, b.MeasureDelay(100*time.Millisecond, baseWindow))
	require.Zero(t, b.MeasureDelay(100*time.Millisecond, 2*baseWindow))
}
