package agenthost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/kv"
)

func TestQueueingIsTheExcessOfTheSlowestKindOfStoreRequest(t *testing.T) {
	write := kv.Batch{Operations: []kv.Operation{{Kind: kv.CompareAndSwap}, {Kind: kv.Get}}, HasFinalGet: true}
	check := kv.Batch{Operations: write.Operations[1:], HasFinalGet: true}
	var meter queueingMeter
	var remote remoteState
	now := time.Hour
	addLatencies := func(writeLatency time.Duration) time.Duration {
		for range 10 {
			now += 50 * time.Millisecond
			meter.addLatency(getKind(write), writeLatency, delay.ServiceTimes{}, &remote, 100, now)
			meter.addLatency(getKind(check), time.Millisecond, delay.ServiceTimes{}, &remote, 100, now)
		}
		return meter.getQueueing(now)
	}
	require.Zero(t, addLatencies(500*time.Millisecond), "a very slow disk")
	require.Zero(t, addLatencies(100*time.Millisecond), "a slow disk")
	require.Equal(t, 50*time.Millisecond, addLatencies(250*time.Millisecond))
	require.Equal(t, 300*time.Millisecond, addLatencies(500*time.Millisecond))
	require.Zero(t, addLatencies(50*time.Millisecond), "a faster disk")
	require.Equal(t, 50*time.Millisecond, addLatencies(150*time.Millisecond))
	require.Equal(t, 400*time.Millisecond, addLatencies(500*time.Millisecond))
	write.Operations[0].Value = make([]byte, agent.MaxSmallItemBytes+1)
	require.Equal(t, unmeasuredKind, getKind(write))
}

func TestMeasuredServiceTimeIsNoQueueingAndAQueueNeverBecomesNormal(t *testing.T) {
	const interval = 10 * time.Millisecond
	for _, kind := range []int{loadKind, checkKind, writeKind} {
		var meter queueingMeter
		var remote remoteState
		now, times := time.Hour, delay.ServiceTimes{IsComplete: true}
		serviceTime := [...]*time.Duration{loadKind: &times.Load, checkKind: &times.Check, writeKind: &times.Write}[kind]
		for ; *serviceTime < 200*time.Millisecond; now += interval {
			*serviceTime += time.Millisecond
			meter.addLatency(kind, *serviceTime*3/2, times, &remote, 100, now)
			require.Zero(t, meter.getQueueing(now), "kind %d, service time %s", kind, *serviceTime)
		}
		for startedAt := now; now < startedAt+time.Minute; now += interval {
			if meter.addLatency(kind, 700*time.Millisecond, times, &remote, 100, now); now > startedAt+time.Second {
				require.Equal(t, 300*time.Millisecond, meter.getQueueing(now), "kind %d, after %s", kind, now-startedAt)
			}
		}
	}
}

func TestRepliesReportTheWaitOfRunnableTasks(t *testing.T) {
	f := newHostFixture(t)
	fake := f.startFakeAgent(1)
	fake.runOnLoop(t, func() { fake.taskWait = time.Second })
	require.Eventually(t, func() bool {
		f.deliverOne(newRead(1, 1, "k"))
		return (<-f.replies).QueueingMs > 0
	}, time.Minute, time.Millisecond)
}

func TestQueueInALinkOrServerIsReportedOnceItKeepsGrowing(t *testing.T) {
	var meter queueingMeter
	var remote remoteState
	now, latency := time.Hour, time.Millisecond
	// changeLatency moves latency to target by 1 ms per sample, and returns the queueing at duration.
	changeLatency := func(target, duration time.Duration) time.Duration {
		for endsAt := now + duration; now < endsAt; now += 2 * time.Millisecond {
			latency += min(max(target-latency, -time.Millisecond), time.Millisecond)
			meter.addLatency(checkKind, latency, delay.ServiceTimes{RemoteCheck: latency, IsComplete: true}, &remote, 100, now)
		}
		return meter.getQueueing(now)
	}
	require.Zero(t, changeLatency(200*time.Millisecond, time.Second), "a slower server")
	require.Greater(t, changeLatency(500*time.Millisecond, time.Second), 400*time.Millisecond)
	require.Greater(t, changeLatency(50*time.Millisecond, saturationTimeout+time.Second), 40*time.Millisecond, "flow control holds the queue")
	require.Zero(t, changeLatency(time.Millisecond, saturationTimeout+time.Second))
	require.Zero(t, changeLatency(200*time.Millisecond, time.Second), "a slower server after the overload")
}

func TestThrottleIgnoresTheEstimateOfAKindWithoutRecentSamples(t *testing.T) {
	const peakQueueing, drainedAt = 300 * time.Millisecond, time.Second
	var meter queueingMeter
	for now := time.Duration(0); now <= drainedAt; now += 50 * time.Millisecond {
		meter[writeKind].AddSample(peakQueueing, now)
	}
	require.Equal(t, peakQueueing, meter.getRecentQueueing(drainedAt+100*time.Millisecond))
	require.Zero(t, meter.getRecentQueueing(drainedAt+peakQueueing))
	require.Equal(t, peakQueueing, meter.getQueueing(drainedAt+peakQueueing), "replies still report it")
}
