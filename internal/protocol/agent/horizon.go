package agent

import (
	"cmp"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// maxHorizonStep is the largest jump of the cluster time that idHorizon follows at once.
const maxHorizonStep = 30 * time.Second

// horizonTracker derives idHorizon and the valid times of IDs from the cluster time (G7). It never lowers the
// proposed idHorizon, whatever the clocks do.
type horizonTracker struct {
	*executionContext
	shard *ownership

	// horizonAdvancedAt is when the agent was created, or last advanced idHorizon.
	horizonAdvancedAt time.Duration
}

// proposeHorizon moves the proposed idHorizon up to the start of the retention period.
func (h *horizonTracker) proposeHorizon() {
	//mutation:G7.monotonic replace h.shard.proposedShard.IdHorizonMs => 0
	if horizonMs, jumpMs := h.computeHorizon(); horizonMs > h.shard.proposedShard.IdHorizonMs {
		h.shard.proposedShard.IdHorizonMs, h.shard.proposedShard.HorizonJumpMs, h.shard.isShardDirty = horizonMs, jumpMs, true
		h.shard.proposedShard.IdRetentionMs, h.horizonAdvancedAt = h.config.IDRetention.Milliseconds(), h.now
	}
}

// computeHorizon returns the present values of IdHorizonMs and HorizonJumpMs. A larger jump is either an outage or a wrong
// clock. So idHorizon first advances by elapsed time for one retention period, in which the IDs in use keep their outcomes.
func (h *horizonTracker) computeHorizon() (horizonMs, jumpMs int64) {
	shard, startMs := h.shard.proposedShard, h.getRetentionStartMs()
	horizonMs = shard.IdHorizonMs + (h.now - h.horizonAdvancedAt).Milliseconds()
	jumpMs = cmp.Or(shard.HorizonJumpMs, horizonMs+h.config.IDRetention.Milliseconds())
	if shard.IdHorizonMs == 0 || startMs <= horizonMs+maxHorizonStep.Milliseconds() || horizonMs >= jumpMs {
		return startMs, 0
	}
	return horizonMs, jumpMs
}

// getRetentionStartMs is negative while there is no cluster time.
func (h *horizonTracker) getRetentionStartMs() int64 {
	return h.getExpiryTimeMs() - h.config.IDRetention.Milliseconds()
}

// waitForIDHorizon reports whether the stored idHorizon is current for id, so that an ID expires at the
// end of its retention period and not at the next collection. If not, t is woken when it may be.
func (h *horizonTracker) waitForIDHorizon(t *task, id record.ID) bool {
	if horizonMs, _ := h.computeHorizon(); id.GetTimeMs() < h.shard.storedShard.IdHorizonMs || id.GetTimeMs() >= horizonMs {
		return true
	}
	if !h.mayHaveExpired(id) {
		h.proposeHorizon()
	}
	h.shard.shardWaiters = append(h.shard.shardWaiters, t)
	return false
}

// mayHaveExpired reports whether id is below any idHorizon that this agent may have stored.
func (h *horizonTracker) mayHaveExpired(id record.ID) bool {
	return id.GetTimeMs() < h.shard.proposedShard.IdHorizonMs
}

// getIDTimeMs returns the time that new IDs should carry, or 0 if there is no cluster time yet. That
// is the cluster time, unless a wrong clock or a restore has moved idHorizon beyond it.
func (h *horizonTracker) getIDTimeMs() int64 {
	timeMs := h.getExpiryTimeMs()
	if timeMs == 0 || timeMs >= h.shard.proposedShard.IdHorizonMs {
		return timeMs
	}
	// Other shards may have followed the wrong clock until their next collection.
	return h.shard.proposedShard.IdHorizonMs + h.config.CollectInterval.Milliseconds()
}

// getExpiryTimeMs returns the time that idHorizon trails, or 0 if there is no cluster time yet. If idHorizon is far
// ahead of the cluster time, that time continues from idHorizon, so that collection does too (G7).
func (h *horizonTracker) getExpiryTimeMs() int64 {
	clusterTimeMs, minTimeMs := h.environment.GetClusterTimeMs(), int64(0)
	if clusterTimeMs == 0 {
		return 0
	}
	if horizonMs := h.shard.proposedShard.IdHorizonMs; horizonMs > clusterTimeMs+2*h.config.IDFutureTolerance.Milliseconds() && !h.hasRestoreHorizon(clusterTimeMs) {
		minTimeMs = horizonMs + h.config.IDRetention.Milliseconds()
	}
	return max(clusterTimeMs, h.config.RaiseMinIDTimeMs(minTimeMs))
}

// hasRestoreHorizon reports whether a restore has set idHorizon, no further ahead than it can with correct clocks (S7).
// That restore has told the operator from which time IDs are valid.
func (h *horizonTracker) hasRestoreHorizon(clusterTimeMs int64) bool {
	horizonMs := h.shard.proposedShard.IdHorizonMs
	return horizonMs <= h.shard.proposedShard.RestoreTimeMs && horizonMs <= clusterTimeMs+2*maxIDFutureTolerance.Milliseconds()
}

// estimateIDTimeMs replaces getIDTimeMs while there is no cluster time. Each estimate alone can be far behind.
func (h *horizonTracker) estimateIDTimeMs() int64 {
	return max(h.config.GetOwnEstimateMs(), h.config.GetExtrapolatedTimeMs(), h.getHorizonAdvanceTimeMs()+(h.now-h.horizonAdvancedAt).Milliseconds())
}

// getHorizonAdvanceTimeMs returns a lower bound of the time at which an agent has last advanced idHorizon.
func (h *horizonTracker) getHorizonAdvanceTimeMs() int64 {
	shard := h.shard.proposedShard
	//mutation:S14.storedRetention replace shard.IdRetentionMs => 0
	return shard.IdHorizonMs + cmp.Or(shard.IdRetentionMs, h.config.IDRetention.Milliseconds())
}

func (h *horizonTracker) getApproximateIDTimeMs() int64 {
	if timeMs := h.getIDTimeMs(); timeMs != 0 {
		return timeMs
	}
	return h.estimateIDTimeMs()
}

// checkFutureID refuses an ID whose status record would outlive the retention period by too much.
func (h *horizonTracker) checkFutureID(id record.ID) *message.Failure {
	timeMs := h.getApproximateIDTimeMs()
	//mutation:C1.futureID true
	if id.GetTimeMs() <= timeMs+h.config.IDFutureTolerance.Milliseconds() {
		return nil
	}
	h.countPath(pathFutureIDRefused)
	return &message.Failure{
		Reason:        message.Failure_ID_FROM_FUTURE,
		ClusterTimeMs: timeMs,
		Detail:        fmt.Sprintf("transaction ID %s is %d ms ahead of the cluster time", id, id.GetTimeMs()-timeMs),
	}
}
