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
	origin                   time.Time
	serviceTime, baseLatency time.Duration
	busyUntil                atomic.Int64

	completedCount, refusedCount atomic.Int64
	group                        errgroup.Group
}

func runModel(t *testing.T, callsPerSecond int, baseLatency time.Duration, body func(*testing.T, *modelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &modelCluster{origin: time.Now(), serviceTime: time.Second / time.Duration(callsPerSecond), baseLatency: baseLatency}
		c.admission = newAdmission(&queueTotal{bound: minQueueBound})
		body(t, c)
		require.NoError(t, c.group.Wait())
		assert.Zero(t, c.admission.usedCost.Load())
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
	return writer.LatencySample{Latency: latency, Timeout: defaultTimeout}
}

func (c *modelCluster) startCall() {
	c.group.Go(func() error {
		now := c.getElapsed()
		if c.admission.tryShed(now, now, now+defaultTimeout) {
			c.refusedCount.Add(1)
			return nil
		}
		err := c.admission.waitForRoom(context.Background(), now, now, now+defaultTimeout)
		if err == nil {
			sample := c.serveCall()
			c.admission.ObserveReply(sample, c.getElapsed())
			c.admission.RemoveRequest(0)
		}
		return err
	})
}

func (c *modelCluster) offerLoad(callsPerSecond int, duration time.Duration) {
	for range duration / time.Millisecond {
		for range callsPerSecond / 1000 {
			c.startCall()
		}
		time.Sleep(time.Millisecond)
	}
}

func TestSustainedOverloadIsRefusedAtOnceAndKeepsTheClusterBusy(t *testing.T) {
	runModel(t, 2000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(4000, 10*time.Second)
		assert.Greater(t, c.completedCount.Load(), int64(19_000))
		assert.Greater(t, c.refusedCount.Load(), int64(15_000))
		assert.Less(t, c.getQueueDelay(), sparseTargetDelay*11/10)

		c.offerLoad(1000, 100*time.Millisecond)
		refusedCount := c.refusedCount.Load()
		c.offerLoad(1000, sheddingDuration)
		for range 3000 {
			c.startCall()
		}
		c.offerLoad(1000, time.Second/2)
		assert.Equal(t, refusedCount, c.refusedCount.Load(), "shedding has ended")
	})
}

func TestBurstWaitsInTheClientAndIsNotRefused(t *testing.T) {
	runModel(t, 1000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		for range 6000 {
			c.startCall()
		}
		time.Sleep(3 * time.Second)
		assert.Less(t, c.getQueueDelay(), sparseTargetDelay*3/2)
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

func TestDeepOverloadQueuesNoCallThatWouldTimeOut(t *testing.T) {
	runModel(t, 400, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(4000, 5*time.Second)
		assert.Positive(t, c.refusedCount.Load())
	})
}

func TestDenseOverloadKeepsAShortQueue(t *testing.T) {
	runModel(t, 25_000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(50_000, 2*time.Second)
		assert.Greater(t, c.completedCount.Load(), int64(49_000))
		assert.Less(t, c.getQueueDelay(), 2*denseTargetDelay)
	})
}

func TestStallCausesNoRefusalAndLeavesNoBacklog(t *testing.T) {
	runModel(t, 8000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(4000, time.Second)
		c.busyUntil.Add(int64(time.Second))
		c.offerLoad(4000, 2100*time.Millisecond)
		assert.Zero(t, c.refusedCount.Load())
		assert.True(t, c.admission.isOpen())
	})
}

func TestWaitingCallEndsByCancellationTimeoutOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(&queueTotal{})
		a.usedCost.Store(initialLimit)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		err := a.waitForRoom(canceled, 0, 0, time.Second)
		require.ErrorIs(t, err, context.Canceled)
		err = a.waitForRoom(t.Context(), 0, 0, time.Second)
		require.ErrorIs(t, err, writer.ErrOverloaded)
		require.Zero(t, a.queue.Len())

		time.AfterFunc(time.Millisecond, a.admitAll)
		err = a.waitForRoom(t.Context(), 0, 0, time.Second)
		require.NoError(t, err)
	})
}
