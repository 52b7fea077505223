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
	page.state = selectPage(source.state, page.selection)
	page.validUntilTs, page.hasView, page.viewIndex = source.validUntilTs, true, source.viewIndex
}

func selectPage(whole *message.KeyState, page *message.KeyRead) *message.KeyState {
	start, _ := findEntry(whole, page.StartAfter+"\x00")
	end := start + int(page.Limit)
	nextIndex := end
	if page.IsDescending {
		if end, _ = findEntry(whole, page.StartAfter); page.StartAfter == "" {
			end = len(whole.Entries)
		}
		start = end - int(page.Limit)
		nextIndex = start - 1
	}
	state := &message.KeyState{Exists: whole.Exists, Version: whole.Version, Entries: whole.Entries[max(start, 0):min(end, len(whole.Entries))]}
	if nextIndex >= 0 && nextIndex < len(whole.Entries) {
		state.HasMore, state.NextName = true, whole.Entries[nextIndex].Name
	}
	return state
}
