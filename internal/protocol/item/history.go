package item

import (
	"iter"
	"slices"
	"sort"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// This file holds the undo log. The cost of a read must not depend on the number of writes since its timestamp: that number
// grows with the latency of a hot key, which the cost would raise further. journal/hot-key-ceiling.md has the measurements.

// minIndexedRecords is the length from which an undo log indexes its records by name.
const minIndexedRecords = 32

// undoRecord reverts one folded version.
type undoRecord struct {
	commitTs, originTs hlc.Timestamp
	tickets            sequencer.Bounds
	footprint          Footprint
	foldedAt           time.Duration
	item               *Item           // If footprint is whole: the previous item.
	entries            []*record.Entry // Otherwise: the previous entries.
	// origin covers this record and all earlier ones.
	origin Origin
	// knownTicket is the least of this record and all later ones, for tickets.Sequencer.
	knownTicket sequencer.Ticket
}

// undoLog holds its records in the order of their commitTs. The parts of a split version (G4) have the same one.
type undoLog struct {
	records []undoRecord
	// lastWholeTs is the largest commitTs of a put or delete.
	lastWholeTs hlc.Timestamp
	// commitTsByName holds, in ascending order, the commitTs of the records that have a name. It is nil for a short log.
	commitTsByName map[string][]hlc.Timestamp
}

// countRecordsUpTo returns the index of the first record above timestamp.
func (l *undoLog) countRecordsUpTo(timestamp hlc.Timestamp) int {
	if count := len(l.records); count == 0 || l.records[count-1].commitTs <= timestamp {
		return count
	}
	return sort.Search(len(l.records), func(index int) bool { return l.records[index].commitTs > timestamp })
}

// insertRecord requires that added follows each record that it overlaps.
func (l *undoLog) insertRecord(added *undoRecord) {
	index := l.countRecordsUpTo(added.commitTs)
	l.records = slices.Insert(l.records, index, *added)
	l.updateOrigins(index)
	l.updateKnownTickets(index)
	if added.footprint.IsWhole() {
		l.lastWholeTs = added.commitTs
	}
	if l.commitTsByName != nil {
		l.indexRecord(added)
	} else if len(l.records) >= minIndexedRecords {
		l.commitTsByName = map[string][]hlc.Timestamp{}
		for index := range l.records {
			l.indexRecord(&l.records[index])
		}
	}
}

func (l *undoLog) indexRecord(undo *undoRecord) {
	for _, name := range undo.footprint.ListNames() {
		l.commitTsByName[name] = append(l.commitTsByName[name], undo.commitTs)
	}
}

func (l *undoLog) updateOrigins(addedIndex int) {
	var origin Origin
	if addedIndex > 0 {
		origin = l.records[addedIndex-1].origin
	}
	for index := addedIndex; index < len(l.records); index++ {
		undo := &l.records[index]
		//mutation:V1.laterRecords true 2 of 2
		if origin.AddWrite(undo.originTs, undo.tickets); index > addedIndex && undo.origin == origin {
			return
		}
		undo.origin = origin
	}
}

func (l *undoLog) updateKnownTickets(addedIndex int) {
	for index := addedIndex; index >= 0; index-- {
		undo := &l.records[index]
		knownTicket := min(undo.tickets.KnownTicket, l.getKnownTicket(index+1, undo.tickets.Sequencer))
		//mutation:N5.earlierRecords true 2 of 2
		if index < addedIndex && undo.knownTicket == knownTicket {
			return
		}
		undo.knownTicket = knownTicket
	}
}

// getKnownTicket returns the least known ticket of the records from index on, or hlc.Infinity if there are none.
func (l *undoLog) getKnownTicket(index int, issuer uint64) sequencer.Ticket {
	if index == len(l.records) {
		return hlc.Infinity
	}
	undo := &l.records[index]
	return sequencer.Bounds{Sequencer: undo.tickets.Sequencer, KnownTicket: undo.knownTicket}.GetKnownTicket(issuer)
}

func (l *undoLog) removeFirstRecord() {
	for _, name := range l.records[0].footprint.ListNames() {
		if timestamps := l.commitTsByName[name]; len(timestamps) > 1 {
			l.commitTsByName[name] = timestamps[1:]
		} else {
			delete(l.commitTsByName, name)
		}
	}
	l.records[0] = undoRecord{}
	if l.records = l.records[1:]; len(l.records) == 0 {
		*l = undoLog{}
	}
}

// iterateBackward yields the records above startTs and up to endTs that put or delete the item, or overlap footprint.
func (l *undoLog) iterateBackward(startTs, endTs hlc.Timestamp, footprint *Footprint) iter.Seq[*undoRecord] {
	return func(yield func(*undoRecord) bool) {
		start, end := l.countRecordsUpTo(startTs), l.countRecordsUpTo(endTs)
		//mutation:R3.indexOmitsWhole true 3 of 4
		if end-start >= minIndexedRecords && footprint.HasOnlyNames() && l.lastWholeTs <= startTs && len(footprint.names) < end-start {
			for _, commitTs := range slices.Backward(l.listCommitTimestamps(startTs, endTs, footprint.names)) {
				//mutation:G4.splitRecords replace l.countRecordsUpTo(commitTs-1) => l.countRecordsUpTo(commitTs)-1
				if !visitBackward(l.records[l.countRecordsUpTo(commitTs-1):l.countRecordsUpTo(commitTs)], footprint, yield) {
					return
				}
			}
			return
		}
		visitBackward(l.records[min(start, end):end], footprint, yield)
	}
}

// visitBackward calls visit for the records that put or delete the item, or overlap footprint. It returns false once visit has.
func visitBackward(records []undoRecord, footprint *Footprint, visit func(*undoRecord) bool) bool {
	for index := len(records) - 1; index >= 0; index-- {
		//mutation:N5.emptySelection false 1 of 3
		if undo := &records[index]; (undo.footprint.IsWhole() || undo.footprint.Overlaps(footprint)) && !visit(undo) {
			return false
		}
	}
	return true
}

// listCommitTimestamps returns those above startTs and up to endTs of the records that have one of names, in ascending order.
func (l *undoLog) listCommitTimestamps(startTs, endTs hlc.Timestamp, names []string) (selected []hlc.Timestamp) {
	for _, name := range names {
		timestamps := l.commitTsByName[name]
		countUpTo := func(limit hlc.Timestamp) int {
			return sort.Search(len(timestamps), func(index int) bool { return timestamps[index] > limit })
		}
		if len(names) == 1 {
			return timestamps[countUpTo(startTs):countUpTo(endTs)]
		}
		selected = append(selected, timestamps[countUpTo(startTs):countUpTo(endTs)]...)
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}

// findNextWholeTs returns the commitTs of the first put or delete above timestamp, or hlc.Infinity.
func (l *undoLog) findNextWholeTs(timestamp hlc.Timestamp) hlc.Timestamp {
	for index := l.countRecordsUpTo(timestamp); index < len(l.records) && timestamp < l.lastWholeTs; index++ {
		if l.records[index].footprint.IsWhole() {
			return l.records[index].commitTs
		}
	}
	return hlc.Infinity
}
