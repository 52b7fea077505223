package feedlog

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// trimmer deletes the segments beyond the retention, and those of deleted feeds (F7), in one pass at a time.
type trimmer struct {
	// trimCount counts the passes, and timerNumber identifies the only timer that may start one.
	trimCount, timerNumber uint64
	isTrimming             bool
	// isTrimRequested makes the next pass follow the current one at once.
	isTrimRequested bool
	// yieldingFeedIDs has the feeds that have reached the headroom since the store became full.
	yieldingFeedIDs []uint64
	// No consumer has a cursor above both takeoverTs and the element of latestCursors for its feed.
	takeoverTs    hlc.Timestamp
	latestCursors map[uint64]hlc.Timestamp
	// The service time of the shard is serviceTimeOffset plus that of the agent. It counts from the start of serviceTimeEpoch.
	serviceTimeOffset time.Duration
	serviceTimeEpoch  uint64
}

// SetLowOnSpace selects LowSpaceRetention for each feed that reaches headroomBytes, until isLow is false.
func (l *Log) SetLowOnSpace(isLow bool, headroomBytes uint64) {
	if !isLow {
		//mutation:F7.endYield skip
		l.yieldingFeedIDs = nil
		return
	}
	previousCount := len(l.yieldingFeedIDs)
	for _, log := range l.proposed.GetLogs() {
		//mutation:F7.smallFeed true 1 of 2
		if log.GetRetainedBytes() >= headroomBytes && !slices.Contains(l.yieldingFeedIDs, log.FeedId) {
			l.yieldingFeedIDs = append(l.yieldingFeedIDs, log.FeedId)
		}
	}
	if len(l.yieldingFeedIDs) > previousCount && l.isRecovered {
		l.scheduleTrim(0)
	}
}

// ObserveCursor records that a consumer of feedID may continue from timestamp.
func (l *Log) ObserveCursor(feedID uint64, timestamp hlc.Timestamp) {
	if l.FindFeed(feedID) != nil {
		l.latestCursors[feedID] = max(l.latestCursors[feedID], timestamp)
	}
}

// resumeServiceTime continues the stored service time. If an agent of release 0.5.0 has dropped that, it starts again at 0.
func (l *Log) resumeServiceTime() {
	//mutation:F7.resumeServiceTime replace l.stored.GetServiceTimeMs() => 0
	l.serviceTimeOffset = time.Duration(l.stored.GetServiceTimeMs())*time.Millisecond - l.environment.GetServiceTime()
	l.serviceTimeEpoch = cmp.Or(l.stored.GetServiceTimeEpoch(), l.epoch)
}

func (l *Log) getServiceTime() time.Duration {
	return max(l.serviceTimeOffset+l.environment.GetServiceTime(), 0)
}

func (l *Log) scheduleTrim(delay time.Duration) {
	if l.isTrimming {
		l.isTrimRequested = true
		return
	}
	l.timerNumber++
	number := l.timerNumber
	l.environment.ScheduleAfter(delay, func() {
		if number == l.timerNumber {
			l.startTrim()
		}
	})
}

func (l *Log) startTrim() {
	l.isTrimming, l.isTrimRequested, l.passPurgeTs = true, false, 0
	l.trimCount++
	l.addClockSample()
	l.proposeLoggedTs()
	if l.canPurge() {
		l.passPurgeTs = l.purgeTs
	}
	l.collectPrepareRecords(func() { l.trimSegments(SegmentKeyPrefix, 1) })
}

func (l *Log) finishTrim() {
	l.isTrimming, l.purgedTs = false, max(l.purgedTs, l.passPurgeTs)
	switch {
	case l.isTrimRequested:
		l.scheduleTrim(0)
	case l.IsLogging() || l.isSealing || len(l.recordsByKey) > 0 || l.purgeTs > l.purgedTs:
		l.scheduleTrim(l.config.TrimInterval)
	default:
		l.scheduleTrim(l.config.IdleTrimInterval)
	}
}

// trimSegments continues the pass at start. The limit of its scans grows only while they find segments to delete.
func (l *Log) trimSegments(start string, limit int) {
	request := kv.ScanRequest{Start: start, End: segmentKeyEnd, Limit: limit, IsRelaxed: true}
	l.environment.ScanPage(request, func(page kv.ScanResult) {
		for index, stored := range page.Entries {
			key, isValid := l.parseSegmentKey(stored.Key)
			if !isValid {
				return
			}
			if !l.isSegmentExpired(key, stored) {
				l.deleteSegments(page.Entries[:index], func() {
					l.trimSegments(formatKey(SegmentKeyPrefix, key.feedID, hlc.Infinity), 1)
				})
				return
			}
			l.proposeLog(key.feedID, true, func(log *record.FeedLog) {
				//mutation:F7.trimmedTs replace key.lastTs => key.firstTs
				log.TrimmedTs = max(log.TrimmedTs, key.lastTs)
				log.StartOffset = max(log.StartOffset, key.offset)
			})
		}
		l.deleteSegments(page.Entries, func() {
			if page.HasMore {
				l.trimSegments(getNextKey(page.Entries), min(4*limit, l.config.MaxScanLimit))
			} else {
				l.finishTrim()
			}
		})
	})
}

func (l *Log) isSegmentExpired(key segmentKey, stored kv.Entry) bool {
	feed, log := findFeed(l.stored, key.feedID)
	//mutation:F7.laterSegment false
	if key.epoch > l.epoch { // Its feed may be unknown to this deposed agent.
		return false
	}
	//mutation:F8.segments false 2 of 3
	if feed == nil || key.firstTs <= l.passPurgeTs || key.lastTs <= log.TrimmedTs {
		return true
	}
	retention := feed.GetRetention()
	//mutation:F7.lowSpace false
	if slices.Contains(l.yieldingFeedIDs, feed.Id) {
		//mutation:F7.expiredConsumers false
		//mutation:F7.liveConsumer replace max(l.takeoverTs, l.latestCursors[feed.Id]) => l.takeoverTs
		if log.TrimmedTs > max(l.takeoverTs, l.latestCursors[feed.Id]) { // Every cursor has expired already.
			return true
		}
		retention = min(retention, l.config.LowSpaceRetention)
	}
	laterBytes := max(log.EndOffset, key.offset) - key.offset
	if laterBytes >= feed.MaxShardBytes {
		return true
	}
	// The logical clock is never behind the service time, and needs no decoding.
	//mutation:F7.serviceTime true 2 of 2
	return hlc.SubtractTimestamps(l.clock.Read(), key.lastTs) > retention && l.getSegmentAge(key, stored) > retention
}

// getSegmentAge returns the service time since stored was written, or less.
func (l *Log) getSegmentAge(key segmentKey, stored kv.Entry) time.Duration {
	//mutation:F7.serviceTimeEpoch false
	if key.epoch < l.serviceTimeEpoch {
		return l.getServiceTime()
	}
	block := l.decodeBlock(stored)
	if block == nil {
		return 0
	}
	return l.getServiceTime() - time.Duration(block.ServiceTimeMs)*time.Millisecond
}

// deleteSegments first waits until the shard record has every proposed trimmedTs.
func (l *Log) deleteSegments(entries []kv.Entry, done func()) {
	for _, log := range l.stored.Logs {
		_, proposed := findFeed(l.proposed, log.FeedId)
		//mutation:F7.storeFirst false
		if len(entries) > 0 && (proposed == nil || proposed.TrimmedTs > log.TrimmedTs) {
			l.stateWaiters = append(l.stateWaiters, func() { l.deleteSegments(entries, done) })
			return
		}
	}
	l.deleteRecords(entries, done)
}
