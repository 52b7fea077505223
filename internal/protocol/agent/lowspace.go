package agent

import (
	"cmp"
	"math"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	// minRefusalDuration is how long a write must fail to count as refused.
	minRefusalDuration = 500 * time.Millisecond
	// maxPinnedRefusalDuration lets the store free space by itself first.
	maxPinnedRefusalDuration = 30 * time.Second
	// maxRefusalGap is the time that etcd may need for a compaction. A kv.HeadroomReporter whose reports of a refusal are
	// no further apart lacks space all the time.
	maxRefusalGap = 20 * time.Second
	// stalledWriteRetries is the time, in units of RetryInterval, after which a failing write is stalled.
	stalledWriteRetries = 5
	// minSerializedWriteBytes is the size from which the delayed writes of one key start one at a time.
	minSerializedWriteBytes = 4 << 10
)

// lowSpaceState lets the agent free space in a store that takes only deletions and the shard record (S6), and bounds the
// writes that wait for that (O8).
type lowSpaceState struct {
	// retriedDeletions and retriedShardWrite are kept from the batches of other writes.
	retriedDeletions, retriedShardWrite operationList
	shardStoredAt                       time.Duration
	// refusalDuration is the longest among the writes that have failed in the current CollectInterval.
	refusalDuration time.Duration
	// firstReportTime and lastReportTime are the service times of the latest series of Config.IsStoreFull, or 0.
	firstReportTime, lastReportTime time.Duration
	stalledWriteCount               int
}

// retryWrite queues a CAS from queue that has failed.
func (q *storeQueue) retryWrite(queue *operationList, write kv.Operation, done completion) {
	//mutation:O8.mayApply true 1 of 2
	if !done.isRepeated && q.tryAbandonWrite(done) {
		q.endStall(done)
		return
	}
	// In an outage, the shard record is not stored either.
	if write.Key == record.ShardKey || q.now-q.shardStoredAt < 2*q.config.CollectInterval {
		done.failureCount++
	}
	switch duration := time.Duration(done.failureCount) * q.config.RetryInterval; {
	case write.Kind == kv.CompareAndDelete:
		queue = &q.retriedDeletions
	case write.Key != record.ShardKey:
		q.refusalDuration = max(q.refusalDuration, duration)
		if !done.isStalled && q.now-done.firstSubmittedAt >= stalledWriteRetries*q.config.RetryInterval {
			done.isStalled = true
			q.stalledWriteCount++
		}
	case duration >= minRefusalDuration:
		queue = &q.retriedShardWrite
	}
	queue.addOperation(write, done)
}

func (q *storeQueue) tryAbandonWrite(c completion) bool {
	if c.key != nil {
		return q.observer.abandonWrite(c.key)
	}
	return c.abandon != nil && c.abandon()
}

// abandonWrite ends the CAS of k, which will never apply, if it would store a version that has aborted meanwhile (O8).
// As after a mismatch, the other requests on k start again.
func (a *Agent) abandonWrite(k *keyState) bool {
	isUnneeded := func(v *version) bool { return !v.isStored && v.state == versionDropped }
	//mutation:O8.abandonVersions true
	if !slices.ContainsFunc(k.unresolved[:k.writingVersionCount], isUnneeded) {
		return false
	}
	a.handleCASResult(k, kv.Result{Mismatch: true})
	return true
}

func (q *storeQueue) endStall(c completion) {
	if c.isStalled {
		q.stalledWriteCount--
	}
}

// waitForStalledWrites implements O8. It reports whether t may cause new writes. If not, t is woken when it may.
func (q *storeQueue) waitForStalledWrites(t *task) bool {
	//mutation:O8.stalledWrites true 1 of 2
	//mutation:O8.fullStore true 2 of 2
	if q.stalledWriteCount == 0 && !q.config.IsStoreFull() {
		return true
	}
	q.wakeTaskAt(t, q.now+q.config.RetryInterval)
	return false
}

// waitForStore implements O8. A Prepare with only conditions stores nothing.
func (r *prepareRequest) waitForStore() bool {
	a := r.agent
	if r.body.Begin == nil && !slices.ContainsFunc(r.body.Keys, hasWrite) {
		return true
	}
	if !a.waitForStalledWrites(&r.task) {
		r.hasWaitedForStore = true
		return false
	}
	// Each CAS repeats all undecided versions of its key. If the waiting Prepares started together, they would need more
	// space than the same load otherwise does, and could keep the store full.
	isBusy := func(key *message.KeyPrepare) bool {
		k := a.findKey(key.Key)
		return k != nil && k.pinCount+len(k.undecided) > 0 && key.SizeVT() >= minSerializedWriteBytes
	}
	//mutation:O8.serialized false
	if r.hasWaitedForStore && slices.ContainsFunc(r.body.Keys, isBusy) {
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval)
		return false
	}
	return true
}

// assessSpace runs in each CollectInterval. isRefusing reports that a write was refused in it, and isFull that the store
// has lacked space for maxPinnedRefusalDuration. A store that reports this need not have refused a write of this shard.
func (q *storeQueue) assessSpace(serviceTime time.Duration) (isRefusing, isFull bool) {
	isReported := q.config.IsStoreFull()
	//mutation:S6.refusalGap replace maxRefusalGap => q.config.CollectInterval
	hasGap := serviceTime-q.lastReportTime > maxRefusalGap
	//mutation:S6.unknownHeadroom false 3 of 3
	if hasGap || !isReported && q.config.GetHeadroomBytes == nil {
		q.firstReportTime, q.lastReportTime = 0, 0
	}
	if isReported {
		q.firstReportTime, q.lastReportTime = cmp.Or(q.firstReportTime, serviceTime), serviceTime
	}
	duration := q.refusalDuration
	q.refusalDuration = 0
	return isReported || duration >= minRefusalDuration, max(duration, q.lastReportTime-q.firstReportTime) >= maxPinnedRefusalDuration
}

// getHeadroomBytes returns the size below which the deletion of a feed or of the pre-images of a pin would gain little.
func (q *storeQueue) getHeadroomBytes() uint64 {
	if q.config.GetHeadroomBytes == nil {
		return 0
	}
	return uint64(max(q.config.GetHeadroomBytes(), 0))
}

// markInheritedPins makes the pins of earlier owners yield whatever the headroom, since the size of their pre-images is unknown.
func (c *preImageCollector) markInheritedPins() {
	c.preImageBytes = map[hlc.Timestamp]uint64{}
	for _, pin := range c.shard.storedShard.SnapshotPins {
		//mutation:S6.inheritedPin replace math.MaxInt64 => min(math.MaxInt64, 0)
		c.preImageBytes[pin.SnapshotTs] = math.MaxInt64
	}
}

// reclaimSpace takes the results of assessSpace. In a full store it releases the pins whose pre-images reach the headroom.
func (c *preImageCollector) reclaimSpace(isRefusing, isFull bool) {
	c.isLowOnSpace = isRefusing
	if c.isLowOnSpace && c.preImageScan != nil {
		c.wakeTask(&c.preImageScan.task)
	} else if c.hasSkippedPreImage {
		c.collectPreImages()
	}
	if !isFull {
		return
	}
	for _, pin := range c.shard.proposedShard.SnapshotPins {
		//mutation:S6.smallPin false
		if c.preImageBytes[pin.SnapshotTs] < c.store.getHeadroomBytes() {
			continue
		}
		request := kv.ScanRequest{Start: record.GetPreImageKey(pin.SnapshotTs, ""), End: record.GetPreImageKey(pin.SnapshotTs+1, ""), Limit: 1, IsRelaxed: true}
		c.store.scanPage(request, func(page kv.ScanResult) {
			if len(page.Entries) > 0 {
				c.countPath(pathPinYielded)
				c.pins.releasePin(pin.SnapshotTs)
			}
		})
	}
}

func hasWrite(key *message.KeyPrepare) bool { return len(key.Operations) > 0 }
