package agent

import (
	"slices"

	"github.com/tidwall/btree"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	// maxChunkRuns bounds the runs of a complete item. Each load that is followed by a spill adds one.
	maxChunkRuns = 8
	// maxLogToItemRatio is the size of a log, relative to its item, that is worth a load of the item's omitted entries.
	maxLogToItemRatio = 3
	// encodedEntryBytes estimates the encoding overhead of an entry.
	encodedEntryBytes = 8
)

// chunkState keeps the entries of a large item out of its data record, so that the cost of a field
// write does not grow with the item. The entries are a log of immutable chunks, overridden by an
// overlay in the data record. A full overlay is spilled to the end of the log. When the log is
// twice the size of the item, the item is spilled whole and replaces it.
type chunkState struct {
	runs     []*record.ChunkRun // Never modified in place. Empty until the first spill completes.
	runBytes int
	// canAppend reports that this chunkState wrote the last run, so its next indexes are unused.
	canAppend bool
	overlay   overlay
	// nextRuns and nextOverlay replace runs and overlay when the spill in progress completes.
	nextRuns    []*record.ChunkRun
	nextOverlay overlay
	// isRewriting reports that the spill in progress writes the whole item.
	isRewriting bool
}

// overlay holds changed entries, deletions included.
type overlay struct {
	entries   btree.Map[string, *record.Entry]
	sizeBytes int
}

func (o *overlay) setEntry(entry *record.Entry) {
	if previous, isReplaced := o.entries.Set(entry.Name, entry); isReplaced {
		o.sizeBytes -= getEncodedBytes(previous)
	}
	o.sizeBytes += getEncodedBytes(entry)
}

func getEncodedBytes(entry *record.Entry) int { return item.GetEntryBytes(entry) + encodedEntryBytes }

func sumEncodedBytes(state *item.Item) int {
	return state.SumEntryBytes() + encodedEntryBytes*state.CountEntries()
}

func getChunkKey(key string, run *record.ChunkRun, index uint32) string {
	return record.GetChunkKey(record.ChunkID{Key: key, Epoch: run.Epoch, SerialNumber: run.SerialNumber, Index: index})
}

func (c *chunkState) isSpilling() bool { return c != nil && c.nextRuns != nil }

// splitEntries returns the chunk runs and the inline entries that together give the entries of state. The deletions
// in the overlay have no bound during a spill, so the item itself replaces an overlay that exceeds both it and chunkBytes.
func (c *chunkState) splitEntries(state *item.Item, chunkBytes int) ([]*record.ChunkRun, []*record.Entry) {
	if c == nil || len(c.runs) == 0 || !state.LacksEntries() && c.overlay.sizeBytes > max(sumEncodedBytes(state), chunkBytes) {
		return nil, state.ListEntries()
	}
	return c.runs, c.overlay.entries.Values()
}

// updateChunks records that the entries in footprint were folded, and spills if the data record
// has too many entries. An item that is only ever replaced whole is never spilled.
func (a *Agent) updateChunks(k *keyState, footprint *item.Footprint) {
	state := k.base.GetItem()
	itemBytes := sumEncodedBytes(state)
	//mutation:L1.replaced false 1 of 3
	if footprint.IsWhole() || itemBytes <= a.config.MaxInlineBytes/2 && !state.LacksEntries() {
		k.chunks = nil
		return
	}
	if k.chunks == nil {
		if itemBytes > a.config.MaxInlineBytes && !state.LacksEntries() {
			k.chunks = &chunkState{}
			a.startSpill(k, true)
		}
		return
	}
	c := k.chunks
	for _, name := range footprint.ListNames() {
		entry := state.GetEntryOrDeletion(name)
		c.overlay.setEntry(entry)
		if c.isSpilling() {
			//mutation:L1.nextOverlay skip
			c.nextOverlay.setEntry(entry)
		}
	}
	if !c.isSpilling() && c.overlay.sizeBytes > a.config.MaxInlineBytes {
		isRewriteDue := c.runBytes+c.overlay.sizeBytes > 2*itemBytes || len(c.runs) >= maxChunkRuns
		a.startSpill(k, isRewriteDue && !state.LacksEntries())
		a.limitLogSize(k)
	}
}

// limitLogSize rewrites a log that has outgrown its item, which happens while the item lacks entries (L4). It loads those first,
// and must be called again when they have arrived, before a request can omit them.
func (a *Agent) limitLogSize(k *keyState) {
	c, state := k.chunks, k.base.GetItem()
	switch {
	case c == nil || c.isRewriting || state.CountEntries() == 0 || c.runBytes <= maxLogToItemRatio*sumEncodedBytes(state):
	case state.LacksEntries():
		a.startLoad(k)
	default:
		k.chunks = &chunkState{runs: c.runs, runBytes: c.runBytes, overlay: c.overlay} // This abandons an append in progress.
		a.startSpill(k, true)
	}
}

// startSpill writes the overlay, or the whole item, to new chunks. No data record refers to a chunk
// before that is durable. A chunk key is used for one value only, so a mismatch means success.
func (a *Agent) startSpill(k *keyState, isWhole bool) {
	c := k.chunks
	entries, runs, runBytes := c.overlay.entries.Values(), slices.Clone(c.runs), c.runBytes
	if isWhole {
		a.countPath(pathItemSpilled)
		entries, runs, runBytes = k.base.GetItem().ListEntries(), nil, 0
	} else {
		a.countPath(pathOverlaySpilled)
	}
	c.isRewriting = isWhole
	run := &record.ChunkRun{Epoch: a.getEpoch()}
	//mutation:L1.uniqueKeys true 2 of 2
	if !isWhole && c.canAppend {
		last := runs[len(runs)-1]
		run.SerialNumber, run.ChunkCount, runs = last.SerialNumber, last.ChunkCount, runs[:len(runs)-1]
	} else {
		a.chunkRunCount++
		run.SerialNumber = a.chunkRunCount
	}
	//mutation:L1.durableFirst after c.runs = c.nextRuns
	c.nextRuns = append(runs, run) //nolint:gocritic // runs is a private copy.
	unwrittenCount := 0
	for len(entries) > 0 {
		count, sizeBytes := 0, 0
		for ; count == 0 || count < len(entries) && sizeBytes < a.config.ChunkBytes; count++ {
			sizeBytes += getEncodedBytes(entries[count])
		}
		a.writeRecord(getChunkKey(k.key, run, run.ChunkCount), 0, record.Encode(&record.Chunk{Entries: entries[:count]}), func(kv.Result) {
			//mutation:L1.everyChunk replace unwrittenCount == 0 => c.nextRuns != nil
			if unwrittenCount--; unwrittenCount == 0 {
				a.completeSpill(k, c, runBytes)
			}
		})
		entries, runBytes = entries[count:], runBytes+sizeBytes
		run.ChunkCount++
		unwrittenCount++
	}
}

func (a *Agent) completeSpill(k *keyState, c *chunkState, runBytes int) {
	if k.chunks != c { // The item was replaced or reloaded meanwhile.
		a.countPath(pathSpillAbandoned)
		a.collector.records.collectRun(k.key, c.nextRuns[len(c.nextRuns)-1])
		return
	}
	*c = chunkState{runs: c.nextRuns, runBytes: runBytes, canAppend: true, overlay: c.nextOverlay}
	a.requestWrite(k)
}

// collectReplacedRuns deletes the chunks that the stored record no longer needs now that it has runs.
func (a *Agent) collectReplacedRuns(k *keyState, runs []*record.ChunkRun) {
	for _, run := range k.storedRuns {
		if !containsChunk(runs, record.ChunkID{Epoch: run.Epoch, SerialNumber: run.SerialNumber}) {
			a.collector.records.collectRun(k.key, run)
		}
	}
}

func containsChunk(runs []*record.ChunkRun, id record.ChunkID) bool {
	return slices.ContainsFunc(runs, func(run *record.ChunkRun) bool {
		return run.Epoch == id.Epoch && run.SerialNumber == id.SerialNumber && id.Index < run.ChunkCount
	})
}

// needsChunk reports whether the stored record of k, or one that this agent may still store, refers to id.
func (k *keyState) needsChunk(id record.ChunkID) bool {
	//mutation:L3.stored false 1 of 5
	//mutation:L3.writing false 2 of 5
	//mutation:L3.spilling false 5 of 5
	return containsChunk(k.storedRuns, id) || containsChunk(k.writingRuns, id) ||
		k.chunks != nil && (containsChunk(k.chunks.runs, id) || containsChunk(k.chunks.nextRuns, id))
}
