package raftlog

import "cmp"

// Position identifies one Raft entry.
type Position struct {
	Index, Term uint64
}

// ComparePositions orders the ends of two logs as a Raft election does.
func ComparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// IsBefore reports whether p precedes other in the order of ComparePositions.
func (p Position) IsBefore(other Position) bool { return ComparePositions(p, other) < 0 }

// SelectLater returns the greater of p and other in that order.
func (p Position) SelectLater(other Position) Position {
	if p.IsBefore(other) {
		return other
	}
	return p
}
