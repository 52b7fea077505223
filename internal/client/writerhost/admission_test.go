package writerhost

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// modelCluster is a FIFO server in virtual time, behind the admission of one client.
type modelCluster struct {
	admission                *admission
	limit                    concurrencyLimit
	origin                   time.Time
	serviceTime, baseLatency time.Duration
	busyUntil                atomic.Int64

	completedCount, refusedCount, delayedRefusalCount atomic.Int64
	group                                             errgroup.Group
}

func runModel(t *testing.T, callsPerSecond int, baseLatency time.Duration, body func(*testing.T, *modelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &modelCluster{origin: time.Now(), serviceTime: time.Second / time.Duration(callsPerSecond), baseLatency: baseLatency}
		c.limit = concurrencyLimit{callCount: spareCallCount, load: minLoad}
		c.admission = newAdmission(&c.limit, defaultMaxInFlight, clientSheddingDuration, c.getElapsed)
		body(t, c)
		require.NoError(t, c.group.Wait())
		assert.Zero(t, c.limit.permitCount)
	})
}

func (c *modelCluster) getElapsed() time.Duration { return time.Since(c.origin) }

func (c *modelCluster) getQueueDelay() time.Duration {
	return time.Duration(c.busyUntil.Load()) - c.getElapsed()
}

// serveCall waits for the server, and returns the latency.
func (c *modelCluster) serveCall() writer.LatencySample {
	now := c.getElapsed()
	for previous := c.busyUntil.Load(); previous < int64(now) && !c.busyUntil.CompareAndSwap(previous, int64(now)); {
		previous = c.busyUntil.Load()
	}
	latency := time.Duration(c.busyUntil.Add(int64(c.serviceTime))) - now + c.baseLatency
	time.Sleep(latency)
	c.completedCount.Add(1)
	return writer.LatencySample{Latency: latency}
}

func (c *modelCluster) startCall(run func() writer.LatencySample) {
	c.group.Go(func() error {
		now := c.getElapsed()
		permit, err := c.admission.waitForCapacity(context.Background(), now, now, now+defaultTimeout)
		if err == nil {
			sample := run()
			c.admission.updateCapacity(c.getElapsed(), func() { c.limit.releasePermit(permit, sample, c.getElapsed()) })
		} else if c.refusedCount.Add(1); c.getElapsed() > now {
			c.delayedRefusalCount.Add(1)
		}
		return nil
	})
}

func (c *modelCluster) offerLoad(callsPerSecond int, duration time.Duration) {
	for range duration / time.Millisecond {
		for range callsPerSecond / 1000 {
			c.startCall(c.serveCall)
		}
		time.Sleep(time.Millisecond)
	}
}

func TestSustainedOverloadIsRefusedAtOnceAndKeepsTheClusterBusy(t *testing.T) {
	runModel(t, 2000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(4000, 10*time.Second)
		assert.Greater(t, c.completedCount.Load(), int64(19_000))
		assert.Greater(t, c.refusedCount.Load(), int64(15_000))
		assert.Zero(t, c.delayedRefusalCount.Load())
		assert.Less(t, c.getQueueDelay(), 2*clientTargetDelay)

		c.offerLoad(1000, 2*time.Second)
		refusedCount := c.refusedCount.Load()
		for range 3000 {
			c.startCall(c.serveCall)
		}
		c.offerLoad(1000, time.Second/2)
		assert.Equal(t, refusedCount, c.refusedCount.Load(), "shedding has ended")
	})
}

func TestBurstWaitsInTheClientAndIsNotRefused(t *testing.T) {
	runModel(t, 1000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		for range 6000 {
			c.startCall(c.serveCall)
		}
		time.Sleep(3 * time.Second)
		assert.Less(t, c.getQueueDelay(), 4*clientTargetDelay)
		require.NoError(t, c.group.Wait())
		assert.Zero(t, c.refusedCount.Load())
	})
}

func TestDistantClusterIsNotThrottled(t *testing.T) {
	runModel(t, 100_000, 250*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(10_000, 2*time.Second)
		assert.Zero(t, c.refusedCount.Load())
		assert.Greater(t, c.completedCount.Load(), int64(17_000))
	})
}

func TestStalledCallsDoNotThrottleOthers(t *testing.T) {
	runModel(t, 10_000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		for range 5000 {
			c.startCall(func() writer.LatencySample { time.Sleep(defaultTimeout); return writer.LatencySample{} })
		}
		c.offerLoad(2000, time.Second)
		assert.Zero(t, c.refusedCount.Load())
		assert.Greater(t, c.completedCount.Load(), int64(1990))
	})
}

func TestWaitingCallEndsByCancellationTimeoutOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(&concurrencyLimit{}, defaultMaxInFlight, clientSheddingDuration, func() time.Duration { return 0 })
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := a.waitForCapacity(canceled, 0, 0, time.Second)
		require.ErrorIs(t, err, context.Canceled)
		_, err = a.waitForCapacity(t.Context(), 0, 0, time.Second)
		require.ErrorIs(t, err, writer.ErrOverloaded)
		require.Zero(t, a.queue.Len())

		time.AfterFunc(time.Millisecond, a.admitAll)
		_, err = a.waitForCapacity(t.Context(), 0, 0, time.Second)
		require.NoError(t, err)
	})
}
