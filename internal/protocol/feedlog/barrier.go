package feedlog

import (
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// segmentBounds relates the commits in the segments to the clock.
type segmentBounds struct {
	// These describe the scans of ObserveEarlierCommits.
	hasStartedScans    bool
	remainingScanCount int
	boundsByFeed       map[uint64]segmentBound
}

// segmentBound is at or above every commitTs in the segments of a feed, while those end at endOffset.
type segmentBound struct {
	endOffset uint64
	maxTs     hlc.Timestamp
}

// maxSegmentBounds bounds the entries of deleted feeds in boundsByFeed.
const maxSegmentBounds = 64

// ObserveEarlierCommits reports whether every commit of earlier owners is at or below the clock, or has an undecided entry (F11).
// Such an owner may have put a commitTs above its ceiling into a segment. The first call starts to look for those.
func (l *Log) ObserveEarlierCommits() bool {
	if !l.hasStartedScans {
		l.hasStartedScans = true
		startTs := l.clock.Read() - min(l.clock.Read(), maxSegmentSpan)
		for _, log := range l.stored.GetLogs() {
			l.remainingScanCount++
			l.scanRecords(formatKey(SegmentKeyPrefix, log.FeedId, startTs), formatKey(SegmentKeyPrefix, log.FeedId, hlc.Infinity),
				l.observeSegments, func() { l.remainingScanCount-- })
		}
	}
	//mutation:F11.recovery true 2 of 2
	return l.remainingScanCount == 0 && l.isRecovered
}

func (l *Log) observeSegments(entries []kv.Entry, next func()) {
	for _, stored := range entries {
		key, isValid := l.parseSegmentKey(stored.Key)
		if !isValid {
			return
		}
		//mutation:F11.earlierSegments replace key.lastTs => min(key.lastTs, 0)
		l.clock.Observe(key.lastTs)
	}
	next()
}

// mayHaveChangesAfter lets the pages of an idle shard omit their scan (F6).
func (l *Log) mayHaveChangesAfter(feedID uint64, afterTs hlc.Timestamp) bool {
	//mutation:F6.earlierSegments false
	if !l.ObserveEarlierCommits() {
		return true
	}
	if l.boundsByFeed == nil || len(l.boundsByFeed) > maxSegmentBounds {
		l.boundsByFeed = map[uint64]segmentBound{}
	}
	_, log := findFeed(l.proposed, feedID)
	bound, isKnown := l.boundsByFeed[feedID]
	//mutation:F6.newSegment false 2 of 2
	if !isKnown || bound.endOffset != log.GetEndOffset() {
		bound = segmentBound{log.GetEndOffset(), l.clock.Read()}
		l.boundsByFeed[feedID] = bound
	}
	return bound.maxTs > afterTs
}

// ListUndecidedStatusShards returns the distinct status shards of the undecided entries that may write a key with keyPrefix.
func (l *Log) ListUndecidedStatusShards(keyPrefix string, shardCount int) (shards []uint32) {
	hasPrefix := func(write *record.KeyWrite) bool { return strings.HasPrefix(write.Key, keyPrefix) }
	for _, e := range l.unfinished {
		//mutation:F11.statusShards false
		if !e.isFinished && e.commitTs == 0 && slices.ContainsFunc(e.change.Writes, hasPrefix) {
			shards = append(shards, uint32(e.change.Attempt.Decode().ID.GetShard(shardCount)))
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}
