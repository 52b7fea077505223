package engine

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

// sortedRun is an immutable sequence of files with ascending, disjoint key ranges. It has at least one.
type sortedRun struct {
	files []*tableFile
	// onlyFile is nil if there are several.
	onlyFile *tableFile
	// level is the number of partial merges that the records have passed.
	level     uint32
	sizeBytes int64
	// If baseState is not nil, this run and the newer ones hold every change since that state.
	baseState []byte
}

func newSortedRun(level uint32, baseState []byte, files []*tableFile) *sortedRun {
	run := &sortedRun{files: files, level: level, baseState: baseState, sizeBytes: sumFileBytes(files)}
	if len(files) == 1 {
		run.onlyFile = files[0]
	}
	return run
}

func sumFileBytes(files []*tableFile) (sizeBytes int64) {
	for _, file := range files {
		sizeBytes += file.getSizeBytes()
	}
	return sizeBytes
}

// listFilesFrom returns the files that have a key at or after key.
func (r *sortedRun) listFilesFrom(key string) []*tableFile {
	return r.files[sort.Search(len(r.files), func(index int) bool { return r.files[index].lastKey >= key }):]
}

// getCachedFilter returns the filter of all keys of the run, or nil.
func (r *sortedRun) getCachedFilter() keyFilter {
	if r.onlyFile != nil {
		if index := r.onlyFile.cachedIndex.Load(); index != nil {
			return index.filter
		}
	}
	return nil
}

func sumRunBytes(runs []*sortedRun) (sizeBytes int64) {
	for _, run := range runs {
		sizeBytes += run.sizeBytes
	}
	return sizeBytes
}

// manifest is the durable contents of a shard.
type manifest struct {
	// runs starts with the newest. The first run that has a key decides its state.
	runs  []*sortedRun
	state []byte
	// The runs hold no value that was deleted or replaced before purgeTime.
	purgeTime time.Time
}

func (m *manifest) iterateFiles(yield func(*tableFile) bool) {
	for _, run := range m.runs {
		for _, file := range run.files {
			if !yield(file) {
				return
			}
		}
	}
}

// mayHaveObsoleteRecords reports whether a merge of all runs could drop any record.
func (m *manifest) mayHaveObsoleteRecords() bool {
	return len(m.runs) > 1 || (len(m.runs) == 1 && slices.ContainsFunc(m.runs[0].files, (*tableFile).GetHasDeletions))
}

// fileSet is an immutable manifest whose files exist until its last reference is released.
type fileSet struct {
	manifest
	referenceCount atomic.Int64
	// lastKeys maps a first byte to an upper bound of the keys in the files that start with it. Keys that
	// are created in ascending order exceed it, so their absence is known without I/O.
	// It holds indexes in lastKeyValues, whose first element is empty, since most shards use few first bytes.
	lastKeys      [256]uint16
	lastKeyValues [][]byte
}

// newFileSet returns a set with one reference. Its files must be new, or belong to a set that has a reference.
func newFileSet(contents manifest) *fileSet {
	set := &fileSet{manifest: contents, lastKeyValues: [][]byte{nil}}
	set.referenceCount.Store(1)
	for file := range set.iterateFiles {
		file.referenceCount.Add(1)
		for _, key := range file.LastKeys {
			if index := &set.lastKeys[key[0]]; *index == 0 {
				*index, set.lastKeyValues = uint16(len(set.lastKeyValues)), append(set.lastKeyValues, key)
			} else if set.isAfterLastKey(string(key)) {
				set.lastKeyValues[*index] = key
			}
		}
	}
	return set
}

func (f *fileSet) isAfterLastKey(key string) bool {
	return key > string(f.lastKeyValues[f.lastKeys[key[0]]])
}

// releaseFiles performs no I/O.
func (f *fileSet) releaseFiles() {
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	for file := range f.iterateFiles {
		if file.referenceCount.Add(-1) == 0 {
			sendSignal(file.shard.engine.removalSignal)
		}
	}
}

// setFiles requires the mutex once the engine is open.
func (s *Shard) setFiles(files *fileSet) {
	s.engine.diskBytes.Add(sumRunBytes(files.runs) - sumRunBytes(s.files.runs))
	s.files = files
}

// acquireFiles returns the current files. The caller must release them.
func (s *Shard) acquireFiles() *fileSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files.referenceCount.Add(1)
	return s.files
}

// getManifest describes the current files, which may be deleted at any time unless the caller has called lockFiles.
func (s *Shard) getManifest() manifest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files.manifest
}

// commitManifest durably and atomically replaces the files. The caller has called lockFiles. updateMemory runs under
// the mutex when readers switch to the new files. If it is nil, their contents must equal those of the old ones.
func (s *Shard) commitManifest(next manifest, updateMemory func()) error {
	if err := s.writeManifest(&next); err != nil {
		return err
	}
	files := newFileSet(next)
	if updateMemory != nil {
		s.generationMutex.Lock()
		defer s.generationMutex.Unlock()
	}
	s.mutex.Lock()
	previous := s.files
	s.setFiles(files)
	if s.cursors = nil; updateMemory != nil {
		s.generation++
		updateMemory()
	}
	s.mutex.Unlock()
	s.engine.addObsoleteFiles(previous, files)
	previous.releaseFiles()
	sendSignal(s.engine.mergeSignal)
	return nil
}
