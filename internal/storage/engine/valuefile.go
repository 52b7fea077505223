package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
)

// A value file is a table file that belongs to no sorted run. A record of at least minSeparatedBytes is stored in one, and its
// run has a pointer: a record whose value is the number of that file and the length of the record.
const (
	pointerFlag       = 1 << 14 // In the length of the key.
	minSeparatedBytes = 256
	// valueLevel marks the value files in a stored manifest.
	valueLevel = math.MaxUint32
	// A merge of all runs rewrites a value file of which less than minLiveFraction is in use. A purge rewrites it if any record is not.
	minLiveFraction = 0.5
)

// valueFiles maps the number of each value file to a run with only that file.
type valueFiles map[uint64]*sortedRun

func (r Record) isPointer() bool { return binary.LittleEndian.Uint16(r)&pointerFlag != 0 }

func (r Record) decodePointer() (fileNumber uint64, recordBytes int64) {
	value := r.GetResult().Value
	return binary.LittleEndian.Uint64(value), int64(binary.LittleEndian.Uint32(value[8:]))
}

// withFiles returns a copy of v that also has files.
func (v valueFiles) withFiles(files []*tableFile) valueFiles {
	next := valueFiles{}
	maps.Copy(next, v)
	for _, file := range files {
		next[file.Number] = newSortedRun(valueLevel, nil, []*tableFile{file})
	}
	return next
}

func (m manifest) getSizeBytes() int64 {
	return sumRunBytes(m.runs) + sumRunBytes(slices.Collect(maps.Values(m.values)))
}

// followPointer makes the value file the only remaining run of the search.
func (p *probe) followPointer(pointer Record) {
	number, _ := pointer.decodePointer()
	p.olderRuns = []*sortedRun{p.values[number]}
}

// valueReader resolves pointers in ascending order of key. It keeps one buffer for each file.
type valueReader struct {
	files        valueFiles
	minReadBytes int64
	buffers      map[uint64]*blockBuffer
}

func (v *valueReader) resolveRecord(record Record) (Record, error) {
	if !record.isPointer() {
		return record, nil
	}
	number, _ := record.decodePointer()
	if v.buffers == nil {
		v.buffers = map[uint64]*blockBuffer{}
	}
	if v.buffers[number] == nil {
		v.buffers[number] = &blockBuffer{}
	}
	reader, err := v.files[number].onlyFile.getSharedReader()
	if err != nil {
		return nil, err
	}
	payload, err := reader.readBlock(reader.index.findBlock(record.GetKey()), v.buffers[number], v.minReadBytes)
	if err != nil {
		return nil, err
	}
	found, err := findRecord(payload, record.GetKey())
	if found == nil {
		return nil, reader.recordCorruption(0, fmt.Errorf("the target of a pointer is missing: %w", err))
	}
	return bytes.Clone(found), nil
}

// separateValue returns what the run stores for record.
func (w *runWriter) separateValue(record Record) (_ Record, err error) {
	if record.isPointer() {
		if number, _ := record.decodePointer(); w.relocated.files[number] == nil {
			return record, nil
		}
		if record, err = w.relocated.resolveRecord(record); err != nil {
			return nil, err
		}
		w.job.readBytes += int64(len(record))
	}
	if w.values == nil || len(record) < minSeparatedBytes {
		return record, nil
	}
	if err := w.values.addRecord(record); err != nil {
		return nil, err
	}
	w.pointer = startRecord(w.pointer[:0], record.GetKey(), record.GetVersion())
	binary.LittleEndian.PutUint16(w.pointer, uint16(len(record.GetKey()))|pointerFlag)
	w.pointer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(w.pointer, w.values.current.Number), uint32(len(record)))
	return w.pointer, nil
}

// takeValueFiles passes the value files that w has written to the caller.
func (w *runWriter) takeValueFiles() ([]*tableFile, error) {
	if w.values == nil {
		return nil, nil
	}
	err := w.values.finishFile()
	w.values.takeRuns()
	return w.values.files, err
}

// selectSparseFiles reads all runs, and returns the value files that a merge of them rewrites.
func selectSparseFiles(contents manifest, job *backgroundJob, isPurge bool) (valueFiles, error) {
	liveBytes, source := map[uint64]int64{}, newMergingIterator(contents.runs, "", "", job)
	defer source.closeFiles()
	for ; source.record != nil; source.advanceToNextKey() {
		if source.record.isPointer() {
			number, recordBytes := source.record.decodePointer()
			liveBytes[number] += recordBytes
		}
	}
	sparse := maps.Clone(contents.values)
	maps.DeleteFunc(sparse, func(number uint64, run *sortedRun) bool {
		fraction := float64(liveBytes[number]) / float64(run.onlyFile.BlockBytes)
		return fraction >= 0.99 || (!isPurge && fraction >= minLiveFraction) // The framing of the blocks is below 1%.
	})
	return sparse, source.err
}
