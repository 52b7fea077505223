package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockAddsElapsedTimeToObservedTimestamps(t *testing.T) {
	clock := NewClock(time.Hour)
	clock.Observe(500)
	clock.Observe(7)
	for step := range time.Duration(4) { // Remainders below one microsecond add up.
		clock.Advance(time.Hour + (step+1)*750*time.Nanosecond)
	}
	require.Equal(t, 500+ConvertDuration(3*time.Microsecond), clock.Read())
}

func TestTickForShardIsUniqueAndIncreasing(t *testing.T) {
	isIssued := map[Timestamp]bool{}
	for _, shard := range []int{0, 1, MaxShardCount - 1} {
		clock := NewClock(0)
		for range 3 {
			previous := clock.Tick()
			timestamp := clock.TickForShard(shard)
			require.Greater(t, timestamp, previous)
			require.False(t, isIssued[timestamp])
			isIssued[timestamp] = true
		}
	}
}
