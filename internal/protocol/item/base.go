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
	undoLog               undoLog
	// resident, unless it is nil, is the only part in which the states are known to be exact (L4).
	resident *Subset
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
	b.item = ApplyOperations(b.item, write.Operations, write.CommitTs)
	//mutation:G4.largestTs drop 1 of 2
	b.ts = max(b.ts, write.CommitTs)
	b.undoLog.insertRecord(&undo)
}

// TrimHistory forgets the states that were replaced at or before cutoff. It reports whether any
// history remains.
func (b *Base) TrimHistory(cutoff time.Duration) bool {
	log := &b.undoLog
	for len(log.records) > 0 && log.records[0].foldedAt <= cutoff {
		b.floorVersion = max(b.floorVersion, log.records[0].commitTs)
		b.floorTs = max(b.floorTs, b.floorVersion)
		log.removeFirstRecord()
	}
	return len(log.records) > 0
}

// DiscardHistory forgets all states below commitTs or GetTs, which becomes the larger of the two. commitTs is that of a
// committed write of the key, which need not be folded.
func (b *Base) DiscardHistory(commitTs hlc.Timestamp) {
	b.ts = max(b.ts, commitTs)
	b.floorTs, b.floorVersion, b.undoLog = max(b.floorTs, b.ts), b.ts, undoLog{}
}

// FindOrigin covers the folded writes that committed at or below snapshotTs (V1). floorTs stands for those that have left the undo log.
func (b *Base) FindOrigin(snapshotTs hlc.Timestamp) (origin Origin) {
	//mutation:V1.folded false
	if count := b.undoLog.countRecordsUpTo(snapshotTs); count > 0 {
		origin = b.undoLog.records[count-1].origin
	}
	//mutation:V1.evicted skip
	//mutation:V1.deleted replace floorTs => floorVersion
	origin.AddWrite(b.floorTs, sequencer.Bounds{})
	return origin
}

// FindOriginTs returns the largest of minTs, GetFloorTs and the originTs of each folded write that overlaps footprint (V1).
func (b *Base) FindOriginTs(footprint *Footprint, minTs hlc.Timestamp) hlc.Timestamp {
	if footprint.IsWhole() {
		return max(minTs, b.FindOrigin(hlc.Infinity).OriginTs)
	}
	//mutation:V4.evicted drop 2 of 2
	originTs := max(minTs, b.floorTs)
	for undo := range b.undoLog.iterateBackward(originTs, hlc.Infinity, footprint) {
		if undo.commitTs <= originTs {
			break
		}
		//mutation:V4.folded skip
		originTs = max(originTs, undo.originTs)
	}
	return originTs
}

// FindKnownTicket returns the least known ticket of issuer (N4) of the folded writes above snapshotTs that put or delete the item,
// or overlap footprint. It returns hlc.Infinity if there are none.
func (b *Base) FindKnownTicket(snapshotTs hlc.Timestamp, footprint *Footprint, issuer uint64) sequencer.Ticket {
	if footprint.IsWhole() {
		return b.undoLog.getKnownTicket(b.undoLog.countRecordsUpTo(snapshotTs), issuer)
	}
	knownTicket := hlc.Infinity
	for undo := range b.undoLog.iterateBackward(snapshotTs, hlc.Infinity, footprint) {
		knownTicket = min(knownTicket, undo.tickets.GetKnownTicket(issuer))
	}
	return knownTicket
}

// FindNextCommitTs returns the least commitTs above snapshotTs, or hlc.Infinity. snapshotTs must be at least GetFloorTs.
func (b *Base) FindNextCommitTs(snapshotTs hlc.Timestamp) hlc.Timestamp {
	if index := b.undoLog.countRecordsUpTo(snapshotTs); index < len(b.undoLog.records) {
		return b.undoLog.records[index].commitTs
	}
	return hlc.Infinity
}

// HasWriteAbove reports whether a folded write has a commitTs above snapshotTs that matches. snapshotTs must be at least GetFloorTs.
func (b *Base) HasWriteAbove(snapshotTs hlc.Timestamp, matches func(commitTs hlc.Timestamp) bool) bool {
	for index := b.undoLog.countRecordsUpTo(snapshotTs); index < len(b.undoLog.records); index++ {
		if matches(b.undoLog.records[index].commitTs) {
			return true
		}
	}
	return false
}

// ListWrittenNames returns the sorted names in footprint that the writes above startTs and up to endTs have changed. unfolded is as for GetStateAt.
// isKnown is false if one of them replaced the item, or if the undo log does not reach startTs.
func (b *Base) ListWrittenNames(startTs, endTs hlc.Timestamp, unfolded []*Write, footprint *Footprint) (names []string, isKnown bool) {
	if startTs < b.floorTs || startTs > endTs || b.undoLog.findNextWholeTs(startTs) <= endTs {
		return nil, false
	}
	for undo := range b.undoLog.iterateBackward(startTs, endTs, footprint) {
		names = append(names, undo.footprint.ListNames()...)
	}
	for _, write := range unfolded {
		if write.CommitTs <= startTs || write.CommitTs > endTs {
			continue
		}
		if write.Footprint.IsWhole() {
			return nil, false
		}
		names = append(names, write.Footprint.ListNames()...)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !footprint.Contains(name) })
	slices.Sort(names)
	return slices.Compact(names), true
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
	if count := b.undoLog.countRecordsUpTo(snapshotTs); count > 0 {
		version = max(version, b.undoLog.records[count-1].commitTs)
	}
	// The record of a put or delete has the previous item, so later records do not matter.
	for undo := range b.undoLog.iterateBackward(snapshotTs, b.undoLog.findNextWholeTs(snapshotTs), footprint) {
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
