package engine

import (
	"slices"
	"time"
)

// A merge holds an open file and the largest block of each input. These bound its inputs besides the oldest run, unless there are only two.
const (
	maxMergeInputCount  = maxRunCount + maxPartialMergeRunCount
	maxMergeBufferBytes = 32 << 20
)

// readMaxBlockBytes reads the indexes of the run, unless it is too small to have a large block.
func (r *sortedRun) readMaxBlockBytes() (maxBytes int64, err error) {
	if r.sizeBytes <= maxMergeBufferBytes/maxMergeInputCount {
		return r.sizeBytes, nil
	}
	for _, file := range r.files {
		reader, err := file.openReader(false)
		if err != nil {
			return 0, err
		}
		_ = reader.handle.Close() // It was only read.
		for block := range reader.index.getBlockCount() {
			maxBytes = max(maxBytes, reader.index.getBlockEnd(block)-reader.index.getBlockEnd(block-1))
		}
	}
	return maxBytes, nil
}

// selectMergeInputs returns as many of the oldest of runs as one merge may read. The caller has a reference to their files.
func selectMergeInputs(runs []*sortedRun) ([]*sortedRun, error) {
	var totalBytes int64
	for index, run := range slices.Backward(runs) {
		blockBytes, err := run.readMaxBlockBytes()
		if err != nil {
			return nil, err
		}
		totalBytes += blockBytes
		if count := len(runs) - index; count > maxMergeInputCount || (count > 2 && totalBytes > maxMergeBufferBytes) {
			return runs[index+1:], nil
		}
	}
	return runs, nil
}

// mergeAdjacentRuns replaces inputs, which must not include the oldest run, by one run of the next level. The caller
// has a reference to their files. It returns nil if a snapshot or a deletion has removed them.
func (s *Shard) mergeAdjacentRuns(job *backgroundJob, inputs []*sortedRun) (*sortedRun, error) {
	writer := &runWriter{shard: s, job: job, level: inputs[0].level + 1, baseState: inputs[len(inputs)-1].baseState}
	defer writer.discardFiles()
	source := newMergingIterator(inputs, "", "", job)
	defer source.closeFiles()
	if err := writer.finishBefore(source, ""); err != nil {
		return nil, err
	}
	_, err := s.commitMerge(inputs, writer, time.Time{})
	return writer.run, err
}

// reduceInputs merges groups of the newer runs, in passes from the oldest to the newest, until one merge can read them all.
func (m *fullMerge) reduceInputs() (isCommitted bool, err error) {
	for end := len(m.runs) - 1; end > 0; {
		if end, isCommitted, err = m.mergeGroupBefore(end); !isCommitted || err != nil {
			return false, err
		}
	}
	return true, nil
}

// mergeGroupBefore merges the last runs of m.runs[:end]. It returns the end of the next group, or 0 if no merge was needed.
func (m *fullMerge) mergeGroupBefore(end int) (nextEnd int, isCommitted bool, err error) {
	files, newerCount := m.acquireFiles(), len(m.runs)-1
	defer files.releaseFiles()
	if !slices.Contains(files.runs, m.runs[newerCount]) {
		return 0, false, nil
	}
	if inputs, err := selectMergeInputs(m.runs[:newerCount]); err != nil || len(inputs) == newerCount {
		return 0, true, err
	}
	inputs, err := selectMergeInputs(m.runs[:end])
	if err != nil {
		return 0, false, err
	}
	output, err := m.mergeAdjacentRuns(m.job, inputs)
	nextEnd = end - len(inputs)
	if m.runs = slices.Replace(m.runs, nextEnd, end, output); nextEnd < 2 {
		nextEnd = len(m.runs) - 1
	}
	return nextEnd, output != nil, err
}
