package record

import (
	"sync/atomic"
)

// SettledVersion orders the copies of one shard's Settled that have the same settledTs, and
// may have different exceptions. The zero value is older than every copy.
type SettledVersion struct{ Epoch, Sequence uint64 }

// IsNewerThan reports whether v was published after other.
func (v SettledVersion) IsNewerThan(other SettledVersion) bool {
	return v.Epoch > other.Epoch || v.Epoch == other.Epoch && v.Sequence > other.Sequence
}

// SettledCopy is one immutable, whole copy of a shard's Settled, without exception keys.
type SettledCopy struct {
	Version SettledVersion
	Settled *Settled
}

// isNewerThan compares settledTs first, because the epoch moves back if the shard loses writes.
func (c *SettledCopy) isNewerThan(other *SettledCopy) bool {
	if settledTs := c.Settled.GetSettledTs(); settledTs != other.Settled.GetSettledTs() {
		return settledTs > other.Settled.GetSettledTs()
	}
	return c.Version.IsNewerThan(other.Version)
}

// SettledTable holds the newest known SettledCopy of each shard. It is lock-free.
type SettledTable struct{ copies []atomic.Pointer[SettledCopy] }

// NewSettledTable returns a table with no copies.
func NewSettledTable(shardCount int) *SettledTable {
	return &SettledTable{copies: make([]atomic.Pointer[SettledCopy], shardCount)}
}

// GetShardCount returns the number of shards.
func (t *SettledTable) GetShardCount() int { return len(t.copies) }

// Get returns the copy of shard, or nil.
func (t *SettledTable) Get(shard int) *SettledCopy {
	if shard < 0 || shard >= len(t.copies) {
		return nil
	}
	return t.copies[shard].Load()
}

// Update stores candidate if it is newer than the copy of shard.
func (t *SettledTable) Update(shard int, candidate *SettledCopy) {
	for {
		current := t.copies[shard].Load()
		if current != nil && !candidate.isNewerThan(current) || t.copies[shard].CompareAndSwap(current, candidate) {
			return
		}
	}
}
