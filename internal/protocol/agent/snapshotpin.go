package agent

import (
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// pinRequest implements the actions PROBE (S7), PIN (S1), RENEW and RELEASE (S6), BEGIN_RESTORE and END_RESTORE (S8).
type pinRequest struct {
	request
	body       *message.SnapshotRequest
	isProposed bool
}

func newSnapshotRequest(body *message.SnapshotRequest) *request {
	switch body.Action {
	case message.SnapshotRequest_SCAN:
		r := &snapshotScan{body: body}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_SCAN_IDS:
		r := &idScan{snapshotScan: snapshotScan{body: body}}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_RESTORE_IDS:
		r := &idRestore{decidedIDs: slices.Clone(body.DecidedIds)}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_RESTORE_ITEMS:
		r := &itemRestore{body: body}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_EXPIRE_IDS:
		r := &idExpiry{horizonMs: body.IdHorizonMs}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_EXPIRE_OUTCOMES:
		//mutation:S14.importHorizon after r.horizonMs = 0
		r := &idExpiry{horizonMs: body.IdHorizonMs, lossHorizonMs: body.IdHorizonMs, lossTs: body.SnapshotTs, isLoss: true}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_OPEN_AFTER_LOSS:
		r := &lossOpening{lossID: body.LossId}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_PURGE:
		r := &purgeRequest{purgeTs: body.SnapshotTs}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_UPDATE_FEEDS:
		r := &feedUpdate{body: body}
		r.handler = r
		return &r.request
	case message.SnapshotRequest_AWAIT_OUTCOMES:
		r := &outcomeWait{snapshotTs: body.SnapshotTs}
		r.handler = r
		return &r.request
	}
	r := &pinRequest{body: body}
	r.handler = r
	return &r.request
}

func validateSnapshot(body *message.SnapshotRequest) error {
	switch action := body.GetAction(); {
	case body == nil || message.SnapshotRequest_Action_name[int32(action)] == "":
		return fmt.Errorf("snapshot action %d is unknown", action)
	case (action == message.SnapshotRequest_SCAN || action == message.SnapshotRequest_SCAN_IDS) && (body.Limit == 0 || body.Limit > record.MaxRequestKeys):
		return fmt.Errorf("limit %d is outside 1 to MaxRequestKeys %d", body.Limit, record.MaxRequestKeys)
	case len(body.StartAfter) > record.MaxNameBytes:
		return fmt.Errorf("startAfter size %d bytes exceeds MaxNameBytes %d", len(body.StartAfter), record.MaxNameBytes)
	}
	return validateTimestamp(body.SnapshotTs)
}

func (r *pinRequest) releaseResources() {}

func (r *pinRequest) makeProgress() {
	a, snapshotTs := r.agent, r.body.SnapshotTs
	if !r.isProposed {
		r.isProposed = true
		if !r.proposeChange() {
			return
		}
	}
	isStored := true
	switch r.body.Action {
	case message.SnapshotRequest_PROBE:
		isStored = a.storedShard.IdHorizonMs >= r.body.IdHorizonMs
	case message.SnapshotRequest_BEGIN_RESTORE:
		isStored = a.storedShard.RestoreTimeMs >= r.body.IdHorizonMs
	case message.SnapshotRequest_END_RESTORE:
		//mutation:S8.stored skip
		//mutation:S8.endBeforeBegin true 2 of 2
		isStored = !a.storedShard.IsRestoring && a.storedShard.RestoreTimeMs >= r.body.IdHorizonMs
	case message.SnapshotRequest_PIN, message.SnapshotRequest_RENEW:
		if !r.requirePin(a.proposedShard, snapshotTs) {
			return
		}
		//mutation:S1.stored skip
		isStored = hasPin(a.storedShard, snapshotTs)
	case message.SnapshotRequest_ADVANCE:
		isStored = a.storedShard.CeilingTs >= snapshotTs
	case message.SnapshotRequest_END_BARRIER:
		if !r.requirePin(a.proposedShard, snapshotTs) {
			return
		}
		isStored = findPin(a.storedShard, snapshotTs).GetBarrierTimeoutMs() == 0
	case message.SnapshotRequest_RELEASE:
		isStored = r.body.IsEvictable || !hasPin(a.storedShard, snapshotTs)
	}
	if !isStored {
		a.shardWaiters = append(a.shardWaiters, &r.task)
	} else if a.waitForOwnershipCheck(&r.task) {
		r.finishWithReply(a.wrapSnapshotReply(&message.SnapshotReply{}))
	}
}

// proposeChange updates the proposed shard record. It reports false if it has failed the request.
func (r *pinRequest) proposeChange() bool {
	a, body := r.agent, r.body
	switch {
	//mutation:F9.evictable false 2 of 2
	case body.Action == message.SnapshotRequest_RELEASE && body.IsEvictable:
		a.pins.permitEviction(body)
	case body.Action == message.SnapshotRequest_RELEASE:
		a.pins.releasePin(body.SnapshotTs)
	case body.Action == message.SnapshotRequest_END_RESTORE:
		//mutation:S8.lateEnd false
		if a.proposedShard.IsRestoring && body.IdHorizonMs < a.proposedShard.RestoreTimeMs { // S8
			detail := fmt.Sprintf("the restore of time %d ms cannot open it, because the restore of time %d ms has closed it", body.IdHorizonMs, a.proposedShard.RestoreTimeMs)
			r.finishWithFailure(&message.Failure{Reason: message.Failure_INVALID, Detail: detail})
			return false
		}
		//mutation:S8.endBeforeBegin skip
		a.proposedShard.RestoreTimeMs = max(a.proposedShard.RestoreTimeMs, body.IdHorizonMs)
		//mutation:S8.stored replace a.proposedShard.IsRestoring, a.isShardDirty = false, true => a.proposedShard.IsRestoring = false
		a.proposedShard.IsRestoring, a.isShardDirty = false, true
	case body.Action == message.SnapshotRequest_BEGIN_RESTORE:
		//mutation:S8.lateDuplicate true
		if body.IdHorizonMs > a.proposedShard.RestoreTimeMs { // A late duplicate must not close the shard again.
			a.proposedShard.RestoreTimeMs, a.proposedShard.IsRestoring, a.isShardDirty = body.IdHorizonMs, true, true
		}
		//mutation:S7.horizon before break
		fallthrough
	case body.Action == message.SnapshotRequest_PROBE:
		if body.IdHorizonMs > a.proposedShard.IdHorizonMs {
			a.proposedShard.IdHorizonMs, a.isShardDirty = body.IdHorizonMs, true
		}
	case body.Action == message.SnapshotRequest_ADVANCE:
		//mutation:V6.advance skip
		a.clock.Observe(body.SnapshotTs) // V6
		a.proposeCeiling(body.SnapshotTs)
	case body.Action == message.SnapshotRequest_END_BARRIER:
		a.pins.endBarrier(body.SnapshotTs)
	case hasPin(a.proposedShard, body.SnapshotTs):
		if !r.requirePinOfFeed(a.proposedShard, body) {
			return false
		}
		a.pins.proposePin(body, findPin(a.proposedShard, body.SnapshotTs).BarrierTimeoutMs) // The next write of the shard record stores the lease.
		a.pins.recordStall(body)
	case body.Action == message.SnapshotRequest_RENEW:
	//mutation:S1.clock false
	case a.clock.Read() >= body.SnapshotTs: // S1
		a.countPath(pathPinRefused)
	default:
		a.pins.evictPin(body)
		if failure := a.pins.checkPinLimit(body); failure != nil {
			r.finishWithFailure(failure)
			return false
		}
		a.pins.proposePin(body, body.BarrierTimeoutMs)
		a.isShardDirty = true
	}
	return true
}

// requirePin reports whether shard pins snapshotTs, and fails the request if not.
func (r *request) requirePin(shard *record.Shard, snapshotTs hlc.Timestamp) bool {
	if !hasPin(shard, snapshotTs) {
		r.finishWithFailure(&message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD, Detail: "its lease has expired, or it was released"})
	}
	return !r.isEnded
}

// requirePinOfFeed is requirePin for a pin with the FeedId of body. The pin of a feed keeps only the keys of that feed (F9).
func (r *request) requirePinOfFeed(shard *record.Shard, body *message.SnapshotRequest) bool {
	//mutation:F9.pinOwner false 2 of 2
	if r.requirePin(shard, body.SnapshotTs) && findPin(shard, body.SnapshotTs).FeedId != body.FeedId {
		r.finishWithFailure(&message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD, Detail: "another reader has pinned its timestamp"})
	}
	return !r.isEnded
}

func (a *Agent) wrapSnapshotReply(reply *message.SnapshotReply) *message.Message {
	reply.ClockTs, reply.ClusterTimeMs, reply.RestoreTimeMs = a.clock.Read(), a.environment.GetClusterTimeMs(), a.proposedShard.RestoreTimeMs
	reply.Pins, reply.FeedCatalog = a.storedShard.SnapshotPins, a.storedShard.FeedState.GetCatalog()
	return &message.Message{Body: &message.Message_SnapshotReply{SnapshotReply: reply}}
}
