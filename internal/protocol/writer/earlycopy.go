package writer

// This file holds the early retransmissions of a commit for whose locks other transactions probably wait (Q9), and of
// any request on a lossy network. They are no timeouts: they start no probe, and change neither the route nor the window.

const (
	// earlyCopyDivisor is the ratio of MinTimeout to the least delay of an early copy.
	earlyCopyDivisor  = 16
	maxEarlyCopyBytes = 16 << 10
)

func (r *request) scheduleEarlyCopy() {
	w := r.task.writer
	isNeeded := r.task.hasLocks || w.config.LossDetector.isLossy(w.now) && (r.peer.Observer == nil || !r.peer.Observer.IsCongested(w.now))
	if r.earlyCopyAt = Never; isNeeded && r.earlyCopyCount < w.config.MaxEarlyCopies && r.byteCount <= maxEarlyCopyBytes {
		r.earlyCopyAt = w.now + max(w.config.MinTimeout/earlyCopyDivisor, 2*r.peer.latency.median.getValue())<<r.earlyCopyCount
		r.task.scheduleTimer(r.earlyCopyAt)
	}
}

// sendEarlyCopy sends nothing once the agent has reported that it has the request.
func (r *request) sendEarlyCopy() {
	if r.earlyCopyAt = Never; r.isLive && !r.isParked && !r.hasFailed && !r.hasWaited && r.timeoutCount == 0 {
		r.task.writer.countPath("Q9 early copy sent")
		r.task.sendMessage(&r.message, false)
		r.earlyCopyCount++
		r.scheduleEarlyCopy()
	}
}
