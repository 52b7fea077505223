package engine

// sweepSlotCount is the number of slots that evictFlushedRecords visits without releasing the mutex.
const sweepSlotCount = 1024

// TableLimits sizes the write-back table of a shard.
type TableLimits struct {
	// ShareBytes bounds the unflushed records. A flush is due at about half of it.
	ShareBytes int
	// CapacityBytes is the size above which clean records are evicted.
	CapacityBytes int
	// FollowerCapacityBytes estimates the CapacityBytes of the shard's followers.
	FollowerCapacityBytes int
}

// SetLimits changes the limits of the table, and evicts about maxEvictedBytes at most to approach them.
// Only this method releases the memory of evicted records, a little in each call.
func (s *Shard) SetLimits(limits TableLimits, maxEvictedBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.TableLimits = limits
	s.table.enforceLimits(maxEvictedBytes)
	s.table.releaseMemory()
}

// GetTableBytes returns the memory that the table uses.
func (s *Shard) GetTableBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.totalBytes
}

// evictFlushedRecords empties a table whose capacity is below the size of one flush. It visits all slots
// or none, because a partial sweep would leave the other slots crowded.
func (s *Shard) evictFlushedRecords() {
	s.mutex.Lock()
	t := &s.table
	slotCount, shouldSweep := len(t.slots), t.CapacityBytes < t.ShareBytes/2 && t.totalBytes > t.CapacityBytes
	s.mutex.Unlock()
	for start := 0; shouldSweep && start < slotCount; start += sweepSlotCount {
		s.mutex.Lock()
		t.evictOldRecords(start, start+sweepSlotCount)
		s.mutex.Unlock()
	}
}

// GetOverflowBytes returns the size of the unflushed records beyond ShareBytes.
func (s *Shard) GetOverflowBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.table.dirtyBytes+s.table.flushingBytes-s.table.ShareBytes, 0)
}
