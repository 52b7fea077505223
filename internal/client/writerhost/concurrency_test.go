package writerhost

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyCallersInSequenceAreLatencyBound(t *testing.T) {
	const latency = 3 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 0))
	drawDuration := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	// measureBoundShare returns the share of the time for which the meter reports callerCount callers as latency-bound.
	measureBoundShare := func(callerCount int, meanPause time.Duration) float64 {
		var startTimes, endTimes []time.Duration
		duration := 20_000 * (latency + meanPause) / time.Duration(callerCount)
		for range callerCount {
			for now := drawDuration(meanPause); now < duration; now += drawDuration(meanPause) {
				startTimes, now = append(startTimes, now), now+latency/2+drawDuration(latency/2)
				endTimes = append(endTimes, now)
			}
		}
		slices.Sort(startTimes)
		slices.Sort(endTimes)
		var meter concurrencyMeter
		boundCount, endedCount := 0, 0
		for index, startTime := range startTimes {
			for ; endTimes[endedCount] <= startTime; endedCount++ {
				meter.recordCallCount(int64(index-endedCount-1), endTimes[endedCount])
			}
			if meter.recordCallCount(int64(index-endedCount+1), startTime); meter.isLatencyBound.Load() {
				boundCount++
			}
		}
		return float64(boundCount) / float64(len(startTimes))
	}
	for _, callerCount := range []int{1, 4, 32} {
		require.Greater(t, measureBoundShare(callerCount, latency/20), 0.9, "%d callers", callerCount)
	}
	for _, callerCount := range []int{4, 32} { // The hop to a coordinator takes about a fifth of a caller's time.
		require.Greater(t, measureBoundShare(callerCount, latency/4), 0.7, "%d remote callers", callerCount)
	}
	for _, callerCount := range []int{1, 100, 1000, 10_000} {
		require.Less(t, measureBoundShare(callerCount, 100*latency), 0.05, "%d callers with long pauses", callerCount)
	}
}
