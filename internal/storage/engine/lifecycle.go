package engine

import (
	"math/rand/v2"
	"time"
)

// getShard creates the handle of a shard if necessary.
func (e *Engine) getShard(number uint32) *Shard {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.shards[number]
	if s == nil {
		s = &Shard{engine: e, number: number, filePermit: make(chan struct{}, 1), files: newFileSet(e.newEmptyManifest()), mergeRatio: drawMergeRatio()}
		s.resetMemory()
		e.shards[number] = s
	}
	return s
}

// newEmptyManifest draws the time of the last purge, so that shards that are created together are not purged together.
func (e *Engine) newEmptyManifest() manifest {
	return manifest{purgeTime: time.Now().Add(-rand.N(e.options.PurgeInterval/8*7 + 1))}
}

// OpenShard returns the handle of a shard, and gives it a table of about capacityBytes. It performs no I/O.
func (e *Engine) OpenShard(number uint32, capacityBytes int) *Shard {
	s := e.getShard(number)
	s.SetLimits(TableLimits{capacityBytes, capacityBytes, capacityBytes}, 0)
	return s
}

// resetMemory discards everything that is not in the files. The caller holds the mutex.
func (s *Shard) resetMemory() {
	s.table, s.state, s.flushFraction = newRecordTable(s.table.TableLimits), nil, drawFlushFraction()
	s.newKeys, s.flushingKeys, s.firstKeys, s.snapshotReaders = &keySet{}, &keySet{}, map[byte]string{}, nil
}

// Delete durably and atomically removes the keys and the state of the shard. It must not overlap with
// Apply or InstallSnapshot.
func (s *Shard) Delete() error {
	defer s.lockFiles()()
	return s.commitManifest(s.engine.newEmptyManifest(), s.resetMemory)
}
