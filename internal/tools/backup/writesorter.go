package backup

import (
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// maxSortCount shards at a time have a buffer of up to sortBufferBytes.
	maxSortCount    = 16
	sortBufferBytes = 64 << 20
	// decodedWriteBytes and decodedOperationBytes are about the memory of a write beyond its encoded size.
	decodedWriteBytes, decodedOperationBytes = 200, 100
	// runBlockDivisor gives the size of a run's blocks from that of the buffer. A merge holds one block of each run.
	runBlockDivisor = 512
)

type committedWrite struct {
	*record.KeyWrite
	commitTs hlc.Timestamp
}

func (w committedWrite) estimateMemoryBytes() int {
	return w.SizeVT() + decodedWriteBytes + len(w.Operations)*decodedOperationBytes
}

func compareWrites(x, y committedWrite) int {
	if order := strings.Compare(x.Key, y.Key); order != 0 {
		return order
	}
	//mutation:B7.commitOrder before x, y = y, x
	return cmp.Compare(x.commitTs, y.commitTs)
}

// writeSorter orders any number of writes by key and commitTs. Those beyond its buffer are sorted runs in a temporary file.
type writeSorter struct {
	maxBufferBytes, bufferBytes int
	buffer                      []committedWrite
	// file is nil until the first run is stored.
	file *os.File
	runs runHeap
}

// sortedRun holds the remaining writes of its current block. input has the other blocks, and is nil if there are none.
type sortedRun struct {
	writes []committedWrite
	input  io.Reader
	chain  blockChain
}

func appendWrites(writes []committedWrite, changes []*record.Change) []committedWrite {
	for _, change := range changes {
		for _, write := range change.Writes {
			writes = append(writes, committedWrite{write, change.Timestamp})
		}
	}
	return writes
}

func (s *writeSorter) addChanges(changes []*record.Change) error {
	previousCount := len(s.buffer)
	s.buffer = appendWrites(s.buffer, changes)
	for _, write := range s.buffer[previousCount:] {
		s.bufferBytes += write.estimateMemoryBytes()
	}
	if s.bufferBytes < s.maxBufferBytes {
		return nil
	}
	return wrapSortError(s.storeRun())
}

func wrapSortError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sort the changes in a temporary file in TMPDIR: %w", err)
}

func (s *writeSorter) storeRun() (err error) {
	if s.file == nil {
		if s.file, err = createUnlinkedFile(); err != nil {
			return err
		}
	}
	offset, err := s.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	slices.SortFunc(s.buffer, compareWrites)
	chain, block, blockBytes := blockChain{isCompressed: true}, &record.ChangeBlock{}, 0
	for index, write := range s.buffer {
		block.Changes = append(block.Changes, &record.Change{Timestamp: write.commitTs, Writes: []*record.KeyWrite{write.KeyWrite}})
		if blockBytes += write.estimateMemoryBytes(); blockBytes < s.maxBufferBytes/runBlockDivisor && index < len(s.buffer)-1 {
			continue
		}
		if err := chain.writeMessage(s.file, block); err != nil {
			return err
		}
		block.Changes, blockBytes = block.Changes[:0], 0
	}
	s.runs = append(s.runs, &sortedRun{input: io.NewSectionReader(s.file, offset, math.MaxInt64-offset), chain: blockChain{isCompressed: true}})
	s.buffer, s.bufferBytes = nil, 0
	return chain.writeBlock(s.file, nil)
}

// startMerge ends the calls of addChanges. It keeps only a small buffer in memory, since many shards merge at a time.
func (s *writeSorter) startMerge() error {
	if s.bufferBytes > s.maxBufferBytes/maxSortCount {
		if err := s.storeRun(); err != nil {
			return wrapSortError(err)
		}
	}
	for _, run := range s.runs {
		if err := run.readBlock(); err != nil {
			return err
		}
	}
	if slices.SortFunc(s.buffer, compareWrites); len(s.buffer) > 0 {
		s.runs, s.buffer = append(s.runs, &sortedRun{writes: s.buffer}), nil
	}
	heap.Init(&s.runs)
	return nil
}

// readBlock leaves no writes at the end of the run.
func (r *sortedRun) readBlock() error {
	if r.input == nil {
		return nil
	}
	content, _, err := r.chain.readBlock(r.input)
	block := &record.ChangeBlock{}
	if err == nil {
		err = block.UnmarshalVTUnsafe(content)
	}
	r.writes = appendWrites(nil, block.Changes)
	return wrapSortError(err)
}

// peekWrite returns the least remaining write, or nil.
func (s *writeSorter) peekWrite() *committedWrite {
	if len(s.runs) == 0 {
		return nil
	}
	return &s.runs[0].writes[0]
}

// removeWrite removes the result of peekWrite.
func (s *writeSorter) removeWrite() error {
	run := s.runs[0]
	if run.writes = run.writes[1:]; len(run.writes) == 0 {
		if err := run.readBlock(); err != nil {
			return err
		}
	}
	if len(run.writes) == 0 {
		heap.Pop(&s.runs)
	} else {
		heap.Fix(&s.runs, 0)
	}
	return nil
}

func (s *writeSorter) closeFile() { _ = s.file.Close() }

// runHeap implements heap.Interface for runs that have a write.
type runHeap []*sortedRun

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return compareWrites((*h)[i].writes[0], (*h)[j].writes[0]) < 0 }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(run any)       { *h = append(*h, run.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
