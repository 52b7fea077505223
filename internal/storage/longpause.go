package storage

import (
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/storage/recovery"
)

// A restore that advances the clock looks like a pause as long as the snapshot is old. docs/recovery.md has the argument.

const (
	runTimeInterval = 500 * time.Millisecond
	// minLongPause is the outage from which the guarantees let a shard wait for its third replica.
	minLongPause = 6 * time.Second
)

var errLongPause = errors.New("this process has been paused, or has resumed from a snapshot of its memory")

// startPauseDetection updates lastRunTime until the first long pause. It has its own goroutine, so a stalled disk is no pause.
func (inc *incarnation) startPauseDetection() {
	inc.node.lastRunTime.Store(new(readClock()))
	inc.startWorker(func() error {
		for {
			select {
			case <-inc.lifetime.Done():
				return nil
			case <-time.After(runTimeInterval):
			}
			now := readClock()
			if inc.detectLongPause(now) != nil {
				return nil // The next frame ends the incarnation. A node without peers continues.
			}
			inc.node.lastRunTime.Store(&now)
		}
	})
}

// detectLongPause is safe for concurrent use.
func (inc *incarnation) detectLongPause(now time.Time) error {
	last := inc.node.lastRunTime.Load()
	if last == nil || now.Sub(*last) <= max(inc.config.DemotionTimeout, minLongPause)+runTimeInterval {
		return nil
	}
	return fmt.Errorf("%w: it has not run for %v", errLongPause, now.Sub(*last).Round(time.Second))
}

// applyRecordsBeforePause lets two paused voters of a demotion resume even if they have no file of sync records that vouches.
// The incarnation keeps the records, since it may be paused before its first log write.
func (inc *incarnation) applyRecordsBeforePause(records map[uint32]recovery.SyncRecord) {
	for shard, r := range inc.replicas {
		loaded, isLoaded := inc.syncRecords.records[shard]
		record, exists := records[shard]
		//mutation:origin.pause replace record.RevokeProof() => record
		if exists && (!isLoaded || loaded == record.RevokeProof()) && !r.log.last.IsBefore(record.Last) {
			r.recovery.VerifyDisk(r.describeLog(), record)
			inc.syncRecords.setRecord(shard, record)
		}
	}
}
