package writer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// Losses less than minLossInterval apart count as one, since a failed connection or relay loses many requests at once.
	minLossInterval = time.Second
	// The network counts as lossy for lossMemory after a loss that has followed another within twice that time.
	lossMemory = 30 * time.Second
)

// LossDetector tells whether the network keeps losing single messages. The zero value is ready for concurrent use
// by Writers with one origin of elapsed time.
type LossDetector struct {
	// lastLossAt is zero before the first loss.
	lastLossAt, lossyUntil atomicDuration
}

func (d *LossDetector) isLossy(now time.Duration) bool { return now < d.lossyUntil.getValue() }

// observeResult looks for proof that an earlier copy of r or its reply was lost, and not merely slow: the node had
// answered a later request by the timeout, and has had r for less time than since its retransmission.
func (d *LossDetector) observeResult(r *request, reply *message.Message, now time.Duration) {
	lastLossAt := d.lastLossAt.getValue()
	isLost := r.wasOvertaken && !r.hasWaited && time.Duration(reply.ServiceTimeMs)*time.Millisecond <= now-r.lastSentAt
	if !isLost || lastLossAt != 0 && now < lastLossAt+minLossInterval {
		return
	}
	if d.lastLossAt.setValue(now); lastLossAt != 0 && now < lastLossAt+2*lossMemory {
		d.lossyUntil.setValue(now + lossMemory)
	}
}
