package engine

import "bytes"

// Load is the search of the files for the keys of a LookupSet that are not in memory.
type Load struct {
	shard  *Shard
	set    *LookupSet
	files  *fileSet
	probes []probe
}

// probe is the search for one key.
type probe struct {
	lookup *Lookup
	hash   uint64
	// reader and block locate the next block that may hold the key. The reader has no file if there is none.
	reader fileReader
	block  int
	// olderRuns follow the run of reader.
	olderRuns []*sortedRun
	// A DirectBatch sets record if it has found it, and err if it could not read an index.
	record Record
	err    error
}

// Load sets each lookup to a state that its key had during the call.
func (s *Shard) Load(set *LookupSet) error {
	load := s.StartLoad(set, nil)
	return load.Finish()
}

// StartLoad asks the operating system to read one block for each key that is not in memory. One goroutine can thus
// keep the reads of many loads in progress. It waits for the disk only to read an index. The caller must call Finish.
// Unless direct is nil, the reads are left to it.
func (s *Shard) StartLoad(set *LookupSet, direct *DirectBatch) Load {
	load := Load{shard: s, set: set}
	if load.files = s.findCachedOrAcquireFiles(set); load.files == nil {
		return load
	}
	load.probes = make([]probe, 0, len(set.Lookups))
	for index := range set.Lookups {
		lookup := &set.Lookups[index]
		if lookup.Record != nil {
			continue
		}
		p := probe{lookup: lookup, hash: hashForFilter(lookup.Key), olderRuns: load.files.runs}
		if prefetchFilters(p.olderRuns, p.hash); p.locateNextBlock() != nil {
			break // Finish returns the engine's failure.
		}
		load.probes = append(load.probes, p)
		if p.reader.tableFile != nil && !direct.addProbe(&load.probes[len(load.probes)-1]) {
			_ = p.reader.handle.Prefetch(p.locateBytes()) // The read reports any error.
		}
	}
	return load
}

// findCachedOrAcquireFiles returns nil if the table has all keys. Otherwise the files match the patches in set.
func (s *Shard) findCachedOrAcquireFiles(set *LookupSet) *fileSet {
	s.engine.budget.countRequest()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.searchTable(set, nil) {
		return nil
	}
	s.files.referenceCount.Add(1)
	return s.files
}

// prefetchFilters loads the filter lines of hash in one short loop, so that the processor waits for them together.
//
//go:noinline
func prefetchFilters(runs []*sortedRun, hash uint64) (sum byte) {
	for _, run := range runs {
		if filter := run.getCachedFilter(); filter != nil {
			line, _ := filter.selectLine(hash)
			sum += line[0] + line[filterLineBytes-1]
		}
	}
	return sum
}

func (p *probe) locateNextBlock() (err error) {
	for key := p.lookup.Key; len(p.olderRuns) > 0; {
		run := p.olderRuns[0]
		p.olderRuns = p.olderRuns[1:]
		if filter := run.getCachedFilter(); filter != nil && !filter.mayContain(p.hash) {
			continue
		}
		files := run.listFilesFrom(key)
		if len(files) == 0 || key < files[0].firstKey {
			continue
		}
		if p.reader, err = files[0].getSharedReader(); err != nil {
			return err
		}
		if p.reader.index.filter.mayContain(p.hash) {
			p.block = p.reader.index.findBlock(key)
			return nil
		}
	}
	p.reader = fileReader{}
	return nil
}

func (p *probe) locateBytes() (offset, length int64) {
	offset = p.reader.index.getBlockEnd(p.block - 1)
	return offset, p.reader.index.getBlockEnd(p.block) - offset
}

// readRecord reads a further block only after a false positive of a filter.
func (p *probe) readRecord(buffer *blockBuffer) (Record, error) {
	if p.record != nil || p.err != nil {
		return p.record, p.err
	}
	for p.reader.tableFile != nil {
		payload, err := p.reader.readBlock(p.block, buffer, 0)
		if err != nil {
			return nil, err
		}
		if record, err := findRecord(payload, p.lookup.Key); err != nil {
			return nil, p.reader.recordCorruption(buffer.offset, err)
		} else if record != nil {
			return bytes.Clone(record), nil
		}
		if err := p.locateNextBlock(); err != nil {
			return nil, err
		}
	}
	return NewRecord(p.lookup.Key, 0, 0), nil
}

// Finish sets each lookup to a state that its key had since StartLoad was called.
func (l *Load) Finish() (err error) {
	if l.files == nil {
		return nil
	}
	defer l.files.releaseFiles()
	buffer := blockBuffers.Get().(*blockBuffer)
	for index := range l.probes {
		lookup := l.probes[index].lookup
		if lookup.Record, err = l.probes[index].readRecord(buffer); err == nil && lookup.patch != nil {
			lookup.Record, err = l.shard.completePatch(lookup.patch, lookup.Record)
		}
		if err != nil {
			return err
		}
	}
	buffer.releaseBuffer()
	s := l.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// In a later generation, the table may have evicted a newer record of the key.
	if s.generation == l.set.generation {
		for index := range l.probes {
			lookup := l.probes[index].lookup
			lookup.Record = s.table.putClean(lookup.Record, lookup.hash)
		}
	}
	return s.engine.getFailure()
}
