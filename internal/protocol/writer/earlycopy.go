package writer

import "time"

// This file holds the early retransmissions of a commit for whose locks other transactions probably wait (Q9), and of
// any request on a lossy network. They are no timeouts: they start no probe, and change neither the route nor the window.

const (
	// earlyCopyDivisor is the ratio of MinTimeout to the least delay of an early copy.
	earlyCopyDivisor  = 16
	maxEarlyCopyBytes = 16 << 10
)

func (r *request) scheduleEarlyCopy() {
	w := r.task.writer
	isNeeded := r.task.hasLocks || w.config.LossDetector.isLossy(w.now)
	if r.earlyCopyAt = Never; isNeeded && r.earlyCopyCount < w.config.MaxEarlyCopies && r.byteCount <= maxEarlyCopyBytes {
		r.earlyCopyAt = w.now + max(w.config.MinTimeout/earlyCopyDivisor, 2*r.getMedianLatency())<<r.earlyCopyCount
		r.task.scheduleTimer(r.earlyCopyAt)
	}
}

// sendEarlyCopy sends nothing once the agent has reported that it has the request.
func (r *request) sendEarlyCopy() {
	if r.earlyCopyAt = Never; r.isLive && !r.isParked && !r.hasFailed && !r.hasWaited && r.timeoutCount == 0 {
		if !r.task.hasLocks && r.mayBeQueued() {
			return
		}
		r.task.writer.countPath("Q9 early copy sent")
		r.task.sendMessage(&r.message, false)
		r.earlyCopyCount++
		r.scheduleEarlyCopy()
	}
}

// getMedianLatency is lower for a read, which waits for no log write.
func (r *request) getMedianLatency() time.Duration {
	median := r.peer.latency.median.getValue()
	if readMedian := r.peer.readMedian.getValue(); !r.isWrite && readMedian > 0 {
		return min(median, readMedian)
	}
	return median
}

// mayBeQueued reports whether the node of r is congested, and has answered no request that was sent well after r.
func (r *request) mayBeQueued() bool {
	isOvertaken := r.peer.answeredSentAt.getValue() > r.lastSentAt+r.getMedianLatency()/2
	return !isOvertaken && r.peer.Observer != nil && r.peer.Observer.IsCongested(r.task.writer.now)
}
