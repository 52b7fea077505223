package linkquality

import "slices"

// Durations are in ticks, of 50 ms by default. journal/link-quality.md has the measurements.
const (
	// stallTicks is the excess over the shortest round trip that counts as a stall. It is half of TCP's least
	// retransmission timeout.
	stallTicks = 2
	// minStallIntervalTicks separates two stalls, because several frames can echo one late timestamp.
	minStallIntervalTicks = 7
	// A stall is recent for recentTicks, and is remembered for historyTicks.
	recentTicks  = 200
	historyTicks = 6 * recentTicks
	// A link becomes unstable at minStallCount recent stalls plus onsetRatio times the rate of the best other link.
	// It stays so while it has more than releaseRatio times that rate.
	minStallCount            = 2
	onsetRatio, releaseRatio = 4, 2
)

// stallHistory holds the ticks of a link's stalls within historyTicks, the oldest first.
type stallHistory []uint64

func (h *stallHistory) addStall(tick uint64) (isAdded bool) {
	if isAdded = len(*h) == 0 || tick >= (*h)[len(*h)-1]+minStallIntervalTicks; isAdded {
		*h = append(*h, tick)
	}
	return isAdded
}

func (h *stallHistory) removeOldStalls(tick uint64) {
	*h = (*h)[len(*h)-h.countStalls(tick, historyTicks):]
}

func (h *stallHistory) countStalls(tick, windowTicks uint64) int {
	index, _ := slices.BinarySearch(*h, tick+1-min(windowTicks, tick+1))
	return len(*h) - index
}

// getRate returns the stalls per recentTicks. It is at least the mean of the history, so that one of several equally
// lossy links is not taken for a good one after a short interval without stalls.
func (h *stallHistory) getRate(tick uint64) float64 {
	return max(float64(h.countStalls(tick, recentTicks)), float64(len(*h))*recentTicks/historyTicks)
}
