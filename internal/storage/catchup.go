package storage

// A follower that receives its backlog at full speed takes the processor and the disk from the requests in
// progress. So a busy leader sends it catchUpFactor times what it appends, which guarantees that the backlog
// shrinks, plus a share of the node's catchUpBytesPerSecond. journal/failover-under-load.md has the measurements.
const (
	catchUpFactor         = 2
	catchUpBytesPerSecond = 32 << 20
	// Each tick discards 1/creditDecayTicks of the unused credit. A fixed bound would be too low for large entries.
	creditDecayTicks = 4
)

// catchUpLimiter bounds the rate at which one replica reads applied entries from the disk for its followers.
type catchUpLimiter struct {
	isEnabled bool
	// creditBytes is negative after a read that exceeded it.
	creditBytes int
	// activeTicks counts down from the last attempted read. On an idle shard, only heartbeats cause attempts.
	activeTicks int
}

func (l *catchUpLimiter) admitRead() bool {
	l.activeTicks = heartbeatTicks + 1
	return !l.isEnabled || l.creditBytes >= 0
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
	for _, r := range inc.checkpointOrder {
		limiter := &r.log.catchUp
		if limiter.isEnabled = isBusy && (limiter.activeTicks == 0 || r.findSuccessor() != 0); limiter.activeTicks > 0 {
			activeCount++
		}
	}
	shareBytes := int(catchUpBytesPerSecond*inc.config.TickInterval.Seconds()) / max(activeCount, 1)
	for _, r := range inc.checkpointOrder {
		r.log.catchUp.handleTick(shareBytes)
	}
}
