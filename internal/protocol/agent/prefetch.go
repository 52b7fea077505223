package agent

import (
	"time"
	"unsafe"

	"jubilee.example/jubilee/internal/base/prefetch"
	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the prefetches. Between two steps of a request, its state usually leaves the processor's cache, and
// the misses cost more than the logic. None of this affects the output. journal/protocol-cache-misses.md has the measurements.

// A loop prefetches the element that is prefetchDistance ahead, or at most maxPrefetchCount elements at once.
const prefetchDistance, maxPrefetchCount = 2, 8

// After coldPause without an event, the agent probably runs on another core, or other work has replaced its cache lines.
const coldPause = 200 * time.Microsecond

// prefetchFlush loads what every Flush uses.
func (a *Agent) prefetchFlush() {
	prefetch.LoadRange(&a.scheduler, unsafe.Offsetof(a.collector)-unsafe.Offsetof(a.scheduler))
	prefetch.LoadObject(a.storedShard)
	prefetch.LoadObject(a.proposedShard)
	prefetchStart(a.timers)
	prefetchStart(a.runnableTasks)
	prefetchStart(a.changedKeys)
	prefetchStart(a.keysToWrite)
	prefetchStart(a.queuedReads.operations)
	prefetchStart(a.queuedWrites.operations)
	prefetchStart(a.reviewQueue.entries)
	prefetchStart(a.evictionQueue.entries)
	prefetchStart(a.trimQueue.entries)
	prefetchStart(a.rewriteQueue.entries)
	prefetchStart(a.coldRewriteQueue.entries)
	if k := a.idlePlainKeys.getValue(0); k != nil {
		prefetch.LoadObject(&k.residency)
	}
}

// prefetchStart loads the first element within the capacity of values.
func prefetchStart[T any](values []T) { prefetch.LoadObject(unsafe.SliceData(values)) }

// PrefetchLookups prepares a later Receive of m. It is optional, and changes no state.
func (a *Agent) PrefetchLookups(from Address, m *message.Message) {
	switch body := m.Body.(type) {
	case *message.Message_Read:
		for _, read := range body.Read.GetKeys() {
			a.keys.prefetchSlot(hashString(read.GetKey()))
		}
	case *message.Message_Prepare:
		a.attempts.prefetchSlot(hashAttempt(body.Prepare.GetAttempt().Decode()))
		for _, key := range body.Prepare.GetKeys() {
			a.keys.prefetchSlot(hashString(key.GetKey()))
		}
	case *message.Message_Resolve:
		a.attempts.prefetchSlot(hashAttempt(body.Resolve.GetAttempt().Decode()))
		return
	case *message.Message_Begin:
		a.statuses.prefetchSlot(hashID(body.Begin.GetAttempt().Decode().ID))
	case *message.Message_Commit:
		a.statuses.prefetchSlot(hashID(body.Commit.GetAttempt().Decode().ID))
	}
	a.requests.prefetchSlot(requestKey{from: from, id: m.RequestId}.getHash())
}

func (*task) prefetchState()             {}
func (r *readRequest) prefetchState()    { prefetch.LoadObject(r) }
func (r *prepareRequest) prefetchState() { prefetch.LoadObject(r) }
func (r *beginRequest) prefetchState()   { prefetch.LoadObject(r) }
func (r *commitRequest) prefetchState()  { prefetch.LoadObject(r) }

// prefetchReply prepares the reply to a read, which has waited for its ownership check.
func (r *readRequest) prefetchReply() {
	prefetch.LoadObject(r.parts)
	prefetch.LoadObject(r.body)
	for _, pin := range r.pins[:min(len(r.pins), maxPrefetchCount)] {
		prefetch.LoadObject(pin.key)
	}
	states := r.reply.GetReadReply().GetStates()
	for _, state := range states[:min(len(states), maxPrefetchCount)] {
		prefetch.LoadBytes(state.Value)
	}
}

// prefetchReply prepares the reply to a Prepare, which has waited for its CAS.
func (r *prepareRequest) prefetchReply() {
	prefetch.LoadObject(r.attempt)
	prefetch.LoadObject(r.body)
	prefetch.LoadObject(r.keys[0].body)
}

// prefetchCompletions loads the keys of completions, and then what the result of a CAS changes.
func prefetchCompletions(completions []completion) {
	for _, c := range completions {
		prefetch.LoadObject(c.key)
	}
	for _, c := range completions {
		if c.key != nil {
			prefetchElement(c.key.unresolved, 0)
			prefetchElement(c.key.writeWaiters, 0)
			prefetch.LoadObject(c.key.intent)
		}
	}
}

// prefetchWrites prepares the encoding of several records. It must precede the write of keysToWrite[index].
func (c *keyCache) prefetchWrites(index int) {
	if index%maxPrefetchCount != 0 {
		return
	}
	keys := c.keysToWrite[index:min(index+maxPrefetchCount, len(c.keysToWrite))]
	for _, k := range keys {
		for _, v := range k.undecided[:min(len(k.undecided), maxPrefetchCount)] {
			prefetch.LoadRange(v, unsafe.Sizeof(addedVersion{}))
		}
	}
	for _, k := range keys {
		if state := k.base.GetItem(); !state.IsPartial() {
			prefetch.LoadBytes(state.GetValue())
		}
		for _, v := range k.undecided[:min(len(k.undecided), maxPrefetchCount)] {
			prefetch.LoadObject(v.stored.Attempt)
			prefetchElement(v.Operations, 0)
		}
	}
}

// prefetchEvictions prepares the evictions that follow the next one.
func (c *keyCache) prefetchEvictions(keys *idleList) {
	if k := keys.getValue(2 * prefetchDistance); k != nil {
		prefetch.LoadObject(&k.residency)
	}
	if k := keys.getValue(prefetchDistance); k != nil {
		c.keys.prefetchSlot(k.hash)
		prefetch.LoadObject(&k.base)
	}
}

// prefetchElement accepts an index beyond values.
func prefetchElement[T any](values []*T, index int) {
	if index < len(values) {
		prefetch.LoadObject(values[index])
	}
}
