package watch

import (
	"container/list"
	"time"
)

// A read of this many bytes, or of this many entries, counts as one more invalidation (W6).
const bytesPerInvalidation, entriesPerInvalidation = 8 << 10, 128

// ItemSize describes an item for the rate limit.
type ItemSize struct{ ValueBytes, EntryBytes, EntryCount int }

// tableEntry is an agent's record of one registration. It is in one of three states: armed in the lists of its
// keyIndex, in that index's throttled list, or in the unsent list of its subscriber.
type tableEntry struct {
	id         uint64
	subscriber *subscriber
	index      *keyIndex
	// isByName means that only names and the item's existence matter.
	isByName  bool
	names     []string
	sizeBytes int
	// pageLimit is 0 unless the selection is a page.
	pageLimit int
	// queue has the entry at element. While the entry is armed, nameElements has its element for each of names.
	queue        *list.List
	element      *list.Element
	nameElements []*list.Element
}

// keyIndex holds the entries of one key. A write visits only the armed entries that it invalidates.
type keyIndex struct {
	key        string
	entryCount int
	// armedWhole and armedByName hold the armed entries. entriesByName has each of the latter under all its names.
	armedWhole, armedByName list.List
	entriesByName           map[string]*list.List
	// throttled holds the invalidated entries that wait for the rate limit, oldest first (W6).
	throttled list.List
	// refilledAt is the time from which a whole burst is permitted again.
	refilledAt time.Duration
	hasTimer   bool
	// itemSize is that of the item at its latest write.
	itemSize ItemSize
}

// estimateReadCost returns the cost of the read that follows an invalidation of e, in reads of a small item (W6).
func (e *tableEntry) estimateReadCost() int {
	if e.isByName {
		return 1
	}
	size := e.index.itemSize
	if e.pageLimit > 0 && e.pageLimit < size.EntryCount {
		size.EntryBytes, size.EntryCount = size.EntryBytes*e.pageLimit/size.EntryCount, e.pageLimit
	}
	return 1 + (size.ValueBytes+size.EntryBytes)/bytesPerInvalidation + size.EntryCount/entriesPerInvalidation
}

func getFirstEntry(entries *list.List) *tableEntry { return entries.Front().Value.(*tableEntry) }

// unlinkEntry removes e from all lists.
func (e *tableEntry) unlinkEntry() {
	if e.queue != nil {
		e.queue.Remove(e.element)
	}
	for nameIndex, element := range e.nameElements {
		entries := e.index.entriesByName[e.names[nameIndex]]
		entries.Remove(element)
		if entries.Len() == 0 {
			delete(e.index.entriesByName, e.names[nameIndex])
		}
	}
	e.queue, e.element, e.nameElements = nil, nil, nil
}

func (e *tableEntry) moveToQueue(queue *list.List) {
	e.unlinkEntry()
	e.queue, e.element = queue, queue.PushBack(e)
}

// armEntry makes the next write of the selection invalidate e.
func (e *tableEntry) armEntry() {
	index := e.index
	if !e.isByName {
		e.moveToQueue(&index.armedWhole)
		return
	}
	e.moveToQueue(&index.armedByName)
	if index.entriesByName == nil {
		index.entriesByName = map[string]*list.List{}
	}
	for _, name := range e.names {
		if index.entriesByName[name] == nil {
			index.entriesByName[name] = list.New()
		}
		e.nameElements = append(e.nameElements, index.entriesByName[name].PushBack(e))
	}
}

// invalidateEntries moves the armed entries that overlap written to the throttled list.
func (k *keyIndex) invalidateEntries(written Footprint) {
	k.disarmEntries(&k.armedWhole)
	if written.IsWhole() {
		//mutation:W2.wholeWrite skip
		k.disarmEntries(&k.armedByName)
	}
	for _, name := range written.ListNames() {
		//mutation:W2.names replace name => name+"x"
		k.disarmEntries(k.entriesByName[name])
	}
}

func (k *keyIndex) disarmEntries(entries *list.List) {
	for entries != nil && entries.Len() > 0 {
		getFirstEntry(entries).moveToQueue(&k.throttled)
	}
}
