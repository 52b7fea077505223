package writerhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResumedCallYieldsOnlyWhileItsNodeIsBusy(t *testing.T) {
	runModel(t, 1000, time.Millisecond, func(t *testing.T, c *modelCluster) {
		measureYield := func(parkedDuration, remainingTime time.Duration) time.Duration {
			now := c.host.getElapsed()
			c.host.yieldToNewCalls(t.Context(), &waiter{shards: []int{0}}, now-parkedDuration, now+remainingTime)
			return c.host.getElapsed() - now
		}
		require.Zero(t, measureYield(time.Second, time.Minute))

		windowCost := c.node.limit.Load()
		c.node.usedCost.Add(windowCost)
		require.Equal(t, yieldFactor*time.Second, measureYield(time.Second, time.Minute))
		require.Equal(t, 2*time.Second, measureYield(time.Minute, 2*time.Second))

		time.AfterFunc(time.Second, func() { c.node.removeCost(windowCost) })
		require.InDelta(t, time.Second+maxYieldInterval/2, measureYield(time.Minute, time.Minute), float64(maxYieldInterval/2))
	})
}
