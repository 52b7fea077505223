package record

import (
	"slices"
	"sync/atomic"
)

// ExcludesVersion reports whether an unresolved version of key is at or below resolvedTs without being listed (G6).
func (s *ResolvedState) ExcludesVersion(key string, stored *Version) bool {
	coversVersion := func(entry *UnresolvedVersion) bool {
		//mutation:G5.prepareTs true 2 of 2
		//mutation:G6.keepListed false 1 of 2
		isListed := entry.Key == key && entry.PrepareTs == stored.PrepareTs
		//mutation:G11.keepMarked false
		//mutation:G11.onlyMarked true 1 of 3
		isMarked := stored.IsMarked && entry.Key == "" && entry.PrepareTs <= stored.PrepareTs // G11
		return (isListed || isMarked) && entry.Attempt.Decode() == stored.Attempt.Decode()
	}
	return stored.PrepareTs <= s.GetResolvedTs() && !slices.ContainsFunc(s.GetUnresolvedVersions(), coversVersion)
}

// ResolvedStateVersion orders the copies of one shard's ResolvedState that have the same resolvedTs, and
// may have different unresolved versions. The zero value is older than every copy.
type ResolvedStateVersion struct{ Epoch, Sequence uint64 }

// IsNewerThan reports whether v was published after other.
func (v ResolvedStateVersion) IsNewerThan(other ResolvedStateVersion) bool {
	return v.Epoch > other.Epoch || v.Epoch == other.Epoch && v.Sequence > other.Sequence
}

// ResolvedStateCopy is one immutable, whole copy of a shard's ResolvedState, without the keys of its unresolved versions.
type ResolvedStateCopy struct {
	Version       ResolvedStateVersion
	ResolvedState *ResolvedState
}

// isNewerThan compares resolvedTs first, because the epoch moves back if the shard loses writes.
func (c *ResolvedStateCopy) isNewerThan(other *ResolvedStateCopy) bool {
	if resolvedTs := c.ResolvedState.GetResolvedTs(); resolvedTs != other.ResolvedState.GetResolvedTs() {
		return resolvedTs > other.ResolvedState.GetResolvedTs()
	}
	return c.Version.IsNewerThan(other.Version)
}

// ResolvedStateTable holds the newest known ResolvedStateCopy of each shard. It is lock-free.
type ResolvedStateTable struct {
	copies []atomic.Pointer[ResolvedStateCopy]
}

// NewResolvedStateTable returns a table with no copies.
func NewResolvedStateTable(shardCount int) *ResolvedStateTable {
	return &ResolvedStateTable{copies: make([]atomic.Pointer[ResolvedStateCopy], shardCount)}
}

// GetShardCount returns the number of shards.
func (t *ResolvedStateTable) GetShardCount() int { return len(t.copies) }

// Get returns the copy of shard, or nil.
func (t *ResolvedStateTable) Get(shard int) *ResolvedStateCopy {
	if shard < 0 || shard >= len(t.copies) {
		return nil
	}
	return t.copies[shard].Load()
}

// GetResolvedState returns the state in the copy of shard, or nil.
func (t *ResolvedStateTable) GetResolvedState(shard int) *ResolvedState {
	if known := t.Get(shard); known != nil {
		return known.ResolvedState
	}
	return nil
}

// Update stores candidate if it is newer than the copy of shard.
func (t *ResolvedStateTable) Update(shard int, candidate *ResolvedStateCopy) {
	for {
		current := t.copies[shard].Load()
		if current != nil && !candidate.isNewerThan(current) || t.copies[shard].CompareAndSwap(current, candidate) {
			return
		}
	}
}
