package writer

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/watch"
)

// shardHealth is the failure detector of one shard. A request that times out while the shard is
// silent starts a probe. An unanswered probe, or maxRedirectCount redirects, marks the shard down.
// Any result marks it up. A request that only waits in a healthy agent therefore never marks it down.
type shardHealth struct {
	// downAt is when isDown was last set.
	lastResultAt, downAt time.Duration
	probe                *probe
	parkedCount          int
	isDown               bool
}

// probe is a status query that waits for nothing but the shard's store.
type probe struct {
	task
	shard int
	// lastHint is the OwnerNode of the latest NOT_OWNER reply.
	lastHint uint32
}

// getProbeAttempt returns an attempt on shard whose ID is always expired, so that its outcome
// carries the cluster time.
func (w *Writer) getProbeAttempt(shard int) record.Attempt {
	return record.GetFinalAttempt(record.NewID(1, 0, 0).MoveToShard(shard, w.config.ShardCount))
}

func (r *request) isProbe() bool {
	_, isProbe := r.task.operation.(*probe)
	return isProbe
}

// getMinCopyInterval returns the least time until the next copy of r, which is 0 unless r is the probe of an outage that has outlasted
// a failover. Otherwise the probes of many small clients would exceed their usual requests, and saturate the replicas that must
// elect a leader. The first copies of a probe follow the route, and a Writer with many parked requests probes more often.
func (r *request) getMinCopyInterval() time.Duration {
	const parkedRequestsPerProbe = 16
	w := r.task.writer
	health := &w.shards[r.getShard()]
	if !r.isProbe() || !health.isDown || r.failureCount+r.timeoutCount < maxRedirectCount {
		return 0
	}
	interval := min(max(w.now-health.downAt-w.config.MaxTimeout, 0), w.config.MaxTimeout)
	return interval / time.Duration(1+health.parkedCount/parkedRequestsPerProbe)
}

// isNewHint records the hint of a NOT_OWNER reply to r, and reports whether r is a probe whose previous reply did not have it.
func (r *request) isNewHint(ownerNode uint32) (isNew bool) {
	if p, isProbe := r.task.operation.(*probe); isProbe {
		isNew, p.lastHint = ownerNode != 0 && ownerNode != p.lastHint, ownerNode
	}
	return isNew
}

func (w *Writer) startProbe(shard int) {
	if health := &w.shards[shard]; health.probe == nil {
		health.probe = &probe{shard: shard}
		w.startTask(health.probe, Call{Deadline: Never})
	}
}

// probeIfSuspected reports whether an optional request should skip shard. Only a result ends a suspicion, so a probe replaces that request.
func (w *Writer) probeIfSuspected(shard int) (isSuspected bool) {
	//mutation:V3.probe false
	if isSuspected = w.shards[shard].isDown || w.config.SuspectedShards[shard].Load(); isSuspected {
		w.startProbe(shard)
	}
	return isSuspected
}

func (p *probe) startOperation() {
	w := p.writer
	w.countPath("shard probed")
	p.sendStatusQuery(w.getProbeAttempt(p.shard), false, 0)
	p.sleepUntil(w.now + max(w.config.DownTimeout, 2*w.getTimeout(p.shard)))
}

func (p *probe) wakeUp() {
	w := p.writer
	if w.markShardDown(p.shard); w.shards[p.shard].parkedCount == 0 {
		p.cancelOperation(nil) // The shard stays down; the next request for it starts another probe.
	} else {
		p.sleepUntil(w.now + w.config.MaxTimeout)
	}
}

func (p *probe) handleReply(_ *request, reply *message.Message) {
	p.writer.observeClusterTime(getOutcome(reply).ClusterTimeMs)
	p.cancelOperation(nil)
}

func (p *probe) handleFailure(*request, *message.Failure) {}

func (p *probe) cancelOperation(error) {
	p.writer.shards[p.shard].probe = nil
	p.finishTask()
}

func (w *Writer) markShardDown(shard int) {
	w.config.SuspectedShards[shard].Store(true)
	if w.shards[shard].isDown {
		return
	}
	w.countPath("shard marked down")
	w.shards[shard].isDown, w.shards[shard].downAt = true, w.now
	for _, t := range slices.Clone(w.tasks) {
		for _, r := range t.requests {
			if r.isLive && r.getShard() == shard && !r.isProbe() {
				r.parkRequest()
			}
		}
		t.operation.handleShardDown(shard)
		t.releaseIfParked()
	}
}

// markShardUp records that shard gave a result to receiver.
func (w *Writer) markShardUp(shard int, receiver *task) {
	health := &w.shards[shard]
	// A Writer that seldom uses the shard had its last result long before the outage.
	outage := w.now - max(health.lastResultAt, health.downAt-w.config.MaxTimeout/4)
	silence := w.now - health.lastResultAt
	health.lastResultAt, health.isDown = w.now, false
	if isSuspected := &w.config.SuspectedShards[shard]; isSuspected.Load() { // A store for each result would be contended.
		isSuspected.Store(false)
	}
	if health.probe != nil && &health.probe.task != receiver {
		health.probe.cancelOperation(nil)
	}
	if health.parkedCount == 0 {
		return
	}
	// Resuming a large backlog at once would delay all other calls. That of a long outage is replayed more slowly than it
	// arrived, unless it is small. A process has many Writers, so this one's share stands for a much larger backlog.
	// The host's admission paces that of a failover, and a delay here would multiply the host's.
	const replaySlowdown, failoverDuration = 3, 2 * time.Second
	spread := min(max(replaySlowdown*(outage-failoverDuration), outage/8), time.Duration(w.parkedCount-1)*w.config.MinTimeout)
	for _, t := range slices.Clone(w.tasks) {
		for _, r := range t.requests {
			if r.isParked && r.getShard() == shard {
				t.shardSilence = max(t.shardSilence, silence)
				r.resumeRequest(spread)
			}
		}
	}
}

// HandleConnectionLoss retransmits the requests to shards at once, since their copies in flight are
// probably lost.
func (w *Writer) HandleConnectionLoss(shards []int) {
	w.now = w.environment.GetElapsed()
	for _, t := range slices.Clone(w.tasks) {
		for _, r := range t.requests {
			if r.isLive && !r.isParked && slices.Contains(shards, r.getShard()) {
				r.hasFailed, r.hasWaited = true, true
				r.scheduleRetransmission(0)
			}
		}
	}
	for _, shard := range shards {
		w.updateSubscription(shard, (*watch.Subscription).RequestRenewal)
	}
}
