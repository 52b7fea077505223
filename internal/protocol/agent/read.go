package agent

import (
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// maxUnmeasuredKeys items cannot exceed MaxReplyBytes, even if encoding doubles their size.
const maxUnmeasuredKeys = record.MaxReplyBytes / (2 * record.MaxItemBytes)

type readPhase uint8

const (
	readLoading readPhase = iota
	readRefreshing
	// readRaising is the refresh at a raised read timestamp, if there is one.
	readRaising
	readConfirming
)

// readRequest implements Read (R1, R3) and ReadAt (R4).
type readRequest struct {
	keyRequest
	body            *message.ReadRequest
	phase           readPhase
	footprints      []item.Footprint
	inlineFootprint [1]item.Footprint
	// minSnapshotTs covers the writes that may have been acknowledged before the read arrived.
	minSnapshotTs hlc.Timestamp
	// snapshotTs is the timestamp of a ReadAt, or 0 for a Read.
	snapshotTs hlc.Timestamp
	// syncMember is set in a synchronized round (V5).
	syncMember *syncMember
	// readTs is the reading of the clock of R1, or 0 for a ReadAt.
	readTs hlc.Timestamp
	// stateTickets holds the bounds of the states in reply, before its ownership check (N5).
	stateTickets sequencer.Bounds
	// startsAt is the end of the pacing interval in which the keys were loaded, or 0.
	startsAt time.Duration
	// reservation is set if the request has a reserver.
	reservation *reservation
	// arrivalCheckCount is the number of ownership checks that had started when the request arrived (O7).
	arrivalCheckCount uint64
	// isCheckOutdated reports that the reply depends on something that the started ownership check does not cover.
	isCheckOutdated bool
	reply           *message.Message
	parts           *readReplyParts
}

// readReplyParts allocates the reply for one key at once.
type readReplyParts struct {
	message message.Message
	body    message.Message_ReadReply
	reply   message.ReadReply
	pointer [1]*message.KeyState
	state   [1]message.KeyState
}

// newReadRequest adds the reservation at once, so that a release before the next Flush ends it.
func (a *Agent) newReadRequest(body *message.ReadRequest) *request {
	r := &readRequest{body: body, snapshotTs: body.SnapshotTs, arrivalCheckCount: a.startedCheckCount}
	r.handler = r
	if body.Reserver != nil {
		r.reservation = a.locks.addReservation(r)
	}
	if body.SyncMember != nil {
		r.syncMember = a.newSyncMember(r)
	}
	return &r.request
}

func (r *readRequest) releaseResources() {
	if r.reservation != nil && r.reservation.reader != nil {
		r.agent.locks.releaseReservation(r.reservation)
	}
	if r.syncMember != nil {
		r.syncMember.releaseResources()
	}
	r.unpinKeys()
}

func (r *readRequest) makeProgress() {
	if r.finishIfExpired() {
		return
	}
	if r.pins == nil {
		r.pinKeys()
	} else if r.reply != nil {
		r.prefetchReply()
	}
	if r.syncMember != nil && !r.syncMember.runStep() {
		return
	}
	//mutation:R3.raisedReload false 2 of 3
	if (r.phase == readRefreshing || r.phase == readRaising) && r.wasReloaded() {
		r.phase = readLoading
	}
	if r.phase == readLoading {
		if !r.waitForLoads() || !r.waitForPacing() || !r.waitForReservation() || !r.startRefresh() {
			return
		}
		//mutation:O6.reload replace r.isChecking => false
		r.phase, r.isCheckOutdated = readRefreshing, r.isChecking
		r.adoptPassedCheck()
		r.waitForConcurrentCheck()
	}
	if r.phase == readRefreshing {
		if !r.waitForRefresh() {
			return
		}
		r.raiseTimestamp()
		r.phase = readRaising
	}
	if r.phase == readRaising {
		if !r.waitForRefresh() || !r.checkHistory() {
			return
		}
		if r.reply, r.phase = r.buildReply(), readConfirming; r.reply == nil {
			r.phase = readLoading
			r.agent.wakeTask(&r.task)
			return
		}
		//mutation:O6.recreated skip
		r.isCheckOutdated = r.isCheckOutdated || r.hasUnverifiedStatus()
	}
	//mutation:O2.read true
	isCovered := r.agent.waitForCeiling(&r.task, r.refreshTs)
	//mutation:O7.ceiling replace isCovered => (isCovered || r.snapshotTs != 0)
	if r.waitForConcurrentCheck() && isCovered {
		if r.syncMember != nil && !r.syncMember.finishRead() {
			return
		}
		r.addTicketBounds()
		r.extendValidity()
		r.repeatGrant()
		r.finishWithReply(r.reply)
	}
}

// adoptPassedCheck lets the read use a check that has passed since its keys were loaded (O7). That must also have started
// after its arrival, as it has when the read waited for a lock, or after the clock had reached the timestamp of a ReadAt.
func (r *readRequest) adoptPassedCheck() {
	check := r.agent.passedCheck
	//mutation:O7.loaded replace pin.key.loadCheckCount >= check.number => pin.key.loadCheckCount > check.number
	isUnchecked := func(pin keyPin) bool { return pin.key.loadCheckCount >= check.number }
	//mutation:O7.clock true 2 of 2
	coversSnapshot := r.snapshotTs != 0 && r.snapshotTs <= check.clockTs
	//mutation:O7.read replace check.number > r.arrivalCheckCount => check.number >= r.arrivalCheckCount
	isRecent := coversSnapshot || check.number > r.arrivalCheckCount
	if isRecent && !r.isChecking && !slices.ContainsFunc(r.pins, isUnchecked) {
		r.agent.countPath(pathCheckAdopted)
		//mutation:O7.unverified replace check => r.agent
		r.isChecking, r.isPassed, r.unverifiedStatusCount = true, true, check.unverifiedStatusCount
		r.readTs = min(r.readTs, check.clockTs) // V2: a later owner may have acknowledged writes since.
	}
}

// waitForConcurrentCheck is waitForOwnershipCheck for a check that runs concurrently with the refresh (O6). It starts
// another if the first does not cover the reply.
func (r *readRequest) waitForConcurrentCheck() bool {
	if r.isCheckOutdated && r.isPassed {
		r.isCheckOutdated, r.isChecking, r.isPassed = false, false, false
	}
	if !r.isChecking {
		r.unverifiedStatusCount = r.agent.unverifiedStatusCount
	}
	//mutation:O3.read true
	return r.agent.waitForOwnershipCheck(&r.task)
}

func (r *readRequest) pinKeys() {
	r.pins, r.footprints = makeSlice(&r.inlinePin, len(r.body.Keys)), makeSlice(&r.inlineFootprint, len(r.body.Keys))
	for index, read := range r.body.Keys {
		r.pins[index].key = r.agent.pinKey(read.Key)
		switch read.Selection {
		case message.KeyRead_NAMES:
			r.footprints[index] = item.NewNamesFootprint(slices.Clone(read.Names))
		case message.KeyRead_METADATA:
		default:
			r.footprints[index] = item.NewWholeFootprint()
		}
	}
}

// startRefresh fixes the read timestamp, and asks about the versions that could affect the reply.
func (r *readRequest) startRefresh() bool {
	if r.refreshTs = r.snapshotTs; r.refreshTs != 0 {
		r.agent.countPath(pathReadAt)
		//mutation:R4.clock skip
		r.agent.clock.Observe(r.refreshTs) // R4
	} else {
		r.refreshTs = r.agent.flushTs // R1
		r.readTs = r.refreshTs
	}
	if !r.checkHistory() {
		return false
	}
	for _, pin := range r.pins {
		k := pin.key
		//mutation:R3.base drop 2 of 3
		//mutation:R3.blank drop 3 of 3
		r.minSnapshotTs = max(r.minSnapshotTs, k.base.GetTs(), k.base.GetFloorTs()) // R3
		if len(k.committed) > 0 {
			r.minSnapshotTs = max(r.minSnapshotTs, k.committed[len(k.committed)-1].CommitTs)
		}
	}
	r.awaitOverlappingVersions(r.snapshotTs != 0)
	return true
}

// raiseTimestamp completes minSnapshotTs (R3). If that is above the read timestamp, it starts the ReadAt
// that the reader would otherwise have to send.
func (r *readRequest) raiseTimestamp() {
	//mutation:R3.versions drop 2 of 2
	if r.minSnapshotTs = max(r.minSnapshotTs, r.newestAwaitedTs); r.snapshotTs == 0 && r.minSnapshotTs > r.refreshTs {
		r.agent.countPath(pathReadTimestampRaised)
		r.refreshTs = r.minSnapshotTs
		//mutation:R3.raisedRefresh skip
		r.awaitOverlappingVersions(true)
	}
}

// awaitOverlappingVersions starts the refresh at the read timestamp.
func (r *readRequest) awaitOverlappingVersions(isReadAt bool) {
	whole := item.NewWholeFootprint()
	for index, pin := range r.pins {
		k, footprint := pin.key, &r.footprints[index]
		//mutation:R4.refresh or r.snapshotTs != 0
		if len(k.undecided) == 0 {
			continue
		}
		//mutation:R4.refreshedTs replace r.refreshTs <= k.refreshedTs => k.refreshedTs != 0
		if isReadAt && r.refreshTs <= k.refreshedTs { // R4
			r.agent.countPath(pathReadAtRefreshed)
			continue
		}
		//mutation:R1.existence false 2 of 2
		if r.body.Keys[index].Selection != message.KeyRead_NAMES || !k.isCertainToExist(r.refreshTs) {
			footprint = &whole
		}
		var shared **refresh
		isSkipped := r.selectIrrelevantVersions(k, r.body.Keys[index])
		//mutation:R1.sharedWholeOnly true 1 of 2
		if footprint.IsWhole() && isSkipped == nil {
			//mutation:R4.wholeRefresh false
			if r.agent.hasManyVersions(k) {
				r.awaitWholeKey(k)
				continue
			}
			if !isReadAt {
				shared = &k.readRefresh
			}
		}
		//mutation:R1.refresh skip
		r.awaitVersions(k, footprint, isSkipped, shared)
		//mutation:R1.otherNamesAtSnapshot and !isReadAt
		if !footprint.IsWhole() && !r.body.Keys[index].IgnoresVersion {
			//mutation:R1.otherNames skip
			r.awaitOtherNames(k, isReadAt)
		}
	}
}

// isCertainToExist reports whether k exists at snapshotTs, whatever its undecided versions do. If
// not, a write to any name can change the reply to a read of other names.
func (k *keyState) isCertainToExist(snapshotTs hlc.Timestamp) bool {
	//mutation:R1.wholeUndecided true 2 of 2
	return k.getStateAt(snapshotTs, &item.Footprint{}).Item != nil && !k.hasWholeUndecided()
}

// checkHistory reports whether every key still has its state at the read timestamp. If not, a Read
// starts again and a ReadAt fails (R4, G6). A ReadAt also fails if its state may be outdated (V3).
func (r *readRequest) checkHistory() bool {
	r.agent.observeReadTs(r.refreshTs)
	//mutation:R4.restart false predicate
	if !slices.ContainsFunc(r.pins, func(pin keyPin) bool { return r.refreshTs < pin.key.base.GetFloorTs() }) && !r.mayOmitAcknowledgedWrite() {
		return true
	}
	r.agent.countPath(pathSnapshotTooOld)
	if r.snapshotTs != 0 {
		r.finishWithFailure(&message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD})
	} else {
		for _, pin := range r.pins { // The next read timestamp is then in every history, so this cannot loop.
			r.agent.clock.Observe(pin.key.base.GetFloorTs())
		}
		r.phase, r.agent.flushTs = readLoading, r.agent.clock.Tick()
		r.agent.wakeTask(&r.task)
	}
	return false
}

// buildReply returns nil if the request must first load content that it had expected not to need (L4).
func (r *readRequest) buildReply() *message.Message {
	parts := &readReplyParts{}
	r.parts = parts
	reply, states := &parts.reply, makeSlice(&parts.state, len(r.pins))
	parts.message.Body, parts.body.ReadReply = &parts.body, reply
	//mutation:R3.validUntil replace refreshTs => agent.clock.Read()
	reply.ValidUntilTs, reply.States = r.refreshTs, makeSlice(&parts.pointer, len(r.pins))
	if r.snapshotTs == 0 {
		reply.MinSnapshotTs = r.minSnapshotTs // R3
		//mutation:V2.readTs replace readTs => refreshTs
		reply.ReadTs = r.readTs
	}
	reply.IsReserved = r.reservation != nil && len(r.reservation.locks) > 0
	reply.SuggestsDelegation = reply.IsReserved && r.agent.shouldSuggestDelegation(r.reservation)
	reply.WaitedForBacklog = reply.IsReserved && r.reservation.isBehindBacklog()
	sizeBytes := 0
	for index, pin := range r.pins {
		footprint := &r.footprints[index]
		state := pin.key.getStateAt(r.refreshTs, footprint)
		selected := &states[index]
		if !pin.key.selectDifference(selected, state, r.body.Keys[index], footprint, r.refreshTs) {
			//mutation:L4.unknownDifference false
			if state.Item.IsPartial() && r.requireSelection(index) {
				return nil
			}
			selectState(selected, state, r.body.Keys[index], footprint)
		}
		if read := r.body.Keys[index]; read.Selection == message.KeyRead_NAMES && !read.IgnoresVersion {
			selected.IsVersionUnknown = r.isVersionUnknown(pin.key, state.Version)
		}
		reply.States[index], reply.MinSnapshotTs = selected, max(reply.MinSnapshotTs, state.Ts)
		//mutation:V1.otherNames replace pin.key.findOrigin(r.refreshTs).OriginTs => pin.key.findOriginTs(footprint, 0)
		reply.OriginTs = max(reply.OriginTs, pin.key.findOrigin(r.refreshTs).OriginTs) // The version reveals writes to any name.
		if len(r.pins) <= maxUnmeasuredKeys {
			continue
		}
		if sizeBytes += selected.SizeVT(); sizeBytes > record.MaxReplyBytes {
			return wrapFailure(&message.Failure{
				Reason: message.Failure_INVALID,
				Detail: fmt.Sprintf("reply size of at least %d bytes exceeds MaxReplyBytes %d", sizeBytes, record.MaxReplyBytes),
			})
		}
	}
	r.stateTickets = r.findStateTickets()
	return &parts.message
}

func getPage(read *message.KeyRead) item.Page {
	return item.Page{StartAfter: read.StartAfter, Limit: int(read.Limit), IsDescending: read.IsDescending}
}

func selectState(selected *message.KeyState, state item.State, read *message.KeyRead, footprint *item.Footprint) {
	selected.Exists, selected.Version = state.Item != nil, state.Version
	switch read.Selection {
	case message.KeyRead_ALL:
		selected.Value, selected.Entries = state.Item.GetValue(), state.Item.ListEntries()
	case message.KeyRead_NAMES:
		for _, name := range footprint.ListNames() {
			if entry := state.Item.GetEntry(name); entry != nil {
				selected.Entries = append(selected.Entries, entry)
			}
		}
	case message.KeyRead_RANGE:
		selected.Entries, selected.NextName = state.Item.ListPage(getPage(read))
		selected.HasMore = selected.NextName != ""
	}
}
