package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
)

// ExportHistory returns the content of the session's token (T2). It omits an ID whose expiry a result has reported,
// since the holder of a token may be unable to waive it.
func (s *Session) ExportHistory() (timestamp uint64, unknownIDs []record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.unknownIDs {
		//mutation:T2.exportExpired replace !s.isExpired[id] => true
		if !s.isExpired[id] {
			//mutation:T2.exportUnknown replace append(unknownIDs, id) => nil
			unknownIDs = append(unknownIDs, id)
		}
	}
	return s.GetToken(), unknownIDs // The token rises before a committed ID leaves unknownIDs.
}

// MergeUnknownIDs adds the unknown commits of another session's token.
func (s *Session) MergeUnknownIDs(ids []record.ID) {
	if len(ids) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if !slices.Contains(s.unknownIDs, id) {
			s.unknownIDs = append(s.unknownIDs, id)
			s.setFlag(&s.isMerged, id)
		}
	}
}

// hasOwnID reports whether id is an unknown commit that no token has added.
func (s *Session) hasOwnID(id record.ID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.unknownIDs, id) && !s.isMerged[id]
}

// reportExpiry removes id from the session's later tokens, because the result of a call states that it is out of range.
// A merged ID also leaves the session, except for the calls in progress.
func (s *Session) reportExpiry(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	//mutation:T2.removeMerged true
	if !s.isMerged[id] {
		s.setFlag(&s.isExpired, id)
		return
	}
	s.removeID(id)
	if s.nextAbortReport != nil {
		//mutation:T2.concurrentExpiry skip
		s.nextAbortReport.expiredID = id
		s.closeReport(1)
	}
}

// appendReportedExpiries adds to ids those other than ownID that reportExpiry has removed since first.
func (s *Session) appendReportedExpiries(ids []record.ID, first *abortReport, ownID record.ID) []record.ID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for report := first; report != nil; report = report.next {
		if id := report.expiredID; id != (record.ID{}) && id != ownID && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// handleExpiredPredecessor fails the commit, because the unknown commit id is out of range. For the ID of a token the failure is final:
// otherwise a caller of the API would repeat the request, and the token of the error would let it pass.
func (c *Commit) handleExpiredPredecessor(id record.ID) {
	c.expiredID, c.failure = id, newExpiredPredecessorError(id)
	//mutation:T2.mergedExpired false
	if !c.session.hasOwnID(id) {
		c.abortWithFailure(c.failure)
		return
	}
	c.finishRefused(c.failure)
}
