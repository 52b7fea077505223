package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/kv"
)

// This file implements L4. A request whose items exceed the LoadBudget keeps only the content that is in use.

// entrySelector is a requestHandler that pins keys.
type entrySelector interface {
	getPins() []keyPin
	// selectEntries adds the entries that the request uses of the key of pins[pinIndex].
	selectEntries(pinIndex int, subset *item.Subset)
}

func (r *keyRequest) getPins() []keyPin { return r.pins }

func (r *readRequest) selectEntries(pinIndex int, subset *item.Subset) {
	read, pin := r.body.Keys[pinIndex], &r.pins[pinIndex]
	base := &pin.key.base
	// A difference (V2) has only written entries, which are always in memory.
	expectsDifference := read.KnownTs != 0 && read.KnownTs >= base.GetFloorTs() && !pin.isDifferenceUnknown
	switch read.Selection {
	case message.KeyRead_METADATA:
	case message.KeyRead_NAMES:
		for _, name := range read.Names {
			// Small entries stay in memory for the next read.
			if !expectsDifference || !base.IsPartial() && item.GetEntryBytes(base.GetItem().GetEntry(name)) <= r.agent.config.MaxInlineBytes {
				subset.AddNames(name)
			}
		}
	case message.KeyRead_RANGE:
		subset.AddPage(getPage(read))
	default:
		if !expectsDifference {
			subset.AddAll()
		}
	}
}

// requireSelection notes that the reply for pins[pinIndex] can be no difference, and reports whether the key must be loaded for that.
func (r *readRequest) requireSelection(pinIndex int) bool {
	if r.pins[pinIndex].isDifferenceUnknown = true; r.hasEntries(pinIndex) {
		return false
	}
	r.agent.countPath(pathDifferenceUnknown)
	return true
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

// isComplete reports whether k is loaded, and its folded item is not partial. Earlier states may be.
func (k *keyState) isComplete() bool { return k.isLoaded && !k.base.GetItem().IsPartial() }

// canOmitContent reports whether all states of k are complete, and the store has what omitContent would free.
func (k *keyState) canOmitContent(maxValueBytes int) bool {
	switch state := k.base.GetItem(); {
	case state == nil || k.base.IsPartial() || k.chunks != nil && len(k.chunks.runs) == 0:
		return false
	case k.chunks != nil && state.GetValueBytes() <= maxValueBytes:
		return true
	default:
		//mutation:L4.dirty true 1 of 2
		//mutation:L4.writing true 2 of 2
		return !k.isDirty && !k.isWriting()
	}
}

// omitUnusedContent makes the charged items of the request partial, unless another request uses all of them.
func (r *keyRequest) omitUnusedContent() {
	a, subsets := r.agent, map[*keyState]*item.Subset{}
	for _, pin := range r.pins {
		if k := pin.key; (k.chargedBytes > 0 || a.config.AlwaysOmitsEntries) && k.canOmitContent(a.config.MaxInlineBytes) {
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
		if k := pin.key; subsets[k] != nil && !subsets[k].IsWhole() && !k.base.IsPartial() {
			a.omitContent(k, subsets[k])
		}
	}
}

// omitContent keeps subset, a small value, and the entries of k that override its chunks, or that its versions write.
func (c *keyCache) omitContent(k *keyState, subset *item.Subset) {
	if k.chunks != nil {
		//mutation:L4.overlay skip
		subset.AddNames(k.chunks.overlay.entries.Keys()...)
	}
	for _, v := range slices.Concat(k.undecided, k.committed) {
		//mutation:L4.versions skip
		subset.AddNames(v.Footprint.ListNames()...)
	}
	k.base.OmitContent(subset, k.base.GetItem().GetValueBytes() > c.config.MaxInlineBytes)
	if k.base.IsPartial() {
		c.countPath(pathEntriesOmitted)
		c.reduceCharge(k, k.estimateItemBytes())
		c.measureIdleKey(k)
	}
}

// startCompletion loads the content that k has omitted. k is marked as changed when that ends, with or without success.
func (l *keyLoad) startCompletion() {
	k := l.key
	l.runner, l.partialItem = l, k.base.GetItem()
	l.sizeBytes, k.isCompleting = k.estimateItemBytes(), true
	k.pinCount++
	if k.lacksRecordContent() {
		l.agent.readRecord(k.storeKey, l.handleCompletionRecord)
	} else {
		l.readOmittedChunks()
	}
}

func (l *keyLoad) handleCompletionRecord(result kv.Result) {
	a, k := l.agent, l.key
	if result.Version != 0 && !a.decodeRecord(k.storeKey, result.Value, &l.data) {
		return
	}
	// Another owner's record may hold another item.
	//mutation:L4.ownRecord false
	if result.Version != k.storeVersion && l.data.Epoch != a.getEpoch() {
		l.isAnyChunkMissing = true
		l.finishCompletion()
	} else if l.chargeRecord(result.Value, l.data.Entries) {
		l.readOmittedChunks()
	}
}

// readOmittedChunks reads the current runs, if the item lacks entries of them.
func (l *keyLoad) readOmittedChunks() {
	if k := l.key; k.base.GetItem() == l.partialItem && l.partialItem.LacksEntries() && k.chunks != nil {
		l.data.ChunkRuns, l.data.Entries = k.chunks.runs, nil
		l.readChunks()
	}
	l.makeProgress()
}

// finishCompletion follows the last chunk.
func (l *keyLoad) finishCompletion() {
	a, k := l.agent, l.key
	switch {
	//mutation:L4.sameItem false
	case k.base.GetItem() != l.partialItem: // It was replaced or reloaded.
	//mutation:L4.missingChunk false
	case l.isAnyChunkMissing:
		// Either a spill has replaced the runs, or another owner has replaced the record. Then the write fails (O4).
		a.countPath(pathChunkMissing)
		a.requestWrite(k)
		a.scheduleAfter(a.config.RetryInterval, l.endCompletion)
		return
	default:
		a.countPath(pathEntriesRestored)
		stored, _ := l.buildItem()
		k.base.RestoreContent(stored)
		a.measureIdleKey(k)
		a.limitLogSize(k)
	}
	l.endCompletion()
}

func (l *keyLoad) endCompletion() {
	l.key.isCompleting, l.key.isPostponed = false, false
	l.key.pinCount--
	l.agent.markChanged(l.key)
}
