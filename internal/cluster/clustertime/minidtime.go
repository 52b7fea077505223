package clustertime

import "sync/atomic"

// idTimeDivisor makes the minimum ID time advance at half the rate of real time, so that the cluster time reaches it.
const idTimeDivisor = 2

// MinIDTime is a lower bound of the time in new transaction IDs. Agents raise it if a wrong clock has left idHorizon
// far ahead of the cluster time, and gossip spreads the maximum. It is safe for concurrent use.
type MinIDTime struct {
	// GetElapsedMs returns monotonic time.
	GetElapsedMs func() int64
	// originMs is 0 until the first raise.
	originMs atomic.Int64
}

// RaiseTimeMs raises the bound to timeMs, unless that is 0. It returns the bound in Unix milliseconds, or 0 if there is none.
func (m *MinIDTime) RaiseTimeMs(timeMs int64) int64 {
	for {
		originMs := m.originMs.Load()
		if originMs == 0 && timeMs == 0 {
			return 0
		}
		advanceMs := m.GetElapsedMs() / idTimeDivisor
		if timeMs <= originMs+advanceMs || m.originMs.CompareAndSwap(originMs, timeMs-advanceMs) {
			return max(timeMs, originMs+advanceMs)
		}
	}
}
