package replication

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// journal/bug-queued-entries-cause-election.md explains the values.
const (
	// MinWindowBytes is the initial and the least size of a SendWindow.
	MinWindowBytes = 256 << 10
	// maxWindowGrowth bounds a window by the bytes of its measurement, since a link can pass a short burst faster.
	maxWindowGrowth = 8
	// minMeasuredBytes exempts a frame without appends from the measurement. Its acknowledgment may wait for the
	// peer's next heartbeat, which would shorten the interval of the following frames.
	minMeasuredBytes = 16 << 10
	// maxWaitingBytes bounds the appends that wait for the window. Further ones are dropped.
	maxWaitingBytes = 64 << 20
)

// SendWindow limits the unacknowledged appends of all shards to one peer to what the link delivers within a target
// delay. The others wait here in order, so heartbeats and responses pass them. The zero value is ready for use.
type SendWindow struct {
	// measuredBytes is the size of the window, unless it is below MinWindowBytes.
	measuredBytes int
	// admitted counts the bytes that have been put into frames, and acknowledged those that the peer has received.
	admitted, acknowledged byteCounts
	// frames holds the unacknowledged frames with appends or minMeasuredBytes, the oldest first.
	frames       []sentFrame
	waiting      []waitingAppend
	waitingBytes int
	// deliveryTime is that of the last acknowledgment, or of the first frame after the link was idle.
	deliveryTime time.Time
	// progressTime is when an append last left waiting, or entered it as the first.
	progressTime time.Time
}

// byteCounts has totals since the start of the window. payload includes appends, snapshots and fragments.
type byteCounts struct{ payload, appends int }

type sentFrame struct {
	number uint64
	// From startTime until the acknowledgment of the frame, the link delivers inflightBytes.
	startTime, sendTime time.Time
	// end is SendWindow.admitted after the frame, and inflightBytes the unacknowledged payload then.
	end           byteCounts
	inflightBytes int
}

type waitingAppend struct {
	message   *storagepb.RaftMessage
	sizeBytes int
}

// GetSize returns the limit on the bytes of unacknowledged appends. One larger append may be in flight alone.
func (w *SendWindow) GetSize() int { return max(w.measuredBytes, MinWindowBytes) }

// IsBusy reports whether appends wait, or whether the unacknowledged payload would fill the least window.
func (w *SendWindow) IsBusy() bool {
	return len(w.waiting) > 0 || w.admitted.payload-w.acknowledged.payload >= MinWindowBytes
}

func (w *SendWindow) tryAdmit(sizeBytes int) bool {
	inflightBytes := w.admitted.appends - w.acknowledged.appends
	//mutation:sendWindow.limit false
	if inflightBytes > 0 && inflightBytes+sizeBytes > w.GetSize() {
		return false
	}
	w.admitted.appends += sizeBytes
	return true
}

// OfferAppend reports whether message may be sent now. Otherwise it waits for TakeAppend, or is dropped.
func (w *SendWindow) OfferAppend(message *storagepb.RaftMessage, sizeBytes int) (isAdmitted bool) {
	if len(w.waiting) == 0 {
		if isAdmitted = w.tryAdmit(sizeBytes); isAdmitted {
			return true
		}
		w.progressTime = time.Now()
	}
	if w.waitingBytes < maxWaitingBytes {
		w.waiting, w.waitingBytes = append(w.waiting, waitingAppend{message, sizeBytes}), w.waitingBytes+sizeBytes
	}
	return false
}

// TakeAppend returns the oldest waiting append if it may be sent now, and otherwise nil.
func (w *SendWindow) TakeAppend() (message *storagepb.RaftMessage, sizeBytes int) {
	if len(w.waiting) == 0 {
		return nil, 0
	}
	first := w.waiting[0]
	if isAdmitted := w.tryAdmit(first.sizeBytes); !isAdmitted {
		return nil, 0
	}
	w.waiting[0] = waitingAppend{}
	w.waiting, w.waitingBytes, w.progressTime = w.waiting[1:], w.waitingBytes-first.sizeBytes, time.Now()
	return first.message, first.sizeBytes
}

// ExpireAppends drops the waiting appends if none has been sent for timeout.
func (w *SendWindow) ExpireAppends(timeout time.Duration) {
	if len(w.waiting) > 0 && time.Since(w.progressTime) >= timeout {
		w.waiting, w.waitingBytes = nil, 0
	}
}

// RecordFrame follows the departure of a frame, which has all appends that were admitted since the previous one.
func (w *SendWindow) RecordFrame(number uint64, payloadBytes int) {
	recorded := w.acknowledged
	if len(w.frames) > 0 {
		recorded = w.frames[len(w.frames)-1].end
	}
	if payloadBytes < minMeasuredBytes && recorded.appends == w.admitted.appends {
		return
	}
	now := time.Now()
	if w.admitted.payload += payloadBytes; len(w.frames) == 0 {
		w.deliveryTime = now
	}
	// A silent peer must not make the list grow. Its next acknowledgment probably covers all frames.
	const maxFrameCount = 1024
	w.frames = append(w.frames[:min(len(w.frames), maxFrameCount)], sentFrame{
		number: number, startTime: w.deliveryTime, sendTime: now,
		end: w.admitted, inflightBytes: w.admitted.payload - w.acknowledged.payload,
	})
}

// AcknowledgeFrames records that the frames through number have arrived or are lost. The window grows to
// the bytes that the link has delivered per targetDelay. It shrinks to them only if the last frame took longer.
func (w *SendWindow) AcknowledgeFrames(number uint64, targetDelay time.Duration) {
	count := 0
	for count < len(w.frames) && w.frames[count].number <= number {
		count++
	}
	if count == 0 {
		return
	}
	last := w.frames[count-1]
	w.frames, w.acknowledged, w.deliveryTime = slices.Delete(w.frames, 0, count), last.end, time.Now()
	duration := max(w.deliveryTime.Sub(last.startTime), targetDelay/maxWindowGrowth, 1)
	sampleBytes := int(float64(last.inflightBytes) * float64(targetDelay) / float64(duration))
	if w.deliveryTime.Sub(last.sendTime) > targetDelay || sampleBytes > w.measuredBytes {
		w.measuredBytes = sampleBytes
	}
}
