package writer

import (
	"slices"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/protocol/record"
)

// Session holds a token and the unknown commits (T2). The zero value has no history. Several
// Writers may use one Session concurrently.
type Session struct {
	token atomic.Uint64
	mutex sync.Mutex
	// unknownIDs is bounded by the number of concurrent commits, since a commit first empties it.
	unknownIDs []record.ID
	// lastAbortedID is the latest unknown commit that a call has reported as aborted, or nil. A commit
	// fails if it changes between the start of its call and its first attempt.
	lastAbortedID atomic.Pointer[record.ID]
}

// GetToken returns the session token.
func (s *Session) GetToken() uint64 { return s.token.Load() }

// RaiseToken merges another token.
func (s *Session) RaiseToken(timestamp uint64) {
	for current := s.token.Load(); current < timestamp && !s.token.CompareAndSwap(current, timestamp); {
		current = s.token.Load()
	}
}

// GetUnknownIDs returns the IDs that the next commit settles first. A commit adds its ID when it
// reports ErrOutcomeUnknown.
func (s *Session) GetUnknownIDs() []record.ID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.unknownIDs)
}

// AddUnknownID orders the session's next commit after id.
func (s *Session) AddUnknownID(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.unknownIDs, id) {
		s.unknownIDs = append(s.unknownIDs, id)
	}
}

// RemoveUnknownID waives the order after id.
func (s *Session) RemoveUnknownID(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unknownIDs = slices.DeleteFunc(s.unknownIDs, func(other record.ID) bool { return other == id })
}

// reportAbort removes id from the unknown commits, because the result of a call states that it is aborted.
// lastAbortedID changes first, so a commit that misses id in GetUnknownIDs finds it there.
func (s *Session) reportAbort(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.unknownIDs, id); index >= 0 {
		s.lastAbortedID.Store(new(id))
		s.unknownIDs = slices.Delete(s.unknownIDs, index, index+1)
	}
}
