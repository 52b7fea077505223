package writer

import (
	"math"
	"sync/atomic"
)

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
	// keys is nil if the keys are unknown.
	keys []string
	// isRead means that the session has not written keys, but may have seen them change.
	isRead bool
	// timestamp bounds the states that the call has seen.
	timestamp uint64
	next      commitLogPosition
}

func (l *commitLog) getEnd() *commitLogPosition {
	if l.end.Load() == nil {
		l.end.CompareAndSwap(nil, &commitLogPosition{})
	}
	return l.end.Load()
}

func (l *commitLog) appendCommit(keys []string) { l.appendEntry(keys, false, math.MaxUint64) }

func (l *commitLog) appendRead(s *snapshot) {
	if l.end.Load() == nil {
		return
	}
	keys := make([]string, len(s.lookups))
	for index := range s.lookups {
		keys[index] = s.lookups[index].selection.Key
	}
	l.appendEntry(keys, true, s.timestamp)
}

// appendEntry must follow the rise of the token. Concurrent calls can leave end at an earlier position, which only causes redundant checks.
func (l *commitLog) appendEntry(keys []string, isRead bool, timestamp uint64) {
	position := l.end.Load()
	if position == nil {
		return
	}
	entry := &commitLogEntry{keys: keys, isRead: isRead, timestamp: timestamp}
	for !position.entry.CompareAndSwap(nil, entry) {
		position = &position.entry.Load().next
	}
	l.end.Store(&entry.next)
}

// writtenKeySet accumulates the entries of a commitLog from position on.
type writtenKeySet struct {
	position   *commitLogPosition
	timestamps map[loggedKey]uint64
}

// loggedKey has an empty key for an entry whose keys are unknown.
type loggedKey struct {
	key    string
	isRead bool
}

// containsKey reports whether an entry with that value of isRead covers the key of requested after its known state.
func (s *writtenKeySet) containsKey(requested *lookup, isRead bool) bool {
	for entry := s.position.entry.Load(); entry != nil; entry = s.position.entry.Load() {
		if s.timestamps == nil {
			s.timestamps = map[loggedKey]uint64{}
		}
		keys := entry.keys
		if s.position = &entry.next; keys == nil {
			keys = []string{""}
		}
		for _, key := range keys {
			logged := loggedKey{key, entry.isRead}
			s.timestamps[logged] = max(s.timestamps[logged], entry.timestamp)
		}
	}
	return max(s.timestamps[loggedKey{isRead: isRead}], s.timestamps[loggedKey{requested.selection.Key, isRead}]) > requested.validUntilTs
}
