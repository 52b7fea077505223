package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlyCopiesFollowTheLatency(t *testing.T) {
	var timer RoundTimer
	now := time.Now()
	countHedges := func(duration time.Duration) (hedgeCount int) {
		timer.SetOldestRound(now, now)
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(time.Millisecond) {
			if timer.TakeDueHedge(now) {
				hedgeCount++
			}
		}
		return hedgeCount
	}
	require.Zero(t, countHedges(time.Millisecond))
	require.Equal(t, maxHedgeCount, countHedges(10*time.Second))
	require.Positive(t, countHedges(5*time.Millisecond), "one stall must not delay the next copies")
	for range 40 {
		countHedges(100 * time.Millisecond)
	}
	require.Zero(t, countHedges(150*time.Millisecond))
}
