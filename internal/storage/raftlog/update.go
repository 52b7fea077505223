package raftlog

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// Size limits of an Update.
const (
	MaxEntryBytes    = 48 << 20
	MaxMetadataBytes = 1 << 20
)

// maxIndex leaves room for index arithmetic that does not overflow.
const maxIndex = math.MaxInt64

var (
	// ErrCorrupt means that synced data is damaged or missing. The log cannot be repaired.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrUnsupportedFormat means that an intact segment has a format version that this build cannot read.
	ErrUnsupportedFormat = errors.New("unsupported raft log format")
	// ErrInvalidUpdate means that Write refused its updates and wrote nothing. The log stays usable.
	ErrInvalidUpdate = errors.New("invalid raft log update")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("raft log is closed")
)

// Update changes one group, which it creates if necessary. Its fields apply in the order of their
// declaration, and a zero field changes nothing.
type Update struct {
	Group uint64
	// Remove deletes all state of the group. If later fields are set, they apply to a new, empty group.
	Remove bool
	// Reset discards all entries, as after a snapshot. The next entry has index Reset.Index+1.
	Reset *Position
	// Entries have consecutive indexes. The first is in (Truncated.Index, LastIndex+1], and replaces
	// all entries from its index on.
	Entries []*raftpb.Entry
	// Truncate discards the entries up to and including Truncate.Index, which is at most LastIndex.
	// It has no effect if they are already discarded.
	Truncate *Position
	// HardState replaces the hard state.
	HardState *raftpb.HardState
	// Metadata replaces the metadata unless it is nil. Every segment repeats it, so keep it small.
	Metadata []byte
}

// hasContent reports whether a field other than Group and Remove is set.
func (u *Update) hasContent() bool {
	return u.Reset != nil || len(u.Entries) > 0 || u.Truncate != nil || u.HardState != nil || u.Metadata != nil
}

// indexRange is the range (truncated, last] of the entries of a group.
type indexRange struct {
	truncated, last uint64
}

// applyUpdate moves the range past update, or returns an error if update does not fit it.
func (r *indexRange) applyUpdate(update *Update) error {
	if update.Remove {
		*r = indexRange{}
	}
	if reset := update.Reset; reset != nil {
		if reset.Index > maxIndex {
			return fmt.Errorf("reset index %d exceeds %d", reset.Index, uint64(maxIndex))
		}
		*r = indexRange{truncated: reset.Index, last: reset.Index}
	}
	for offset, entry := range update.Entries {
		index := entry.GetIndex()
		switch {
		case index <= r.truncated || index > r.last+1:
			return fmt.Errorf("entry index %d is outside (%d, %d]", index, r.truncated, r.last+1)
		case offset > 0 && index != r.last+1:
			return fmt.Errorf("entry index %d does not follow %d", index, r.last)
		case len(entry.GetData()) > MaxEntryBytes:
			return fmt.Errorf("entry %d: size %d bytes exceeds MaxEntryBytes %d", index, len(entry.GetData()), MaxEntryBytes)
		}
		r.last = index
	}
	if truncate := update.Truncate; truncate != nil {
		if truncate.Index > r.last {
			return fmt.Errorf("truncation index %d exceeds last index %d", truncate.Index, r.last)
		}
		r.truncated = max(r.truncated, truncate.Index)
	}
	if len(update.Metadata) > MaxMetadataBytes {
		return fmt.Errorf("metadata size %d bytes exceeds MaxMetadataBytes %d", len(update.Metadata), MaxMetadataBytes)
	}
	return nil
}
