package writer

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// This file holds the client's side of real-time order (V1 to V5). journal/real-time-order.md has the safety argument.

const (
	// watermarkCopyAgePerShard, times the shard count, is how long closures share one copy of the watermarks.
	watermarkCopyAgePerShard = 2 * time.Microsecond
	// writeDelayValidationCount is the number of the first validation of a read that delays writes (V5).
	writeDelayValidationCount = 5
)

// Watermarks holds the highest watermark received from each shard (V1).
type Watermarks []atomic.Uint64

// raiseWatermark may lose an update to a concurrent one, which is safe.
func (w Watermarks) raiseWatermark(shard int, timestamp hlc.Timestamp) {
	if timestamp > w[shard].Load() {
		w[shard].Store(timestamp)
	}
}

// copyWatermarks returns a recent watermark of each shard. The caller must not modify the result.
func (w *Writer) copyWatermarks() []hlc.Timestamp {
	if w.watermarkCopy == nil || w.now-w.watermarksCopiedAt > time.Duration(w.config.ShardCount)*watermarkCopyAgePerShard {
		w.watermarkCopy, w.watermarksCopiedAt = make([]hlc.Timestamp, w.config.ShardCount), w.now
		for shard := range w.watermarkCopy {
			w.watermarkCopy[shard] = w.config.Watermarks[shard].Load()
		}
	}
	return w.watermarkCopy
}

// shardView is what a snapshot, or the conditions of an attempt, have seen of one shard.
type shardView struct {
	shard int
	// originTs is the largest in the shard's replies.
	originTs hlc.Timestamp
	// knownTs is a watermark that the shard issued before the latest requests for all keys on other shards
	// were sent. readTs is the least readTs of the latest replies for its own keys.
	knownTs, readTs hlc.Timestamp
	// isRetained means that the next round does not request all keys on the shard.
	isRetained bool
}

type shardViews []shardView

// selectStale clears isRetained of the views that may omit a write that was acknowledged before the origin of
// one in the replies, and sets it in the others (V2). It reports whether any view is stale.
func (views shardViews) selectStale() (hasStaleView bool) {
	recentCount := 0
	for index := range views {
		if views[index].originTs > views[index].knownTs {
			recentCount++
		}
	}
	for index := range views {
		view := &views[index]
		isOtherRecent := recentCount > 1 || recentCount == 1 && view.originTs <= view.knownTs
		view.isRetained = !isOtherRecent && view.originTs <= view.readTs
		hasStaleView = hasStaleView || !view.isRetained
	}
	return hasStaleView
}

// startRound must precede a round of requests for all keys of the views that are not retained. It returns
// the number of the others.
func (views shardViews) startRound(watermarks Watermarks) (retainedCount int) {
	for index := range views {
		if views[index].isRetained {
			retainedCount++
		}
	}
	for index := range views {
		view := &views[index]
		if retainedCount == 0 || retainedCount == 1 && view.isRetained {
			view.knownTs = max(watermarks[view.shard].Load(), view.originTs)
		}
		if !view.isRetained {
			view.readTs = hlc.Infinity
		}
	}
	return retainedCount
}

// getWriteDelayMs implements V5. The delay must last until the next round has arrived.
func (r *Read) getWriteDelayMs() uint32 {
	if r.validationCount < writeDelayValidationCount {
		return 0
	}
	return uint32(doubleDuration(2*r.roundDuration+time.Millisecond, r.validationCount-writeDelayValidationCount, time.Minute).Milliseconds())
}
