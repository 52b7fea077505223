package engine

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// Delete durably and atomically removes the keys and the state of the shard. It must not overlap with
// Apply or InstallSnapshot. Until one of them is called again, the handle writes nothing.
func (s *Shard) Delete() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.generationMutex.Lock()
	defer s.generationMutex.Unlock()
	span := pebble.KeyRange{Start: appendKey(nil, s.number, stateTag, ""), End: appendKey(nil, s.number, endTag, "")}
	if err := s.engine.recordFailure(s.engine.database.Excise(context.Background(), span)); err != nil {
		return err
	}
	return s.resetMemory()
}

// Purge returns once no file holds a value that an earlier Apply has deleted or replaced.
func (s *Shard) Purge(ctx context.Context) error {
	if err := s.Flush(); err != nil {
		return err
	}
	return s.engine.database.Compact(ctx, appendKey(nil, s.number, stateTag, ""), appendKey(nil, s.number, endTag, ""), false)
}
