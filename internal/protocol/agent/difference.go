package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// maxDifferenceEntries deletions add at most half of MaxItemBytes to a reply.
const maxDifferenceEntries = record.MaxItemBytes / 2 / record.MaxNameBytes

// selectDifference selects the entries of state, which holds at snapshotTs, that the reader's copy may lack (V2). It reports whether it could.
func (k *keyState) selectDifference(selected *message.KeyState, state item.State, read *message.KeyRead, footprint *item.Footprint, snapshotTs hlc.Timestamp) bool {
	if read.KnownTs == 0 || read.IsDescending {
		return false
	}
	names, isKnown := k.base.ListWrittenNames(read.KnownTs, snapshotTs, appendWrites(nil, k.committed), footprint)
	var nextName string
	if read.Selection == message.KeyRead_RANGE {
		names, nextName = listPageDifference(state.Item, read, names)
	}
	if !isKnown || len(names) > min(state.Item.CountEntries(), maxDifferenceEntries) {
		return false
	}
	selected.Exists, selected.Version, selected.IsDifference = state.Item != nil, state.Version, true
	selected.HasMore, selected.NextName = nextName != "", nextName
	for _, name := range names {
		selected.Entries = append(selected.Entries, state.Item.GetEntryOrDeletion(name))
	}
	return true
}

// listPageDifference returns those of writtenNames that are in the range of the page, and the name after the page. It adds
// one of the page's last names for each deletion, which may have moved an unwritten entry into the page.
func listPageDifference(state *item.Item, read *message.KeyRead, writtenNames []string) (names []string, nextName string) {
	entries, nextName := state.ListRange(read.StartAfter, int(read.Limit))
	for _, name := range writtenNames {
		if name <= read.StartAfter || nextName != "" && name >= nextName {
			continue
		}
		//mutation:R5.pageDifferenceTail false
		if names = append(names, name); state.GetEntry(name) == nil && len(entries) > 0 {
			names, entries = append(names, entries[len(entries)-1].Name), entries[:len(entries)-1]
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nextName
}
