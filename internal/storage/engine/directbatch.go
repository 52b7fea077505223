package engine

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/directio"
)

// DirectBatch reads the blocks of several loads together, past the page cache. That takes less CPU than reads through
// it, unless it holds a large part of the files. It is not safe for concurrent use.
type DirectBatch struct {
	queue  *directio.Queue
	probes []*probe
	reads  []directio.Read
}

// NewDirectBatch returns nil if the system has no such reads. The methods of a nil batch have no effect.
func NewDirectBatch() *DirectBatch {
	if queue := directio.NewQueue(); queue != nil {
		return &DirectBatch{queue: queue}
	}
	return nil
}

// Close releases the kernel's resources.
func (b *DirectBatch) Close() {
	if b != nil {
		b.queue.Close()
	}
}

// addProbe reports whether ReadBlocks will try to read the block of p.
func (b *DirectBatch) addProbe(p *probe) bool {
	handle := &p.reader.directHandle
	if _, length := p.locateBytes(); b == nil || length > directio.MaxReadBytes || handle.lockOpenFile() != nil {
		return false
	}
	defer handle.mutex.RUnlock()
	if handle.opened.Fd() == vfs.InvalidFd {
		return false
	}
	b.probes = append(b.probes, p)
	return true
}

// ReadBlocks must precede Finish for the loads that were started with b. Finish repeats any read that fails here.
func (b *DirectBatch) ReadBlocks() {
	if b == nil {
		return
	}
	buffer := blockBuffers.Get().(*blockBuffer)
	defer buffer.releaseBuffer()
	for start := 0; start < len(b.probes); {
		end := min(start+directio.MaxReadCount, len(b.probes))
		for _, p := range b.readProbes(b.probes[start:end], buffer) {
			if p.err = p.locateNextBlock(); p.err == nil && p.reader.tableFile != nil {
				b.addProbe(p)
			}
		}
		start = end
	}
	clear(b.probes)
	b.probes = b.probes[:0]
}

// readProbes returns the probes whose block is intact but lacks their key, after a false positive of a filter.
func (b *DirectBatch) readProbes(probes []*probe, buffer *blockBuffer) (unresolved []*probe) {
	probes = slices.DeleteFunc(probes, func(p *probe) bool { return !p.reader.directHandle.tryLockOpenFile() })
	b.reads = b.reads[:0]
	// Neighboring keys, as in the deletions of a page of status records, share one read.
	needsRead := func(index int) bool {
		return index == 0 || probes[index].reader.tableFile != probes[index-1].reader.tableFile || probes[index].block != probes[index-1].block
	}
	for index, p := range probes {
		if needsRead(index) {
			offset, length := p.locateBytes()
			b.reads = append(b.reads, directio.Read{Descriptor: p.reader.directHandle.opened.Fd(), Offset: offset, Length: length})
		}
	}
	b.queue.ReadAll(b.reads)
	var payload []byte
	var blockErr error
	reads := b.reads
	for index, p := range probes {
		if p.reader.directHandle.mutex.RUnlock(); needsRead(index) {
			payload, blockErr = decodeBlock(reads[0].Data, getChecksumSeed(p.reader.Number, reads[0].Offset), &buffer.scratch)
			reads = reads[1:]
		}
		record, recordErr := findRecord(payload, p.lookup.Key)
		if blockErr != nil || recordErr != nil {
			continue
		}
		if p.record = slices.Clone(record); record == nil {
			unresolved = append(unresolved, p)
		}
	}
	return unresolved
}
