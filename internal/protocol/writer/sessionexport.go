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

func (s *Session) hasMergedID(id record.ID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isMerged[id]
}

// reportExpiry removes id from the session's later tokens, because the result of a call states that it is out of range.
func (s *Session) reportExpiry(id record.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setFlag(&s.isExpired, id)
}

// handleExpiredPredecessor fails the commit, because the unknown commit id is out of range. For the ID of a token the failure is final:
// otherwise a caller of the API would repeat the request, and the token of the error would let it pass.
func (c *Commit) handleExpiredPredecessor(id record.ID) {
	c.expiredID, c.failure = id, newExpiredPredecessorError(id)
	//mutation:T2.mergedExpired false
	if c.session.hasMergedID(id) {
		c.abortWithFailure(c.failure)
		return
	}
	c.finishRefused(c.failure)
}
