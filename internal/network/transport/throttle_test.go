package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteIntervalFollowsTheLatencyOfCalls(t *testing.T) {
	getInterval := func(frameRate, callCount int) time.Duration {
		throttle := newThrottle()
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
			throttle.addSample(time.Unix(1, 0).Add(elapsed), frameRate/1000, callCount, 100)
		}
		return time.Duration(throttle.writeInterval.Load())
	}
	require.InEpsilon(t, 5*time.Millisecond, getInterval(30_000, 100), 0.01)
	require.Equal(t, maxWriteInterval, getInterval(30_000, 10_000))
	require.Zero(t, getInterval(300_000, 100), "calls that take 3 ms")
}

func TestThrottleHoldsFramesUntilTheyAreDueOrAnotherFollows(t *testing.T) {
	test := startCoalescerTest(t, time.Hour)
	throttle := test.throttle
	throttle.timer = time.AfterFunc(time.Hour, func() {}) // The test calls flushDue itself.
	throttle.meanFrameGap.Store(int64(time.Hour))
	sendFrame := func(payload string, interval time.Duration, isDeferrable bool) (writeCount uint64) {
		before := test.client.GetStatistics().WriteCount
		throttle.writeInterval.Store(int64(interval))
		test.client.Send(1, ChannelProtocol, Bytes(payload), test.GetBatch(isDeferrable))
		test.mutex.Lock()
		test.flushAndUnlock(false)
		return test.client.GetStatistics().WriteCount - before
	}
	require.Zero(t, sendFrame("deferred", time.Nanosecond, true))
	require.EqualValues(t, 1, sendFrame("carries it", time.Nanosecond, false))
	require.EqualValues(t, 1, sendFrame("inactive throttle", 0, true))
	require.Zero(t, sendFrame("too soon", time.Hour, false))
	require.Zero(t, sendFrame("also too soon", time.Hour, false))
	writeCount := test.client.GetStatistics().WriteCount
	throttle.flushDue(time.Now().Add(time.Minute))
	require.Equal(t, writeCount, test.client.GetStatistics().WriteCount)
	throttle.flushDue(time.Now().Add(3 * time.Hour))
	require.Equal(t, writeCount+1, test.client.GetStatistics().WriteCount)
	require.Empty(t, throttle.held)
	for _, expected := range []string{"deferred", "carries it", "inactive throttle", "too soon", "also too soon"} {
		test.node.expectPayload(t, expected)
	}
}

func TestDeferredFrameLeavesByItself(t *testing.T) {
	test := startCoalescerTest(t, time.Hour)
	test.throttle.writeInterval.Store(int64(maxWriteInterval))
	test.client.Send(1, ChannelProtocol, Bytes("deferred"), test.GetBatch(true))
	test.node.expectPayload(t, "deferred")
}

func TestOnlyHotConnectionsWaitLong(t *testing.T) {
	const meanGap = 12 * time.Millisecond
	getHotFactor := func(gap time.Duration) (hotFactor float64) {
		var meter frameMeter
		for index := range 20 * frameGapSmoothing {
			hotFactor = meter.addFrame(time.Unix(1, 0).Add(time.Duration(index)*gap), meanGap)
		}
		return hotFactor
	}
	require.Zero(t, getHotFactor(2*meanGap))
	require.InEpsilon(t, hotGain*(1-coldShare), getHotFactor(meanGap), 0.01)
	require.Equal(t, maxHotFactor, getHotFactor(meanGap/4))
}
