package delay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const maxQueueDelay = 350 * time.Millisecond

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
	require.Zero(t, b.MeasureDelay(10*time.Millisecond, MinQueueLength, maxQueueDelay, 0))
	require.Positive(t, b.MeasureDelay(65*time.Millisecond, MinQueueLength, maxQueueDelay, 0), "the queue grows gradually")
	for range 100 {
		require.Equal(t, 980*time.Millisecond, b.MeasureDelay(time.Second, MinQueueLength, maxQueueDelay, 0))
	}
	for range idleSampleCount - 1 {
		require.Positive(t, b.MeasureDelay(time.Second, MinQueueLength-1, maxQueueDelay, 0))
	}
	for range baseSmoothing {
		require.Zero(t, b.MeasureDelay(time.Second, MinQueueLength-1, maxQueueDelay, 0))
	}
	require.Zero(t, b.MeasureDelay(time.Second, MinQueueLength, maxQueueDelay, 0))
}

func TestBaseLearnsALatencyThatDoesNotDependOnTheLoad(t *testing.T) {
	var b Base
	now := time.Duration(0)
	for _, latency := range []time.Duration{time.Millisecond, 130 * time.Millisecond, time.Second} {
		for endsAt := now + 20*time.Second; now < endsAt; now += 10 * time.Millisecond {
			b.MeasureDelay(latency, 100, maxQueueDelay, now)
		}
		require.Zero(t, b.MeasureDelay(2*latency, 100, maxQueueDelay, now))
	}
}

// The clients hold the delay at target, so the latency follows each rise of the normal one.
func TestSustainedQueueDoesNotBecomeNormal(t *testing.T) {
	const target = 100 * time.Millisecond
	var b Base
	latency := time.Millisecond
	for now := time.Duration(0); now < 10*time.Minute; now += 10 * time.Millisecond {
		if b.MeasureDelay(latency, 100, maxQueueDelay, now) < target {
			latency += 5 * time.Millisecond
		} else {
			latency -= 5 * time.Millisecond
		}
		require.Less(t, latency, 3*target)
	}
}

// measureDelays returns the result for the last of latencies, whose requests start at intervals.
func measureDelays(interval time.Duration, latenciesMs ...time.Duration) (delay time.Duration) {
	var b Base
	for index, latencyMs := range latenciesMs {
		latency := latencyMs * time.Millisecond
		delay = b.MeasureDelay(latency, 100, maxQueueDelay, time.Duration(index)*interval+latency)
	}
	return delay
}

func TestStepInLatencyIsNoQueue(t *testing.T) {
	const interval = 10 * time.Millisecond
	require.Zero(t, measureDelays(interval, 5, 300, 320, 290, 500))
	require.Equal(t, 90*time.Millisecond, measureDelays(10*interval, 5, 100), "a queue can grow that much between the two")
	require.Equal(t, 890*time.Millisecond, measureDelays(interval, 5, 30, 60, 900), "a queue precedes the step")
	require.Equal(t, 890*time.Millisecond, measureDelays(interval, 5, 300, 700, 800, 900), "the latency keeps growing")
	require.Equal(t, 50*time.Millisecond, measureDelays(interval, 5, 300, 5, 30, 60), "it was a stall")
}

func TestRecentMinimumIgnoresBriefWaitsAndFollowsASlowdown(t *testing.T) {
	var m RecentMinimum
	require.Zero(t, m.GetMinimum())
	now := time.Duration(0)
	for index := range 100 {
		now += minimumPeriod / 8
		m.AddSample(time.Millisecond+time.Duration(index%4)*time.Second, now)
		require.Equal(t, time.Millisecond, m.GetMinimum())
	}
	for range 16 {
		now += minimumPeriod / 8
		m.AddSample(50*time.Millisecond, now)
	}
	require.Equal(t, 50*time.Millisecond, m.GetMinimum())
	m.AddSample(time.Second, now+time.Second)
	require.Equal(t, time.Second, m.GetMinimum(), "the first sample after a step")
}

// measureRamp raises the latency from 2 to 200 ms within 2 s, and then keeps it, apart from jitter. It returns the end of the last delay.
func measureRamp(jitter time.Duration, getRequestCount func(delay time.Duration) int) (lastDelayAt time.Duration) {
	var b Base
	var delay time.Duration
	for now := time.Duration(0); now < 2*time.Minute; now += 10 * time.Millisecond {
		latency := min(2*time.Millisecond+now/10, 200*time.Millisecond) + jitter*(now/(10*time.Millisecond)%2)
		if delay = b.MeasureDelay(latency, getRequestCount(delay), maxQueueDelay, now); delay > 0 {
			lastDelayAt = now
		}
	}
	return lastDelayAt
}

func TestGradualSlowdownBecomesNormalAsFastAsASuddenOne(t *testing.T) {
	require.Less(t, measureRamp(100*time.Millisecond, func(time.Duration) int { return 100 }), 15*time.Second)
}

func TestLatencyIsNormalIfFewerRequestsDoNotLowerIt(t *testing.T) {
	windowSize := 1000.0
	lastDelayAt := measureRamp(0, func(delay time.Duration) int {
		if delay > 150*time.Millisecond {
			windowSize = max(windowSize*0.98, 2*MinQueueLength)
		}
		return int(windowSize)
	})
	require.Less(t, lastDelayAt, 2500*time.Millisecond)
}

func TestLatencyThatFollowsTheRequestCountIsAQueue(t *testing.T) {
	const requestDuration = time.Millisecond
	var b Base
	now := time.Duration(0)
	for requestCount := MinQueueLength; requestCount < 400; requestCount++ {
		now += requestDuration
		b.MeasureDelay(time.Duration(requestCount)*requestDuration, requestCount, maxQueueDelay, now)
	}
	// The requests that are in the queue when the count falls keep their latency.
	for fallenAt := now; now < fallenAt+3*time.Second; now += requestDuration {
		latency := max(400*requestDuration-max(now-fallenAt-400*requestDuration, 0)*1000, 150*requestDuration)
		require.Positive(t, b.MeasureDelay(latency, 150, maxQueueDelay, now), now-fallenAt)
	}
}
