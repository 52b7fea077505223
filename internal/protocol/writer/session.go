package writer

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/protocol/record"
)

// maxRetainedAbortCount bounds the reported IDs that Session.abortedCommitReports keeps reachable, and so its size.
const maxRetainedAbortCount = 4096

// Session holds a token and the unknown commits (T2). The zero value has no history. Several
// Writers may use one Session concurrently.
type Session struct {
	Evidence EvidenceSet

	token atomic.Uint64
	mutex sync.Mutex
	// unknownIDs is bounded by the number of concurrent commits and of merged IDs, since a commit first empties it.
	unknownIDs []record.ID
	// isAborted has the elements of unknownIDs that are settled as aborted, which no result has reported yet.
	isAborted map[record.ID]bool
	// isMerged has the elements of unknownIDs that only a token has added. isExpired has those that a result has reported as out of range.
	// No ID is in both: see reportExpiry.
	isMerged, isExpired map[record.ID]bool
	// nextAbortReport is the empty last element of the list of reports, or nil before the first getFirstAbortReport.
	// A commit fails if the list grows between the start of its call and its first attempt.
	nextAbortReport *abortReport
	// firstAbortReports has the start of the first call of each unknown commit, whose result could name no abort.
	firstAbortReports map[record.ID]*abortReport
	// abortedCommitReports has the entries of firstAbortReports whose own abort is reported. They only extend the error of a retry.
	abortedCommitReports map[record.ID]*abortReport
	commits              commitLog
}

// abortReport has the unknown commits that one result has reported as aborted. Session.mutex guards it.
// Only the calls in progress and the session's two maps refer to past reports, so the list needs no truncation.
type abortReport struct {
	ids []record.ID
	// expiredID is zero, or a merged ID that the result has reported as out of range instead.
	expiredID record.ID
	next      *abortReport
	// offset is the number of IDs in all earlier reports.
	offset int
}

// GetToken returns the session token.
func (s *Session) GetToken() uint64 { return s.token.Load() }

// RaiseToken merges another token.
func (s *Session) RaiseToken(timestamp uint64) { raiseTimestamp(&s.token, timestamp) }

func raiseTimestamp(target *atomic.Uint64, timestamp uint64) {
	for current := target.Load(); current < timestamp && !target.CompareAndSwap(current, timestamp); {
		current = target.Load()
	}
}

// GetUnknownIDs returns the IDs that the next commit settles first. A commit adds its ID when it
// reports ErrOutcomeUnknown.
func (s *Session) GetUnknownIDs() []record.ID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.unknownIDs)
}

// AddUnknownID orders the session's next commit after id.
func (s *Session) AddUnknownID(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.unknownIDs, id) {
		s.unknownIDs = append(s.unknownIDs, id)
	}
	delete(s.isMerged, id)
}

// RemoveUnknownID waives the order after id.
func (s *Session) RemoveUnknownID(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeID(id)
}

// removeID is RemoveUnknownID for a caller that holds mutex.
func (s *Session) removeID(id record.ID) {
	s.unknownIDs = slices.DeleteFunc(s.unknownIDs, func(other record.ID) bool { return other == id })
	s.clearFlags(id)
	delete(s.firstAbortReports, id)
}

// markAborted stores the outcome of id if it is an unknown commit, so that it needs no further query and cannot expire.
func (s *Session) markAborted(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setFlag(&s.isAborted, id)
}

// setFlag adds id to flags if it is an unknown commit. The caller holds mutex, as does that of clearFlags.
func (s *Session) setFlag(flags *map[record.ID]bool, id record.ID) {
	if !slices.Contains(s.unknownIDs, id) {
		return
	}
	if *flags == nil {
		*flags = map[record.ID]bool{}
	}
	(*flags)[id] = true
}

func (s *Session) clearFlags(id record.ID) {
	delete(s.isAborted, id)
	delete(s.isMerged, id)
	delete(s.isExpired, id)
}

// getPredecessors returns the unknown commits other than ownID: those that need a query, and those of markAborted.
func (s *Session) getPredecessors(ownID record.ID) (unsettledIDs, abortedIDs []record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.unknownIDs {
		switch {
		case id == ownID:
		case s.isAborted[id]:
			abortedIDs = append(abortedIDs, id)
		default:
			unsettledIDs = append(unsettledIDs, id)
		}
	}
	return unsettledIDs, abortedIDs
}

// reportAbort removes ids from the unknown commits, because the result of a call states that they are aborted.
// A commit that misses an ID in getPredecessors then gets it from getReportedAborts.
func (s *Session) reportAbort(ids ...record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var removedIDs []record.ID
	for _, id := range ids {
		if index := slices.Index(s.unknownIDs, id); index >= 0 {
			s.unknownIDs, removedIDs = slices.Delete(s.unknownIDs, index, index+1), append(removedIDs, id)
			s.clearFlags(id)
			s.retainFirstAbortReport(id)
		}
	}
	if report := s.nextAbortReport; removedIDs != nil && report != nil {
		report.ids = removedIDs
		s.closeReport(len(removedIDs))
	}
}

// closeReport appends an empty element to the list of reports, whose last one has got idCount IDs. The caller holds mutex.
func (s *Session) closeReport(idCount int) {
	report := s.nextAbortReport
	report.next = &abortReport{offset: report.offset + idCount}
	s.nextAbortReport = report.next
	maps.DeleteFunc(s.abortedCommitReports, func(_ record.ID, first *abortReport) bool {
		return s.nextAbortReport.offset-first.offset > maxRetainedAbortCount
	})
}

// retainFirstAbortReport moves the entry of id from firstAbortReports to abortedCommitReports. The caller holds mutex.
func (s *Session) retainFirstAbortReport(id record.ID) {
	first := s.firstAbortReports[id]
	delete(s.firstAbortReports, id)
	if first == nil || s.abortedCommitReports[id] != nil {
		return
	}
	if s.abortedCommitReports == nil {
		s.abortedCommitReports = map[record.ID]*abortReport{}
	}
	s.abortedCommitReports[id] = first
}

// getRetainedAborts returns the other aborts that were reported since the first call of id, if its own abort is reported.
func (s *Session) getRetainedAborts(id record.ID) []record.ID {
	s.mutex.Lock()
	first := s.abortedCommitReports[id]
	s.mutex.Unlock()
	return s.getReportedAborts(first, id)
}

// saveFirstAbortReport makes a retry of the unknown commit id continue the call that started at first.
func (s *Session) saveFirstAbortReport(id record.ID, first *abortReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstAbortReports[id] != nil || !slices.Contains(s.unknownIDs, id) {
		return
	}
	if s.firstAbortReports == nil {
		s.firstAbortReports = map[record.ID]*abortReport{}
	}
	s.firstAbortReports[id] = first
}

// getFirstAbortReport returns the element that was saved for id, or else the one that the next reportAbort fills.
func (s *Session) getFirstAbortReport(id record.ID) *abortReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if first := s.firstAbortReports[id]; first != nil {
		return first
	}
	if s.nextAbortReport == nil {
		s.nextAbortReport = &abortReport{}
	}
	return s.nextAbortReport
}

// getReportedAborts returns the IDs other than ownID in first and all later reports.
func (s *Session) getReportedAborts(first *abortReport, ownID record.ID) (ids []record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for report := first; report != nil; report = report.next {
		for _, id := range report.ids {
			if id != ownID {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
