package writer

import (
	"fmt"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// OverloadTable holds the selections whose lock queues are full (Q6). A Writer refuses new calls for them, because refusals
// by the agent slow down the commits of the key. A hash collision only lets calls through. journal/lock-queue.md has the measurements.
type OverloadTable [251]atomic.Pointer[overloadedSelection]

func (t *OverloadTable) getEntry(key string) *atomic.Pointer[overloadedSelection] {
	return &t[record.GetKeyShard(key, len(t))]
}

type overloadedSelection struct {
	selection *message.KeyRead
	endsAt    time.Duration
}

func newLockQueueError(key string) error {
	return fmt.Errorf("%w: too many transactions wait for a lock on key %q", ErrOverloaded, key)
}

func (w *Writer) recordOverload(read *message.ReadRequest, failure *message.Failure) {
	endsAt := w.now + min(time.Duration(failure.RetryAfterUs)*time.Microsecond, w.config.MaxTimeout)
	for _, selection := range read.Keys {
		if selection.Key == failure.Key && endsAt > w.now {
			w.config.OverloadTable.getEntry(selection.Key).Store(&overloadedSelection{selection, endsAt})
		}
	}
}

func (w *Writer) isOverloaded(selection *message.KeyRead) bool {
	entry := w.config.OverloadTable.getEntry(selection.Key).Load()
	return entry != nil && w.now < entry.endsAt && isSameSelection(entry.selection, selection)
}

// checkOverload returns an error if r is the first read of a call, and would join a full lock queue.
func (r *Read) checkOverload() error {
	isNewCall := r.transaction == nil || r.transaction.startTimeUs == 0
	if r.reservations == nil || !isNewCall {
		return nil
	}
	for _, index := range r.keySlots {
		if selection := r.snapshot.slots[index].selection; r.writer.isOverloaded(selection) {
			r.writer.countPath("Q6 call refused by the writer")
			return newLockQueueError(selection.Key)
		}
	}
	return nil
}
