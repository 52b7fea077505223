package bulk

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startCall returns the location of the call's Grant, which is nil while it waits.
func startCall(ctx context.Context, b *Budget, byteCount int64, resources ...int) *atomic.Pointer[Grant] {
	var grant atomic.Pointer[Grant]
	go func() { grant.Store(b.Acquire(ctx, byteCount, resources, time.Hour)) }()
	synctest.Wait()
	return &grant
}

func TestCallsWithoutACommonResourceWaitInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := NewBudget(10, 10), t.Context()
		first := startCall(ctx, b, 3, 1)
		startCall(ctx, b, 3, 2)
		startCall(ctx, b, 3, 3)
		large, small := startCall(ctx, b, 4, 4), startCall(ctx, b, 1, 5)
		require.Nil(t, large.Load())
		require.Nil(t, small.Load())
		first.Load().Release()
		synctest.Wait()
		require.NotNil(t, large.Load())
		require.Nil(t, small.Load())
	})
}

func TestCallPassesOnlyThoseOfAResourceThatItAvoids(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 1
		b, ctx := NewBudget(10, 2, 2), t.Context()
		wide := startCall(ctx, b, 10, slow, 2, 3, 2)
		secondWide, narrow, secondNarrow := startCall(ctx, b, 1, slow, 2, 3), startCall(ctx, b, 2, slow), startCall(ctx, b, 1, slow)
		require.Nil(t, secondWide.Load())
		require.NotNil(t, narrow.Load(), "resources 2 and 3 could be the slow ones")
		require.Nil(t, secondNarrow.Load())
		healthy, excess := startCall(ctx, b, 2, 2, 3), startCall(ctx, b, 1, 2)
		require.NotNil(t, healthy.Load())
		require.Nil(t, excess.Load(), "all pools are full")
		healthy.Load().Release()
		healthy.Load().Release()
		synctest.Wait()
		require.NotNil(t, excess.Load())
		require.Nil(t, secondWide.Load())
		wide.Load().Release()
		synctest.Wait()
		require.NotNil(t, secondWide.Load())
	})
}

func TestCallThatStopsWaitingAdmitsTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10)
		startCall(t.Context(), b, 5, 1)
		ctx, cancel := context.WithCancel(t.Context())
		canceled, next := startCall(ctx, b, 10, 1), startCall(t.Context(), b, 5, 1)
		require.Nil(t, next.Load())
		cancel()
		synctest.Wait()
		require.Nil(t, canceled.Load())
		require.NotNil(t, next.Load())
		startTime := time.Now()
		require.Nil(t, b.Acquire(t.Context(), 1, nil, 4*time.Second))
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}

func TestSlowLinkCompletesCallsAtItsRateAndAFastOneGetsTheWholeBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callBytes, capacityBytes, timeout = 1 << 20, 32 << 20, 10 * time.Second
		b, link := NewBudget(capacityBytes), make(chan struct{}, 1)
		var group sync.WaitGroup
		var timelyCount atomic.Int64
		for index := range 8 * 60 { // The link carries 2 of the 8 calls of each second.
			time.Sleep(time.Second / 8)
			group.Go(func() {
				startTime := time.Now()
				if grant := b.Acquire(t.Context(), callBytes, []int{1}, timeout); grant != nil {
					defer grant.Release()
					link <- struct{}{}
					time.Sleep(time.Second/2 + time.Microsecond) // Simultaneous events would run in a random order.
					if <-link; index >= 8*30 && time.Since(startTime) < timeout {
						timelyCount.Add(1)
					}
				}
			})
		}
		group.Wait()
		require.GreaterOrEqual(t, timelyCount.Load(), int64(2*30*9/10))
		for range capacityBytes / callBytes {
			b.Acquire(t.Context(), callBytes, nil, timeout).Release()
		}
		for range capacityBytes / callBytes {
			require.NotNil(t, b.Acquire(t.Context(), callBytes, nil, timeout))
		}
	})
}

// countTimelyCalls starts a call per interval for 2 minutes, and counts those of the second minute that end within their timeout.
// A call occupies a shared link for transferDuration, and then waits for latency. A call that times out has still used the link.
func countTimelyCalls(ctx context.Context, b *Budget, callBytes int64, interval, transferDuration, latency time.Duration) int {
	const timeout = 10 * time.Second
	link := make(chan struct{}, 1)
	var group sync.WaitGroup
	var timelyCount atomic.Int64
	for offset := time.Duration(0); offset < 2*time.Minute; offset += interval {
		group.Go(func() {
			deadline := time.Now().Add(timeout)
			grant := b.Acquire(ctx, callBytes, []int{1}, timeout)
			if grant == nil {
				return
			}
			defer grant.Release()
			select {
			case link <- struct{}{}:
			case <-time.After(time.Until(deadline)):
				return
			}
			group.Go(func() { time.Sleep(transferDuration); <-link })
			if time.Sleep(min(transferDuration+latency, time.Until(deadline))); offset >= time.Minute && time.Now().Before(deadline) {
				timelyCount.Add(1)
			}
		})
		time.Sleep(interval)
	}
	group.Wait()
	return int(timelyCount.Load())
}

func TestLatencyDoesNotLowerTheLimitButASlowLinkDoes(t *testing.T) {
	for _, callBytes := range []int64{256 << 10, 1 << 20, 4 << 20} {
		synctest.Test(t, func(t *testing.T) {
			const offeredBytesPerSecond, slowBytesPerSecond = 8 << 20, 2 << 20
			b, interval := NewBudget(32<<20), time.Duration(callBytes)*time.Second/offeredBytesPerSecond
			transferDuration := time.Duration(callBytes) * time.Second / slowBytesPerSecond
			for range 2 {
				require.Equal(t, int(time.Minute/interval), countTimelyCalls(t.Context(), b, callBytes, interval, 0, 2*time.Second), "callBytes %d", callBytes)
				require.GreaterOrEqual(t, countTimelyCalls(t.Context(), b, callBytes, interval, transferDuration, 0), int(time.Minute/transferDuration)*8/10, "callBytes %d", callBytes)
			}
		})
	}
}
