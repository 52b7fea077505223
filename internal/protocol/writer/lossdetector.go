package writer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// Losses less than minLossInterval apart count as one, since a failed connection or relay loses many requests at once.
	minLossInterval = time.Second
	// The network counts as lossy for lossMemory after a loss that has followed another within twice that time.
	// Hedged requests hide the losses meanwhile, so the time doubles, up to maxLossMemory, if they resume soon after its end.
	lossMemory, maxLossMemory = 30 * time.Second, 8 * time.Minute
)

// LossDetector tells whether the network keeps losing single messages. The zero value is ready for concurrent use
// by Writers with one origin of elapsed time.
type LossDetector struct {
	// OnLossy, unless it is nil, is told for how long the network counts as lossy. It must not block.
	OnLossy func(time.Duration)

	// lastLossAt is zero before the first loss. addedMemory is the excess of the present memory over lossMemory.
	lastLossAt, lossyUntil, addedMemory atomicDuration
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
	d.lastLossAt.setValue(now)
	memory, lossyUntil := lossMemory+d.addedMemory.getValue(), d.lossyUntil.getValue()
	switch {
	case now < lossyUntil:
	case lossyUntil != 0 && now < lossyUntil+lossMemory:
		memory = min(2*memory, maxLossMemory)
	case lastLossAt != 0 && now < lastLossAt+2*lossMemory:
		memory = lossMemory
	default:
		return
	}
	d.addedMemory.setValue(memory - lossMemory)
	if d.lossyUntil.setValue(now + memory); d.OnLossy != nil {
		d.OnLossy(memory)
	}
}
