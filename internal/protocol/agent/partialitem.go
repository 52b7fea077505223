package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
)

// This file implements L4. A request whose items exceed the LoadBudget keeps only the entries that are in use.

// entrySelector is a requestHandler that pins keys.
type entrySelector interface {
	getPins() []keyPin
	// selectEntries adds the entries that the request uses of the key of pins[pinIndex].
	selectEntries(pinIndex int, subset *item.Subset)
}

func (r *keyRequest) getPins() []keyPin { return r.pins }

func (r *readRequest) selectEntries(pinIndex int, subset *item.Subset) {
	switch read := r.body.Keys[pinIndex]; read.Selection {
	case message.KeyRead_METADATA:
	case message.KeyRead_NAMES:
		subset.AddNames(read.Names...)
	case message.KeyRead_RANGE:
		subset.AddPage(read.StartAfter, int(read.Limit))
	default:
		subset.AddAll()
	}
}

func (r *prepareRequest) selectEntries(pinIndex int, subset *item.Subset) {
	key := &r.keys[pinIndex]
	//mutation:L4.written skip
	subset.AddNames(key.write.Footprint.ListNames()...)
	for _, condition := range key.body.Conditions {
		subset.AddCondition(condition)
	}
}

func (r *snapshotScan) selectEntries(_ int, subset *item.Subset) { subset.AddAll() }

// getSubset returns the entries that the request uses of the key of pins[pinIndex].
func (r *keyRequest) getSubset(pinIndex int) *item.Subset {
	subset := &item.Subset{}
	r.handler.(entrySelector).selectEntries(pinIndex, subset)
	return subset
}

// hasEntries reports whether the key of pins[pinIndex] is loaded, with the entries that the request uses.
func (r *keyRequest) hasEntries(pinIndex int) bool {
	k := r.pins[pinIndex].key
	//mutation:L4.request true 3 of 3
	return k.isLoaded && (!k.base.IsPartial() || k.base.HasEntries(r.getSubset(pinIndex)))
}

// isComplete reports whether k is loaded, and its folded item has all entries. Earlier states may lack some.
func (k *keyState) isComplete() bool { return k.isLoaded && !k.base.GetItem().IsPartial() }

// canOmitEntries reports whether all states of k are complete, and chunks hold entries of it.
func (k *keyState) canOmitEntries() bool {
	return !k.base.IsPartial() && k.chunks != nil && len(k.chunks.runs) > 0
}

// omitUnusedEntries makes the charged items of the request partial, unless another request uses all their entries.
func (r *keyRequest) omitUnusedEntries() {
	a, subsets := r.agent, map[*keyState]*item.Subset{}
	for _, pin := range r.pins {
		if k := pin.key; k.canOmitEntries() && (k.chargedBytes > 0 || a.config.AlwaysOmitsEntries) {
			subsets[k] = &item.Subset{}
		}
	}
	if len(subsets) == 0 {
		return
	}
	for other := range a.requestsByAge.iterateValues() {
		//mutation:L4.otherRequests and other == &r.request
		if selector, hasPins := other.handler.(entrySelector); hasPins {
			for index, pin := range selector.getPins() {
				if subset := subsets[pin.key]; subset != nil {
					selector.selectEntries(index, subset)
				}
			}
		}
	}
	for _, pin := range r.pins {
		if k := pin.key; subsets[k] != nil && !subsets[k].IsWhole() && k.canOmitEntries() {
			a.omitEntries(k, subsets[k])
		}
	}
}

// omitEntries keeps subset, and the entries of k that its chunks do not have, or that its versions write.
func (c *keyCache) omitEntries(k *keyState, subset *item.Subset) {
	//mutation:L4.overlay skip
	subset.AddNames(k.chunks.overlay.entries.Keys()...)
	for _, v := range slices.Concat(k.undecided, k.committed) {
		//mutation:L4.versions skip
		subset.AddNames(v.Footprint.ListNames()...)
	}
	k.base.OmitEntries(subset)
	if k.base.IsPartial() {
		c.countPath(pathEntriesOmitted)
		c.reduceCharge(k, k.estimateItemBytes())
		c.measureIdleKey(k)
	}
}

// startCompletion loads the entries that k has omitted. k is marked as changed when that ends, with or without success.
func (l *keyLoad) startCompletion() {
	k := l.key
	l.runner, l.partialItem, l.data.ChunkRuns = l, k.base.GetItem(), k.chunks.runs
	l.sizeBytes, k.isCompleting = k.estimateItemBytes(), true
	k.pinCount++
	l.readChunks()
}

// finishCompletion follows the last chunk.
func (l *keyLoad) finishCompletion() {
	a, k := l.agent, l.key
	switch {
	//mutation:L4.sameItem false
	case k.base.GetItem() != l.partialItem: // It was replaced or reloaded.
	//mutation:L4.missingChunk false
	case l.isAnyChunkMissing:
		// Either a spill has replaced the runs, or another owner has replaced the record. Then the CAS fails (O4).
		a.countPath(pathChunkMissing)
		a.requestWrite(k)
		a.scheduleAfter(a.config.RetryInterval, l.endCompletion)
		return
	default:
		a.countPath(pathEntriesRestored)
		stored := item.New(nil)
		restoreEntries(stored, &l.data, l.chunks)
		k.base.RestoreEntries(stored)
		a.measureIdleKey(k)
	}
	l.endCompletion()
}

func (l *keyLoad) endCompletion() {
	l.key.isCompleting, l.key.isPostponed = false, false
	l.key.pinCount--
	l.agent.markChanged(l.key)
}
