package apiclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
)

const (
	// minThrottledCallCount is the number of calls in progress below which a client ignores the coordinator's refusals.
	minThrottledCallCount = 64
	// localRefusalRatio is the number of calls that a client refuses for each that the coordinator has refused.
	localRefusalRatio = 8
	// throttleDuration is how long after a coordinator's refusal the client may refuse calls.
	throttleDuration = 100 * time.Millisecond
	// A client has at most congestedCallCount calls in progress while their mean latency exceeds congestedLatency.
	congestedCallCount = 1024
	congestedLatency   = 50 * time.Millisecond
	// latencySampleCount is the inverse of the weight of one call in the mean latency.
	latencySampleCount = 256
)

// throttle refuses the excess of an overload in the client, in two cases that journal/overload.md measures:
//   - The coordinator refuses calls, each of which costs both ends almost as much as one that it executes.
//     The client then refuses at most every second call.
//   - Calls queue in the connection, where the coordinator cannot refuse them.
type throttle struct {
	mutex     sync.Mutex
	callCount int
	// pendingRefusalCount is valid until expiryTime.
	pendingRefusalCount int
	expiryTime          time.Time
	wasLastCallRefused  bool
	// meanLatency is a moving average over successful calls, which excludes those that wait for a down shard.
	meanLatency time.Duration
}

// admitCall reports whether to send a call. If so, endCall must follow.
func (t *throttle) admitCall(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callCount >= congestedCallCount && t.meanLatency > congestedLatency {
		return false
	}
	if now.After(t.expiryTime) {
		t.pendingRefusalCount = 0
	}
	t.wasLastCallRefused = !t.wasLastCallRefused && t.pendingRefusalCount > 0 && t.callCount >= minThrottledCallCount
	if t.wasLastCallRefused {
		t.pendingRefusalCount--
		return false
	}
	t.callCount++
	return true
}

func (t *throttle) endCall(startTime time.Time, err error) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.callCount--
	if err == nil {
		t.meanLatency += (now.Sub(startTime) - t.meanLatency) / latencySampleCount
	} else if connect.CodeOf(err) == connect.CodeResourceExhausted {
		t.pendingRefusalCount += localRefusalRatio
		t.expiryTime = now.Add(throttleDuration)
	}
}

// runCall returns the error of sendCall, or refuses the call without running it.
func (t *throttle) runCall(sendCall func() error) error {
	startTime := time.Now()
	if !t.admitCall(startTime) {
		// Like a coordinator's refusal, this one guarantees that the call executed nothing.
		return connect.NewWireError(connect.CodeResourceExhausted, errors.New("call was not sent: calls arrive faster than the coordinator completes them"))
	}
	err := sendCall()
	t.endCall(startTime, err)
	return err
}

// wrapUnary is a connect.UnaryInterceptorFunc.
func (t *throttle) wrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = t.runCall(func() (err error) {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}
