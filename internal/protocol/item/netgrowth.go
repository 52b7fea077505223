package item

import "jubilee.example/jubilee/internal/protocol/hlc"

// growthCredit is the part of the gross growth of a write that it cannot add to one particular item (C4).
type growthCredit struct{ sizeBytes, entryCount int }

// UseNetGrowth makes Totals count only what w adds to base. w must have no put or delete. The result
// is valid while no other write overlaps w.
func (w *Write) UseNetGrowth(base *Item) {
	part := New(nil)
	for _, name := range w.Footprint.ListNames() {
		part.SetEntry(base.GetEntryOrDeletion(name))
	}
	initialBytes, initialCount := part.SumEntryBytes(), part.CountEntries()
	for _, operation := range w.Operations {
		part = applyOperation(part, operation, hlc.Infinity)
	}
	//mutation:C4.netBytes drop 1 of 2
	w.credit.sizeBytes = w.growthBytes - max(0, part.SumEntryBytes()-initialBytes)
	//mutation:C4.netEntries drop 1 of 2
	w.credit.entryCount = len(w.Operations) - max(0, part.CountEntries()-initialCount)
}

// UseGrossGrowth undoes UseNetGrowth.
func (w *Write) UseGrossGrowth() { w.credit = growthCredit{} }

// HasNetGrowth reports whether UseNetGrowth has lowered the totals.
func (t *Totals) HasNetGrowth() bool { return t.credit != growthCredit{} }
