package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	// minRefusalDuration is how long a write must fail to count as refused.
	minRefusalDuration = 500 * time.Millisecond
	// maxPinnedRefusalDuration lets the store free space by itself first. etcd needs up to 20 s for that.
	maxPinnedRefusalDuration = 30 * time.Second
)

// lowSpaceState lets the agent free space in a store that takes only deletions and the shard record (S6).
type lowSpaceState struct {
	// retriedDeletions and retriedShardWrite are kept from the batches of other writes.
	retriedDeletions, retriedShardWrite operationList
	shardStoredAt                       time.Duration
	// refusalDuration is the longest among the writes that have failed in the current CollectInterval.
	refusalDuration time.Duration
	// isLowOnSpace reports a refusal in the previous CollectInterval.
	isLowOnSpace bool
}

// retryWrite queues a CAS from queue that has failed.
func (q *storeQueue) retryWrite(queue *operationList, write kv.Operation, done completion) {
	// In an outage, the shard record is not stored either.
	if write.Key == record.ShardKey || q.now-q.shardStoredAt < 2*q.config.CollectInterval {
		done.failureCount++
	}
	switch duration := time.Duration(done.failureCount) * q.config.RetryInterval; {
	case write.Kind == kv.CompareAndDelete:
		queue = &q.retriedDeletions
	case write.Key != record.ShardKey:
		q.refusalDuration = max(q.refusalDuration, duration)
	case duration >= minRefusalDuration:
		queue = &q.retriedShardWrite
	}
	queue.addOperation(write, done)
}

// reclaimSpace runs in each CollectInterval. After a long refusal it releases the pins that have pre-images.
func (a *Agent) reclaimSpace() {
	duration := a.refusalDuration
	a.isLowOnSpace, a.refusalDuration = duration >= minRefusalDuration, 0
	if a.isLowOnSpace && a.preImageScan != nil {
		a.wakeTask(&a.preImageScan.task)
	} else if a.hasSkippedPreImage {
		a.collectPreImages()
	}
	if duration < maxPinnedRefusalDuration {
		return
	}
	for _, pin := range a.proposedShard.SnapshotPins {
		request := kv.ScanRequest{Start: record.GetPreImageKey(pin.SnapshotTs, ""), End: record.GetPreImageKey(pin.SnapshotTs+1, ""), Limit: 1, IsRelaxed: true}
		a.scanPage(request, func(page kv.ScanResult) {
			if len(page.Entries) > 0 {
				a.countPath(pathPinYielded)
				a.pins.releasePin(pin.SnapshotTs)
			}
		})
	}
}
