package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/prefetch"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// reviewsPerTimeout is how often an undecided attempt is reviewed within OrphanTimeout.
	reviewsPerTimeout = 4
	// maxTimeoutDoublings bounds how often timeouts double with the attempt number.
	maxTimeoutDoublings = 4
)

// attemptState is an undecided attempt that has versions, guards or Prepares on this shard.
type attemptState struct {
	record.Attempt
	encoded       *record.AttemptRef
	statusShard   int
	versions      []*version
	guards        []*guard
	prepares      []*prepareRequest
	inlineVersion [1]*version
	// firstVersion is the memory of the first version that a Prepare adds.
	firstVersion  addedVersion
	inlinePrepare [1]*prepareRequest
	// feedAttempt is nil unless a feed has logged the attempt, which then stays tracked until its outcome is known (F4).
	feedAttempt *feedlog.Attempt
	// acceptedPrepareCount counts prepares, and the Prepares whose task has not run yet.
	acceptedPrepareCount int
	// reviewNumber is the serial number of the entry in reviewQueue.
	reviewNumber int
	isEnded      bool
	// isBegun reports that the writer has confirmed an answer of the status shard (C16).
	isBegun bool
	// hasOtherAbortCause means that no missed order (N7) has ended the attempt.
	hasOtherAbortCause bool
	// isSingleShard reports that the attempt is known to write only this shard, which is also its status shard.
	isSingleShard bool
	// requiredSequencer, unless it is 0, is in every reply of this agent for the versions (N7).
	requiredSequencer uint64
	// timeoutExtension is what a slow store or slow commits added to the timeouts when the attempt arrived.
	timeoutExtension time.Duration
	// hasReplied reports that the attempt's writer is no longer waiting for this agent, since repliedAt.
	hasReplied bool
	repliedAt  time.Duration
	// startTimeUs and writer are those of the latest executed Prepare. Both are zero if the versions were loaded.
	startTimeUs uint64
	writer      requestKey
	// isWounded reports that writer was told that an older transaction waits for the attempt (Q2).
	isWounded bool
	// inheritedStartTimeUs is the start of the oldest call whose first read waits for the attempt on any shard, or 0 (Q8).
	inheritedStartTimeUs uint64

	// undecidedAtTs is a reading of this agent's clock. The attempt was undecided after that reading,
	// and will commit above it (R2). requiredTs is the value that waiting requests need.
	undecidedAtTs, requiredTs hlc.Timestamp
	// commitsAboveTs is only a bound on the commitTs. The attempt may have been acknowledged before this clock reached it.
	commitsAboveTs hlc.Timestamp
	// invalidatedAboveTs is 1 plus the undecidedAtTs at which the watches were last invalidated without an outcome (W2), or 0.
	invalidatedAboveTs hlc.Timestamp
	// isOverdue reports that a waiter has asked for the outcome, before it may abort the attempt.
	isOverdue, isAbortRequested bool
	// queryQueue is set while the attempt is in that queue or in one of its queries, since queriedAt.
	queryQueue *queryQueue
	queriedAt  time.Duration
	// lastQuery is the latest of those queries, unless the attempt is in the queue.
	lastQuery *query
}

type attemptTable struct {
	attempts    hashTable[attemptState]
	reviewQueue delayQueue[attemptState]
	// abortedAttempts has the hashes of the latest attempts whose Resolve had no commitTs (C8). A collision only costs a retry.
	abortedAttempts recentMap[uint64, struct{}]
}

func hashAttempt(attempt record.Attempt) uint64 {
	return hashPair(hashID(attempt.ID), attempt.Nonce+uint64(attempt.Number)<<32)
}

func (a *Agent) findAttempt(target record.Attempt) *attemptState {
	return a.attempts.findValue(hashAttempt(target), func(attempt *attemptState) bool { return attempt.Attempt == target })
}

func (a *Agent) trackAttempt(encoded *record.AttemptRef) *attemptState {
	decoded := encoded.Decode()
	attempt := a.findAttempt(decoded)
	if attempt == nil {
		//mutation:T3.statusShard replace decoded.ID.GetShard(a.config.ShardCount) => a.config.Shard
		attempt = &attemptState{Attempt: decoded, encoded: encoded, statusShard: decoded.ID.GetShard(a.config.ShardCount)}
		attempt.versions, attempt.prepares = attempt.inlineVersion[:0], attempt.inlinePrepare[:0]
		// Aborting the slowest attempts of a busy cluster would add their retries to its load.
		attempt.timeoutExtension = max(a.getTimeoutExtension(), min(a.locks.getSlowCommitLatency()-a.config.OrphanTimeout, a.config.OrphanTimeout))
		a.attempts.addValue(hashAttempt(decoded), attempt)
		attempt.reviewNumber = a.reviewQueue.pushValue(attempt, a.now)
	}
	return attempt
}

// expectDuration extends the orphan timeout and the commit window of attempt to twice the duration that its writer expects (C13).
func (a *Agent) expectDuration(attempt *attemptState, duration time.Duration) {
	const maxOrphanTimeouts = 3
	attempt.timeoutExtension = max(attempt.timeoutExtension, min(2*duration, maxOrphanTimeouts*a.config.OrphanTimeout)-a.config.OrphanTimeout)
}

func (s *attemptState) markReplied(now time.Duration) {
	if !s.hasReplied {
		s.hasReplied, s.repliedAt = true, now
	}
}

func (a *Agent) handleResolve(resolve *message.Resolve) {
	attempt := resolve.GetAttempt().Decode()
	//mutation:N7.retraction false
	if resolve.GetIsRetraction() {
		if retracted := a.findAttempt(attempt); retracted != nil {
			retracted.hasOtherAbortCause = true
		}
	}
	//mutation:C8.latePrepare false
	if resolve.GetCommitTs() == 0 { // A Resolve passes the large Prepares in the queues of the writer and of the node.
		a.abortedAttempts.addValue(hashAttempt(attempt), struct{}{}, abortsPerGeneration)
	}
	a.learnOutcome(attempt, resolve.GetCommitTs(), resolve.GetTicketBounds())
	if !resolve.GetKeepsReservations() {
		for _, ended := range a.locks.reservations[attempt.ID] {
			ended.isInterrupted = resolve.GetIsInterrupted()
		}
		a.locks.releaseReservations(attempt.ID)
	}
}

// learnOutcome applies a final outcome. commitTs is 0 if the attempt aborted or was retracted. bounds may be nil.
func (a *Agent) learnOutcome(target record.Attempt, commitTs hlc.Timestamp, bounds *message.TicketBounds) {
	//mutation:T1.outcome skip
	a.clock.Observe(commitTs) // T1
	if commitTs != 0 {
		a.locks.recordCommittedHolder(target)
		a.locks.releaseReservations(target.ID)
	}
	attempt := a.findAttempt(target)
	if attempt == nil {
		return
	}
	a.forwarder.retainOutcome(attempt, commitTs)
	if commitTs != 0 && attempt.hasReplied {
		a.locks.observeCommitLatency(attempt)
	}
	if attempt.requiredSequencer != 0 && (commitTs != 0 || !attempt.hasOtherAbortCause && !attempt.isAbortRequested) {
		a.orderPolicy.recordOutcome(attempt.statusShard, commitTs != 0, a.now)
	}
	for _, v := range attempt.versions {
		prefetch.LoadObject(v.key)
		prefetchElement(v.Operations, 0)
		v.setTickets(a.tickets, bounds)
		a.resolveVersion(v, commitTs)
	}
	a.endAttempt(attempt, commitTs)
}

// learnExpiry handles an attempt whose status record is gone or never existed. It may have committed.
func (a *Agent) learnExpiry(attempt *attemptState) {
	for _, v := range attempt.versions { // G3
		//mutation:G12.expired after a.forwarder.retainOutcome(attempt, 0)
		//mutation:G3.casFirst replace v.state, v.attempt = versionExpired, nil => v.key.removeUndecided(v, versionDropped)
		v.state, v.attempt = versionExpired, nil
		a.requestWrite(v.key)
		a.markChanged(v.key)
	}
	for range attempt.guards { // C3: the Status reply has moved the clock to any commitTs of the attempt.
		a.countPath(pathGuardOfExpiredAttempt)
	}
	a.endAttempt(attempt, 0)
}

// endAttempt forgets attempt. commitTs is 0 unless it is known to have committed.
func (a *Agent) endAttempt(attempt *attemptState, commitTs hlc.Timestamp) {
	if attempt.feedAttempt != nil {
		a.feeds.ResolveAttempt(attempt.feedAttempt, commitTs)
	}
	a.removeGuards(attempt, func(*guard) bool { return true })
	for _, r := range attempt.prepares {
		a.wakeTask(&r.task)
	}
	if attempt.requiredSequencer != 0 {
		a.orderPolicy.countRequirement(attempt.statusShard, -1)
	}
	attempt.isEnded, attempt.versions = true, resetSlice(attempt.versions)
	a.reviewQueue.removeValue(attempt.reviewNumber)
	a.attempts.removeValue(hashAttempt(attempt.Attempt), attempt)
}

// reviewAttempts aborts orphans (G1), which also learns the outcomes that no Resolve has brought (C7).
// It returns its next deadline.
func (a *Agent) reviewAttempts() time.Duration {
	return a.reviewQueue.popDue(a.now, a.config.OrphanTimeout/reviewsPerTimeout, func(attempt *attemptState) {
		//mutation:C3.guardUntilMax replace g.maxCommitTs < a.clock.Read() => attempt.hasReplied
		a.removeGuards(attempt, func(g *guard) bool { return g.maxCommitTs < a.clock.Read() })
		//mutation:F4.tracked true 2 of 2
		if len(attempt.versions)+len(attempt.guards)+attempt.acceptedPrepareCount == 0 && attempt.feedAttempt == nil {
			a.endAttempt(attempt, 0)
			return
		}
		attempt.reviewNumber = a.reviewQueue.pushValue(attempt, a.now)
		//mutation:C7.ask true
		if !attempt.hasReplied {
			return
		}
		a.reviewWatchedAttempt(attempt)
		if a.now-attempt.repliedAt >= a.getOrphanTimeout(attempt) {
			if !attempt.isAbortRequested {
				a.countPath(pathOrphanAborted)
			}
			//mutation:G1.timeout skip
			a.requestAbort(attempt)
		} else if attempt.feedAttempt != nil { // It delays the consumers, and only its Resolve may be lost.
			a.requestRefresh(attempt, a.clock.Read())
		}
	})
}

// getOrphanTimeout is shorter for a first attempt on a hot key, because every CAS of the key rewrites
// its version and every read examines it.
func (a *Agent) getOrphanTimeout(attempt *attemptState) time.Duration {
	timeout := attempt.scaleOrphanTimeout(a.config.OrphanTimeout)
	if attempt.Number == 1 && slices.ContainsFunc(attempt.versions, func(v *version) bool { return v.key.writeRate.isHot(a.now) }) {
		//mutation:C13.hotKey replace attempt.timeoutExtension => attempt.timeoutExtension/(2*reviewsPerTimeout)
		return min(timeout, max(a.config.OrphanTimeout/(2*reviewsPerTimeout)+attempt.timeoutExtension, a.locks.getStallTimeout()))
	}
	return timeout
}

func (s *attemptState) scaleOrphanTimeout(timeout time.Duration) time.Duration {
	return scaleLaterTimeout(timeout, s.Number) + s.timeoutExtension
}

// scaleLaterTimeout gives the first three attempts the same timeout, so that a crash in an ordinary
// retry settles as fast.
func scaleLaterTimeout(timeout time.Duration, attemptNumber uint32) time.Duration {
	return scaleTimeout(timeout, max(attemptNumber, 3)-2)
}

// scaleTimeout doubles timeout for each attempt after the first, so that a slow writer succeeds eventually.
func scaleTimeout(timeout time.Duration, attemptNumber uint32) time.Duration {
	return timeout << min(attemptNumber-1, maxTimeoutDoublings)
}
