package item

import (
	"iter"
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// WriteOrder is what the rules of real-time order need of a committed write, folded or not.
type WriteOrder struct {
	CommitTs, OriginTs hlc.Timestamp
	Tickets            *sequencer.Bounds
	Footprint          *Footprint
}

// GetOrder requires that w is committed.
func (w *Write) GetOrder() WriteOrder {
	return WriteOrder{w.CommitTs, w.OriginTs, &w.Tickets, &w.Footprint}
}

// IterateWritesBackward yields the folded writes above GetFloorTs, in descending order of commitTs.
func (b *Base) IterateWritesBackward() iter.Seq[WriteOrder] {
	return func(yield func(WriteOrder) bool) {
		for index := range slices.Backward(b.undoLog) {
			if undo := &b.undoLog[index]; !yield(WriteOrder{undo.commitTs, undo.originTs, &undo.tickets, &undo.footprint}) {
				return
			}
		}
	}
}
