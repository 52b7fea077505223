package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the agent's side of real-time order (V1 to V6). journal/real-time-order.md has the safety argument.

// getWatermark returns a timestamp below every later reading of the shard's clock, also by a later owner (V1).
func (o *ownership) getWatermark() hlc.Timestamp {
	//mutation:V1.ceiling drop 2 of 2
	return min(o.clock.Read(), o.storedShard.GetCeilingTs())
}

// findOrigin is item.Base.FindOrigin, including the committed versions that are not folded.
func (k *keyState) findOrigin(snapshotTs hlc.Timestamp) item.Origin {
	origin, summary := k.base.FindOrigin(snapshotTs), k.getSummary(snapshotTs)
	if summary != nil && summary.hasOrigin {
		return summary.origin
	}
	for _, v := range k.committed {
		if v.CommitTs > snapshotTs {
			break
		}
		//mutation:V1.unfolded skip
		origin.AddWrite(v.OriginTs, v.Tickets)
	}
	if summary != nil {
		summary.origin, summary.hasOrigin = origin, true
	}
	return origin
}

// findOriginTs is item.Base.FindOriginTs, including the committed versions that are not folded.
func (k *keyState) findOriginTs(footprint *item.Footprint, minTs hlc.Timestamp) hlc.Timestamp {
	for _, v := range k.committed {
		if v.Footprint.Overlaps(footprint) {
			//mutation:V4.unfolded skip
			minTs = max(minTs, v.OriginTs)
		}
	}
	return k.base.FindOriginTs(footprint, minTs)
}

// mayOmitAcknowledgedWrite reports whether one of the request's unsynchronized shards has committed a write of its keys above snapshotTs (V3).
// The result is final only after the refresh.
func (r *readRequest) mayOmitAcknowledgedWrite() bool {
	//mutation:V3.undecided replace r.snapshotTs == 0 => r.phase != readLoading
	if r.snapshotTs == 0 || len(r.body.UnsynchronizedShards) == 0 {
		return false
	}
	isOmitted := func(commitTs hlc.Timestamp) bool {
		_, isUnsynchronized := slices.BinarySearch(r.body.UnsynchronizedShards, uint32(hlc.GetStatusShard(commitTs)))
		return isUnsynchronized && commitTs > r.snapshotTs
	}
	return slices.ContainsFunc(r.pins, func(pin keyPin) bool {
		k := pin.key
		//mutation:V3.unfolded false predicate
		//mutation:V3.folded false 2 of 2
		return slices.ContainsFunc(k.committed, func(v *version) bool { return isOmitted(v.CommitTs) }) || k.base.HasWriteAbove(r.snapshotTs, isOmitted)
	})
}

// getKnownTs ignores the watermark of another agent (V1).
func (r *prepareRequest) getKnownTs() hlc.Timestamp {
	if r.body.KnownOwner != 0 && r.body.KnownOwner != r.agent.config.Owner {
		return 0
	}
	return r.body.KnownTs
}

// renewsOrigin reports whether a repeated Prepare may follow a later origin than its first copy (V4). A mere
// retransmission must keep originTs. It can arrive just before the commit, and would then fail the validations of readers.
func (r *prepareRequest) renewsOrigin() bool {
	return r.body.IsValidation || slices.ContainsFunc(r.body.Keys, func(key *message.KeyPrepare) bool { return len(key.Conditions) > 0 })
}

// waitForBarriers reports whether commitTs may be issued. If not, the request is woken when that may have changed.
func (r *commitRequest) waitForBarriers(commitTs hlc.Timestamp) bool {
	a := r.agent
	pin := a.pins.findBarrier(commitTs)
	if pin == nil {
		return true
	}
	a.countPath(pathBarrierWait)
	r.hasWaited, a.shardWaiters = true, append(a.shardWaiters, &r.task)
	if timeoutAt := r.arrivedAt + time.Duration(pin.BarrierTimeoutMs)*time.Millisecond; timeoutAt > a.now {
		a.wakeTaskAt(&r.task, timeoutAt)
	} else {
		a.countPath(pathBarrierTimeout)
		//mutation:V6.intact replace releasePin => endBarrier
		a.pins.releasePin(pin.SnapshotTs)
	}
	return false
}
