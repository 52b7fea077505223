// Package feedlog implements a shard's side of the change feeds (rules F3 to F8 of docs/internals/protocol/feeds.md).
// It has no goroutines, I/O, clock or random source: an Environment supplies them.
package feedlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// Config holds the parameters of a Log. Safety depends on none of them.
type Config struct {
	// SealDelay is how long a committed change waits for others to share its segment, unless they half fill one.
	SealDelay time.Duration
	// TrimInterval is the pause between two passes of F7. IdleTrimInterval replaces it once all feeds are deleted.
	TrimInterval, IdleTrimInterval time.Duration
	// PurgeDelay is the time for which consumers can still read the changes that a purge deletes (F8).
	// BackupPurgeDelay is that of a shard with the feed BackupFeedName.
	PurgeDelay, BackupPurgeDelay time.Duration
	// LowSpaceRetention bounds every retention while the store refuses writes.
	LowSpaceRetention time.Duration
	// TargetRecordBytes bounds a prepare record or a segment, unless it has only one write.
	TargetRecordBytes int
	// MaxScanLimit bounds the records of one Scan.
	MaxScanLimit int
	// PageQuota bounds the memory of the pages of all Logs of one process. It may be nil.
	PageQuota *memory.Quota
}

// NewConfig returns the default configuration.
func NewConfig() Config {
	return Config{
		SealDelay: 250 * time.Millisecond, TrimInterval: 5 * time.Second, IdleTrimInterval: 10 * time.Minute,
		PurgeDelay: 10 * time.Second, BackupPurgeDelay: BackupPurgeDelay, LowSpaceRetention: time.Minute,
		TargetRecordBytes: 128 << 10, MaxScanLimit: 64,
	}
}

// Environment is the agent of a Log. No callback runs after the agent has stopped, and those of writes run only
// after an ownership check that followed the write (O3).
type Environment interface {
	// GetStoredShard returns the newest shard record that is known to be durable.
	GetStoredShard() *record.Shard
	// ProposeState puts state into the next shard record, which isUrgent starts at once.
	ProposeState(state *record.FeedState, isUrgent bool)
	// TrackAttempt returns the Attempt of encoded, and later passes its outcome to Log.ResolveAttempt.
	TrackAttempt(encoded *record.AttemptRef) *Attempt
	ScheduleAfter(delay time.Duration, callback func())
	// GetServiceTime returns the time for which the agent has run. No wrong clock makes it longer (F7).
	GetServiceTime() time.Duration
	// ReplaceRecord writes a record that no other agent writes. isBulk selects the queue of large records, which
	// delays other writes by at most one batch. abandon may run after a refusal, if no copy of the write can apply. If it
	// reports true, the write has ended without done (O8).
	ReplaceRecord(storeKey string, expected kv.Version, block *record.ChangeBlock, isBulk bool, done func(kv.Version), abandon func() bool)
	// CreateRecord and DeleteRecord ignore a mismatch. sourceKeys is the hint kv.Operation.SourceKeys.
	CreateRecord(storeKey string, block *record.ChangeBlock, sourceKeys []string, isBulk bool, done func())
	DeleteRecord(storeKey string, expected kv.Version, done func())
	ScanPage(request kv.ScanRequest, done func(kv.ScanResult))
	// StopAgent ends the agent, which must not guess the content of a malformed record.
	StopAgent(err error)
}

// Log keeps the changes of one shard for one epoch. It does nothing while the shard record has no FeedState.
type Log struct {
	// stored is the state in the stored shard record. Only its feeds are logged.
	stored *record.FeedState
	// proposed is immutable, like every state that Environment has seen.
	proposed    *record.FeedState
	config      Config
	environment Environment
	clock       *hlc.Clock
	epoch       uint64
	// recordCount numbers the prepare records and segments of the epoch.
	recordCount uint64
	// isRecovered reports that unfinished includes the entries of earlier owners.
	isRecovered bool
	// unfinished holds every entry that is neither aborted nor in the segments, and some others, by ascending prepareTs.
	unfinished []*entry
	// stateWaiters run after the next shard record is stored.
	stateWaiters []func()

	prepareRecords
	sealer
	trimmer
	segmentBounds
	purger
	pageMemory
}

// New returns a Log that Start starts.
func New(config Config, environment Environment, clock *hlc.Clock) *Log {
	l := &Log{config: config, environment: environment, clock: clock}
	if config.PageQuota != nil {
		l.pageAccount = &memory.Account{Quota: config.PageQuota}
	}
	return l
}

// Start runs after the takeover.
func (l *Log) Start() {
	shard := l.environment.GetStoredShard()
	l.epoch, l.stored, l.proposed = shard.Epoch, shard.FeedState, shard.FeedState
	l.takeoverTs, l.latestCursors = shard.CeilingTs, map[uint64]hlc.Timestamp{}
	l.resumeServiceTime()
	l.resumePurgeDelay()
	l.isRecovered = l.stored == nil
	if !l.isRecovered {
		l.recoverEntries()
	}
}

// IsRecovered reports whether the entries of earlier owners are loaded.
func (l *Log) IsRecovered() bool { return l.isRecovered }

// HandleStoredShard runs after each write of the shard record.
func (l *Log) HandleStoredShard() {
	previous, waiters := l.stored, l.stateWaiters
	l.stored, l.stateWaiters = l.environment.GetStoredShard().FeedState, nil
	if l.stored.GetCatalog() != previous.GetCatalog() && l.isRecovered {
		maps.DeleteFunc(l.latestCursors, func(feedID uint64, _ hlc.Timestamp) bool { return l.FindFeed(feedID) == nil })
		l.scheduleTrim(0)
	}
	for _, waiter := range waiters {
		waiter()
	}
}

// GetProposedCatalog returns the newest catalog, or nil.
func (l *Log) GetProposedCatalog() *record.FeedCatalog { return l.proposed.GetCatalog() }

// ProposeCatalog stores catalog, unless the shard has that version or a later one (F1).
func (l *Log) ProposeCatalog(catalog *record.FeedCatalog) {
	//mutation:F1.lateCatalog replace catalog.Version <= l.GetProposedCatalog().GetVersion() => catalog.Version == l.GetProposedCatalog().GetVersion()
	if catalog.Version <= l.GetProposedCatalog().GetVersion() {
		return
	}
	next := &record.FeedState{Catalog: catalog, LoggedTs: l.proposed.GetLoggedTs()}
	for _, feed := range catalog.Feeds {
		_, log := findFeed(l.proposed, feed.Id)
		if log == nil {
			//mutation:F2.incomplete replace feed.StartTs != 0 => false
			log = &record.FeedLog{FeedId: feed.Id, IsIncomplete: feed.StartTs != 0}
		}
		next.Logs = append(next.Logs, log)
	}
	l.proposeState(next, true)
}

func (l *Log) proposeState(state *record.FeedState, isUrgent bool) {
	state.ServiceTimeMs, state.ServiceTimeEpoch = uint64(l.getServiceTime().Milliseconds()), l.serviceTimeEpoch
	l.addPurgeSample(state)
	l.proposed = state
	l.environment.ProposeState(state, isUrgent)
}

// proposeLog applies update to a copy of the FeedLog of feedID, if the feed still exists.
func (l *Log) proposeLog(feedID uint64, isUrgent bool, update func(*record.FeedLog)) {
	_, log := findFeed(l.proposed, feedID)
	if log == nil {
		return
	}
	next := &record.FeedState{Catalog: l.proposed.Catalog, Logs: slices.Clone(l.proposed.Logs), LoggedTs: l.proposed.LoggedTs}
	updated := &record.FeedLog{
		FeedId: feedID, TrimmedTs: log.TrimmedTs, StartOffset: log.StartOffset, EndOffset: log.EndOffset,
		IsIncomplete: log.IsIncomplete,
	}
	update(updated)
	next.Logs[slices.Index(next.Logs, log)] = updated
	l.proposeState(next, isUrgent)
}

func (l *Log) proposeLoggedTs() {
	l.proposeState(&record.FeedState{Catalog: l.proposed.Catalog, Logs: l.proposed.Logs, LoggedTs: l.getLoggedTs()}, false)
}

// findFeed returns two nil values if state does not have feedID.
func findFeed(state *record.FeedState, feedID uint64) (*record.Feed, *record.FeedLog) {
	for index, log := range state.GetLogs() {
		if log.FeedId == feedID {
			return state.Catalog.Feeds[index], log
		}
	}
	return nil, nil
}

// FindFeed returns the stored definition of feedID, or nil.
func (l *Log) FindFeed(feedID uint64) *record.Feed {
	feed, _ := findFeed(l.stored, feedID)
	return feed
}

// HasChangesAfter reports whether a consumer can still read feedID from timestamp on.
func (l *Log) HasChangesAfter(feedID uint64, timestamp hlc.Timestamp) bool {
	_, log := findFeed(l.stored, feedID)
	return log != nil && !log.IsIncomplete && log.TrimmedTs <= timestamp
}

func (l *Log) findOldestUnfinished() *entry {
	for len(l.unfinished) > 0 && l.unfinished[0].isFinished {
		l.unfinished[0], l.unfinished = nil, l.unfinished[1:]
	}
	if len(l.unfinished) == 0 {
		return nil
	}
	return l.unfinished[0]
}

// getLoggedTs implements F5: the segments have every transaction at or below the result.
func (l *Log) getLoggedTs() hlc.Timestamp {
	//mutation:F5.recovery false
	if !l.isRecovered {
		return l.stored.LoggedTs
	}
	//mutation:F5.ceiling drop 2 of 2
	loggedTs := min(l.clock.Read(), l.environment.GetStoredShard().CeilingTs)
	//mutation:F5.unfinished false
	if oldest := l.findOldestUnfinished(); oldest != nil {
		loggedTs = min(loggedTs, oldest.change.Timestamp-1)
	}
	return loggedTs
}

// VisitUnfinished calls visit for the entries at or below timestamp that still need their status record (F5), by
// ascending prepareTs, until visit returns false.
func (l *Log) VisitUnfinished(timestamp hlc.Timestamp, visit func(*record.AttemptRef, hlc.Timestamp) bool) {
	for _, e := range l.unfinished {
		if e.change.Timestamp > timestamp || !e.isFinished && !visit(e.change.Attempt, e.change.Timestamp) {
			return
		}
	}
}

// Statistics describes the feeds of one shard.
type Statistics struct {
	FeedCount int
	// RetainedBytes is the approximate size of all segments.
	RetainedBytes uint64
	// Lag is the age of the oldest entry that consumers cannot read yet.
	Lag time.Duration
}

// GetStatistics returns the current values.
func (l *Log) GetStatistics() Statistics {
	statistics := Statistics{FeedCount: len(l.stored.GetLogs())}
	for _, log := range l.proposed.GetLogs() {
		statistics.RetainedBytes += log.GetRetainedBytes()
	}
	if oldest := l.findOldestUnfinished(); oldest != nil {
		statistics.Lag = hlc.SubtractTimestamps(l.clock.Read(), oldest.change.Timestamp)
	}
	return statistics
}

// decodeBlock stops the agent and returns nil if stored is malformed.
func (l *Log) decodeBlock(stored kv.Entry) *record.ChangeBlock {
	block := &record.ChangeBlock{}
	if err := record.DecodeSharedBlock(stored.Value, block); !l.checkBlock(stored, len(block.Changes), err) {
		return nil
	}
	return block
}

// checkBlock takes the result of decoding stored. It stops the agent and returns false if that is malformed.
func (l *Log) checkBlock(stored kv.Entry, changeCount int, err error) bool {
	if err == nil && changeCount == 0 {
		err = errEmptyBlock
	}
	if err != nil {
		l.environment.StopAgent(fmt.Errorf("read store key %q: %w", stored.Key, err))
	}
	return err == nil
}

var errEmptyBlock = errors.New("the record has no changes")

func getLastTs(block *record.ChangeBlock) hlc.Timestamp {
	return block.Changes[len(block.Changes)-1].Timestamp
}

// scanRecords passes each page of [start, end) to visit, which calls its argument to continue, and then calls done.
func (l *Log) scanRecords(start, end string, visit func(entries []kv.Entry, next func()), done func()) {
	l.environment.ScanPage(kv.ScanRequest{Start: start, End: end, Limit: l.config.MaxScanLimit}, func(page kv.ScanResult) {
		next := done
		if page.HasMore {
			next = func() { l.scanRecords(getNextKey(page.Entries), end, visit, done) }
		}
		visit(page.Entries, next)
	})
}

func getNextKey(entries []kv.Entry) string { return entries[len(entries)-1].Key + "\x00" }

// deleteRecords calls done once each of entries is deleted or has changed.
func (l *Log) deleteRecords(entries []kv.Entry, done func()) {
	remainingCount := len(entries) + 1
	countDeletion := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for _, stored := range entries {
		l.environment.DeleteRecord(stored.Key, stored.Version, countDeletion)
	}
	countDeletion()
}
