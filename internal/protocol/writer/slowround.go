package writer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// This file keeps an attempt alive while one of its shards is slow (C13). A retry would repeat the work of that shard.

// getExpectedLatency returns the time in which shard usually answers, including its waits for other shards.
func (w *Writer) getExpectedLatency(shard int) time.Duration {
	peer, _ := w.config.FindPeer(shard)
	return max(peer.latency.median.getValue()+peer.agentWait.getValue(), w.recentLatency.getMedian(w.now))
}

// estimateDurationMs returns the expected time of both rounds of an attempt, or 0 if that needs no longer timeouts.
func (c *Commit) estimateDurationMs() uint32 {
	w := c.writer
	var firstRound time.Duration
	for _, shard := range c.plan.shards {
		firstRound = max(firstRound, w.getExpectedLatency(shard))
	}
	if duration := firstRound + w.getExpectedLatency(c.getStatusShard()); duration > w.config.MaxTimeout/2 {
		return uint32(duration.Milliseconds())
	}
	return 0
}

// selectExpiringGuards clears isRetained of the views whose maxCommitTs would probably pass before the commit, and sets it
// in the others. It reports whether to repeat their Prepares: once per attempt, and only if all of them have conditions.
func (c *Commit) selectExpiringGuards() (isRenewable bool) {
	w := c.writer
	if c.hasRenewedGuards || c.delegation != nil || len(c.views) == 0 {
		return false
	}
	peer, _ := w.config.FindPeer(c.getStatusShard())
	expectedCommitTs := max(w.clock, c.minCommitTs) + hlc.ConvertDuration(peer.latency.median.getValue())
	for index := range c.views {
		view := &c.views[index]
		if view.isRetained = view.maxCommitTs == 0 || view.maxCommitTs > expectedCommitTs; !view.isRetained {
			if !c.plan.parts[index].hasConditions() {
				return false
			}
			isRenewable = true
		}
	}
	return isRenewable
}

// recordMaxCommitTs takes that of the latest reply for a part. Each reply is valid by itself, so it replaces the earlier ones.
func (c *Commit) recordMaxCommitTs(partIndex int, maxCommitTs hlc.Timestamp) {
	if c.views == nil {
		//mutation:C5.lowestMax replace hlc.MinBound => max
		c.maxCommitTs = hlc.MinBound(c.maxCommitTs, maxCommitTs)
	} else {
		c.views[partIndex].maxCommitTs = maxCommitTs
	}
}

func (c *Commit) getMaxCommitTs() hlc.Timestamp {
	maxCommitTs := c.maxCommitTs
	for index := range c.views {
		//mutation:C5.lowestGuard replace hlc.MinBound => max
		maxCommitTs = hlc.MinBound(maxCommitTs, c.views[index].maxCommitTs)
	}
	return maxCommitTs
}
