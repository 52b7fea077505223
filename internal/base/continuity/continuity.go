// Package continuity defines the values by which clients and nodes detect that a shard has been rolled back.
// docs/internals/rollback-detection.md has the argument.
package continuity

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// Position is a committed state of a shard. On an outside store, the terms and indexes are those of the shard's lease.
type Position struct {
	HistoryID, Generation, Term uint64
	LeaderID                    uint32
	CommitIndex                 uint64
	// StartIndex and PreviousTerm are those of the Leader of Term. A session token omits them.
	StartIndex, PreviousTerm uint64
}

// ComparePositions orders positions by history, generation, term and index.
func ComparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.HistoryID, b.HistoryID), cmp.Compare(a.Generation, b.Generation),
		cmp.Compare(a.Term, b.Term), cmp.Compare(a.CommitIndex, b.CommitIndex))
}

// GetLeader returns the leader that has committed p.
func (p Position) GetLeader() Leader {
	return Leader{Term: p.Term, ID: p.LeaderID, StartIndex: p.StartIndex, PreviousTerm: p.PreviousTerm}
}

// Leader describes one term of a shard.
type Leader struct {
	Term uint64
	// ID distinguishes the leaders that two copies of a shard have elected in the same term.
	ID uint32
	// StartIndex is that of the first entry of Term.
	StartIndex uint64
	// PreviousTerm is that of the entry before it, or 0 if it is unknown, as in a reply.
	PreviousTerm uint64
}

// Contradicts reports whether the log of l provably lacks known, a position of the same history.
func (l Leader) Contradicts(known Position) bool {
	if l.Term == known.Term {
		return l.ID != known.LeaderID
	}
	return l.Term > known.Term && (l.StartIndex <= known.CommitIndex || l.PreviousTerm != 0 && l.PreviousTerm < known.Term)
}

// Evidence is what a session token states about its cluster. The zero value states nothing.
type Evidence struct {
	// TableVersion is the highest version of the placement table that was known to exist.
	TableVersion uint64
	// Shard is the one that has answered the session last, or one whose position is still unverified.
	Shard uint32
	Position
	// IsDeferred means that Shard did not answer the last attempt to verify Position.
	IsDeferred bool
}

// Query asks the leader of Shard for the earlier leaders in its log, from FirstTerm on.
type Query struct {
	Shard     uint32
	FirstTerm uint64
}

// Answer is the reply of the leader Current to a Query.
type Answer struct {
	Query
	// Current has no PreviousTerm, so it equals the values in replies.
	Current Leader
	// Recorded holds the first recorded leaders from FirstTerm on. Missing ones are zero.
	Recorded [2]Leader
}

// EncodeValue returns the fields of value in big-endian order.
func EncodeValue[T Leader | Query | Answer](value T) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, value) // Every field has a fixed size.
	return encoded
}

// DecodeValue is the inverse of EncodeValue.
func DecodeValue[T Leader | Query | Answer](encoded []byte) (value T, err error) {
	if byteCount, err := binary.Decode(encoded, binary.BigEndian, &value); err != nil || byteCount != len(encoded) {
		return value, fmt.Errorf("a %T has %d bytes, expected %d", value, len(encoded), binary.Size(value))
	}
	return value, nil
}
