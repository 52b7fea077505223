package writer

import "sync/atomic"

// commitLog tells the running closures of a session which keys it has written, or read in a finished call, since their first read (R5).
// The session refers only to the end of the list, so an entry is collected with the last run that precedes it.
type commitLog struct {
	// end is nil until the session's first closure.
	end atomic.Pointer[commitLogPosition]
}

type commitLogPosition struct {
	entry atomic.Pointer[commitLogEntry]
}

type commitLogEntry struct {
	Observation
	next commitLogPosition
}

func (l *commitLog) getEnd() *commitLogPosition {
	if l.end.Load() == nil {
		l.end.CompareAndSwap(nil, &commitLogPosition{})
	}
	return l.end.Load()
}

// appendEntry must follow the rise of the token. Concurrent calls can leave end at an earlier position, which only causes redundant checks.
func (l *commitLog) appendEntry(observation Observation) {
	position := l.end.Load()
	if position == nil {
		return
	}
	entry := &commitLogEntry{Observation: observation}
	for !position.entry.CompareAndSwap(nil, entry) {
		position = &position.entry.Load().next
	}
	l.end.Store(&entry.next)
}

// observedKeySet accumulates the entries of a commitLog from position on.
type observedKeySet struct {
	position *commitLogPosition
	// timestamps has the empty key for the entries whose keys are unknown.
	timestamps map[string]uint64
}

// getTimestamp returns the highest timestamp of an entry that covers key, or 0.
func (s *observedKeySet) getTimestamp(key string) uint64 {
	for entry := s.position.entry.Load(); entry != nil; entry = s.position.entry.Load() {
		if s.timestamps == nil {
			s.timestamps = map[string]uint64{}
		}
		keys := entry.Keys
		if s.position = &entry.next; keys == nil {
			keys = []string{""}
		}
		for _, logged := range keys {
			s.timestamps[logged] = max(s.timestamps[logged], entry.Timestamp)
		}
	}
	return max(s.timestamps[""], s.timestamps[key])
}
