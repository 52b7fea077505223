package writer

import (
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// maxOverloadedSelections bounds Writer.overloadedSelections, which is searched linearly.
const maxOverloadedSelections = 16

// overloadedSelection is a selection whose lock queue stays full until endsAt (Q6). The Writer refuses new calls for it,
// because refusals by the agent slow down the commits of the key. journal/lock-queue.md has the measurements.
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
		if selection.Key == failure.Key && endsAt > w.now && !w.isOverloaded(selection) && len(w.overloadedSelections) < maxOverloadedSelections {
			w.overloadedSelections = append(w.overloadedSelections, overloadedSelection{selection, endsAt})
		}
	}
}

func (w *Writer) isOverloaded(selection *message.KeyRead) bool {
	w.overloadedSelections = slices.DeleteFunc(w.overloadedSelections, func(other overloadedSelection) bool { return other.endsAt <= w.now })
	return slices.ContainsFunc(w.overloadedSelections, func(other overloadedSelection) bool { return isSameSelection(other.selection, selection) })
}

// checkOverload returns an error if r is the first read of a call, and would join a full lock queue.
func (r *Read) checkOverload() error {
	isNewCall := r.transaction == nil || r.transaction.startTimeUs == 0
	if len(r.writer.overloadedSelections) == 0 || r.reservations == nil || !isNewCall {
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
