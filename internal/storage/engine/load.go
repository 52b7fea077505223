package engine

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A read that takes slowReadDuration has probably waited for the disk. Faster ones are not worth the
	// wake-up of another goroutine. journal/data-beyond-cache.md has the measurements.
	slowReadDuration = 150 * time.Microsecond
	// maxHelperCount bounds the goroutines of a node that read for callers of Load.
	maxHelperCount = 64
)

// Load sets each lookup to a state that its key had during the call. Once a read has been slow, it
// reads the remaining keys concurrently.
func (s *Shard) Load(set *LookupSet) error {
	s.generationMutex.RLock()
	defer s.generationMutex.RUnlock()
	if s.FindCached(set) {
		return nil
	}
	load := &shardLoad{shard: s}
	for index := range set.Lookups {
		if lookup := &set.Lookups[index]; lookup.Record == nil {
			load.misses = append(load.misses, lookup)
		}
	}
	for hasHelpers, startTime := false, time.Now(); load.readNext(); startTime = time.Now() {
		if !hasHelpers && time.Since(startTime) >= slowReadDuration {
			hasHelpers = load.startHelpers()
		}
	}
	load.helpers.Wait()
	return s.engine.getFailure()
}

// shardLoad is the state of one call of Load.
type shardLoad struct {
	shard  *Shard
	misses []*Lookup
	// takenCount is the number of elements of misses whose reads have started.
	takenCount atomic.Int64
	helpers    sync.WaitGroup
}

// startHelpers starts a goroutine for each unread key but one, and reports whether maxHelperCount allowed all of them.
func (l *shardLoad) startHelpers() bool {
	helperCount := &l.shard.engine.helperCount
	for range int64(len(l.misses)) - l.takenCount.Load() - 1 {
		if helperCount.Add(1) > maxHelperCount {
			helperCount.Add(-1)
			return false
		}
		l.helpers.Go(func() {
			defer helperCount.Add(-1)
			for l.readNext() {
			}
		})
	}
	return true
}

// readNext completes one lookup. It returns false if none is left, or after it has failed the engine.
func (l *shardLoad) readNext() bool {
	index := int(l.takenCount.Add(1)) - 1
	if index >= len(l.misses) {
		return false
	}
	s, lookup := l.shard, l.misses[index]
	record, err := s.readRecord(lookup.Key)
	if err != nil {
		_ = s.engine.recordCorruption(err)
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lookup.Record, lookup.IsRecentWrite = s.table.putClean(record, lookup.hash), false
	return true
}

// readRecord reads key from the files. Get stops at the newest level that has the key, whereas an
// iterator would read a block from each of them.
func (s *Shard) readRecord(key string) (Record, error) {
	encoded, closer, err := s.engine.database.Get(appendKey(make([]byte, 0, prefixBytes+len(key)), s.number, dataTag, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return NewRecord(key, 0, 0), nil
	} else if err != nil {
		return nil, err
	}
	stored, err := s.parseValue(encoded)
	return append(NewRecord(key, stored.Version, len(stored.Value)), stored.Value...), errors.Join(err, closer.Close())
}
