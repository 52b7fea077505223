package engine

import (
	"container/heap"
	"strings"
)

// The reads of an iterator grow with what it has consumed. Those of a scan stay smaller, because a scanCursor keeps them.
const (
	maxReadBytes     = 128 << 10
	maxScanReadBytes = 32 << 10
	// A direct read has no readahead.
	maxDirectReadBytes = 384 << 10
	// maxScanBufferBytes is to a scan what maxMergeBufferBytes is to a merge or a snapshot.
	maxScanBufferBytes = 8 << 20
)

// runIterator visits the records of some files of a run, deletions included.
type runIterator struct {
	// record is nil at the end, and after releaseBlock. It is valid until the iterator advances.
	record Record
	key    string
	// isLastInBlock is set by releaseBlock, and describes the record of key.
	isLastInBlock bool
	// age orders the runs of a mergingIterator.
	age int

	// job is nil in a scan, which uses the index cache. Otherwise the iterator opens the files itself.
	job *backgroundJob
	// files follow that of reader.
	files         []*tableFile
	reader        fileReader
	nextBlock     int
	buffer        blockBuffer
	payload       []byte
	consumedBytes int64
}

// advanceTo moves to the next record whose key is at least start.
func (r *runIterator) advanceTo(start string) (err error) {
	for r.record = nil; ; {
		switch {
		case len(r.payload) > 0:
			var record Record
			if record, r.payload, err = cutRecord(r.payload); err != nil {
				return r.reader.recordCorruption(r.buffer.offset, err)
			}
			if r.key = record.GetKey(); r.key >= start {
				r.record = record
				return nil
			}
		case r.reader.index != nil && r.nextBlock < r.reader.index.getBlockCount():
			err = r.readNextBlock()
		case len(r.files) > 0:
			err = r.openNextFile(start)
		default:
			r.closeFile()
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// releaseBlock drops the buffer and the record if the buffer exceeds maxBytes. It keeps the position.
func (r *runIterator) releaseBlock(maxBytes int) {
	if max(cap(r.buffer.data), cap(r.buffer.scratch)) > maxBytes {
		r.key, r.isLastInBlock = strings.Clone(r.key), len(r.payload) == 0
		r.record, r.payload, r.buffer = nil, nil, blockBuffer{}
	}
}

// restoreBlock undoes releaseBlock. The iterator must not be at the end.
func (r *runIterator) restoreBlock() error {
	if r.record != nil {
		return nil
	}
	if r.nextBlock--; r.job != nil { // The block counts once toward the progress of the job.
		r.job.readBytes -= r.reader.index.getBlockEnd(r.nextBlock) - r.reader.index.getBlockEnd(r.nextBlock-1)
	}
	return r.advanceTo(r.key)
}

// skipRecord moves to the record after that of key. The iterator must not be at the end.
func (r *runIterator) skipRecord() error {
	if r.record == nil && !r.isLastInBlock {
		if err := r.restoreBlock(); err != nil {
			return err
		}
	}
	return r.advanceTo("")
}

func (r *runIterator) readNextBlock() (err error) {
	start, end := r.reader.index.getBlockEnd(r.nextBlock-1), r.reader.index.getBlockEnd(r.nextBlock)
	readBytes := min(r.consumedBytes, maxReadBytes)
	if r.job == nil {
		readBytes = min(readBytes, maxScanReadBytes)
	} else if r.job.isDirect {
		readBytes = min(r.consumedBytes, maxDirectReadBytes)
	}
	if r.payload, err = r.reader.readBlock(r.nextBlock, &r.buffer, readBytes); err != nil {
		return err
	}
	hasRead := r.buffer.offset == start
	if bufferEnd := start + int64(len(r.buffer.data)); hasRead && r.consumedBytes >= maxScanReadBytes && start/maxReadBytes < bufferEnd/maxReadBytes {
		_ = r.reader.handle.Prefetch(bufferEnd, 2*maxReadBytes-bufferEnd%maxReadBytes) // The read reports any error.
	}
	r.nextBlock++
	if r.consumedBytes += end - start; r.job == nil {
		return nil
	}
	if r.job.readBytes += end - start; !hasRead {
		return nil
	}
	return r.job.yieldToRequests()
}

func (r *runIterator) openNextFile(start string) (err error) {
	r.closeFile()
	file := r.files[0]
	if r.files, r.nextBlock = r.files[1:], 0; r.job == nil {
		r.reader, err = file.getSharedReader()
	} else {
		r.reader, err = file.openReader(r.job.isDirect)
	}
	if err == nil && start > file.firstKey {
		r.nextBlock = r.reader.index.findBlock(start)
	}
	return err
}

func (r *runIterator) closeFile() {
	if r.job != nil && r.reader.handle != nil {
		_ = r.reader.handle.Close() // It was only read.
	}
	r.reader = fileReader{}
}

// iteratorHeap implements heap.Interface. Its first element has the least key, and among those the newest run.
type iteratorHeap []*runIterator

func (h iteratorHeap) Len() int      { return len(h) }
func (h iteratorHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }

func (h iteratorHeap) Less(a, b int) bool {
	order := strings.Compare(h[a].key, h[b].key)
	return order < 0 || (order == 0 && h[a].age < h[b].age)
}

func (h *iteratorHeap) Push(element any) { *h = append(*h, element.(*runIterator)) }

func (h *iteratorHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

// mergingIterator visits the newest record of each key of some runs, deletions included.
type mergingIterator struct {
	// record is nil at the end, and if err is set. It is valid until the iterator advances.
	record Record
	err    error

	inputs      iteratorHeap
	end         string
	previousKey []byte
	// maxInputBytes bounds the buffer of each input but the first. A larger block is read again when its record is selected.
	maxInputBytes int
}

// newMergingIterator starts at the first key in [start, end). An empty end means no upper bound.
// Unless job is nil, the caller must call closeFiles.
func newMergingIterator(runs []*sortedRun, start, end string, job *backgroundJob) *mergingIterator {
	bufferBytes := maxMergeBufferBytes
	if job == nil {
		bufferBytes = maxScanBufferBytes
	}
	m := &mergingIterator{end: end, maxInputBytes: max(bufferBytes/max(len(runs), 1), maxDirectReadBytes)}
	for age, run := range runs {
		files := run.listFilesFrom(start)
		for len(files) > 0 && end != "" && files[len(files)-1].firstKey >= end {
			files = files[:len(files)-1]
		}
		input := &runIterator{files: files, age: age, job: job}
		if m.err = input.advanceTo(start); m.err != nil {
			input.closeFile()
			return m
		}
		if input.record != nil {
			input.releaseBlock(m.maxInputBytes)
			heap.Push(&m.inputs, input)
		}
	}
	m.selectRecord()
	return m
}

func (m *mergingIterator) selectRecord() {
	if m.record = nil; m.err == nil && len(m.inputs) > 0 && (m.end == "" || m.inputs[0].key < m.end) {
		m.err = m.inputs[0].restoreBlock()
		m.record = m.inputs[0].record
	}
}

func (m *mergingIterator) advanceToNextKey() {
	m.previousKey = append(m.previousKey[:0], m.inputs[0].key...)
	for m.err == nil && len(m.inputs) > 0 && m.inputs[0].key == string(m.previousKey) {
		input := m.inputs[0]
		if m.err = input.skipRecord(); input.record != nil {
			if heap.Fix(&m.inputs, 0); m.inputs[0] != input {
				input.releaseBlock(m.maxInputBytes)
			}
		} else if m.err == nil {
			heap.Pop(&m.inputs)
		}
	}
	m.selectRecord()
}

func (m *mergingIterator) skipDeletions() {
	for m.record != nil && m.record.GetVersion() == 0 {
		m.advanceToNextKey()
	}
}

func (m *mergingIterator) closeFiles() {
	for _, input := range m.inputs {
		input.closeFile()
	}
	m.record, m.inputs = nil, nil
}
