package storage

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *cluster) countLeaders(id NodeID) int {
	return len(slices.DeleteFunc(c.getStatus(id).Shards, func(s ShardStatus) bool { return !s.IsReadyLeader }))
}

func TestDepartingNodeAnnouncesAndSpreadsItsHandovers(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		var announcementCount atomic.Int32
		c := startBusyCluster(t, 6, func(config *Config) { config.OnHandoverPlanned = func(int) { announcementCount.Add(1) } })
		announcementCount.Store(0)
		startTime := time.Now()
		require.True(t, c.getNode(3).HandOverLeaders(t.Context()))
		require.GreaterOrEqual(t, time.Since(startTime), noticeTicks*testTick)
		require.True(t, c.getNode(3).IsSlow())
		advanceClock(t, quietPeriod)
		require.Equal(t, []int{3, 3, 0, 2}, []int{c.countLeaders(1), c.countLeaders(2), c.countLeaders(3), int(announcementCount.Load())})
	})
}

func TestDepartureOfAnIdleNodeTakesNoTime(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.waitUntilBalanced()
		startTime := time.Now()
		require.False(t, c.getNode(3).HandOverLeaders(t.Context()))
		require.Less(t, time.Since(startTime), testTick)
	})
}

func TestDepartureOfAllNodesEnds(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startBusyCluster(t, 6, func(config *Config) { config.OnHandoverPlanned = func(int) {} })
		startTime, results := time.Now(), make(chan bool)
		for _, id := range testNodeIDs {
			go func() { results <- c.getNode(id).HandOverLeaders(t.Context()) }()
		}
		for range testNodeIDs {
			require.True(t, <-results)
		}
		require.Less(t, time.Since(startTime), (noticeTicks+handoverTicks)*testTick)
	})
}
