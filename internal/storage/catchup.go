package storage

import "time"

// A follower that receives its backlog at full speed takes the processor and the disk from the requests in
// progress. So a busy leader sends it catchUpFactor times what it appends, which guarantees that the backlog
// shrinks, plus a share of the node's catch-up rate. journal/failover-under-load.md has the measurements.
const (
	catchUpFactor = 2
	// minLatencyRoundCount is the number of commits in loadSampleTicks from which the catch-up rate follows their latency.
	minLatencyRoundCount = 16
	// Each tick discards 1/creditDecayTicks of the unused credit. A fixed bound would be too low for large entries.
	creditDecayTicks = 4
	// A follower that lacks more than 1/farBacklogDivisor of LogRetentionBytes is offered the changed keys instead. It then
	// writes each value once, and applies nothing. journal/restart-time.md has the measurements.
	farBacklogDivisor = 16
	// If the leader has merged the shard since, it sends all keys, provided that they take at most wholeShardFactor times its share of that backlog.
	wholeShardFactor = 2
	// maxOptionalTransfers replaces maxOutgoingTransfers for those offers, which are short and wait mostly for acknowledgments.
	maxOptionalTransfers = 4
)

// catchUpLimiter bounds the rate at which one replica reads applied entries from the disk for its followers.
type catchUpLimiter struct {
	isEnabled bool
	// isSuspended means that a follower receives the changed keys, or waits for that transfer.
	isSuspended bool
	// creditBytes is negative after a read that exceeded it.
	creditBytes int
	// activeTicks counts down from the last attempted read. On an idle shard, only heartbeats cause attempts.
	activeTicks int
}

func (l *catchUpLimiter) admitRead() bool {
	l.activeTicks = heartbeatTicks + 1
	return !l.isEnabled || (l.creditBytes >= 0 && !l.isSuspended)
}

func (l *catchUpLimiter) countRead(sizeBytes int) {
	if l.isEnabled {
		l.creditBytes -= sizeBytes
	}
}

func (l *catchUpLimiter) countAppend(sizeBytes int) { l.creditBytes += catchUpFactor * sizeBytes }

// handleTick adds shareBytes to the credit if a follower is catching up.
func (l *catchUpLimiter) handleTick(shareBytes int) {
	l.creditBytes -= max(l.creditBytes, 0) / creditDecayTicks
	if l.activeTicks > 0 {
		l.activeTicks--
		l.creditBytes += shareBytes
	}
}

// refillCatchUpLimiters runs on each tick. A shard has no limit unless another follower is current, because
// its commits then wait for the one that lags.
func (inc *incarnation) refillCatchUpLimiters() {
	pacer, activeCount, shareBytes := inc.node.catchUpPacer, 0, 0
	if inc.tickCount%loadSampleTicks == 0 {
		pacer.AddSample(takeCommitLatency(inc.activeReplicas))
	}
	isBusy := inc.meter.operationRate >= float64(inc.config.Tuning.CatchUpLimitRate) || pacer.IsLimiting()
	for _, r := range inc.activeReplicas {
		limiter := &r.log.catchUp
		if limiter.isEnabled = isBusy && (limiter.activeTicks == 0 || r.handovers.findSuccessor() != 0); limiter.activeTicks > 0 {
			activeCount++
		}
		limiter.isSuspended = limiter.isEnabled && limiter.activeTicks > 0 && inc.snapshotSender.offerChangedKeys(r)
	}
	if activeCount > 0 {
		shareBytes = int(float64(pacer.TakeLogRate())*inc.config.TickInterval.Seconds()) / activeCount
	}
	for _, r := range inc.activeReplicas {
		r.log.catchUp.handleTick(shareBytes)
	}
}

// takeCommitLatency returns the mean latency of the proposals of replicas since its last call, or zero if they are few.
func takeCommitLatency(replicas []*replica) time.Duration {
	var totalDuration time.Duration
	var totalCount int
	for _, r := range replicas {
		if r.leadership != nil {
			duration, count := r.leadership.proposalTimer.TakeRounds()
			totalDuration, totalCount = totalDuration+duration, totalCount+count
		}
	}
	if totalCount < minLatencyRoundCount {
		return 0
	}
	return totalDuration / time.Duration(totalCount)
}

// getBacklogBytes returns the size of the node's log, for all shards, after the last entry that peer has from the leader r.
func getBacklogBytes(r *replica, peer *replicaPeer) int64 {
	progress, _ := r.getProgress(peer)
	return r.log.disk.CountLaterSegments(r.log.group, progress.Match+1) * r.incarnation.config.LogSegmentBytes
}

// offerChangedKeys starts one optional transfer to each follower that is far behind, and reports whether any is waiting or in progress.
func (s *snapshotSender) offerChangedKeys(r *replica) (isPending bool) {
	inc := r.incarnation
	for _, peer := range r.peers {
		progress, isLive := r.getProgress(peer)
		switch {
		case peer.transfer != nil:
			isPending = isPending || peer.transfer.isOptional
		case !isLive || progress.Match == 0:
		case getBacklogBytes(r, peer) <= inc.config.LogRetentionBytes/farBacklogDivisor:
			peer.wasOfferedChanges = false
		case !peer.wasOfferedChanges && progress.Match+maxSuccessorLag < r.log.applied.Index:
			if isPending = true; s.activeCount < min(maxOptionalTransfers, inc.node.catchUpPacer.GetTransferCount()) {
				peer.wasOfferedChanges = true
				s.runTransfer(r, peer, r.leadership.term, true)
			}
		}
	}
	return isPending
}
