package agent

import (
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
)

type preparePhase uint8

const (
	prepareLoading preparePhase = iota
	prepareLoaded
	prepareWriting
	prepareRefreshing
	prepareConfirming
)

// prepareRequest implements C2 to C4. Its keys pass each phase together.
type prepareRequest struct {
	keyRequest
	body        *message.PrepareRequest
	phase       preparePhase
	attempt     *attemptState
	keys        []prepareKey
	inlineKey   [1]prepareKey
	maxCommitTs hlc.Timestamp
	// sequence is the position of the request in the order of arrival (Q1).
	sequence uint64
	// isCheckedByWrite reports that the ownership check of a CAS covers the request.
	isCheckedByWrite bool
	// hasWaitedForStore belongs to O8.
	hasWaitedForStore bool
	// originTs is that of the reply (V4), and executedTs the clock when the Prepare executed (V5).
	originTs   hlc.Timestamp
	executedTs hlc.Timestamp
	// ticketDeadline is 0 unless the request skips versions because it waits for a ticket (N8).
	ticketDeadline time.Duration
	// refusal is the reply if a condition or a limit stopped the request.
	refusal *message.Message
	// fullKey is set if its queue has refused the request (Q6).
	fullKey *keyState
	// status is set if the request has a Begin (C12).
	status *statusState
}

// prepareKey is one key of a Prepare.
type prepareKey struct {
	lock
	request            *prepareRequest
	body               *message.KeyPrepare
	write              item.Write
	sizeBytes          int
	conditionFootprint item.Footprint
	// assumesExistence reports that conditionFootprint omits the names on which only the creation of the item depends (C17).
	assumesExistence bool
	// escrow is set if a condition is a counter bound, and the conditions held at the latest examination (C10).
	escrow        *escrow
	guard         *guard
	version       *version
	requiredWrite uint64
	capacityState capacityState
}

// newPrepareRequest tracks the attempt at once, so that a retraction before the next Flush ends it (C8).
func (a *Agent) newPrepareRequest(body *message.PrepareRequest) *request {
	r := &prepareRequest{body: body, attempt: a.trackAttempt(body.Attempt)}
	r.handler, r.agent = r, a
	r.attempt.acceptedPrepareCount++
	//mutation:C13.expectedDuration skip
	a.expectDuration(r.attempt, time.Duration(body.ExpectedDurationMs)*time.Millisecond)
	//mutation:C14.timeouts false
	if body.BulkLatencyMs != 0 { // Its store, the slowest Prepare of the attempt and the commit may each take that long.
		r.extendTimeoutsBy(3 * time.Duration(body.BulkLatencyMs) * time.Millisecond)
	}
	return &r.request
}

func (r *prepareRequest) makeProgress() {
	if r.finishIfExpired() {
		return
	}
	if r.phase == prepareWriting {
		r.prefetchReply()
	}
	if r.attempt.isEnded || r.pins == nil && r.isLateCopy() {
		r.agent.countPath(pathPrepareOfDecidedAttempt)
		r.finishWithFailure(&message.Failure{Reason: message.Failure_ATTEMPT_DECIDED})
		return
	}
	//mutation:S14.prepareBound replace !r.waitForIDBound(r.attempt.ID) => false
	if r.pins == nil && (!r.waitForStore() || !r.waitForIDBound(r.attempt.ID) || !r.waitForWriteRecord() || !r.pinKeys()) {
		return
	}
	if r.phase != prepareLoading && r.phase != prepareConfirming && r.wasReloaded() {
		r.dequeueLocks()
		r.removeGuards()
		r.phase = prepareLoading
		for index := range r.keys {
			r.keys[index].version = nil
		}
	}
	if r.phase == prepareLoading && r.waitForLoads() && r.waitForSuspectedShard() {
		if r.refreshTs, r.phase = r.agent.flushTs, prepareLoaded; r.overlapsTimedOutQuery() {
			r.startRefresh() // The request will probably fail, and should not store its versions first.
		}
		r.startLimitRefresh()
	}
	if r.phase == prepareLoaded && r.waitForRefresh() && (r.hasOutdatedVersion() || r.waitForLocks()) {
		r.dequeueLocks()
		r.executeKeys()
	}
	if r.phase == prepareWriting && r.waitForWrites() {
		r.adoptBatchTimestamp()
		r.chooseTicketWait()
		r.startRefreshes()
		r.phase = prepareRefreshing
	}
	//mutation:C2.afterWrite true 2 of 3
	if r.phase == prepareRefreshing && r.waitForRefresh() && r.waitForOrderTicket() {
		//mutation:C2.recreated true 2 of 2
		r.phase, r.isCheckedByWrite = prepareConfirming, r.isCheckedByWrite && !r.hasUnverifiedStatus() // O6
	}
	if r.phase == prepareConfirming {
		r.confirmReply()
	}
}

func (r *prepareRequest) pinKeys() bool {
	a := r.agent
	if failure := a.checkFutureID(r.attempt.ID); failure != nil {
		r.finishWithFailure(failure)
		return false
	}
	r.startBegin()
	r.attempt.prepares = append(r.attempt.prepares, r)
	r.pins, r.keys = makeSlice(&r.inlinePin, len(r.body.Keys)), makeSlice(&r.inlineKey, len(r.body.Keys))
	for index, body := range r.body.Keys {
		r.pins[index].key = a.pinKey(body.Key)
		r.keys[index] = prepareKey{
			request:            r,
			body:               body,
			write:              item.NewWrite(body.Operations),
			sizeBytes:          body.SizeVT(),
			conditionFootprint: item.NewConditionsFootprint(body.Conditions),
		}
	}
	r.initializeLocks()
	return true
}

// overlapsTimedOutQuery reports whether a write overlaps a version whose status shard is not answering.
func (r *prepareRequest) overlapsTimedOutQuery() bool {
	for index := 0; index < len(r.keys) && r.agent.lateQueryCount > 0; index++ {
		for v := range r.keys[index].key.iterateOverlapping(&r.keys[index].write.Footprint) {
			//mutation:C2.lateQuery false
			if v.attempt.hasLateQuery() {
				return true
			}
		}
	}
	return false
}

// adoptBatchTimestamp lets the Prepares that one CAS has stored share their refresh. A later reading of the clock than refreshTs
// only makes the request count as one that arrived then.
func (r *prepareRequest) adoptBatchTimestamp() {
	for index := range r.keys {
		if k := r.keys[index].key; r.agent.hasManyVersions(k) {
			//mutation:C2.batchTs skip
			r.refreshTs = max(r.refreshTs, k.writeStartedTs)
		}
	}
}

func (r *prepareRequest) startRefreshes() {
	r.startRefresh()
	//mutation:C2.otherNames skip
	r.startOrderingRefresh()
}

// startRefresh implements C2. It runs after the CAS, when Resolves have decided most versions that
// preceded the request. A status key on this shard needs no query: every commit timestamp issued for
// this shard, in any epoch up to this one, is already at or below the clock.
func (r *prepareRequest) startRefresh() {
	for index := range r.keys {
		k, write := r.keys[index].key, &r.keys[index].write
		var shared **refresh
		//mutation:C2.sharedWholeOnly true 1 of 2
		if write.Footprint.IsWhole() && r.keys[index].canShareRefresh() {
			shared = k.writeRefreshes.selectFor(r)
		}
		r.awaitVersions(k, &write.Footprint, func(v *version) bool {
			// If the status shard of v does not answer, the Prepare should fail instead of filling the key.
			return r.needsNoRefresh(v) || r.isOrderedAfter(v) && !v.attempt.hasLateQuery() || v.isOverwrittenBy(write, r.refreshTs)
		}, shared)
	}
	if slices.ContainsFunc(r.refreshes, func(f *refresh) bool { return len(f.awaited) > 0 }) {
		r.agent.countPath(pathPrepareRefresh)
	}
}

// startOrderingRefresh implements C2 for the versions of other names. The version of an item is its largest commitTs,
// so a write below an acknowledged one would leave it unchanged.
func (r *prepareRequest) startOrderingRefresh() {
	overlappingCount := len(r.refreshes)
	for index := range r.keys {
		key := &r.keys[index]
		if key.version == nil || key.write.Footprint.IsWhole() {
			continue
		}
		var shared **refresh
		if key.canShareRefresh() {
			shared = key.key.orderingRefreshes.selectFor(r)
		}
		r.awaitVersions(key.key, &wholeFootprint, func(v *version) bool {
			//mutation:N7.lateOtherNames replace r.isOrderedAfter(v) => r.isOrderedAfter(v) && !v.attempt.hasLateQuery()
			return r.needsNoRefresh(v) || r.isOrderedAfter(v) || v.commitsBelow(r.refreshTs)
		}, shared)
	}
	for _, f := range r.refreshes[overlappingCount:] {
		f.isForOrdering = true
	}
}

func (r *prepareRequest) needsNoRefresh(v *version) bool {
	//mutation:C2.refresh true
	return v.attempt == r.attempt || v.attempt.statusShard == r.agent.config.Shard
}

// prepareRefreshes keeps the Prepares with and without a requirement (N7) apart, since they alternate.
type prepareRefreshes struct{ unordered, ordered *refresh }

func (p *prepareRefreshes) selectFor(r *prepareRequest) **refresh {
	if r.skippedSequencer == 0 {
		return &p.unordered
	}
	return &p.ordered
}

// canShareRefresh reports whether no request with the same refreshTs awaits the version of p, which its own request skips.
func (p *prepareKey) canShareRefresh() bool {
	//mutation:C2.sharedWithoutOwnVersion true 2 of 2
	return p.version != nil && p.version.getLowerBound() > p.request.refreshTs
}

// executeKeys evaluates the conditions and adds the versions, in one step with the last guard check.
func (r *prepareRequest) executeKeys() {
	a := r.agent
	if r.refusal = r.findRefusal(); r.refusal.GetFailure().GetReason() == message.Failure_CONFLICT {
		r.finishWithReply(r.refusal) // It reveals no state, so it needs no ownership check.
		return
	} else if r.refusal != nil {
		//mutation:O3.failedCondition replace false => true
		r.phase, r.maxCommitTs, r.isCheckedByWrite = prepareConfirming, 0, false
		return
	}
	r.phase, r.unverifiedStatusCount = prepareWriting, a.unverifiedStatusCount
	r.executedTs = a.clock.Read()
	r.chooseSequencer()
	r.extendTimeouts()
	r.attempt.startTimeUs, r.attempt.writer = r.keys[0].startTimeUs, r.requestKey
	// C4: the reply has one bound for all guards, and addVersion moves the clock.
	guardEndTs := a.getGuardEndTs(r.attempt.Number, a.locks.getSlowCommitLatency(), r.getGuardExtension())
	for index := range r.keys {
		key := &r.keys[index]
		if !key.conditionFootprint.IsEmpty() {
			r.maxCommitTs = guardEndTs
			key.addGuard(r.maxCommitTs)
			r.originTs = key.findOriginTs(max(r.originTs, r.getKnownTs())) // V4
		}
		if len(key.write.Operations) == 0 {
			continue
		}
		//mutation:C10.charge skip
		key.chargeEscrows()
		//mutation:C4.noSecondVersion true
		if key.version == nil {
			key.version = a.addVersion(key.key, r.attempt, key.write, key.sizeBytes)
			key.key.writeRate.countEvent(a.now)
		} else {
			//mutation:C4.repeatedWrites replace a.countPath(pathPrepareRepeated) => if key.version.isStored { continue }
			a.countPath(pathPrepareRepeated)
			if r.renewsOrigin() {
				//mutation:V4.originTs skip
				key.version.OriginTs = a.clock.Tick()
			}
			if r.body.IsValidation && key.version.isAcknowledgedHere() {
				continue
			}
		}
		// C4: a repeated Prepare also writes, which fences the CASes of earlier owners.
		key.requiredWrite, r.isCheckedByWrite = a.requestWrite(key.key), true
	}
	if a.feeds.IsLogging() {
		a.feeds.LogPrepare(r.body, r.attempt.getFeedAttempt)
	}
}

// getGuardExtension returns what the slowness that the writer reports adds to its guards (C13, C14).
func (r *prepareRequest) getGuardExtension() time.Duration {
	config := &r.agent.config
	// A higher ceiling than the usual one would cost every transaction at the next takeover (O1).
	//mutation:C13.guardCeiling drop 2 of 2
	expectedDuration := min(3*time.Duration(r.body.ExpectedDurationMs)*time.Millisecond/2, config.CeilingLookahead+r.agent.getCeilingExtension())
	//mutation:C13.guard drop 1 of 2
	return max(expectedDuration-config.GuardWindow, 2*time.Duration(r.body.BulkLatencyMs)*time.Millisecond)
}

// findRefusal returns the reply for the first false condition or exceeded limit, or nil.
func (r *prepareRequest) findRefusal() *message.Message {
	for index := range r.keys {
		key := &r.keys[index]
		key.version = key.key.findVersion(r.attempt)
		//mutation:C4.recheck and key.version == nil
		if failed := key.findFailedCondition(); failed != nil {
			r.agent.countPath(pathConditionFailed)
			if r.body.IsClosure && !isCounterBound(key.body.Conditions[failed.ConditionIndex]) {
				return newConflictReply(key.key)
			}
			failed.KeyIndex = uint32(index)
			refusal, reply := newPrepareReply()
			reply.FailedCondition = failed
			return refusal
		}
	}
	for index := range r.keys {
		key, k := &r.keys[index], r.keys[index].key
		if key.version != nil {
			continue
		}
		//mutation:C4.netMeasuredAgain skip
		key.measureGrowth()
		//mutation:C4.limits false
		if err := key.checkLimits(); err != nil {
			r.agent.countPath(pathLimitRefused)
			return wrapFailure(&message.Failure{Reason: message.Failure_INVALID, Key: k.key, Detail: fmt.Sprintf("write key %q: %v", k.key, err)})
		}
	}
	return nil
}

// findFailedCondition evaluates the conditions on the newest committed state (C3).
func (p *prepareKey) findFailedCondition() *message.FailedCondition {
	if len(p.body.Conditions) == 0 {
		return nil
	}
	//mutation:C3.evaluate replace p.key.getStateAt(hlc.Infinity, &p.conditionFootprint) => p.key.base.GetStateAt(hlc.Infinity, nil, &p.conditionFootprint)
	state := p.key.getStateAt(hlc.Infinity, &p.conditionFootprint)
	for index, condition := range p.body.Conditions {
		if isInEscrow := p.escrow != nil && isCounterBound(condition); !isInEscrow && !state.SatisfiesCondition(condition) {
			return &message.FailedCondition{ConditionIndex: uint32(index), StateTs: state.Ts}
		}
	}
	return nil
}

func (r *prepareRequest) waitForWrites() bool {
	for index := range r.keys {
		//mutation:C4.durable replace completedWrites => startedWrites
		//mutation:G10.reply false 2 of 3
		if key := &r.keys[index]; key.key.completedWrites < key.requiredWrite || key.requiredWrite != 0 && key.key.hasPendingIntent() {
			r.setBlocker(key.key, nil)
			key.key.writeWaiters = append(key.key.writeWaiters, &r.task)
			return false
		}
	}
	//mutation:F3.stored true
	return r.attempt.feedAttempt.IsStored()
}

// confirmReply replies once the ceiling covers the guards (O2) and an ownership check has passed (O3).
func (r *prepareRequest) confirmReply() {
	a := r.agent
	//mutation:O2.guard true
	isCovered := a.waitForCeiling(&r.task, r.maxCommitTs)
	//mutation:O3.guard replace r.isCheckedByWrite => r.refusal == nil
	if isChecked := r.isCheckedByWrite || a.waitForOwnershipCheck(&r.task); !isChecked || !isCovered {
		return
	}
	if r.refusal != nil {
		r.finishWithReply(r.refusal)
		return
	}
	//mutation:V5.pause false 3 of 3
	if !r.waitForBegin() || !r.waitForReadValidity() || !r.waitForWritePauses() {
		return
	}
	if !r.waitForFeedBarriers() {
		return
	}
	wrapped, reply := newPrepareReply()
	//mutation:C4.strictMin after reply.MinCommitTs--
	//mutation:C4.replyClock replace a.clock.Tick() => r.refreshTs + uint64(len(r.keys))
	reply.MinCommitTs, reply.MaxCommitTs = a.clock.Tick(), r.maxCommitTs // C4
	//mutation:V4.validation skip
	reply.OriginTs = r.originTs
	//mutation:N7.reply skip
	reply.RequiredSequencer = r.attempt.requiredSequencer
	for index := range r.keys {
		key := &r.keys[index]
		key.guard = nil // It outlives the request.
		if key.version != nil {
			key.version.acknowledgedTs = min(key.version.acknowledgedTs, reply.MinCommitTs)
			//mutation:G9.reply skip
			reply.MaxCommitTs = hlc.MinBound(reply.MaxCommitTs, key.version.stored.MaxCommitTs)
			reply.IsWatched = reply.IsWatched || a.watches.IsOutcomeUrgent(key.key.key)
		}
		if a.hasHighFieldWriteRate(key.key, r.body.Keys[index].Operations) {
			reply.BusyKeyIndexes = append(reply.BusyKeyIndexes, uint32(index))
		} else if key.key.writeRate.isHot(a.now) {
			reply.HotKeyIndexes = append(reply.HotKeyIndexes, uint32(index))
			reply.HotWriteRate = max(reply.HotWriteRate, uint32(key.key.writeRate.getRate(a.now)))
		}
	}
	r.confirmBegin(reply)
	r.sendVote(reply)
	r.finishWithReply(wrapped)
}

// waitForReadValidity reports whether the clock has reached the validUntilTs of every written key (R3).
// Moving the clock there instead would spread to other shards, and expire their guards.
func (r *prepareRequest) waitForReadValidity() bool {
	a := r.agent
	for index := range r.keys {
		//mutation:R3.leadWait false
		if key := &r.keys[index]; key.version != nil && key.key.validUntilTs > a.clock.Read() {
			a.countPath(pathWriteWaitedForValidity)
			a.wakeTaskAt(&r.task, a.now+a.clock.GetTimeUntil(key.key.validUntilTs))
			return false
		}
	}
	return true
}

func (r *prepareRequest) releaseResources() {
	if r.attempt.acceptedPrepareCount--; r.pins == nil {
		return
	}
	r.countShedLocks()
	r.dequeueLocks()
	r.removeGuards()
	r.attempt.prepares = removeElement(r.attempt.prepares, r)
	r.attempt.markReplied(r.agent.now)
	for index := range r.keys {
		r.keys[index].notifyWaiters()
	}
	r.unpinKeys()
}

// newPrepareReply returns a message and its empty body, in one allocation.
func newPrepareReply() (*message.Message, *message.PrepareReply) {
	parts := &struct {
		message message.Message
		body    message.Message_PrepareReply
		reply   message.PrepareReply
	}{}
	parts.message.Body, parts.body.PrepareReply = &parts.body, &parts.reply
	return &parts.message, &parts.reply
}
