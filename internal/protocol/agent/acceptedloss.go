package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file keeps the outcomes from before an accepted loss from applications (S14).

const (
	// maxUnrecordedIDLeadMs is how far an ID may be ahead of the cluster time without raising futureIDBound.
	maxUnrecordedIDLeadMs = 1000
	// idBoundLookaheadMs is added to futureIDBound, so that a client with a fast clock rarely waits for the shard record.
	idBoundLookaheadMs = 5000
	// clusterTimeTimeout is how long after its takeover an agent expects a cluster time, before an expiry uses its estimate.
	clusterTimeTimeout = 5 * time.Second
)

// loadLossID prepares shard for the takeover. A record of an earlier release counts as open, since no command would open it.
func (o *ownership) loadLossID(shard *record.Shard) {
	o.lossID = o.config.GetLossID()
	switch {
	//mutation:S14.emptyShard false
	case shard.Epoch == 0:
		shard.OpenedLossId = new(uint64(0))
	//mutation:S14.earlierRelease false
	case shard.OpenedLossId == nil:
		shard.OpenedLossId = new(o.lossID)
	}
}

// awaitsIDExpiry reports whether an accepted loss has closed the shard.
func (o *ownership) awaitsIDExpiry() bool {
	return o.lossID != 0 && o.lossID != o.storedShard.GetOpenedLossId()
}

// isRefusedAfterLoss reports whether m reveals the data of a shard, or reports or decides the outcome of an ID for an application.
func isRefusedAfterLoss(m *message.Message) bool {
	switch m.Body.(type) {
	case *message.Message_Begin, *message.Message_Commit, *message.Message_Read, *message.Message_Prepare,
		*message.Message_Snapshot, *message.Message_Feed, *message.Message_KeyScan:
		return m.TrafficClass != message.TrafficClass_RESTORE
	}
	return slices.ContainsFunc(m.GetStatus().GetQueries(), func(query *message.StatusQuery) bool {
		return query.Attempt.GetNumber() == record.FinalAttemptNumber
	})
}

// waitForIDBound reports whether the result of describeLoss covers id, or id will be refused. If not, r is woken when it may.
func (r *request) waitForIDBound(id record.ID) bool {
	a, timeMs := r.agent, id.GetTimeMs()
	leadMs := timeMs - a.getApproximateIDTimeMs()
	if leadMs <= maxUnrecordedIDLeadMs || leadMs > a.config.IDFutureTolerance.Milliseconds() || timeMs < a.storedShard.FutureIdBoundMs {
		return true
	}
	if timeMs >= a.proposedShard.FutureIdBoundMs {
		a.proposedShard.FutureIdBoundMs, a.isShardDirty = timeMs+idBoundLookaheadMs, true
	}
	a.shardWaiters = append(a.shardWaiters, &r.task)
	return false
}

// recordWriteAfterLoss keeps a restore from undoing a write that leaves no item, such as a removal from a lost list (S8).
func (a *Agent) recordWriteAfterLoss(m *message.Message) {
	//mutation:S8.writeAfterLoss false
	if a.lossID != 0 && !a.proposedShard.HasWriteAfterLoss && m.TrafficClass != message.TrafficClass_RESTORE && slices.ContainsFunc(m.GetPrepare().GetKeys(), hasWrite) {
		a.proposedShard.HasWriteAfterLoss, a.isShardDirty = true, true
	}
}

// waitForWriteRecord reports whether the effect of recordWriteAfterLoss is stored. If not, r is woken when it may be.
func (r *request) waitForWriteRecord() bool {
	a := r.agent
	//mutation:S8.storedWriteAfterLoss true
	if a.storedShard.HasWriteAfterLoss == a.proposedShard.HasWriteAfterLoss {
		return true
	}
	a.shardWaiters = append(a.shardWaiters, &r.task)
	return false
}

// getLossTimeMs returns the cluster time, or the estimate that bounds IDs in its absence, or 0 while that absence may be brief.
func (a *Agent) getLossTimeMs() (timeMs int64, isEstimate bool) {
	//mutation:S14.estimate true
	if timeMs = a.environment.GetClusterTimeMs(); timeMs != 0 || a.now < a.takeoverAt+clusterTimeTimeout {
		return timeMs, false
	}
	return a.estimateIDTimeMs(), true
}

// getMinTimeMs returns the cluster time that last advanced idHorizon, plus the time that has certainly elapsed since.
// It returns 0 if idHorizon is unset, or if a restore has set it, since it then does not trail the cluster time.
func (a *Agent) getMinTimeMs() int64 {
	shard := a.proposedShard
	//mutation:S14.restoredHorizon replace shard.RestoreTimeMs => 0
	if shard.IdHorizonMs <= shard.RestoreTimeMs {
		return 0
	}
	return a.getHorizonAdvanceTimeMs() + (a.now - max(a.horizonAdvancedAt, a.takeoverAt)).Milliseconds()
}

// describeLoss limits UsedIdBoundMs to what correct clocks can produce, because the expiry waits until that time.
func (a *Agent) describeLoss() *message.SnapshotReply {
	timeMs, isEstimate := a.getLossTimeMs()
	//mutation:S14.stepBackBound replace a.config.GetExtrapolatedTimeMs() => 0
	boundMs := max(a.proposedShard.FutureIdBoundMs, a.config.GetExtrapolatedTimeMs()+maxUnrecordedIDLeadMs+1)
	boundMs = min(boundMs, timeMs+a.config.IDFutureTolerance.Milliseconds()+1)
	reply := &message.SnapshotReply{UsedIdBoundMs: max(boundMs, timeMs+maxUnrecordedIDLeadMs+1)}
	if isEstimate {
		reply.EstimatedTimeMs, reply.MinTimeMs, reply.ExtrapolatedTimeMs = timeMs, a.getMinTimeMs(), a.config.GetExtrapolatedTimeMs()
	}
	if a.awaitsIDExpiry() {
		reply.LossId = a.lossID
	}
	return reply
}

// lossOpening implements OPEN_AFTER_LOSS.
type lossOpening struct {
	request
	lossID uint64
}

func (r *lossOpening) releaseResources() {}

func (r *lossOpening) makeProgress() {
	switch a := r.agent; {
	case !a.awaitsIDExpiry():
		r.finishWithReply(a.wrapSnapshotReply(&message.SnapshotReply{}))
	//mutation:S14.laterLoss false
	case r.lossID != a.lossID:
		r.finishWithFailure(&message.Failure{Reason: message.Failure_INVALID, Detail: "a later loss has closed it"})
	default:
		a.proposedShard.OpenedLossId, a.isShardDirty = new(a.lossID), true
		a.shardWaiters = append(a.shardWaiters, &r.task)
	}
}

// applyLossHorizon returns the outcome of id for an application, after an ownership check. It is EXPIRED if an accepted
// loss may have discarded the writes of id, or an earlier status record (S14).
func (a *Agent) applyLossHorizon(id record.ID, outcome *message.Outcome) *message.Outcome {
	//mutation:S14.idTime false
	isIDBeforeLoss := id.GetTimeMs() < a.storedShard.LossHorizonMs
	//mutation:S14.commitTs false
	isCommitBeforeLoss := outcome.CommitTs != 0 && outcome.CommitTs <= a.storedShard.LossTs
	if !isIDBeforeLoss && !isCommitBeforeLoss {
		return outcome
	}
	return &message.Outcome{State: message.Outcome_EXPIRED, ExpiredCommitTs: outcome.CommitTs, ClusterTimeMs: a.getIDTimeMs()}
}
