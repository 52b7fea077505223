package writer

import "time"

// This file holds the early retransmissions of a commit for whose locks other transactions probably wait (Q9), and of
// any request on a lossy network. They are no timeouts: they start no probe, and change neither the route nor the window.

const (
	// hedgeDivisor is the ratio of MinTimeout to the least delay of a hedged request.
	hedgeDivisor  = 16
	maxHedgeBytes = 16 << 10
)

func (r *request) scheduleHedge() {
	w := r.task.writer
	isNeeded := r.task.hasLocks || w.config.LossDetector.isLossy(w.now)
	if r.hedgeAt = Never; isNeeded && r.hedgeCount < w.config.MaxHedgeCount && r.byteCount <= maxHedgeBytes {
		r.hedgeAt = w.now + max(w.config.MinTimeout/hedgeDivisor, 2*r.getMedianLatency())<<r.hedgeCount
		r.task.scheduleTimer(r.hedgeAt)
	}
}

// sendHedge sends nothing once the agent has reported that it has the request.
func (r *request) sendHedge() {
	if r.hedgeAt = Never; r.isLive && !r.isParked && !r.hasFailed && !r.hasWaited && r.timeoutCount == 0 {
		if !r.task.hasLocks && r.mayBeQueued() {
			return
		}
		r.task.writer.countPath("Q9 hedged request sent")
		r.transmitMessage(false)
		r.hedgeCount++
		r.scheduleHedge()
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
