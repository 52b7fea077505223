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
// keyIndex, in one of that index's throttleQueues, or in the unsent list of its subscriber.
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
	// While the entry is throttled, delayElement is its element in subscriber.throttled, since reportedAt.
	throttleQueue *throttleQueue
	delayElement  *list.Element
	reportedAt    time.Duration
	// ageElement is its element in keyIndex.throttledByAge meanwhile.
	ageElement *list.Element
}

// throttleQueue holds the invalidated entries of one key and first name that wait for the rate limit, oldest first (W6).
type throttleQueue struct {
	entries list.List
	// element is that of the queue in keyIndex.throttled.
	element *list.Element
}

// throttleClass is the first name of a selection by name, if it has one.
type throttleClass struct {
	isByName bool
	name     string
}

// keyIndex holds the entries of one key. A write visits only the armed entries that it invalidates.
type keyIndex struct {
	key        string
	entryCount int
	// armedWhole and armedByName hold the armed entries. entriesByName has each of the latter under all its names.
	armedWhole, armedByName list.List
	entriesByName           map[string]*list.List
	// throttled holds the non-empty queues in the order of their turns, and throttleQueues holds them by class.
	throttled      list.List
	throttleQueues map[throttleClass]*throttleQueue
	// throttledByAge holds the entries of all queues, oldest first. isOldestNext gives the first of them the next turn.
	throttledByAge list.List
	isOldestNext   bool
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
	if queue := e.throttleQueue; queue != nil {
		e.subscriber.throttled.Remove(e.delayElement)
		e.index.throttledByAge.Remove(e.ageElement)
		if e.throttleQueue, e.delayElement, e.ageElement = nil, nil, nil; queue.entries.Len() == 0 {
			e.index.throttled.Remove(queue.element)
			delete(e.index.throttleQueues, e.getThrottleClass())
		}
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

func (e *tableEntry) getThrottleClass() throttleClass {
	class := throttleClass{isByName: e.isByName}
	if len(e.names) > 0 {
		//mutation:W6.queuePerName skip
		class.name = e.names[0]
	}
	return class
}

// throttleEntry makes the armed e wait for the rate limit.
func (e *tableEntry) throttleEntry(now time.Duration) {
	index, class := e.index, e.getThrottleClass()
	queue := index.throttleQueues[class]
	if queue == nil {
		if index.throttleQueues == nil {
			index.throttleQueues = map[throttleClass]*throttleQueue{}
		}
		queue = &throttleQueue{}
		queue.element, index.throttleQueues[class] = index.throttled.PushBack(queue), queue
	}
	e.moveToQueue(&queue.entries)
	e.throttleQueue, e.delayElement, e.reportedAt = queue, e.subscriber.throttled.PushBack(e), now
	e.ageElement = index.throttledByAge.PushBack(e)
}

// takeTurn returns the oldest entry of the next queue, so that a busy selection does not delay the removal of another name.
// Every second turn goes to the oldest entry of the key instead, so that many busy names do not starve a long queue.
func (k *keyIndex) takeTurn() *tableEntry {
	if k.isOldestNext = !k.isOldestNext; !k.isOldestNext {
		return getFirstEntry(&k.throttledByAge)
	}
	queue := k.throttled.Front().Value.(*throttleQueue)
	k.throttled.MoveToBack(queue.element)
	return getFirstEntry(&queue.entries)
}

// invalidateEntries throttles the armed entries that overlap written.
func (k *keyIndex) invalidateEntries(written Footprint, now time.Duration) {
	throttleEntries(&k.armedWhole, now)
	if written.IsWhole() {
		//mutation:W2.wholeWrite skip
		throttleEntries(&k.armedByName, now)
	}
	for _, name := range written.ListNames() {
		//mutation:W2.names replace name => name+"x"
		throttleEntries(k.entriesByName[name], now)
	}
}

func throttleEntries(entries *list.List, now time.Duration) {
	for entries != nil && entries.Len() > 0 {
		getFirstEntry(entries).throttleEntry(now)
	}
}
