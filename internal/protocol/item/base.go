package item

import (
	"bytes"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// Base is the folded state of a key (G4), with an undo log that gives its recent states.
// Folding a field operation and reading a field take time independent of the size of the item.
type Base struct {
	item *Item
	ts   hlc.Timestamp // The largest commit timestamp folded, or passed to DiscardHistory.
	// floorTs is the oldest snapshot that the undo log reaches, and floorVersion is ts in it.
	floorTs, floorVersion hlc.Timestamp
	undoLog               []undoRecord // In commit timestamp order.
	// resident, unless it is nil, is the only part in which the states are known to be exact (L4).
	resident *Subset
}

// undoRecord reverts one folded version.
type undoRecord struct {
	commitTs, originTs hlc.Timestamp
	tickets            sequencer.Bounds
	footprint          Footprint
	foldedAt           time.Duration
	item               *Item           // If footprint is whole: the previous item.
	entries            []*record.Entry // Otherwise: the previous entries.
}

// NewBase returns a base without history. A blank base, whose ts is 0, has no state below
// resolvedTs, because its tombstone may have been deleted (G6).
func NewBase(item *Item, ts, resolvedTs hlc.Timestamp) Base {
	if ts == 0 {
		//mutation:G6.tooOld replace Base{floorTs: resolvedTs} => Base{}
		return Base{floorTs: resolvedTs}
	}
	return Base{item: item, ts: ts, floorTs: ts, floorVersion: ts}
}

// GetItem returns the folded state. The caller must not modify it.
func (b *Base) GetItem() *Item { return b.item }

// GetTs returns the largest commit timestamp folded, or 0 for a blank key.
func (b *Base) GetTs() hlc.Timestamp { return b.ts }

// GetFloorTs returns the oldest snapshot that GetStateAt accepts.
func (b *Base) GetFloorTs() hlc.Timestamp { return b.floorTs }

// Fold applies a committed write. Writes that overlap must be folded in commit timestamp order.
func (b *Base) Fold(write *Write, now time.Duration) {
	undo := undoRecord{commitTs: write.CommitTs, originTs: write.OriginTs, tickets: write.Tickets, footprint: write.Footprint, foldedAt: now}
	if undo.footprint.IsWhole() {
		undo.item, b.item = b.item, nil
	}
	for _, name := range write.Footprint.ListNames() {
		undo.entries = append(undo.entries, b.item.GetEntryOrDeletion(name))
	}
	for _, operation := range write.Operations {
		b.item = applyOperation(b.item, operation, write.CommitTs)
	}
	//mutation:G4.largestTs drop 1 of 2
	b.ts = max(b.ts, write.CommitTs)
	index := len(b.undoLog)
	for index > 0 && b.undoLog[index-1].commitTs > write.CommitTs {
		index--
	}
	b.undoLog = slices.Insert(b.undoLog, index, undo)
}

// TrimHistory forgets the states that were replaced at or before cutoff. It reports whether any
// history remains.
func (b *Base) TrimHistory(cutoff time.Duration) bool {
	for len(b.undoLog) > 0 && b.undoLog[0].foldedAt <= cutoff {
		b.floorVersion = max(b.floorVersion, b.undoLog[0].commitTs)
		b.floorTs = max(b.floorTs, b.floorVersion)
		b.undoLog[0] = undoRecord{}
		b.undoLog = b.undoLog[1:]
	}
	if len(b.undoLog) == 0 {
		b.undoLog = nil
	}
	return b.undoLog != nil
}

// DiscardHistory forgets all states below commitTs or GetTs, which becomes the larger of the two. commitTs is that of a
// committed write of the key, which need not be folded.
func (b *Base) DiscardHistory(commitTs hlc.Timestamp) {
	b.ts = max(b.ts, commitTs)
	b.floorTs, b.floorVersion, b.undoLog = max(b.floorTs, b.ts), b.ts, nil
}

// FindOriginTs returns the largest of minTs and the originTs of each folded write that committed at or below
// snapshotTs and overlaps footprint (V1). floorTs stands for the writes that have left the undo log.
func (b *Base) FindOriginTs(snapshotTs hlc.Timestamp, footprint *Footprint, minTs hlc.Timestamp) hlc.Timestamp {
	//mutation:V1.evicted drop 2 of 2
	//mutation:V1.deleted replace floorTs => floorVersion
	originTs := max(minTs, b.floorTs)
	for index := len(b.undoLog) - 1; index >= 0 && b.undoLog[index].commitTs > originTs; index-- {
		if undo := &b.undoLog[index]; undo.commitTs <= snapshotTs && undo.footprint.Overlaps(footprint) {
			//mutation:V1.folded skip
			originTs = max(originTs, undo.originTs)
		}
	}
	return originTs
}

// HasWriteAbove reports whether a folded write has a commitTs above snapshotTs that matches. snapshotTs must be at least GetFloorTs.
func (b *Base) HasWriteAbove(snapshotTs hlc.Timestamp, matches func(commitTs hlc.Timestamp) bool) bool {
	for index := len(b.undoLog) - 1; index >= 0 && b.undoLog[index].commitTs > snapshotTs; index-- {
		if matches(b.undoLog[index].commitTs) {
			return true
		}
	}
	return false
}

// ListWrittenNames returns the sorted names that the writes above startTs and up to endTs have changed. unfolded is as for GetStateAt.
// isKnown is false if one of them replaced the item, or if the undo log does not reach startTs.
func (b *Base) ListWrittenNames(startTs, endTs hlc.Timestamp, unfolded []*Write) (names []string, isKnown bool) {
	isKnown = b.floorTs <= startTs && startTs <= endTs
	addWrite := func(commitTs hlc.Timestamp, footprint *Footprint) {
		if commitTs > startTs && commitTs <= endTs {
			names, isKnown = append(names, footprint.ListNames()...), isKnown && !footprint.IsWhole()
		}
	}
	for index := len(b.undoLog) - 1; isKnown && index >= 0 && b.undoLog[index].commitTs > startTs; index-- {
		addWrite(b.undoLog[index].commitTs, &b.undoLog[index].footprint)
	}
	for _, write := range unfolded {
		addWrite(write.CommitTs, &write.Footprint)
	}
	slices.Sort(names)
	return slices.Compact(names), isKnown
}

// State is the state of a key in one snapshot.
type State struct {
	// Item is nil if the key is absent. It is valid until the next Fold.
	Item *Item
	// Version is the commit timestamp of the newest write in the state, or 0 if the key is absent.
	Version hlc.Timestamp
	// Ts is a timestamp from which the state is known to hold.
	Ts hlc.Timestamp
}

// SatisfiesCondition evaluates condition, whose footprint must be exact in s.
func (s *State) SatisfiesCondition(condition *record.Condition) bool {
	if condition.Kind == record.Condition_RANGE_EQUALS {
		entries := s.Item.iterateRange(nameRange{startAfter: condition.Name, end: condition.EndName})
		//mutation:R6.page true
		return bytes.Equal(record.HashEntries(entries), condition.Value)
	}
	return condition.IsSatisfied(s.Version, s.Item.GetEntry(condition.Name))
}

// GetStateAt returns the state at snapshotTs, which must be at least GetFloorTs. unfolded holds the
// committed writes that are not folded, in commit timestamp order. Only the entries in footprint
// are exact.
func (b *Base) GetStateAt(snapshotTs hlc.Timestamp, unfolded []*Write, footprint *Footprint) State {
	view := itemView{item: b.item, footprint: footprint}
	version := b.floorVersion
	for index := len(b.undoLog) - 1; index >= 0; index-- {
		undo := &b.undoLog[index]
		if undo.commitTs <= snapshotTs {
			version = max(version, undo.commitTs)
			break
		}
		//mutation:R3.history skip
		view.revertWrite(undo)
	}
	//mutation:R3.createdTs false
	if view.item != nil && view.item.createdTs > snapshotTs {
		view.item = nil
	}
	for _, write := range unfolded {
		if write.CommitTs > snapshotTs {
			break
		}
		version = max(version, write.CommitTs)
		view.applyWrite(write)
	}
	//mutation:T2.blank drop 2 of 2
	//mutation:R3.blank drop 2 of 2
	state := State{Item: view.item, Ts: max(version, b.floorTs)}
	if view.item != nil {
		state.Version = version
	}
	return state
}

// itemView derives a state from a shared item. It copies the item only if an entry in footprint changes.
type itemView struct {
	item      *Item
	footprint *Footprint
	isPrivate bool
}

func (v *itemView) makePrivate() {
	if !v.isPrivate && v.item != nil {
		v.item = v.item.cloneItem()
	}
	v.isPrivate = true
}

func (v *itemView) revertWrite(undo *undoRecord) {
	if undo.footprint.IsWhole() {
		v.item, v.isPrivate = undo.item, false
	}
	if !undo.footprint.mask.MayOverlap(v.footprint.mask) {
		return
	}
	for _, entry := range undo.entries {
		if v.item != nil && v.footprint.Contains(entry.Name) {
			v.makePrivate()
			v.item.SetEntry(entry)
		}
	}
}

func (v *itemView) applyWrite(write *Write) {
	for _, operation := range write.Operations {
		switch {
		case isWholeOperation(operation):
			v.item, v.isPrivate = applyOperation(nil, operation, write.CommitTs), true
		case v.footprint.Contains(operation.Name):
			v.makePrivate()
			v.item = applyOperation(v.item, operation, write.CommitTs)
		case v.item == nil:
			v.item, v.isPrivate = createIfWritten(nil, operation, write.CommitTs), true
		}
	}
}
