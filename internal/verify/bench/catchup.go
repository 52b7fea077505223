package bench

import (
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/verify/workload"
)

// CatchUpResult covers all transactions that were scheduled between the return of a storage node and
// the first sample in which every replica was current.
type CatchUpResult struct {
	// IsComplete is false if the timed run ended first.
	IsComplete      bool    `json:"is_complete"`
	DurationSeconds float64 `json:"duration_seconds"`
	Summary
}

// catchUpMeter measures a CatchUpResult. It is safe for concurrent use.
type catchUpMeter struct {
	// The window of meter starts at the return of the node.
	meter *meter
	// endTime is nil until every replica is current.
	endTime atomic.Pointer[time.Time]
}

func (c *catchUpMeter) addReply(transaction *workload.Transaction, result *reply, scheduledTime, endTime time.Time) {
	if limit := c.endTime.Load(); c.meter.isInWindow(scheduledTime) && (limit == nil || scheduledTime.Before(*limit)) {
		c.meter.addReply(transaction, result, scheduledTime, endTime)
	}
}

// observeStatus takes a status that was requested at sampleTime.
func (c *catchUpMeter) observeStatus(status *admin.ClusterStatus, sampleTime time.Time) {
	isDegraded := slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool {
		return !shard.IsServing || !shard.HasAllVoters()
	})
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			isDegraded = isDegraded || len(replica.LaggingNodes) > 0
		}
	}
	if !isDegraded && c.meter.isInWindow(sampleTime) {
		c.endTime.CompareAndSwap(nil, new(time.Now()))
	}
}

// summarize returns the result. Every transaction must have ended.
func (c *catchUpMeter) summarize() *CatchUpResult {
	duration, endTime := c.meter.end.Sub(c.meter.start), c.endTime.Load()
	if endTime != nil {
		duration = endTime.Sub(c.meter.start)
	}
	c.meter.mutex.Lock()
	defer c.meter.mutex.Unlock()
	return &CatchUpResult{IsComplete: endTime != nil, DurationSeconds: duration.Seconds(), Summary: c.meter.scheduled.summarize(duration)}
}
