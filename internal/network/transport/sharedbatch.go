package transport

import (
	"slices"
	"sync"
)

// SharedBatch collects the Batches of several goroutines, so that their frames to one connection share
// a write. The zero value is ready for use. Its methods are safe for concurrent use.
type SharedBatch struct {
	mutex sync.Mutex
	batch Batch
}

// Take empties batch, whose frames the next Flush transmits.
func (s *SharedBatch) Take(batch *Batch) {
	if len(batch.connections) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch.moveTo(&s.batch)
}

// Flush is Batch.Flush for batch and for all that were taken.
func (s *SharedBatch) Flush(batch *Batch) {
	s.mutex.Lock()
	s.batch.moveTo(batch)
	s.mutex.Unlock()
	batch.Flush()
}

func (b *Batch) moveTo(target *Batch) {
	for _, connection := range b.connections {
		target.addConnection(connection)
	}
	b.connections = slices.Delete(b.connections, 0, len(b.connections))
}
