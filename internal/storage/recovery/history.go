package recovery

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// MinHistoryStep is the least distance from a generation or term to the ID of the next history. It exceeds the number
// of configurations, terms and placement tables that the abandoned replicas can have used alone.
const MinHistoryStep = 1 << 20

// isOfLaterHistory relies on a history raising the term by at least MinHistoryStep, and State.RecordMemoryRollback by half of that.
func isOfLaterHistory(floor Position, term uint64) bool { return floor.Term > term+MinHistoryStep*3/4 }

// Log describes the log of a replica, with all updates so far.
type Log struct {
	// Configuration may be later than Last.
	Configuration *storagepb.Configuration
	IsVoter       bool
	Term          uint64
	Last          Position
}

// IsInherited reports whether the last entry is from before the forced configuration.
func (l Log) IsInherited() bool {
	return l.Configuration.InheritsLog() && l.Last.Term < l.Configuration.HistoryId
}

// GetHistoryID returns the history in which the last entry was written.
func (l Log) GetHistoryID() uint64 {
	if l.IsInherited() {
		return l.Configuration.ParentHistoryId
	}
	return l.Configuration.HistoryId
}

// IsAbandonedBy reports whether the replica must be deleted although next has it as a member, because next is of a
// history that another disk of this node has started.
func (l Log) IsAbandonedBy(next *storagepb.Configuration, incarnation uint64) bool {
	switch c := l.Configuration; {
	case next.Generation <= c.Generation:
		return false
	case next.HistoryId == 0:
		return l.isAbandonedWithoutID(next)
	case l.Last.Term > next.HistoryId:
		return false
	case next.Generation > next.HistoryId:
		// The history has committed an entry. After a bootstrap, that needed only a majority of the voters.
		return c.HistoryId != next.HistoryId || c.InheritsLog()
	case next.InheritsLog():
		return l.GetHistoryID() != next.ParentHistoryId
	default:
		return !slices.Contains(next.BootstrapIncarnations, incarnation)
	}
}

// isAbandonedWithoutID covers the forced configurations of data directories before version 5, which have no history ID.
// Both voters stored one before a third member was added.
func (l Log) isAbandonedWithoutID(next *storagepb.Configuration) bool {
	return next.Generation > l.Configuration.Generation+MinHistoryStep/2 && len(next.Members) > 2
}

// MayHaveAbandonedEntries reports whether next starts a history that may lack entries of this log.
func (l Log) MayHaveAbandonedEntries(next *storagepb.Configuration) bool {
	switch {
	case l.Last.Index == 0:
		return false
	case next.HistoryId == 0:
		return l.isAbandonedWithoutID(next)
	case next.HistoryId <= l.Configuration.HistoryId || l.Last.Term > next.HistoryId:
		return false
	default:
		return !next.InheritsLog() || l.GetHistoryID() != next.ParentHistoryId ||
			next.Position.DecodePosition().IsBefore(l.Last)
	}
}
