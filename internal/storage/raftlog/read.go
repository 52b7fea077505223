package raftlog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes is the size that ReadEntries counts for an entry in addition to its data.
const entryOverheadBytes = 16

// GroupState is the state of one group. The caller must not modify HardState or Metadata.
// Like every read, it reflects a Write that is still waiting for its sync.
type GroupState struct {
	// HardState is nil if none was written.
	HardState *raftpb.HardState
	Metadata  []byte
	// Truncated precedes the first entry. The log holds the entries in (Truncated.Index, LastIndex].
	Truncated Position
	LastIndex uint64
}

// ListGroups returns the IDs of all groups in ascending order.
func (l *Log) ListGroups() []uint64 {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	return slices.Sorted(maps.Keys(l.groups))
}

// GetState returns the state of a group, and whether the group exists.
func (l *Log) GetState(groupID uint64) (GroupState, bool) {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	state, exists := l.groups[groupID]
	if !exists {
		return GroupState{}, false
	}
	return GroupState{HardState: state.hardState, Metadata: state.metadata, Truncated: state.truncated, LastIndex: state.lastIndex}, true
}

// getGroupOrEmpty lets reads treat an absent group as an empty one. The caller holds stateMutex.
func (l *Log) getGroupOrEmpty(groupID uint64) *group {
	if state := l.groups[groupID]; state != nil {
		return state
	}
	return &group{}
}

// GetTerm returns the term of an index in [Truncated.Index, LastIndex], without I/O. Below that
// range it returns raft.ErrCompacted, and above it raft.ErrUnavailable, both unwrapped.
func (l *Log) GetTerm(groupID, index uint64) (uint64, error) {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	state := l.getGroupOrEmpty(groupID)
	switch {
	case index < state.truncated.Index:
		return 0, raft.ErrCompacted
	case index == state.truncated.Index:
		return state.truncated.Term, nil
	case index > state.lastIndex:
		return 0, raft.ErrUnavailable
	}
	return state.locations[index-state.truncated.Index-1].term, nil
}

// ReadEntries reads the entries in [low, high) from disk, as raft.Storage.Entries does: it returns
// a prefix of about maxBytes at most, but at least one entry, and raft.ErrCompacted or
// raft.ErrUnavailable, both unwrapped, for a range that the log does not hold. A damaged entry
// yields ErrCorrupt.
func (l *Log) ReadEntries(groupID, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	if l.isClosed {
		return nil, ErrClosed
	}
	locations, err := l.locateEntries(groupID, low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, len(locations))
	for offset, location := range locations {
		index := low + uint64(offset)
		if entries[offset], err = l.readEntry(location, index); err != nil {
			return nil, fmt.Errorf("read entry %d of group %d from raft log %q: %w", index, groupID, l.options.Directory, err)
		}
	}
	return entries, nil
}

func (l *Log) locateEntries(groupID, low, high, maxBytes uint64) ([]entryLocation, error) {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	state := l.getGroupOrEmpty(groupID)
	if low <= state.truncated.Index {
		return nil, raft.ErrCompacted
	}
	if low > high || high > state.lastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	locations := state.locations[low-state.truncated.Index-1:][:high-low]
	var totalBytes uint64
	for count, location := range locations {
		if totalBytes += uint64(location.length) + entryOverheadBytes; totalBytes > maxBytes && count > 0 {
			locations = locations[:count]
			break
		}
	}
	return slices.Clone(locations), nil
}

// CountLaterSegments returns the number of segments after the one that holds an entry, or 0 if the log lacks it. It performs no I/O.
func (l *Log) CountLaterSegments(groupID, index uint64) int64 {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	state := l.getGroupOrEmpty(groupID)
	if index <= state.truncated.Index || index > state.lastIndex || len(l.segments) == 0 {
		return 0
	}
	return int64(l.getActiveSegment().number - state.locations[index-state.truncated.Index-1].segmentNumber)
}

// Pin is a group that has entries in the oldest segment.
type Pin struct {
	Group uint64
	// Index is the group's last entry in that segment. Truncating through it releases the pin.
	Index uint64
}

// Usage describes the live segments.
type Usage struct {
	// SegmentCount includes the active segment, and excludes spares.
	SegmentCount int
	// FirstSegment is the number of the oldest segment.
	FirstSegment uint64
	// EntryCount is the sum over all groups, or 0 if the oldest segment is the active one.
	EntryCount int64
	// Pins lists, by ascending group, what prevents the reuse of the oldest segment. It is empty if
	// that segment is the active one. The first sync after the last pin is released retires the segment.
	Pins []Pin
}

// GetUsage returns the current usage, without I/O.
func (l *Log) GetUsage() Usage {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	usage := Usage{SegmentCount: len(l.segments)}
	if usage.SegmentCount > 0 {
		usage.FirstSegment = l.segments[0].number
	}
	if usage.SegmentCount <= 1 {
		return usage
	}
	for id, state := range l.groups {
		usage.EntryCount += int64(len(state.locations))
		count := sort.Search(len(state.locations), func(index int) bool { return state.locations[index].segmentNumber != usage.FirstSegment })
		if count > 0 {
			usage.Pins = append(usage.Pins, Pin{Group: id, Index: state.truncated.Index + uint64(count)})
		}
	}
	slices.SortFunc(usage.Pins, func(a, b Pin) int { return cmp.Compare(a.Group, b.Group) })
	return usage
}

// GetEntryChecksum returns the CRC-32C of the data of an entry, without I/O. Its errors are those of ReadEntries.
func (l *Log) GetEntryChecksum(groupID, index uint64) (uint32, error) {
	locations, err := l.locateEntries(groupID, index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return locations[0].checksum, nil
}
