package storagepb

import "jubilee.example/jubilee/internal/storage/raftlog"

// EncodePosition is the inverse of DecodePosition.
func EncodePosition(p raftlog.Position) *LogPosition {
	return &LogPosition{Index: p.Index, Term: p.Term}
}

// DecodePosition returns zero for nil.
func (x *LogPosition) DecodePosition() raftlog.Position {
	return raftlog.Position{Index: x.GetIndex(), Term: x.GetTerm()}
}
