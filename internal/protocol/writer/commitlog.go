package writer

import "sync/atomic"

// commitLog tells the running closures of a session which keys it has written, or read outside closures, since their first read (R5).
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
	next   commitLogPosition
}

func (l *commitLog) getEnd() *commitLogPosition {
	if l.end.Load() == nil {
		l.end.CompareAndSwap(nil, &commitLogPosition{})
	}
	return l.end.Load()
}

func (l *commitLog) appendCommit(keys []string) { l.appendEntry(keys, false) }

func (l *commitLog) appendRead(lookups []lookup) {
	if l.end.Load() == nil {
		return
	}
	keys := make([]string, len(lookups))
	for index := range lookups {
		keys[index] = lookups[index].selection.Key
	}
	l.appendEntry(keys, true)
}

// appendEntry must follow the rise of the token. Concurrent calls can leave end at an earlier position, which only causes redundant checks.
func (l *commitLog) appendEntry(keys []string, isRead bool) {
	position := l.end.Load()
	if position == nil {
		return
	}
	entry := &commitLogEntry{keys: keys, isRead: isRead}
	for !position.entry.CompareAndSwap(nil, entry) {
		position = &position.entry.Load().next
	}
	l.end.Store(&entry.next)
}

// writtenKeySet accumulates the entries of a commitLog from position on.
type writtenKeySet struct {
	position *commitLogPosition
	isLogged map[loggedKey]bool
}

// loggedKey has an empty key for an entry whose keys are unknown.
type loggedKey struct {
	key    string
	isRead bool
}

// containsKey reports whether an entry with that value of isRead covers key.
func (s *writtenKeySet) containsKey(key string, isRead bool) bool {
	for entry := s.position.entry.Load(); entry != nil; entry = s.position.entry.Load() {
		if s.isLogged == nil {
			s.isLogged = map[loggedKey]bool{}
		}
		for _, logged := range entry.keys {
			s.isLogged[loggedKey{logged, entry.isRead}] = true
		}
		if s.position = &entry.next; entry.keys == nil {
			s.isLogged[loggedKey{isRead: entry.isRead}] = true
		}
	}
	return s.isLogged[loggedKey{isRead: isRead}] || s.isLogged[loggedKey{key, isRead}]
}
