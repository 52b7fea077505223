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

// takeRefusalDuration returns refusalDuration, and starts the next interval.
func (s *lowSpaceState) takeRefusalDuration() time.Duration {
	duration := s.refusalDuration
	s.refusalDuration = 0
	return duration
}

// reclaimSpace runs in each CollectInterval. After a long refusal it releases the pins that have pre-images.
func (c *preImageCollector) reclaimSpace() {
	duration := c.store.takeRefusalDuration()
	c.isLowOnSpace = duration >= minRefusalDuration
	if c.isLowOnSpace && c.preImageScan != nil {
		c.wakeTask(&c.preImageScan.task)
	} else if c.hasSkippedPreImage {
		c.collectPreImages()
	}
	if duration < maxPinnedRefusalDuration {
		return
	}
	for _, pin := range c.shard.proposedShard.SnapshotPins {
		request := kv.ScanRequest{Start: record.GetPreImageKey(pin.SnapshotTs, ""), End: record.GetPreImageKey(pin.SnapshotTs+1, ""), Limit: 1, IsRelaxed: true}
		c.store.scanPage(request, func(page kv.ScanResult) {
			if len(page.Entries) > 0 {
				c.countPath(pathPinYielded)
				c.pins.releasePin(pin.SnapshotTs)
			}
		})
	}
}
