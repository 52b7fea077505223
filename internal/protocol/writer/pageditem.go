package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the prefetch of the items that a closure reads in several pages (R5). Any insertion shifts the later pages, so
// the selections of the previous run are useless, and a run that fetches its pages in turn never ends on a busy key.

// maxUnchangedPagedItems keeps the items that are prefetched without a known conflict below MaxReplyBytes.
const maxUnchangedPagedItems = 4

// addPagedItemLookups adds a lookup of the whole item for the keys of which the run has requested several pages, and that may
// have caused its restart. It returns the keys that have such a lookup.
func (t *Transaction) addPagedItemLookups() map[string]bool {
	if t.prefetchMode != prefetchItems {
		return nil
	}
	isPaged, pageCounts := map[string]bool{}, map[string]int{}
	for _, previous := range t.snapshot.lookups {
		key := previous.selection.Key
		if previous.isRequested && previous.selection.Selection == message.KeyRead_RANGE {
			pageCounts[key]++
		}
		mayConflict := t.exclusiveKeys[key] || !t.isReadOnly && len(isPaged) < maxUnchangedPagedItems
		if !isPaged[key] && (previous.isPagedItem || pageCounts[key] > 1 && mayConflict) {
			index := t.snapshot.findOrAddLookup(&message.KeyRead{Key: key}, t.shardCount)
			isPaged[key], t.snapshot.lookups[index].isPagedItem = true, true
		}
	}
	return isPaged
}

// derivePage gives the lookup at index the state that its shard would have sent with the whole item, if it is a new page of a prefetched one.
func (s *snapshot) derivePage(index int) {
	page := &s.lookups[index]
	if page.state != nil || page.selection.Selection != message.KeyRead_RANGE {
		return
	}
	sourceIndex := slices.IndexFunc(s.lookups, func(other lookup) bool {
		return other.isPagedItem && other.state != nil && other.selection.Key == page.selection.Key
	})
	if sourceIndex < 0 {
		return
	}
	source := &s.lookups[sourceIndex]
	start, _ := findEntry(source.state, page.selection.StartAfter+"\x00")
	state := &message.KeyState{Exists: source.state.Exists, Version: source.state.Version, Entries: source.state.Entries[start:]}
	if limit := int(page.selection.Limit); len(state.Entries) > limit {
		state.Entries, state.HasMore, state.NextName = state.Entries[:limit], true, state.Entries[limit].Name
	}
	page.state, page.validUntilTs, page.hasView, page.viewIndex = state, source.validUntilTs, true, source.viewIndex
}
