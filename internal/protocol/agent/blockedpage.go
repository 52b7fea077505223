package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// selectIrrelevantVersions returns a predicate for the undecided versions that cannot change a page or the metadata (R1): they
// write other names, and commit below the item's version unless read ignores that. It may return nil if there is none.
func (r *readRequest) selectIrrelevantVersions(k *keyState, read *message.KeyRead) func(*version) bool {
	isPage := read.Selection == message.KeyRead_RANGE
	if !isPage && read.Selection != message.KeyRead_METADATA { // Other reads must not allocate the closure below.
		return nil
	}
	hasTimedOut := func(v *version) bool { return v.commitsBelow(r.refreshTs) }
	if !slices.ContainsFunc(k.undecided, hasTimedOut) || !k.isCertainToExist(r.refreshTs) {
		return nil
	}
	state := k.getStateAt(r.refreshTs, &wholeFootprint)
	var selected item.Footprint
	if isPage {
		page := getPage(read)
		page.Limit += k.countDeletableEntries(state.Item)
		_, end := state.Item.ListPage(page)
		selected = page.GetFootprint(end)
	}
	if read.IgnoresVersion {
		//mutation:R1.namesWithoutVersion true 2 of 2
		return func(v *version) bool { return hasTimedOut(v) && !selected.Overlaps(&v.Footprint) }
	}
	//mutation:R1.pageVersion true 1 of 2
	//mutation:R1.pageNames replace v.Footprint.Overlaps(&selected) => selected.IsWhole()
	return func(v *version) bool { return v.commitsBelow(state.Version) && !v.Footprint.Overlaps(&selected) }
}

// countDeletableEntries bounds the entries of state that the undecided versions of k may delete. Each can extend a page.
func (k *keyState) countDeletableEntries(state *item.Item) (entryCount int) {
	for _, v := range k.undecided {
		for _, operation := range v.Operations {
			if operation.Kind != record.Operation_SET_FIELD && state.GetEntry(operation.Name) != nil {
				entryCount++
			}
		}
	}
	return entryCount
}
