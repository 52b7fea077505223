package transport

import "sync/atomic"

const (
	// latencyBoundFlag is a bit of the second byte of a keepalive, which 0.4.0 ignores.
	latencyBoundFlag = 1
	// Of demandWindowFrames received frames, minLatencyBoundFrames must come from clients that have announced the flag.
	demandWindowFrames, minLatencyBoundFrames = 64, 48
)

// demandMeter finds out whether most of the work of a node is for callers whose throughput latency bounds. It is safe for
// concurrent use. A count that a concurrent one moves to another window only costs a sample.
type demandMeter struct {
	frameCount, latencyBoundCount atomic.Int64
}

// countFrames reports whether the frames complete a window in which that was so.
func (m *demandMeter) countFrames(frameCount int, isLatencyBound bool) bool {
	if isLatencyBound {
		m.latencyBoundCount.Add(int64(frameCount))
	}
	if m.frameCount.Add(int64(frameCount)) < demandWindowFrames {
		return false
	}
	return m.latencyBoundCount.Swap(0)*demandWindowFrames >= max(m.frameCount.Swap(0), demandWindowFrames)*minLatencyBoundFrames
}
