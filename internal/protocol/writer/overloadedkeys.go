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

// overloadedSelection admits one call per interval until endsAt, the next at admitsAt.
type overloadedSelection struct {
	selection                  *message.KeyRead
	interval, admitsAt, endsAt time.Duration
	// refusal is the error of the other calls.
	refusal error
}

// overloadIntervalCount is the number of intervals for which one refusal by the agent applies.
const overloadIntervalCount = 16

func newLockQueueError(key string) error {
	return fmt.Errorf("%w: too many transactions wait for a lock on key %q", ErrOverloaded, key)
}

func (w *Writer) recordOverload(read *message.ReadRequest, failure *message.Failure) {
	interval := min(time.Duration(failure.RetryAfterUs)*time.Microsecond, w.config.MaxTimeout)
	endsAt := w.now + min(overloadIntervalCount*interval, w.config.MaxTimeout)
	for _, selection := range read.Keys {
		if selection.Key == failure.Key && interval > 0 {
			w.config.OverloadTable.getEntry(selection.Key).Store(&overloadedSelection{selection, interval, w.now + interval, endsAt, newLockQueueError(failure.Key)})
		}
	}
}

// findOverload returns nil unless selection is overloaded.
func (w *Writer) findOverload(selection *message.KeyRead) *overloadedSelection {
	if entry := w.config.OverloadTable.getEntry(selection.Key).Load(); entry != nil && w.now < entry.endsAt && isSameSelection(entry.selection, selection) {
		return entry
	}
	return nil
}

// checkOverload returns an error if r is the first read of a call, and would probably join a full lock queue.
func (r *Read) checkOverload() error {
	w, isNewCall := r.writer, r.transaction == nil || r.transaction.startTimeUs == 0
	if r.reservations == nil || !isNewCall {
		return nil
	}
	var overloads []*overloadedSelection
	for _, index := range r.keyLookups {
		if entry := w.findOverload(r.snapshot.lookups[index].selection); entry != nil && w.now < entry.admitsAt {
			w.countPath("Q6 call refused by the writer")
			return entry.refusal
		} else if entry != nil {
			overloads = append(overloads, entry)
		}
	}
	for _, entry := range overloads {
		next := *entry
		next.admitsAt = w.now + entry.interval
		w.config.OverloadTable.getEntry(entry.selection.Key).CompareAndSwap(entry, &next)
	}
	return nil
}
