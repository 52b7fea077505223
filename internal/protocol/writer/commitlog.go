package writer

import "sync/atomic"

// commitLog tells the running closures of a session which keys it has written since their first read (R5).
// The session refers only to the end of the list, so an entry is collected with the last run that precedes it.
type commitLog struct {
	// end is nil until the session's first closure.
	end atomic.Pointer[commitLogPosition]
}

type commitLogPosition struct {
	entry atomic.Pointer[commitLogEntry]
}

type commitLogEntry struct {
	// keys is nil if the written keys are unknown.
	keys []string
	next commitLogPosition
}

func (l *commitLog) getEnd() *commitLogPosition {
	if l.end.Load() == nil {
		l.end.CompareAndSwap(nil, &commitLogPosition{})
	}
	return l.end.Load()
}

// appendCommit must follow the rise of the token. Concurrent calls can leave end at an earlier position, which only causes redundant checks.
func (l *commitLog) appendCommit(keys []string) {
	position := l.end.Load()
	if position == nil {
		return
	}
	entry := &commitLogEntry{keys: keys}
	for !position.entry.CompareAndSwap(nil, entry) {
		position = &position.entry.Load().next
	}
	l.end.Store(&entry.next)
}

// writtenKeySet accumulates the entries of a commitLog from position on.
type writtenKeySet struct {
	position   *commitLogPosition
	isWritten  map[string]bool
	hasAllKeys bool
}

func (s *writtenKeySet) containsKey(key string) bool {
	for entry := s.position.entry.Load(); entry != nil; entry = s.position.entry.Load() {
		if s.isWritten == nil {
			s.isWritten = map[string]bool{}
		}
		for _, written := range entry.keys {
			s.isWritten[written] = true
		}
		s.position, s.hasAllKeys = &entry.next, s.hasAllKeys || entry.keys == nil
	}
	return s.hasAllKeys || s.isWritten[key]
}
