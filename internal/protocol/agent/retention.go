package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// This file keeps old states for longer while reads are slow. A read whose state is gone starts again, which slows the others further.

const (
	// slowRetentionFactor multiplies HistoryRetention for slow reads and commits.
	slowRetentionFactor = 4
	// slowReadRetentions is how long after a slow read that applies, in units of HistoryRetention.
	slowReadRetentions = 10
	// maxRetainedWriteBytes bounds what each write replaces in a key whose history is extended. No budget covers that memory.
	maxRetainedWriteBytes = 4 << 10
)

// observeReadTs takes the timestamp at which a read needs its keys now.
func (c *keyCache) observeReadTs(readTs hlc.Timestamp) {
	if readTs+hlc.ConvertDuration(c.config.HistoryRetention/2) < c.clock.Read() {
		//mutation:R4.slowReads skip
		c.hasSlowReadsUntil = c.now + slowReadRetentions*c.config.HistoryRetention
	}
}

// foldVersion moves what v replaces into the history. That is at most the size of v, plus the decrease of the item.
func (k *keyState) foldVersion(v *version, now time.Duration) {
	measureItem := func() int { return k.base.GetItem().GetValueBytes() + k.base.GetItem().SumEntryBytes() }
	previousBytes := measureItem()
	k.base.Fold(&v.Write, now)
	//mutation:R4.replacedBytes replace previousBytes-measureItem() => previousBytes*0
	k.hasLargeHistory = k.hasLargeHistory || v.sizeBytes+max(previousBytes-measureItem(), 0) > maxRetainedWriteBytes
}

// queueTrim schedules the removal of the key's old states.
func (c *keyCache) queueTrim(k *keyState) {
	if !k.isTrimQueued {
		k.isTrimQueued = true
		k.trimNumber = c.trimQueue.pushValue(k, c.now)
	}
}

// trimHistories forgets the states that are older than their retention, and returns its next deadline.
func (c *keyCache) trimHistories() time.Duration {
	return c.trimQueue.popDue(c.now, c.config.HistoryRetention, func(k *keyState) {
		retention := c.config.HistoryRetention
		//mutation:R4.largeHistory true 2 of 2
		if c.now < c.hasSlowReadsUntil && !k.hasLargeHistory {
			retention *= slowRetentionFactor
		}
		if k.isTrimQueued = false; k.base.TrimHistory(c.now - retention) {
			c.queueTrim(k)
		} else {
			k.hasLargeHistory = false
		}
	})
}
