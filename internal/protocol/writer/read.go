package writer

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// Read is a snapshot read (R4), or the extension of a Transaction's snapshot (R5).
type Read struct {
	task
	Result ReadResult
	Err    error

	snapshot *snapshot
	// transaction is nil for a one-shot read, which uses ownSnapshot.
	transaction *Transaction
	ownSnapshot snapshot
	// reservations is set if the read may take locks.
	reservations *reservations
	// reservesKeys means that the caller of a one-shot read has asked for locks.
	reservesKeys bool
	// limitsLockWait means that the round in progress has the timer of checkLockWait.
	limitsLockWait bool
	// leaseExtension is the time that this caller needs after the read.
	leaseExtension time.Duration
	// ownEscalation is that of a one-shot read, and earlierRoundCount counts the rounds of its earlier runs (R9).
	ownEscalation     escalation
	earlierRoundCount int
	// hasFollowedReferences means that this run has added a referenced key.
	hasFollowedReferences bool
	// keyLookups and conditionLookups hold the index of the lookup of each key and condition.
	keyLookups, conditionLookups []int
	conditions                   []Condition
	indexReads                   []indexRead
	// roundLookups holds the indexes of the lookups that the current round reads, ordered by shard. A
	// request's index is the offset of its first lookup.
	roundLookups             []int
	replyBytes, restartCount int
	// deferredKeys holds, for each part of a split request, the keys of the later parts.
	deferredKeys map[*request][]*message.KeyRead
	// syncRound is set if the current round is synchronized (V5), and lastSyncRound is the number of the latest such round.
	syncRound     *syncRound
	lastSyncRound int
	// synchronizesAllShards means that the first round is a synchronized one of all shards (V3).
	synchronizesAllShards bool
	// repeatsReads means that the first round is that of sendRepeatedReads.
	repeatsReads bool
	// isFetching means that no lookup of the current round had a state.
	isFetching bool
	// isCheckingToken means that the current round is that of sendTokenCheck.
	isCheckingToken bool
	// ticketRound is the number of the latest round of selectUncoveredLookups (N5).
	ticketRound int
	// hasOrderingShard is that of any reply, and startedAt precedes the first round (N5).
	hasOrderingShard bool
	startedAt        time.Duration
}

// ReadResult has one state per key, in request order. The caller owns the states.
type ReadResult struct {
	States []*message.KeyState
	// References has one element per key if the read follows references, and is otherwise nil.
	References []References
	SnapshotTs uint64
	RoundCount int
}

// readCall allocates a Read or ReadAt with its request.
type readCall struct {
	request request
	body    message.Message_Read
	read    message.ReadRequest
	shard   int
}

// NewRead validates a one-shot read. It takes ownership of keys, and uses conditions until it ends.
func NewRead(shardCount int, session *Session, keys []*message.KeyRead, conditions []Condition) (*Read, error) {
	keyBytes, err := validateSelections(keys, record.MaxRequestKeys)
	if err != nil {
		return nil, err
	}
	conditionBytes, err := validateConditions(conditions)
	if err != nil {
		return nil, err
	}
	if err := checkRequestLimits(countReadKeys(keys, conditions), keyBytes+conditionBytes); err != nil {
		return nil, err
	}
	r := &Read{task: task{session: session}, conditions: conditions, keyLookups: make([]int, len(keys))}
	r.snapshot = &r.ownSnapshot
	r.snapshot.lookups = make([]lookup, 0, len(keys)+min(len(conditions), record.MaxRequestKeys))
	for index, key := range keys {
		r.keyLookups[index] = r.snapshot.addLookup(key, shardCount)
	}
	r.addConditionLookups(shardCount)
	return r, nil
}

// countReadKeys returns the number of distinct keys, or an upper bound that is within the limit.
func countReadKeys(keys []*message.KeyRead, conditions []Condition) int {
	if count := len(keys) + len(conditions); count <= record.MaxRequestKeys {
		return count
	}
	distinctKeys := make(map[string]struct{})
	for _, key := range keys {
		distinctKeys[key.Key] = struct{}{}
	}
	for index := range conditions {
		distinctKeys[conditions[index].Key] = struct{}{}
	}
	return len(distinctKeys)
}

// addConditionLookups adds, for each key, at most one lookup for its conditions on entries and existence, and one for
// those on its version, which depends on every write.
func (r *Read) addConditionLookups(shardCount int) {
	type target struct {
		key         string
		isOnVersion bool
	}
	lookupIndexes := make(map[target]int)
	r.conditionLookups = make([]int, len(r.conditions))
	for index := range r.conditions {
		condition := &r.conditions[index]
		conditionTarget := target{condition.Key, condition.Kind == record.Condition_VERSION_EQUALS}
		lookupIndex, hasLookup := lookupIndexes[conditionTarget]
		if !hasLookup {
			lookupIndex = r.snapshot.addLookup(&message.KeyRead{Key: condition.Key, Selection: message.KeyRead_NAMES, IgnoresVersion: !conditionTarget.isOnVersion}, shardCount)
			lookupIndexes[conditionTarget] = lookupIndex
		}
		if selection := r.snapshot.lookups[lookupIndex].selection; conditionTarget.isOnVersion {
			selection.Selection = message.KeyRead_METADATA
		} else if condition.isOnEntry() {
			selection.Names = append(selection.Names, condition.Name)
		}
		r.conditionLookups[index] = lookupIndex
	}
	for _, conditionLookup := range r.snapshot.lookups[len(r.keyLookups):] {
		sortNames(conditionLookup.selection)
	}
}

func (r *Read) startOperation() {
	r.startedAt = r.writer.now
	if t := r.transaction; t != nil && t.hasRead && t.mode == runLocked {
		r.reservations = &t.reservations
	}
	if r.repeatsReads {
		r.sendRepeatedReads()
		return
	}
	if err := r.checkOverload(); err != nil {
		r.finishOperation(err)
		return
	}
	if r.transaction != nil && !r.transaction.hasRead {
		r.transaction.observedKeys = observedKeySet{position: r.session.commits.getEnd()}
	}
	if r.transaction == nil || !r.transaction.hasRead {
		//mutation:R4.token skip
		r.snapshot.timestamp = r.session.GetToken()
	} else if r.sendTokenCheck() {
		return
	}
	if r.transaction != nil {
		isFirstRead := !r.transaction.hasRead
		if isFirstRead {
			r.selectRunMode()
			r.selectReservations()
		}
		backoff := r.transaction.startRead(r.writer)
		if isFirstRead && !r.waitForWatermarks() {
			return
		}
		if backoff > 0 {
			r.sleepUntil(r.writer.now + backoff)
			return
		}
	}
	r.startRound()
}

// sendTokenCheck reads, at the session's token, the requested selections that must follow it and whose known state ends below it,
// and reports whether there is one. If one has changed, the snapshot rises to the token (R5).
func (r *Read) sendTokenCheck() bool {
	token, outdated := r.session.GetToken(), map[*lookup]bool{}
	//mutation:R8.token replace r.appendReferableLookups(r.keyLookups) => r.keyLookups
	for _, index := range r.appendReferableLookups(r.keyLookups) {
		if requested := &r.snapshot.lookups[index]; requested.state != nil && requested.validUntilTs < token && r.transaction.mustFollowToken(requested) {
			outdated[requested] = true
		}
	}
	if r.isCheckingToken = r.selectLookups(func(candidate *lookup) bool { return outdated[candidate] }); r.isCheckingToken {
		r.writer.clock = max(r.writer.clock, token)
		r.sendRound(token)
	}
	return r.isCheckingToken
}

func (r *Read) wakeUp() {
	if r.limitsLockWait && r.liveCount > 0 {
		r.checkLockWait()
	} else {
		r.startRound()
	}
}

// startRound sends Read for the lookups that have no state, or else for those that need a validation, or else
// ReadAt for those whose state is not valid at the snapshot's timestamp. If there are none, the snapshot is consistent.
// After MaxOrdinaryRounds, a synchronized round replaces the validation or ReadAt.
func (r *Read) startRound() {
	s := r.snapshot
	r.retireRequests()
	if len(r.indexReads) > 0 {
		previousCount := len(s.lookups)
		if err := r.addReferencedLookups(); err != nil {
			r.finishOperation(err)
			return
		}
		if len(s.lookups) > previousCount && r.hasExhaustedRun() {
			r.restartForIndex()
			return
		}
		r.hasFollowedReferences = r.hasFollowedReferences || len(s.lookups) > previousCount
	}
	r.isFetching, r.isCheckingToken, r.limitsLockWait, r.syncRound = false, false, false, nil
	//mutation:R4.readAt false predicate
	//mutation:R5.reread replace candidate.validUntilTs < s.timestamp => !candidate.isExposed && candidate.validUntilTs < s.timestamp
	isOutdated := func(candidate *lookup) bool { return candidate.validUntilTs < s.timestamp }
	switch {
	case r.selectLookups(func(candidate *lookup) bool { return candidate.state == nil }):
		r.sendFirstReads()
	//mutation:V5.round false
	case r.hasExhaustedOrdinaryRounds() && (s.needsValidation() || r.selectLookups(isOutdated)):
		r.sendSyncRound(false)
	//mutation:N5.readAt false
	case r.selectUncoveredLookups():
		r.writer.countPath("N5 ReadAt for tickets")
		r.sendRound(s.timestamp)
	//mutation:V2.validation false
	//mutation:V2.repeated replace s.needsValidation() => r.Result.RoundCount < 2 && s.needsValidation()
	case s.needsValidation():
		r.sendValidation()
	case r.selectLookups(isOutdated):
		r.writer.countPath("R4 ReadAt")
		r.sendRound(s.timestamp)
	default:
		r.finishOperation(r.collectResult())
	}
}

func (r *Read) hasExhaustedOrdinaryRounds() bool {
	return r.Result.RoundCount-r.lastSyncRound >= r.getMaxOrdinaryRounds()
}

func (r *Read) sendFirstReads() {
	s := r.snapshot
	if r.isFetching = true; r.synchronizesAllShards {
		r.synchronizesAllShards = false
		r.sendSyncRound(true)
		return
	}
	s.assignViews(r.writer.config.ShardCount)
	//mutation:V3.readAt false
	if r.areRoundShardsSynchronized() && !r.isRoundBehindSession() {
		r.writer.countPath("V3 later key read at the snapshot")
		r.sendRound(s.timestamp)
		return
	}
	//mutation:R8.busyIndex false
	if r.followsBusyIndex() {
		r.writer.countPath("R8 references read in a synchronized round")
		r.isFetching = false
		r.sendSyncRound(false)
		return
	}
	//mutation:V5.restart false
	if r.restartCount > 0 && r.transaction == nil && len(r.indexReads) == 0 && r.hasExhaustedOrdinaryRounds() {
		r.isFetching = false
		r.sendSyncRound(false)
		return
	}
	for index := range s.views {
		s.views[index].isRetained = false
	}
	for index := range s.lookups {
		if s.lookups[index].state != nil {
			s.views[s.lookups[index].viewIndex].isRetained = true
		}
	}
	r.sendReads()
}

// sendValidation implements V2. A shard that would need a ReadAt is read in the same round.
func (r *Read) sendValidation() {
	s := r.snapshot
	r.writer.countPath("V2 read validated")
	for index := range s.lookups {
		if s.lookups[index].validUntilTs < s.timestamp {
			s.views[s.lookups[index].viewIndex].isRetained = false
		}
	}
	r.selectLookups(func(candidate *lookup) bool { return !s.views[candidate.viewIndex].isRetained })
	r.sendReads()
}

func (r *Read) sendReads() {
	mayAddKeys := r.transaction != nil || len(r.indexReads) > 0
	if retainedCount := r.snapshot.views.startRound(r.writer); retainedCount == 0 && mayAddKeys {
		r.snapshot.clockSamples = r.writer.sampleAllClocks()
	}
	r.snapshot.isShardSynchronized = nil
	r.sendRound(0)
}

// selectLookups sets roundLookups, and reports whether it has an element.
func (r *Read) selectLookups(isSelected func(*lookup) bool) bool {
	lookups := r.snapshot.lookups
	r.roundLookups = slices.Grow(r.roundLookups[:0], len(lookups))
	for index := range lookups {
		if isSelected(&lookups[index]) {
			r.roundLookups = append(r.roundLookups, index)
		}
	}
	slices.SortFunc(r.roundLookups, func(a, b int) int { return cmp.Or(lookups[a].shard-lookups[b].shard, a-b) })
	return len(r.roundLookups) > 0
}

func (r *Read) sendRound(snapshotTs uint64) {
	r.Result.RoundCount++
	lookups := r.snapshot.lookups
	keys, requestCount := make([]*message.KeyRead, len(r.roundLookups)), len(r.roundLookups)/record.MaxRequestKeys
	for offset, index := range r.roundLookups {
		if keys[offset] = lookups[index].getRequestedSelection(); offset == 0 || lookups[index].shard != lookups[r.roundLookups[offset-1]].shard {
			requestCount++
		}
	}
	var reserver *message.Reserver
	if snapshotTs == 0 && r.isFetching && r.syncRound == nil {
		reserver = r.newReserver()
	}
	if r.limitsLockWait = reserver.GetIsFirstRead() && r.transaction.isReadOnly; r.limitsLockWait {
		r.scheduleLockWaitCheck()
	}
	var unsynchronizedShards []uint32
	if r.isFetching {
		unsynchronizedShards = r.snapshot.listUnsynchronizedShards()
	}
	if len(unsynchronizedShards) > 0 {
		r.writer.countPath("V3 snapshot omits a shard")
	}
	calls := make([]readCall, requestCount)
	var syncCalls []*readCall
	r.requests = slices.Grow(r.requests, requestCount)
	for start, end := 0, 0; start < len(keys); start, calls = end, calls[1:] {
		shard := lookups[r.roundLookups[start]].shard
		for end < len(keys) && end-start < record.MaxRequestKeys && lookups[r.roundLookups[end]].shard == shard {
			end++
		}
		call := &calls[0]
		call.read.Keys, call.read.SnapshotTs, call.shard, call.request.index = keys[start:end:end], snapshotTs, shard, start
		call.read.UnsynchronizedShards, call.read.RequestsTickets = unsynchronizedShards, r.writer.usesTickets()
		if call.read.Reserver = reserver; reserver != nil {
			r.setLockModes(call.read.Keys, r.roundLookups[start:end])
		}
		if r.syncRound == nil {
			r.sendCall(call)
		} else {
			syncCalls = append(syncCalls, call)
		}
	}
	if r.syncRound != nil {
		for _, call := range r.addSyncMembers(syncCalls) {
			r.sendCall(call)
		}
	}
}

func (r *Read) sendCall(call *readCall) {
	call.request.message.Body, call.body.Read = &call.body, &call.read
	r.sendRequest(&call.request, call.shard)
}

func (r *Read) handleReply(request *request, reply *message.Message) {
	if request.index == keylessIndex {
		r.recordSyncReply(reply, nil)
		r.continueRound()
		return
	}
	s, result, snapshotTs := r.snapshot, reply.GetReadReply(), request.message.GetRead().SnapshotTs
	replyBytes := r.replyBytes
	validUntilTs := cmp.Or(snapshotTs, result.ValidUntilTs)
	view := &s.views[s.lookups[r.roundLookups[request.index]].viewIndex]
	//mutation:V2.readAt replace r.writer.recordOrigin(view, result.OriginTs, reply) => if snapshotTs == 0 { r.writer.recordOrigin(view, result.OriginTs, reply) }
	r.writer.recordOrigin(view, result.OriginTs, reply)
	s.newestWriteTs, r.hasOrderingShard = max(s.newestWriteTs, result.MinSnapshotTs), r.hasOrderingShard || result.IsOrdering
	if result.IsOrdering {
		r.writer.expectsOrderingUntil = r.writer.now + 2*maxTicketGap
	}
	if snapshotTs == 0 {
		//mutation:R4.minSnapshotTs replace max(s.timestamp, result.MinSnapshotTs) => s.timestamp
		view.readTs, s.timestamp = min(view.readTs, result.ReadTs), max(s.timestamp, result.MinSnapshotTs)
	} else if r.isFetching {
		view.readTs = min(view.readTs, view.known.watermarkTs) // V3
	}
	r.recordSyncReply(reply, view)
	if reserver := request.message.GetRead().Reserver; reserver != nil && (result.IsReserved || request.timeoutCount > 0) {
		r.reservations.addReservedShard(reserver.Attempt.Decode().ID, request.getShard()) // Another copy may have taken a lock.
		r.reservations.isDelegationSuggested = r.reservations.isDelegationSuggested || result.SuggestsDelegation
		r.reservations.waitedForBacklog = r.reservations.waitedForBacklog || result.WaitedForBacklog
	}
	for offset, state := range result.States {
		target := &s.lookups[r.roundLookups[request.index+offset]]
		//mutation:N5.tokenCheck true
		if !r.isCheckingToken {
			target.tickets = sequencer.DecodeBounds(result.TicketBounds)
		}
		switch {
		case target.state == nil:
			//mutation:R4.commitTs replace state.Version => 0
			s.timestamp = max(s.timestamp, state.Version)
			replyBytes += state.SizeVT()
			target.state, target.validUntilTs = state, validUntilTs
			target.isVersionUnknown = state.IsVersionUnknown
		case r.isCheckingToken: // Equal fields do not extend validUntilTs, since they may have differed in between.
			if target.hasVersionConflict(state) || !target.isUnchanged(state, r.transaction.isReadOnly) {
				s.timestamp = snapshotTs
			}
		case !target.isExposed:
			target.state, target.validUntilTs = target.applyDifference(state), validUntilTs
			//mutation:R4.unknownVersion false 1 of 2
			target.isVersionUnknown = target.isVersionUnknown || state.IsVersionUnknown
		case target.isUnchanged(state, r.transaction.isReadOnly):
			//mutation:R5.versionConflict false
			if target.hasVersionConflict(state) {
				r.transaction.recordVersionConflict(target.selection.Key)
				r.finishOperation(ErrRestart)
				return
			}
			target.validUntilTs = validUntilTs
		default:
			r.writer.countPath("R5 restart: key changed")
			r.transaction.markExclusive(target.selection.Key, target.selection.Names...)
			//mutation:V3.restarts skip
			r.transaction.conflictCount++
			r.finishOperation(ErrRestart)
			return
		}
	}
	if err := cmp.Or(checkLimit("reply size in bytes", replyBytes, record.MaxReplyBytes), r.setReplyBytes(replyBytes)); err != nil {
		r.finishOversized(err)
	} else {
		r.sendNextPart(request, result)
		r.continueRound()
	}
}

func (r *Read) continueRound() {
	if r.writer.clock = max(r.writer.clock, r.snapshot.timestamp); r.liveCount == 0 {
		r.startRound()
	} else if r.syncRound != nil {
		r.continueSyncRound()
	}
}

func (r *Read) handleFailure(request *request, failure *message.Failure) {
	if request.index == keylessIndex {
		request.retireRequest()
		r.continueRound()
		return
	}
	if isLoadRefusal(failure) && len(request.message.GetRead().Keys) > 1 && !slices.ContainsFunc(r.snapshot.lookups, isPrefetched) {
		r.splitRequest(request)
		return
	}
	//mutation:R9.refusal false
	if r.isSharedLockRefusal(failure) {
		r.restartWithoutLocks()
		return
	}
	if refusal := request.convertRefusal(failure); refusal != nil {
		r.writer.recordOverload(request.message.GetRead(), failure)
		if isLoadRefusal(failure) || failure.Reason == message.Failure_INVALID {
			r.finishOversized(refusal)
		} else {
			r.finishOperation(refusal)
		}
		return
	}
	if request.isBlockedByShard(failure) {
		r.abandonBlockedPrefetch(failure.Key)
	}
	if failure.Reason != message.Failure_SNAPSHOT_TOO_OLD {
		return
	}
	if r.isFetching && r.snapshot.isShardSynchronized != nil {
		r.snapshot.isShardSynchronized = nil
		r.startRound()
		return
	}
	r.writer.countPath("R4 restart: snapshot too old")
	//mutation:R5.tooOld false
	if r.snapshot.hasExposedLookup() {
		r.transaction.conflictCount++
		r.finishOperation(ErrRestart)
		return
	}
	r.discardStates()
	r.restartCount++
	r.sleepUntil(r.writer.now + r.writer.drawBackoff(r.restartCount))
}

// discardStates ends the round, and makes the next one fetch every lookup. None may be exposed.
func (r *Read) discardStates() {
	r.retireRequests()
	for index := range r.snapshot.lookups {
		r.snapshot.lookups[index].state = nil
	}
	_ = r.setReplyBytes(0) // A decrease cannot fail.
}

// collectResult evaluates the conditions in the consistent snapshot, and sets Result if they hold.
func (r *Read) collectResult() error {
	s := r.snapshot
	r.Result.SnapshotTs = s.timestamp
	//mutation:T2.read skip
	r.raiseToken(s.timestamp)
	if r.transaction != nil {
		r.notifyEnclosing(s.newestWriteTs)
	} else if r.session.HasClosureReads() {
		r.recordObservation(s.getObservation())
	}
	if err := r.checkConditions(); err != nil {
		return err
	}
	if err := r.collectReferences(); err != nil {
		return err
	}
	var err error
	r.Result.States, err = r.exposeLookups(r.keyLookups)
	return err
}

// checkConditions returns the error of the first condition that is false in the current states.
func (r *Read) checkConditions() error {
	for index := range r.conditions {
		condition, state := &r.conditions[index], r.snapshot.lookups[r.conditionLookups[index]].state
		var encoded record.Condition
		if condition.encodeTo(&encoded); !encoded.IsSatisfied(state.Version, getEntry(state, condition.Name)) {
			return &ConditionError{Index: index, Key: condition.Key, Name: condition.Name}
		}
	}
	return nil
}

// exposeLookups returns the states that the caller sees.
func (r *Read) exposeLookups(lookupIndexes []int) ([]*message.KeyState, error) {
	states := make([]*message.KeyState, len(lookupIndexes))
	for index, lookupIndex := range lookupIndexes {
		exposed := &r.snapshot.lookups[lookupIndex]
		if states[index] = exposed.state; r.transaction != nil {
			exposed.isExposed = true
			r.transaction.hideConflictingVersion(exposed)
			state, err := r.transaction.applyWrites(exposed.selection, exposed.state)
			if err != nil {
				return nil, err
			}
			states[index] = state
		}
		if exposed.isVersionUnknown {
			states[index].IsVersionUnknown = states[index].Exists // An absent item has version 0.
		}
	}
	return states, nil
}

func (r *Read) cancelOperation(cause error) {
	if t := r.transaction; t != nil && t.restartCount > 0 && t.isGenerated {
		cause = markConflict(cause)
	}
	r.finishOperation(cause)
}

func (r *Read) finishOperation(err error) {
	_ = r.setReplyBytes(0) // A decrease cannot fail.
	if r.Err = err; r.transaction != nil {
		r.transaction.err = err
	}
	r.endReservations()
	r.finishTask()
}
