package raftlog

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// These bound the entries of one group that are read ahead.
	maxReadAheadEntries = 256
	maxReadAheadBytes   = 1 << 20
	// maxReadyBytes bounds the entries that nobody has taken. At the bound, all are dropped.
	maxReadyBytes = 64 << 20
)

// readAhead holds the entries that TakeReadyEntries is likely to be asked for.
type readAhead struct {
	mutex sync.Mutex
	// The bytes at a location never change, so no write invalidates an element of entries.
	entries    map[entryLocation]*raftpb.Entry
	totalBytes int
	busyGroups []uint64
	err        error
}

// TakeReadyEntries is ReadEntries that never waits for a disk. It returns the prefix of the range that has been read in the
// background, which may be empty, and starts reading the entries after it. It reads an in-memory file system directly.
func (l *Log) TakeReadyEntries(groupID, low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	if vfs.Root(l.options.FS) != vfs.Default {
		return l.ReadEntries(groupID, low, high, maxBytes)
	}
	locations, err := l.locateEntries(groupID, low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	ahead := &l.readAhead
	ahead.mutex.Lock()
	defer ahead.mutex.Unlock()
	for _, location := range locations {
		entry := ahead.entries[location]
		if entry == nil {
			break
		}
		delete(ahead.entries, location)
		entries, ahead.totalBytes = append(entries, entry), ahead.totalBytes-len(entry.Data)
	}
	if !slices.Contains(ahead.busyGroups, groupID) {
		ahead.busyGroups = append(ahead.busyGroups, groupID)
		go l.readNextEntries(groupID, low+uint64(len(entries)))
	}
	return entries, ahead.err
}

func (l *Log) readNextEntries(groupID, low uint64) {
	ahead := &l.readAhead
	defer func() {
		ahead.mutex.Lock()
		defer ahead.mutex.Unlock()
		ahead.busyGroups = slices.DeleteFunc(ahead.busyGroups, func(id uint64) bool { return id == groupID })
	}()
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	if l.isClosed {
		return
	}
	state, _ := l.GetState(groupID)
	locations, _ := l.locateEntries(groupID, low, min(low+maxReadAheadEntries, state.LastIndex+1), maxReadAheadBytes) // They may have been truncated.
	var missing []int
	ahead.mutex.Lock()
	for offset, location := range locations {
		if ahead.entries[location] == nil {
			missing = append(missing, offset)
		}
	}
	ahead.mutex.Unlock()
	for _, offset := range missing { // The reads overlap. A length of 0 would select the rest of the file.
		location := locations[offset]
		_ = l.getFile(location.segmentNumber).Prefetch(location.offset, max(int64(location.length), 1))
	}
	for _, offset := range missing {
		entry, err := l.readEntry(locations[offset], low+uint64(offset))
		ahead.addEntry(locations[offset], entry, err)
	}
}

func (a *readAhead) addEntry(location entryLocation, entry *raftpb.Entry, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		a.err = err
		return
	}
	if a.entries == nil || a.totalBytes > maxReadyBytes {
		a.entries, a.totalBytes = map[entryLocation]*raftpb.Entry{}, 0
	}
	a.entries[location], a.totalBytes = entry, a.totalBytes+len(entry.Data)
}
