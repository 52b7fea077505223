package writerhost

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/throttle"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// modelCluster is a FIFO server in virtual time, behind the admission of one client.
type modelCluster struct {
	host                     *Host
	node                     *node
	serviceTime, baseLatency time.Duration
	busyUntil                atomic.Int64

	mutex sync.Mutex
	meter delay.Meter

	completedCount, refusedCount atomic.Int64
	group                        errgroup.Group
}

// silentRouter has one node, and drops all messages.
type silentRouter struct{}

func (silentRouter) Send(*message.Message, bool) bool               { return true }
func (silentRouter) GetLeader(int) (topology.NodeID, time.Duration) { return 1, 0 }
func (silentRouter) Close() error                                   { return nil }

func runModel(t *testing.T, callsPerSecond int, baseLatency time.Duration, body func(*testing.T, *modelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		host, err := New(Cluster{ShardCount: 1, Connect: func(router.Receiver) (router.Router, error) { return silentRouter{}, nil }}, Options{})
		require.NoError(t, err)
		defer host.Close()
		time.Sleep(time.Minute) // The host's first requests end.
		c := &modelCluster{host: host, serviceTime: time.Second / time.Duration(callsPerSecond), baseLatency: baseLatency}
		c.node, _ = host.findNode(0)
		body(t, c)
		require.NoError(t, c.group.Wait())
		assert.Zero(t, c.node.usedCost.Load())
		assert.Zero(t, host.gate.usedCost.Load())
	})
}

func (c *modelCluster) getElapsed() time.Duration { return c.host.getElapsed() }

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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A node sees about half of the waits of a request.
	c.meter.AddSample((latency-c.baseLatency)/2, c.getElapsed())
	return writer.LatencySample{Latency: latency, Queueing: c.meter.GetDelay(c.getElapsed())}
}

func (c *modelCluster) startCall() {
	c.group.Go(func() error {
		now := c.getElapsed()
		reserved, err := c.host.reserveCapacity(context.Background(), &admissionState{arrivedAt: now}, nil, []int{0}, now, now+defaultTimeout)
		if errors.Is(err, errShed) {
			c.refusedCount.Add(1)
			return nil
		} else if err == nil {
			c.node.ObserveReply(c.serveCall(), c.getElapsed())
			releaseRoom(reserved)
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
		assert.Less(t, c.getQueueDelay(), 125*time.Millisecond)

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
		assert.Less(t, c.getQueueDelay(), 200*time.Millisecond)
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
		assert.Less(t, c.getQueueDelay(), 100*time.Millisecond)
	})
}

func TestStallCausesNoRefusalAndLeavesNoBacklog(t *testing.T) {
	runModel(t, 8000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(4000, time.Second)
		c.busyUntil.Add(int64(time.Second))
		c.offerLoad(4000, 2100*time.Millisecond)
		assert.Zero(t, c.refusedCount.Load())
		assert.Negative(t, c.node.estimateWait(1))
		assert.Negative(t, c.host.gate.estimateWait(1))
	})
}

func TestWaitingCallEndsByCancellationTimeoutOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &gate{}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		err := a.waitForRoom(canceled, requestCost, time.Second, 0)
		require.ErrorIs(t, err, context.Canceled)
		err = a.waitForRoom(t.Context(), requestCost, time.Second, 0)
		require.ErrorIs(t, err, writer.ErrOverloaded)
		require.Zero(t, a.queue.Len())

		time.AfterFunc(time.Millisecond, a.admitAll)
		err = a.waitForRoom(t.Context(), requestCost, time.Second, 0)
		require.NoError(t, err)
	})
}

// The node answers far fewer requests than estimateWait assumes.
func TestOverloadOfASlowNodeIsRefusedAtOnceAfterAQueueTimeout(t *testing.T) {
	runModel(t, 8, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		var lateTimeoutCount atomic.Int64
		for index := range 400 {
			time.Sleep(time.Second / 16)
			c.group.Go(func() error {
				now := c.getElapsed()
				reserved, err := c.host.reserveCapacity(context.Background(), &admissionState{arrivedAt: now}, nil, []int{0}, now, now+2*time.Second)
				if err == nil {
					c.serveCall()
					c.node.ObserveReply(writer.LatencySample{Queueing: sparseTarget + 30*time.Millisecond}, c.getElapsed())
					releaseRoom(reserved)
				} else if index >= 200 && errors.Is(err, errQueueTimeout) {
					lateTimeoutCount.Add(1)
				}
				return nil
			})
		}
		require.NoError(t, c.group.Wait())
		assert.Zero(t, lateTimeoutCount.Load())
	})
}

// With one call ahead, estimateWait is far below sheddingWait.
func TestSheddingRefusesACallBehindOneThatHasWaitedTooLong(t *testing.T) {
	runModel(t, 1, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.node.ObserveReply(writer.LatencySample{IsRefused: true}, c.getElapsed())
		for range minLimit/requestCost + 2 {
			c.startCall()
			time.Sleep(2 * sheddingWait)
		}
		assert.Zero(t, c.refusedCount.Load())
		c.host.shedder.extendShedding(defaultTimeout, c.getElapsed())
		c.startCall()
		synctest.Wait()
		assert.EqualValues(t, 2, c.refusedCount.Load(), "the new call, and the one that has waited longest")
	})
}

func TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes(t *testing.T) {
	runModel(t, 1000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		const shortTimeout = 100 * time.Millisecond
		var shortRefusalCount atomic.Int64
		for index := range 500 {
			time.Sleep(10 * time.Millisecond)
			now := c.getElapsed()
			c.node.throttle.ObserveReport(throttle.Report(index%256<<8|16), now) // A delay of 100 ms.
			for _, timeout := range []time.Duration{shortTimeout, defaultTimeout} {
				c.group.Go(func() error {
					reserved, err := c.host.reserveCapacity(t.Context(), &admissionState{arrivedAt: now}, nil, []int{0}, now, now+timeout)
					if releaseRoom(reserved); err != nil && timeout == shortTimeout {
						shortRefusalCount.Add(1)
						return nil
					}
					return err
				})
			}
		}
		assert.Positive(t, shortRefusalCount.Load())
	})
}

func TestOnlyAGrowingQueueAdmitsItsNewestCall(t *testing.T) {
	const callCount = 2 * minPeakLength
	for idleDuration, expectedIndex := range map[time.Duration]int{0: callCount - 1, growthInterval: 0} {
		synctest.Test(t, func(t *testing.T) {
			g, admittedIndexes := &gate{}, make(chan int, callCount)
			defer g.admitAll()
			for index := range callCount {
				go func() {
					assert.NoError(t, g.waitForRoom(context.Background(), requestCost, time.Hour, 0))
					admittedIndexes <- index
				}()
				time.Sleep(sheddingWait / 10)
			}
			time.Sleep(idleDuration)
			g.removeCost(requestCost)
			require.Equal(t, expectedIndex, <-admittedIndexes)
		})
	}
}

func TestSeverityFollowsTheShareOfRefusedCalls(t *testing.T) {
	var s severity
	now := time.Duration(0)
	for _, test := range []struct {
		refusedPercent int
		expectedFactor float64
	}{{5, 1}, {30, 3}, {90, maxSeverity}, {0, 1}} {
		for index := range 3000 {
			now += time.Millisecond
			s.countCall(index*test.refusedPercent%100 < test.refusedPercent, now)
		}
		require.InDelta(t, test.expectedFactor, s.getFactor(), 0.1, test.refusedPercent)
	}
}

func TestSheddingEndsBetweenPeriodicBursts(t *testing.T) {
	runModel(t, 2000, 2*time.Millisecond, func(t *testing.T, c *modelCluster) {
		c.offerLoad(20_000, time.Second)
		for c.host.gate.usedCost.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
		refusedCount := c.refusedCount.Load()
		require.Positive(t, refusedCount)
		for range 10 { // Each burst takes 0.4 s.
			time.Sleep(700 * time.Millisecond)
			c.offerLoad(20_000, 40*time.Millisecond)
		}
		assert.Equal(t, refusedCount, c.refusedCount.Load())
	})
}
