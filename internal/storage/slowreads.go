package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/version"
)

// This file moves the leaders away from a disk whose reads are too slow for them, unless the other disks are slow too.
// journal/bug-slow-reads-keep-leader.md has the measurements.

var slowReadsFeature = version.Feature{Name: "the report of slow disk reads in frames", Version: 5}

const (
	// A batch of cache misses shows a backlog if it takes minBacklogDuration, and minBacklogKeyDuration per key.
	// A saturated healthy disk completes more reads than that.
	minBacklogDuration    = 500 * time.Millisecond
	minBacklogKeyDuration = 20 * time.Millisecond
	// A probe is one small read, and slow from minSlowProbeDuration. The next follows after twice its duration, up to maxProbePause.
	minSlowProbeDuration = 50 * time.Millisecond
	maxProbePause        = time.Second
	// After reportedProbeCount slow probes, a node reports slow reads. It gives up its shards after evacuationProbeCount, and
	// evacuationDelayTicks after its backlog began. A peer with an equally slow disk has reported that by then.
	reportedProbeCount   = 2
	evacuationProbeCount = 5
	evacuationDelayTicks = 6 * electionTicks
)

// readProber measures the disk's reads while they are in doubt. It is safe for concurrent use.
type readProber struct {
	requests chan struct{}
	// backlogCount counts the batches that showed a backlog, and the checks that found a stalled read.
	backlogCount atomic.Uint64
	// slowProbeCount returns to 0 once no probe has been slow for stallPenaltyTicks.
	slowProbeCount atomic.Int64
}

// requestProbes starts probes, or continues them for stallPenaltyTicks.
func (p *readProber) requestProbes() {
	select {
	case p.requests <- struct{}{}:
	default:
	}
}

// observeBatch takes the duration in which a loader has read keyCount keys.
func (p *readProber) observeBatch(duration time.Duration, keyCount int) {
	//mutation:slowReads.saturation drop 2 of 2
	if duration >= max(minBacklogDuration, time.Duration(keyCount)*minBacklogKeyDuration) {
		p.recordBacklog()
	}
}

func (p *readProber) recordBacklog() {
	p.backlogCount.Add(1)
	p.requestProbes()
}

// runProbes returns when inc ends. A node that has handed over reads nothing else, and would ask to lead again although the fault persists.
func (p *readProber) runProbes(inc *incarnation) error {
	for {
		select {
		case <-inc.lifetime.Done():
			return nil
		case <-p.requests:
		}
		if err := p.probeDisk(inc); err != nil {
			return err
		}
	}
}

func (p *readProber) probeDisk(inc *incarnation) error {
	defer p.slowProbeCount.Store(0)
	penalty, pause := stallPenaltyTicks*inc.config.TickInterval, time.Duration(0)
	requestTime, slowTime := time.Now(), time.Now()
	for time.Since(requestTime) < penalty && inc.awaitDelay(max(pause, inc.config.TickInterval)) {
		startTime := time.Now()
		if err := inc.engine.ReadRandomBlock(); err != nil {
			return err
		}
		duration := time.Since(startTime)
		if pause = min(2*duration, maxProbePause, penalty/4); duration >= minSlowProbeDuration {
			slowTime = time.Now()
			p.slowProbeCount.Add(1)
		} else if time.Since(slowTime) >= penalty {
			p.slowProbeCount.Store(0)
		}
		select {
		case <-p.requests:
			requestTime = time.Now()
		default:
		}
	}
	return nil
}

// readHealth decides whether the node gives up its shards for its slow reads. It belongs to the loadBalancer.
type readHealth struct {
	// The counts are those of the readProber at the last sample. The backlog has lasted from backlogStartTick to backlogEndTick.
	backlogCount, backlogStartTick, backlogEndTick uint64
	slowProbeCount                                 int64
	stallEndTick                                   uint64
	// hasBacklog asks the peers to probe their disks, and hasSlowReads is the answer.
	hasBacklog, hasSlowReads bool
	// isUnfit lasts until the node's reads are fast again.
	isUnfit bool
}

func (h *readHealth) takeSample(inc *incarnation) {
	prober, tick := &inc.readProber, inc.tickCount
	if count := prober.backlogCount.Load(); count != h.backlogCount {
		if !h.hasBacklog {
			h.backlogStartTick = tick
		}
		h.backlogCount, h.backlogEndTick = count, tick+2*stallPenaltyTicks
	}
	slowProbeCount := prober.slowProbeCount.Load()
	//mutation:slowReads.stallReport false
	if inc.node.hasStalledRead() { // A probe can then take too long to report that.
		h.stallEndTick = tick + stallPenaltyTicks
	}
	h.hasBacklog, h.hasSlowReads = tick < h.backlogEndTick, slowProbeCount >= reportedProbeCount || tick < h.stallEndTick
	// Only a new slow probe confirms it, since the peers may withdraw their reports first when a common fault ends.
	//mutation:slowReads.newProbe replace max(evacuationProbeCount, h.slowProbeCount+1) => evacuationProbeCount
	isConfirmed := slowProbeCount >= max(evacuationProbeCount, h.slowProbeCount+1) &&
		h.hasBacklog && tick >= h.backlogStartTick+evacuationDelayTicks
	h.slowProbeCount = slowProbeCount
	switch {
	case !inc.config.VersionGate.PermitsFeature(slowReadsFeature): // The peers report nothing.
		h.hasBacklog, h.hasSlowReads = false, false
	case h.isUnfit && !h.hasSlowReads:
		h.isUnfit = false
		inc.config.Logger.Info("the disk reads of this node are fast again")
	//mutation:slowReads.fastPeer true 3 of 3
	case !h.isUnfit && isConfirmed && hasRecipientWithFastReads(inc):
		h.isUnfit = true
		inc.config.Logger.Warn("the disk reads of this node are too slow for its requests; its leaders move to other nodes")
	}
	//mutation:slowReads.continuedProbes false 1 of 2
	if h.isUnfit || h.hasBacklog {
		prober.requestProbes()
	}
}

func hasRecipientWithFastReads(inc *incarnation) bool {
	for _, r := range inc.checkpointOrder {
		if slices.ContainsFunc(listLeaderRecipients(r), func(s *peerSession) bool { return !s.peerHasSlowReads }) {
			return true
		}
	}
	return false
}
