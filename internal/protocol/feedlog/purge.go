package feedlog

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// BackupFeedName is the feed that all continuous backups of a cluster share.
	BackupFeedName = "backup"
	// BackupPurgeDelay is the time within which a healthy continuous backup copies a change.
	BackupPurgeDelay = time.Minute
)

// purger decides when a pass of F7 completes a purge (F8).
type purger struct {
	// purgeTs is that of the latest purge. No record has a change at or below purgedTs.
	purgeTs, purgedTs hlc.Timestamp
	// passPurgeTs is the purgeTs that the current pass completes, or 0.
	passPurgeTs hlc.Timestamp
	// clockSamples has one element per recent pass, in order. Only the first may be older than every delay of a purge.
	clockSamples []clockSample
}

// clockSample is a reading of the logical clock, and its service time.
type clockSample struct {
	timestamp   hlc.Timestamp
	serviceTime time.Duration
}

// PurgeChanges implements F8, and reports whether no record has a change at or below purgeTs any more.
func (l *Log) PurgeChanges(purgeTs hlc.Timestamp) bool {
	if purgeTs > l.purgeTs && l.stored != nil {
		l.purgeTs = purgeTs
		if l.isRecovered {
			l.scheduleTrim(0)
		}
	}
	return l.stored == nil || l.purgedTs >= purgeTs
}

func (l *Log) addClockSample() {
	now := l.getServiceTime()
	l.clockSamples = append(l.clockSamples, clockSample{l.clock.Read(), now})
	for len(l.clockSamples) > 1 && now-l.clockSamples[1].serviceTime >= max(l.config.PurgeDelay, l.config.BackupPurgeDelay) {
		l.clockSamples = l.clockSamples[1:]
	}
}

// addPurgeSample lets the next owner continue the delay of a purge. Before any purge request, state keeps the earlier sample.
func (l *Log) addPurgeSample(state *record.FeedState) {
	state.PurgeClockTs, state.PurgeServiceTimeMs = l.proposed.GetPurgeClockTs(), l.proposed.GetPurgeServiceTimeMs()
	if l.purgeTs <= state.PurgeClockTs {
		return
	}
	if index := slices.IndexFunc(l.clockSamples, func(sample clockSample) bool { return sample.timestamp >= l.purgeTs }); index >= 0 {
		state.PurgeClockTs, state.PurgeServiceTimeMs = l.clockSamples[index].timestamp, uint64(l.clockSamples[index].serviceTime.Milliseconds())
	}
}

func (l *Log) resumePurgeDelay() {
	//mutation:F8.resumeDelay false
	if l.stored.GetPurgeClockTs() != 0 {
		l.clockSamples = []clockSample{{l.stored.PurgeClockTs, time.Duration(l.stored.PurgeServiceTimeMs) * time.Millisecond}}
	}
}

// hasPurgeDelayPassed reports whether the consumers have had their time since the clock reached purgeTs.
func (l *Log) hasPurgeDelayPassed() bool {
	delay, now := l.config.PurgeDelay, l.getServiceTime()
	//mutation:F8.agentBackupDelay false
	if l.stored.Catalog.FindFeed(BackupFeedName) != nil {
		delay = max(delay, l.config.BackupPurgeDelay)
	}
	return !l.IsLogging() || slices.ContainsFunc(l.clockSamples, func(sample clockSample) bool {
		//mutation:F8.serviceTime replace now-sample.serviceTime => max(now-sample.serviceTime, hlc.SubtractTimestamps(l.clock.Read(), l.purgeTs))
		return sample.timestamp >= l.purgeTs && now-sample.serviceTime >= delay
	})
}

// canPurge reports whether no change at or below purgeTs is in a prepare record, or can still be added to a segment.
func (l *Log) canPurge() bool {
	if l.purgeTs <= l.purgedTs || l.stored.LoggedTs < l.purgeTs || !l.hasPurgeDelayPassed() {
		return false
	}
	for _, candidate := range l.recordsByKey { // The order has no effect.
		//mutation:F8.prepareRecords false
		if candidate.firstTs <= l.purgeTs {
			return false
		}
	}
	return true
}
