package apiclient

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

// countLocalRefusals makes callCount successive calls, and returns the number that were not sent.
func countLocalRefusals(t *testing.T, limiter *throttle, callCount int) (refusalCount int) {
	t.Helper()
	for range callCount {
		isSent := false
		err := limiter.runCall(func() error { isSent = true; return nil })
		require.Equal(t, isSent, err == nil)
		if !isSent {
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
			refusalCount++
		}
	}
	return refusalCount
}

func startCalls(t *testing.T, limiter *throttle, callCount int) {
	t.Helper()
	for range callCount {
		require.True(t, limiter.admitCall(time.Now()))
	}
}

func TestThrottleBoundsSlowCallsButNotABurstOrBlockedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := &throttle{}, time.Now()
		endCalls := func(err error) {
			for range congestedCallCount {
				limiter.endCall(startTime, err)
			}
		}
		startCalls(t, limiter, 3*congestedCallCount)
		time.Sleep(2 * congestedLatency)
		endCalls(connect.NewError(connect.CodeUnavailable, errors.New("shard is down")))
		require.Zero(t, countLocalRefusals(t, limiter, 100))

		endCalls(nil)
		require.Equal(t, 100, countLocalRefusals(t, limiter, 100))
		limiter.endCall(startTime, nil)
		require.Zero(t, countLocalRefusals(t, limiter, 100))
	})
}

func TestThrottleFollowsOnlyRecentRefusalsOfABusyClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &throttle{}
		failCall := func(code connect.Code) {
			expected := connect.NewWireError(code, errors.New("from the coordinator"))
			require.ErrorIs(t, limiter.runCall(func() error { return expected }), expected)
		}
		failCall(connect.CodeResourceExhausted)
		require.Zero(t, countLocalRefusals(t, limiter, 100), "few calls are in progress")

		startCalls(t, limiter, minThrottledCallCount)
		require.Equal(t, 2, countLocalRefusals(t, limiter, 4), "every second call is sent")
		require.Equal(t, localRefusalRatio-2, countLocalRefusals(t, limiter, 100))

		failCall(connect.CodeUnavailable)
		require.Zero(t, countLocalRefusals(t, limiter, 100))

		failCall(connect.CodeResourceExhausted)
		time.Sleep(throttleDuration + 1)
		require.Zero(t, countLocalRefusals(t, limiter, 100))
	})
}
