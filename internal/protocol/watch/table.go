package watch

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// maxRepetitions bounds the unasked copies of a batch. The reply to the next renewal has it too.
	maxRepetitions = 3
)

// ReturnAddress identifies a request and its sender.
type ReturnAddress struct{ Sender, RequestID uint64 }

// Environment is everything outside a Table. No method may call back into the Table before it returns.
type Environment interface {
	GetElapsed() time.Duration
	ScheduleAfter(delay time.Duration, callback func())
	SendInvalidation(to ReturnAddress, invalidation *message.Invalidation)
}

// Footprint is the part of an item that a write touches.
type Footprint interface {
	IsWhole() bool
	ListNames() []string
}

// Statistics describes a Table.
type Statistics struct {
	SubscriptionCount, RegistrationCount int
}

// Table holds the subscriptions of one agent. An empty Table has no timers. Calls must be serialized.
type Table struct {
	keys            map[string]*keyIndex
	subscribers     map[uint64]*subscriber
	config          TableConfig
	environment     Environment
	lastIncarnation uint64
	sizeBytes       int
	entryCount      int
}

// subscriber is one incarnation of a subscription.
type subscriber struct {
	id, incarnation uint64
	// sequence, address, renewedAt and isFull describe the latest request.
	sequence  uint64
	address   ReturnAddress
	renewedAt time.Duration
	isFull    bool
	entries   map[uint64]*tableEntry
	// throttled holds the entries that wait for a rate limit, in the order of reportedAt. delayed holds those that the
	// reply to the latest request reports.
	throttled list.List
	delayed   []*tableEntry
	// unsent holds the entries for the next batch.
	unsent list.List
	// batchIDs is the content of the batch with batchNumber, until that is acknowledged.
	batchNumber      uint64
	batchIDs         []uint64
	isBatchScheduled bool
}

// NewTable returns an empty Table. owner is the random ID of the agent.
func NewTable(config TableConfig, owner uint64, environment Environment) Table {
	//mutation:W4.owner replace owner >> 1 => 0
	return Table{config: config, environment: environment, lastIncarnation: owner >> 1}
}

// GetStatistics returns the gauges of t.
func (t *Table) GetStatistics() Statistics {
	return Statistics{SubscriptionCount: len(t.subscribers), RegistrationCount: t.entryCount}
}

// HandleRequest applies request at most once (W1). The reply may be sent only after an ownership check (W4).
func (t *Table) HandleRequest(from ReturnAddress, request *message.WatchRequest) *message.WatchReply {
	s := t.subscribers[request.SubscriberId]
	if request.Incarnation == 0 && (s == nil || s.sequence < request.Sequence) {
		s = t.openSubscription(request)
	}
	//mutation:W4.incarnation false 3 of 3
	if s == nil || request.Incarnation != 0 && request.Incarnation != s.incarnation {
		return &message.WatchReply{}
	}
	// The last two cases are a delayed request, or an agent that has resumed from a snapshot of its memory.
	switch {
	case request.ReceivedBatchNumber <= s.batchNumber && request.Sequence == s.sequence+1:
		t.applyRequest(s, request)
	case request.ReceivedBatchNumber > s.batchNumber, request.Sequence != s.sequence:
		return &message.WatchReply{}
	}
	s.address, s.renewedAt = from, t.environment.GetElapsed()
	if len(s.entries) == 0 {
		t.closeSubscription(s)
	}
	reply := &message.WatchReply{Invalidation: s.describeBatch(), IsFull: s.isFull}
	for _, entry := range s.delayed {
		if entry.throttleQueue != nil {
			reply.DelayedIds = append(reply.DelayedIds, entry.id)
		}
	}
	return reply
}

// selectDelayedEntries sets s.delayed. Each entry is reported again after the interval, because a read may have ended the interruption.
func (t *Table) selectDelayedEntries(s *subscriber) {
	now := t.environment.GetElapsed()
	s.delayed = nil
	for range min(s.throttled.Len(), maxBatchLength) {
		entry := getFirstEntry(&s.throttled)
		if now-entry.reportedAt < t.config.DelayReportInterval {
			return
		}
		s.throttled.MoveToBack(entry.delayElement)
		entry.reportedAt, s.delayed = now, append(s.delayed, entry)
	}
}

func (t *Table) openSubscription(request *message.WatchRequest) *subscriber {
	if previous := t.subscribers[request.SubscriberId]; previous != nil {
		t.closeSubscription(previous)
	}
	if t.subscribers == nil {
		t.subscribers, t.keys = map[uint64]*subscriber{}, map[string]*keyIndex{}
		t.environment.ScheduleAfter(t.config.Lease, t.expireSubscriptions)
	}
	t.lastIncarnation++
	s := &subscriber{
		id: request.SubscriberId, incarnation: t.lastIncarnation, sequence: request.Sequence - 1,
		entries: map[uint64]*tableEntry{},
	}
	t.subscribers[s.id] = s
	return s
}

// expireSubscriptions runs periodically while t.subscribers is not nil. The order of the removals has no effect.
func (t *Table) expireSubscriptions() {
	for _, s := range t.subscribers {
		if t.environment.GetElapsed()-s.renewedAt >= t.config.Lease {
			//mutation:W1.lease skip
			t.closeSubscription(s)
		}
	}
	if len(t.subscribers) == 0 {
		t.subscribers, t.keys = nil, nil
		return
	}
	t.environment.ScheduleAfter(t.config.Lease/2, t.expireSubscriptions)
}

func (t *Table) closeSubscription(s *subscriber) {
	for _, entry := range s.entries {
		t.removeEntry(entry)
	}
	s.batchIDs = nil
	delete(t.subscribers, s.id)
}

func (t *Table) applyRequest(s *subscriber, request *message.WatchRequest) {
	s.sequence = request.Sequence
	for _, id := range request.RemovedIds {
		if entry := s.entries[id]; entry != nil {
			t.removeEntry(entry)
		}
	}
	addedBytes := 0
	for _, added := range request.Added {
		addedBytes += estimateBytes(added.GetSelection())
	}
	s.isFull = t.sizeBytes+addedBytes > t.config.MaxBytes
	for _, added := range request.Added {
		if !s.isFull && s.entries[added.GetId()] == nil {
			t.addEntry(s, added.GetId(), added.GetSelection())
		}
	}
	//mutation:W6.delayReport skip
	t.selectDelayedEntries(s)
	//mutation:W3.acknowledgment true
	if request.ReceivedBatchNumber == s.batchNumber {
		s.batchIDs = nil
		//mutation:W3.nextBatch skip
		t.scheduleBatch(s)
	}
}

func (t *Table) addEntry(s *subscriber, id uint64, selection *message.KeyRead) {
	index := t.keys[selection.GetKey()]
	if index == nil {
		index = &keyIndex{key: selection.GetKey()}
		t.keys[index.key] = index
	}
	entry := &tableEntry{
		id: id, subscriber: s, index: index, sizeBytes: estimateBytes(selection),
		isByName: selection.GetSelection() == message.KeyRead_NAMES, names: selection.GetNames(),
		pageLimit: int(selection.GetLimit()),
	}
	entry.armEntry()
	s.entries[id] = entry
	index.entryCount++
	t.entryCount++
	t.sizeBytes += entry.sizeBytes
}

func (t *Table) removeEntry(entry *tableEntry) {
	entry.unlinkEntry()
	delete(entry.subscriber.entries, entry.id)
	entry.index.entryCount--
	t.entryCount--
	t.sizeBytes -= entry.sizeBytes
	if entry.index.entryCount == 0 {
		delete(t.keys, entry.index.key)
	}
}

// IsWatched reports whether key has a registration.
func (t *Table) IsWatched(key string) bool { return t.keys != nil && t.keys[key] != nil }

// IsOutcomeUrgent reports whether key is watched and within its rate limit (W6). Otherwise an early Resolve would only
// cost its batching.
func (t *Table) IsOutcomeUrgent(key string) bool { return t.IsWatched(key) && !t.keys[key].hasTimer }

// InvalidateKey reports that the part written of the item of key, which has about size, may have changed (W2).
func (t *Table) InvalidateKey(key string, written Footprint, size ItemSize) {
	if index := t.keys[key]; index != nil {
		index.itemSize = size
		index.invalidateEntries(written, t.environment.GetElapsed())
		t.releaseThrottledEntries(index)
	}
}

// releaseThrottledEntries passes invalidated entries to their subscribers, within the key's rate limit (W6).
func (t *Table) releaseThrottledEntries(index *keyIndex) {
	now := t.environment.GetElapsed()
	for index.throttled.Len() > 0 && !index.hasTimer {
		if delay := index.refilledAt - t.config.BurstDuration - now; delay > 0 {
			const entriesPerTimer = 16
			index.hasTimer = true
			t.environment.ScheduleAfter(delay+entriesPerTimer*t.config.InvalidationInterval, func() {
				index.hasTimer = false
				//mutation:W6.timer skip
				t.releaseThrottledEntries(index)
			})
			return
		}
		entry := index.takeTurn()
		cost := t.config.InvalidationInterval * time.Duration(entry.estimateReadCost())
		index.refilledAt = max(index.refilledAt, now) + cost
		entry.moveToQueue(&entry.subscriber.unsent)
		t.scheduleBatch(entry.subscriber)
	}
}

// scheduleBatch sends the next batch after the current events, unless the previous one is unacknowledged (W3).
func (t *Table) scheduleBatch(s *subscriber) {
	//mutation:W3.oneBatch false 2 of 3
	if s.isBatchScheduled || len(s.batchIDs) > 0 || s.unsent.Len() == 0 {
		return
	}
	s.isBatchScheduled = true
	t.environment.ScheduleAfter(0, func() {
		s.isBatchScheduled, s.batchIDs = false, nil
		s.batchNumber++
		for range min(s.unsent.Len(), maxBatchLength) {
			entry := getFirstEntry(&s.unsent)
			s.batchIDs = append(s.batchIDs, entry.id)
			//mutation:W3.rearm replace armEntry => unlinkEntry
			entry.armEntry()
		}
		t.sendBatch(s, s.batchNumber, 0)
	})
}

func (t *Table) sendBatch(s *subscriber, batchNumber uint64, repetitionCount int) {
	if s.batchNumber != batchNumber || len(s.batchIDs) == 0 {
		return
	}
	t.environment.SendInvalidation(s.address, s.describeBatch())
	if repetitionCount < maxRepetitions {
		delay := t.config.RetryInterval << repetitionCount
		t.environment.ScheduleAfter(delay, func() { t.sendBatch(s, batchNumber, repetitionCount+1) })
	}
}

func (s *subscriber) describeBatch() *message.Invalidation {
	return &message.Invalidation{Incarnation: s.incarnation, BatchNumber: s.batchNumber, RegistrationIds: s.batchIDs}
}

// AnnounceStop tells each subscriber to look for the next owner.
func (t *Table) AnnounceStop() {
	for _, id := range slices.Sorted(maps.Keys(t.subscribers)) {
		s := t.subscribers[id]
		t.environment.SendInvalidation(s.address, &message.Invalidation{Incarnation: s.incarnation, IsAgentStopped: true})
	}
}
