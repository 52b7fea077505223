package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A rebuild ends only if it is faster than the writes. So a leader delays the writes that exceed 1/catchUpFactor of
// what the rebuilt replica receives. journal/bug-slow-rebuild-never-ends.md has the measurements.
const (
	// Writes are delayed while the debt exceeds 1/maxDebtDivisor of the log's retention limit.
	maxDebtDivisor = 8
	// No write is delayed by more than 1/maxWriteDelayDivisor of RequestTimeout, so that a slow replica cannot stop the shard.
	maxWriteDelayDivisor = 10
)

// writeThrottle belongs to a leadership.
type writeThrottle struct {
	// debtBytes is catchUpFactor times the size of the writes, minus what the rebuild has delivered meanwhile.
	debtBytes int64
	// batchBytes is the size of the batches since the last tick. A snapshot has whole values, where the log has deltas.
	batchBytes int64
	// progressTick is the last tick at which the rebuild advanced.
	progressTick uint64
	// These are the values of the last tick.
	transfer          *snapshotTransfer
	acknowledgedBytes int64
	matchIndex        uint64
	isActive          bool
}

// updateWriteThrottle runs on each tick of a leader. Delaying writes does not help a rebuild that has stalled, or that its rate limit restrains.
func (r *replica) updateWriteThrottle() {
	inc, t, limiter := r.incarnation, &r.leadership.throttle, &r.log.catchUp
	writtenBytes, deliveredBytes, batchBytes := limiter.appendedBytes, limiter.readBytes, t.batchBytes
	t.batchBytes = 0
	peer, matchIndex := r.findRebuiltPeer()
	if peer == nil {
		*t = writeThrottle{}
		return
	}
	if transfer := peer.transfer; transfer != nil {
		if transfer != t.transfer {
			t.transfer, t.acknowledgedBytes = transfer, 0
		}
		writtenBytes, deliveredBytes = 0, transfer.acknowledgedBytes.Load()-t.acknowledgedBytes
		if t.acknowledgedBytes += deliveredBytes; transfer.isLate.Load() {
			writtenBytes = batchBytes
		}
	}
	if deliveredBytes > 0 || matchIndex > t.matchIndex {
		t.progressTick, t.matchIndex = inc.tickCount, matchIndex
	}
	retentionBytes, _ := inc.getLogLimits()
	maxDebtBytes := retentionBytes / maxDebtDivisor
	if t.debtBytes = min(max(t.debtBytes+catchUpFactor*writtenBytes-deliveredBytes, 0), 2*maxDebtBytes); inc.tickCount > t.progressTick+transferTimeoutTicks {
		t.debtBytes = 0
	}
	t.isActive = t.debtBytes > maxDebtBytes
}

// findRebuiltPeer returns an assigned peer that receives a snapshot, or that catches up from the log to regain its vote.
func (r *replica) findRebuiltPeer() (peer *replicaPeer, matchIndex uint64) {
	for _, peer := range r.peers {
		needsSnapshot := peer.transfer != nil && !peer.transfer.isOptional
		if (peer.isVoter && !needsSnapshot) || !slices.Contains(r.getAssignedNodes(), peer.session.peer) {
			continue
		}
		if progress, isLive := r.getProgress(peer); needsSnapshot || !isLive || (progress.State == tracker.StateReplicate && r.getSuccessorMatch(peer) == 0) {
			return peer, progress.Match // On a slow link, heartbeats are late too.
		}
	}
	return nil, 0
}

// isWriteDelayed requires a waiting write.
func (r *replica) isWriteDelayed() bool {
	l, timeout := r.leadership, r.incarnation.config.RequestTimeout
	return l.throttle.isActive && l.successor == 0 && time.Until(l.waitingWrites[0].deadline) > timeout-timeout/maxWriteDelayDivisor
}
