package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// statusState is the agent's copy of one status record.
type statusState struct {
	id           record.ID
	record       *record.Status // nil if the record is absent or not loaded.
	storeVersion kv.Version
	isLoaded     bool
	// isBusy reports that a Get or a CAS is in flight (O4). inFlightCommitTs is set for a commit CAS.
	isBusy           bool
	inFlightCommitTs hlc.Timestamp
	// horizonMs is the stored idHorizon before the record was last read or written.
	horizonMs int64
	// isCommittable reports that this agent wrote storeVersion, and that the ID was not below
	// idHorizon at the ownership check that followed (C6).
	isCommittable bool
	waiters       []*task
	// ballot is that of the attempt with the latest vote, or nil (C11).
	ballot *ballot
	commitOrder
}

type statusCache struct {
	statuses      hashTable[statusState]
	evictionQueue delayQueue[statusState]
	// unverifiedStatusCount counts the answers and the loaded PENDING records that a delayed CAS may have
	// caused after collection. Only a later ownership check excludes that (O6).
	unverifiedStatusCount uint64
}

func hashID(id record.ID) uint64 { return hashPair(id.High, id.Low) }

func (a *Agent) findStatus(id record.ID) *statusState {
	return a.statuses.findValue(hashID(id), func(status *statusState) bool { return status.id == id })
}

func (a *Agent) getStatus(id record.ID) *statusState {
	status := a.findStatus(id)
	if status == nil {
		status = &statusState{id: id}
		a.statuses.addValue(hashID(id), status)
		a.evictionQueue.pushValue(status, a.now)
	}
	return status
}

// evictStatuses drops the records cached for HistoryRetention, and returns its next deadline.
func (a *Agent) evictStatuses() time.Duration {
	return a.evictionQueue.popDue(a.now, a.config.HistoryRetention, func(status *statusState) {
		// The commit of a slow attempt would have to rewrite a loaded record first (C6).
		//mutation:C6.slowAttempt false
		isAwaited := status.isPending(status.begunAttempt) && a.now < status.begunAt+slowRetentionFactor*a.config.HistoryRetention
		if status.isBusy || isAwaited {
			a.evictionQueue.pushValue(status, a.now)
		} else {
			a.statuses.removeValue(hashID(status.id), status)
		}
	})
}

// waitForStatus reports whether status is loaded and has no operation in flight. If not, t is woken
// when that may have changed.
func (a *Agent) waitForStatus(t *task, status *statusState) bool {
	// A record that was read before idHorizon passed its ID cannot show that the ID has expired.
	isOutdated := status.id.GetTimeMs() >= status.horizonMs && status.id.GetTimeMs() < a.storedShard.IdHorizonMs
	//mutation:C1.horizonFirst false 3 of 3
	if !status.isBusy && (!status.isLoaded || isOutdated) {
		a.loadStatus(status)
	}
	if status.isBusy {
		status.waiters = append(status.waiters, t)
	}
	return !status.isBusy
}

func (a *Agent) loadStatus(status *statusState) {
	storeKey, horizonMs := record.GetStatusKey(status.id), a.storedShard.IdHorizonMs
	//mutation:C6.perVersion replace status.isCommittable => _
	status.isBusy, status.isLoaded, status.isCommittable, status.record = true, false, false, nil
	a.readRecord(storeKey, func(result kv.Result) {
		if result.Version != 0 {
			status.record = &record.Status{}
			//mutation:O5.stepDownStatus false 2 of 2
			if !a.decodeRecord(storeKey, result.Value, status.record) || !a.verifyEpoch(status.record.Epoch) {
				return
			}
			if status.record.State == record.Status_PENDING {
				//mutation:O6.localPending skip
				a.unverifiedStatusCount++
			}
		}
		a.completeStatusOperation(status, result.Version, horizonMs)
	})
}

// writeStatus starts the CAS that replaces the record by next, in this epoch. t is woken when it ends.
func (a *Agent) writeStatus(t *task, status *statusState, next *record.Status) {
	next.Epoch = a.getEpoch()
	horizonMs := a.storedShard.IdHorizonMs
	status.isBusy, status.inFlightCommitTs, status.waiters = true, next.CommitTs, append(status.waiters, t)
	a.encodeAndWriteRecord(record.GetStatusKey(status.id), status.storeVersion, next, func(result kv.Result) {
		if status.inFlightCommitTs = 0; result.Mismatch {
			a.countPath(pathStatusReloaded)
			a.loadStatus(status)
			return
		}
		status.record, status.isCommittable = next, !a.mayHaveExpired(status.id)
		a.completeStatusOperation(status, result.Version, horizonMs)
	})
}

func (a *Agent) completeStatusOperation(status *statusState, version kv.Version, horizonMs int64) {
	status.storeVersion, status.horizonMs, status.isLoaded, status.isBusy = version, horizonMs, true, false
	if status.record.GetState() == record.Status_COMMITTED {
		a.learnOutcome(status.getAttempt(), status.record.CommitTs, status.getTicketBounds())
		a.resolveWaitingShards(status)
	}
	a.wakeTasks(&status.waiters)
}

// getAttempt returns the attempt in the record. That of an absent record is below all others.
func (s *statusState) getAttempt() record.Attempt {
	return record.Attempt{ID: s.id, Number: s.record.GetAttemptNumber(), Nonce: s.record.GetAttemptNonce()}
}

func (s *statusState) isPending(attempt record.Attempt) bool {
	//mutation:C5.attempt true 2 of 2
	return s.record.GetState() == record.Status_PENDING && s.getAttempt() == attempt
}

// copyRecord returns a copy of the record with the given state.
func (s *statusState) copyRecord(state record.Status_State) *record.Status {
	next := newStatusRecord(state, s.getAttempt())
	next.WrittenShards, next.Digest = s.record.WrittenShards, s.record.Digest
	return next
}

func newStatusRecord(state record.Status_State, attempt record.Attempt) *record.Status {
	return &record.Status{State: state, AttemptNumber: attempt.Number, AttemptNonce: attempt.Nonce}
}

// getOutcome derives the outcome of attempt from a loaded record.
func (s *statusState) getOutcome(attempt record.Attempt) *message.Outcome {
	state, order := s.record.GetState(), s.getAttempt().Compare(attempt)
	outcome := &message.Outcome{}
	switch {
	case state == record.Status_COMMITTED:
		outcome.State, outcome.CommitTs, outcome.Digest = message.Outcome_COMMITTED, s.record.CommitTs, s.record.Digest
		outcome.TicketBounds = s.getTicketBounds()
		if order != 0 {
			outcome.State, outcome.RecordAttemptNumber = message.Outcome_ABORTED, s.record.AttemptNumber
		}
	case order > 0 || order == 0 && state == record.Status_ABORTED:
		outcome.State, outcome.RecordAttemptNumber = message.Outcome_ABORTED, s.record.AttemptNumber
		outcome.IsSuperseded, outcome.HasOtherAbortCause = state == record.Status_PENDING, s.unorderedAttempt != attempt
	//mutation:C1.horizonFirst replace s.horizonMs => s.horizonMs+20
	case order < 0 && s.id.GetTimeMs() < s.horizonMs:
		outcome.State = message.Outcome_EXPIRED
	}
	return outcome
}

// canGuaranteeUndecided reports whether the agent can say, without waiting, that an undecided
// attempt of the ID will commit above timestamp (R2). The clock must have reached timestamp.
func (a *Agent) canGuaranteeUndecided(status *statusState, timestamp hlc.Timestamp) bool {
	//mutation:R2.wait false
	isCommitInFlight := status.inFlightCommitTs != 0 && status.inFlightCommitTs <= timestamp
	// An earlier owner's commit CAS may still apply to a PENDING record of its epoch.
	//mutation:R2.rewrite false
	isUnfenced := status.record.GetState() == record.Status_PENDING && status.record.Epoch < a.getEpoch()
	return status.isLoaded && !isCommitInFlight && !isUnfenced
}

// isLocallyUndecided answers Status for a status key of this shard from memory. The request that
// needs the answer passes its own ownership check afterwards.
func (a *Agent) isLocallyUndecided(attempt record.Attempt, timestamp hlc.Timestamp) bool {
	status := a.findStatus(attempt.ID)
	//mutation:O2.localStatus true 4 of 4
	return status != nil && status.isPending(attempt) && a.canGuaranteeUndecided(status, timestamp) && timestamp <= a.storedShard.CeilingTs
}
