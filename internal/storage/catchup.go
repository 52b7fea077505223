package storage

// A follower that receives its backlog at full speed takes the processor and the disk from the requests in
// progress. So a busy leader sends it catchUpFactor times what it appends, which guarantees that the backlog
// shrinks, plus a share of the node's catchUpBytesPerSecond. journal/failover-under-load.md has the measurements.
const (
	catchUpFactor         = 2
	catchUpBytesPerSecond = 32 << 20
	// Each tick discards 1/creditDecayTicks of the unused credit. A fixed bound would be too low for large entries.
	creditDecayTicks = 4
	// A follower that lacks more than 1/farBacklogDivisor of LogRetentionBytes is offered the changed keys instead. It then
	// writes each value once, and applies nothing. journal/restart-time.md has the measurements.
	farBacklogDivisor = 4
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
	isBusy, activeCount := inc.meter.operationRate >= float64(inc.config.Tuning.CatchUpLimitRate), 0
	for _, r := range inc.activeReplicas {
		limiter := &r.log.catchUp
		if limiter.isEnabled = isBusy && (limiter.activeTicks == 0 || r.findSuccessor() != 0); limiter.activeTicks > 0 {
			activeCount++
		}
		limiter.isSuspended = limiter.isEnabled && limiter.activeTicks > 0 && r.offerChangedKeys()
	}
	shareBytes := int(catchUpBytesPerSecond*inc.config.TickInterval.Seconds()) / max(activeCount, 1)
	for _, r := range inc.activeReplicas {
		r.log.catchUp.handleTick(shareBytes)
	}
}

// offerChangedKeys starts one optional transfer to each follower that is far behind, and reports whether any is waiting or in progress.
func (r *replica) offerChangedKeys() (isPending bool) {
	inc := r.incarnation
	for _, peer := range r.peers {
		progress, isLive := r.getProgress(peer)
		switch {
		case peer.transfer != nil:
			isPending = isPending || peer.transfer.isOptional
		case !isLive || progress.Match == 0:
		case r.log.disk.CountLaterSegments(r.log.group, progress.Match+1)*inc.config.LogSegmentBytes <= inc.config.LogRetentionBytes/farBacklogDivisor:
			peer.wasOfferedChanges = false
		case !peer.wasOfferedChanges && progress.Match+maxSuccessorLag < r.log.applied.Index:
			if isPending = true; inc.snapshotSender.activeCount < maxOptionalTransfers {
				peer.wasOfferedChanges = true
				inc.snapshotSender.runTransfer(r, peer, r.leadership.term, true)
			}
		}
	}
	return isPending
}
