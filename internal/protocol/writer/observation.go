package writer

// Observation is a set of keys that a call has read or written.
type Observation struct {
	// Keys is nil if the keys are unknown.
	Keys []string
	// Timestamp is at least the commitTs of every write that the call has seen or made on them.
	Timestamp uint64
}

// CallObservations collects the observations of one call, which enter the session's commitLog when it returns (R5).
type CallObservations struct {
	// Enclosing is the transaction of the same session whose closure makes the call, or nil.
	Enclosing *Transaction
	Entries   []Observation
}

// HasClosureReads reports whether a closure of the session has ever read. Until then, no observation is recorded.
func (s *Session) HasClosureReads() bool { return s.commits.end.Load() != nil }

// PublishObservations makes the later reads of the running closures follow observations. The token must cover them.
func (s *Session) PublishObservations(observations ...Observation) {
	for _, observation := range observations {
		s.commits.appendEntry(observation)
	}
}

// recordObservation must follow the rise of the token.
func (t *task) recordObservation(observation Observation) {
	t.notifyEnclosing(observation.Timestamp)
	if pending := t.call.Observations; pending != nil {
		pending.Entries = append(pending.Entries, observation)
	} else {
		t.session.PublishObservations(observation)
	}
}

// notifyEnclosing raises nestedTs of every transaction in whose closure the call is nested.
func (t *task) notifyEnclosing(timestamp uint64) {
	for call := t.call.Observations; call != nil && call.Enclosing != nil; call = &call.Enclosing.Observations {
		raiseTimestamp(&call.Enclosing.nestedTs, timestamp)
	}
}

// recordCommit takes no elements if they are unknown.
func (t *task) recordCommit(elements []planElement, commitTs uint64) {
	if !t.session.HasClosureReads() {
		return
	}
	var keys []string
	for index := range elements {
		keys = append(keys, elements[index].key)
	}
	t.recordObservation(Observation{keys, commitTs})
}

func (s *snapshot) getObservation() Observation {
	keys := make([]string, len(s.lookups))
	for index := range s.lookups {
		keys[index] = s.lookups[index].selection.Key
	}
	return Observation{keys, s.newestWriteTs}
}

// RecordReads ends the call, by adding the reads of the last run to t.Observations.
func (t *Transaction) RecordReads() {
	t.Observations.Entries = append(t.Observations.Entries, t.snapshot.getObservation())
}

// GetSnapshotKeys returns the keys that the run has requested or prefetches, and a lower bound of the timestamp at which it reads them.
func (t *Transaction) GetSnapshotKeys() (keys []string, snapshotTs uint64) {
	return t.snapshot.getObservation().Keys, t.snapshot.timestamp
}

// mustFollowToken reports whether a later read of requested must include the session's token (R5).
// The session's other calls are concurrent with the run, which would never end if it followed them all.
func (t *Transaction) mustFollowToken(requested *lookup) bool {
	return t.getObservedTs(requested.selection.Key) > requested.validUntilTs
}

// getObservedTs returns the highest timestamp at which a call of the session may have seen or written key during this run.
func (t *Transaction) getObservedTs(key string) uint64 {
	return max(t.nestedTs.Load(), t.observedKeys.getTimestamp(key))
}

// IsBehindSession reports whether a finished call of the session may have seen a newer state of a key than this run has.
// It reports false after a version conflict, which needs no barrier because it does not recur.
func (t *Transaction) IsBehindSession() bool {
	if t.snapshot.hasVersionConflict {
		return false
	}
	for index := range t.snapshot.lookups {
		if fetched := &t.snapshot.lookups[index]; fetched.state != nil && t.observedKeys.getTimestamp(fetched.selection.Key) > fetched.validUntilTs {
			return true
		}
	}
	return false
}
