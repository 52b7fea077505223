package agent

import (
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// A load reads ahead about chunkReadAheadBytes, by the size of its latest chunk, and within these numbers of chunks.
const (
	chunkReadAheadBytes   = 8 << 20
	minChunkReadAhead     = 8
	initialChunkReadAhead = 32
	maxChunkReadAhead     = 64
)

// chunkLoad reads the log of an item, and applies it in order (L2). Its memory does not depend on the length of the log.
type chunkLoad struct {
	// state has the entries of the first appliedCount chunks, whose size is runBytes.
	state                  *item.Item
	appliedCount, runBytes int
	// runs begins with the run of the next chunk to request, which has nextIndex in it.
	runs      []*record.ChunkRun
	nextIndex uint32
	// window holds the requested chunks that are not applied. An element is nil until its read has completed.
	window         []*loadedChunk
	readAheadCount int
}

type loadedChunk struct {
	record.Chunk
	sizeBytes int
}

// isReading reports whether a chunk of the log is not applied yet. A nil chunkLoad has no chunks.
func (c *chunkLoad) isReading() bool { return c != nil && len(c.window) > 0 }

// readChunks starts to read the chunk runs of l.data.
func (l *keyLoad) readChunks() {
	if len(l.data.ChunkRuns) > 0 {
		l.chunks = &chunkLoad{state: item.New(l.data.Value), runs: l.data.ChunkRuns, readAheadCount: initialChunkReadAhead}
		l.requestChunks()
	}
}

func (l *keyLoad) requestChunks() {
	for c := l.chunks; len(c.runs) > 0 && len(c.window) < c.readAheadCount; {
		if c.nextIndex == c.runs[0].ChunkCount {
			c.runs, c.nextIndex = c.runs[1:], 0
			continue
		}
		storeKey, logIndex := getChunkKey(l.key.key, c.runs[0], c.nextIndex), c.appliedCount+len(c.window)
		c.window = append(c.window, nil)
		c.nextIndex++
		l.agent.readRecord(storeKey, func(result kv.Result) { l.handleChunk(storeKey, logIndex, result) })
	}
}

func (l *keyLoad) handleChunk(storeKey string, logIndex int, result kv.Result) {
	if l.isEnded {
		return
	}
	c, chunk := l.chunks, &loadedChunk{}
	if result.Version == 0 {
		//mutation:L2.missing skip
		l.isAnyChunkMissing = true
		c.runs = nil
	} else if !l.agent.decodeRecord(storeKey, result.Value, &chunk.Chunk) || !l.chargeRecord(result.Value, chunk.Entries) {
		return
	}
	chunk.sizeBytes = estimateDecodedBytes(result.Value, chunk.Entries)
	c.window[logIndex-c.appliedCount] = chunk
	c.readAheadCount = min(max(chunkReadAheadBytes/max(chunk.sizeBytes, 1), minChunkReadAhead), maxChunkReadAhead)
	for len(c.window) > 0 && c.window[0] != nil {
		l.sizeBytes -= c.applyFirstChunk()
	}
	l.requestChunks()
	l.makeProgress()
}

// applyFirstChunk removes the first chunk of the window, and returns the memory that has become free.
func (c *chunkLoad) applyFirstChunk() (freedBytes int) {
	chunk := c.window[0]
	freedBytes = estimateResidentBytes(c.state) + chunk.sizeBytes
	for _, entry := range chunk.Entries {
		c.state.SetEntry(entry)
		c.runBytes += getEncodedBytes(entry)
	}
	c.window[0], c.window = nil, c.window[1:]
	c.appliedCount++
	return freedBytes - estimateResidentBytes(c.state)
}

// buildItem returns the item of the loaded record and chunks. Its chunkState is nil if there are no chunks.
func (l *keyLoad) buildItem() (*item.Item, *chunkState) {
	if l.chunks == nil {
		return buildInlineItem(&l.data), nil
	}
	state, restored := l.chunks.state, &chunkState{runs: l.data.ChunkRuns, runBytes: l.chunks.runBytes}
	for _, entry := range l.data.Entries {
		state.SetEntry(entry)
		//mutation:L2.overlay skip
		restored.overlay.setEntry(entry)
	}
	return state, restored
}

// buildInlineItem returns the value and the entries that data holds itself.
func buildInlineItem(data *record.Data) *item.Item {
	state := item.New(data.Value)
	for _, entry := range data.Entries {
		state.SetEntry(entry)
	}
	return state
}
