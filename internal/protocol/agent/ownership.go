package agent

import (
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// activeCeilingLookaheads is how long after its last request, in units of CeilingLookahead, an agent keeps
// raising the ceiling ahead of need.
const activeCeilingLookaheads = 10

// handoverLookaheadDivisor shortens CeilingLookahead and GuardWindow before a planned handover. The successor's clock starts at
// the ceiling (O1), and a jump aborts attempts on all shards. journal/handover.md has the measurements.
const handoverLookaheadDivisor = 16

// maxCeilingExtension bounds, in units of CeilingLookahead, what a slow store adds to the ceiling.
const maxCeilingExtension = 8

// The default timeouts of an attempt allow for writes of GuardWindow/writesPerAttempt. See getTimeoutExtension.
const writesPerAttempt = 4

// ownership is the agent's view of the shard record (O1 to O3).
type ownership struct {
	*executionContext

	// storedShard is the newest value known to be durable, or nil before the takeover. proposedShard
	// is the value to store next; none of its bounds is below that of any value written before.
	storedShard, proposedShard *record.Shard
	shardVersion               kv.Version
	// writingShard is the value of the CAS in flight, or nil.
	writingShard *record.Shard
	isShardDirty bool
	shardWaiters []*task // Woken when storedShard changes.
	// lastRequestAt excludes the renewals of watches, the polls of feeds, and status queries without a timestamp.
	lastRequestAt time.Duration
	takeoverAt    time.Duration
	// lossID is Config.GetLossID at the takeover.
	lossID uint64
	// handoverEndsAt is the time until which handoverLookaheadDivisor applies.
	handoverEndsAt time.Duration
	// shardWriteDurations holds those of the last two writes.
	shardWriteDurations [2]time.Duration
}

// ExpectHandover lets the clock approach the ceiling, because another agent is to take the shard. It returns the time after which
// that hardly moves the clocks.
func (a *Agent) ExpectHandover() (delay time.Duration) {
	a.updateTime()
	// During the takeover wait, the clock may still be 0 (O9).
	if ceilingTs, currentTs := a.proposedShard.GetCeilingTs(), max(a.clock.Read(), a.startTs); ceilingTs > currentTs {
		delay = hlc.SubtractTimestamps(ceilingTs, currentTs) - a.getHandoverExtension()
	}
	a.handoverEndsAt = a.now + max(delay, a.config.CeilingLookahead) + a.config.CeilingLookahead/2
	return max(delay-2*a.config.CeilingLookahead/handoverLookaheadDivisor, 0)
}

func (o *ownership) scaleLookahead(lookahead time.Duration) time.Duration {
	if o.now < o.handoverEndsAt {
		return lookahead / handoverLookaheadDivisor
	}
	return lookahead
}

// getGuardEndTs returns the maxCommitTs of a new guard. It lasts for expectedDuration if the ceiling already covers that.
// bulkLatency extends it like a slow store (C14). Before a handover, it stays within the ceiling if that leaves a short window.
func (o *ownership) getGuardEndTs(attemptNumber uint32, expectedDuration, writerExtension time.Duration) hlc.Timestamp {
	// A window beyond the orphan timeout would only raise the ceiling.
	window := min(scaleTimeout(o.config.GuardWindow, attemptNumber),
		max(scaleLaterTimeout(o.config.OrphanTimeout, attemptNumber), o.config.GuardWindow))
	//mutation:C14.guard drop 2 of 2
	extension := max(o.getTimeoutExtension(), min(writerExtension, maxCeilingExtension*o.config.CeilingLookahead))
	endTs := max(o.clock.Read()+hlc.ConvertDuration(window+extension),
		min(o.clock.Read()+hlc.ConvertDuration(expectedDuration), o.storedShard.CeilingTs))
	if o.now >= o.handoverEndsAt {
		return endTs
	}
	return min(endTs, max(o.proposedShard.CeilingTs, o.clock.Read()+hlc.ConvertDuration(o.scaleLookahead(o.config.GuardWindow))))
}

// readShardForTakeover implements O1.
func (a *Agent) readShardForTakeover() {
	a.executeOperation(kv.Operation{Kind: kv.Get, Key: record.ShardKey}, func(result kv.Result) {
		shard := &record.Shard{}
		if result.Version != 0 && !a.decodeRecord(record.ShardKey, result.Value, shard) {
			return
		}
		if shard.Owner == a.config.Owner { // An earlier CAS applied.
			a.startServing(shard, result.Version)
			return
		}
		recordPastOwner(shard)
		a.loadLossID(shard)
		a.startTs = max(a.startTs, shard.CeilingTs+1)
		//mutation:G10.oldShard true
		shard.HasIntents = shard.HasIntents || shard.Epoch == 0 // G10
		//mutation:O1.epoch replace shard.Epoch+1 => max(shard.Epoch, 1)
		//mutation:G5.inherit before shard.ResolvedState = &record.ResolvedState{ResolvedTs: shard.ResolvedState.GetResolvedTs()}
		shard.Epoch, shard.Owner = shard.Epoch+1, a.config.Owner
		shard.CeilingTs = max(a.clock.Read(), a.startTs) + hlc.ConvertDuration(a.config.CeilingLookahead)
		takeover := kv.Operation{Kind: kv.CompareAndSwap, Key: record.ShardKey, ExpectedVersion: result.Version, Value: record.Encode(shard)}
		a.executeOperation(takeover, func(result kv.Result) {
			if result.Mismatch {
				a.scheduleAfter(a.config.RetryInterval, a.readShardForTakeover)
			} else {
				a.startServing(shard, result.Version)
			}
		})
	})
}

func (a *Agent) startServing(shard *record.Shard, version kv.Version) {
	a.countPath(pathTakeover)
	a.storedShard, a.proposedShard, a.shardVersion = shard, copyShard(shard), version
	a.lastRequestAt = a.now
	a.startTakeoverWait()
}

// copyShard returns a copy that shares the messages in shard, which are immutable.
func copyShard(shard *record.Shard) *record.Shard {
	//mutation:G8.resume replace shard.DataScan => nil
	return &record.Shard{
		Epoch: shard.Epoch, Owner: shard.Owner, CeilingTs: shard.CeilingTs, IdHorizonMs: shard.IdHorizonMs, ResolvedState: shard.ResolvedState,
		SnapshotPins: shard.SnapshotPins, RestoreTimeMs: shard.RestoreTimeMs, IsRestoring: shard.IsRestoring, ImportHorizonMs: shard.ImportHorizonMs,
		HasIntents: shard.HasIntents, DataScan: shard.DataScan, ChunkScan: shard.ChunkScan, StatusScan: shard.StatusScan, HorizonJumpMs: shard.HorizonJumpMs,
		FeedState: shard.FeedState, PastOwners: shard.PastOwners, LossHorizonMs: shard.LossHorizonMs, LossTs: shard.LossTs,
		OpenedLossId: shard.OpenedLossId, FutureIdBoundMs: shard.FutureIdBoundMs, IdRetentionMs: shard.IdRetentionMs, HasWriteAfterLoss: shard.HasWriteAfterLoss,
	}
}

func (o *ownership) getEpoch() uint64 { return o.storedShard.GetEpoch() }

// verifyOwnership evaluates an ownership check (O3). It stops the agent if the check fails.
func (o *ownership) verifyOwnership(result kv.Result) bool {
	if result.Version == o.shardVersion {
		return true
	}
	shard := &record.Shard{}
	if o.decodeRecord(record.ShardKey, result.Value, shard) && o.verifyEpoch(shard.Epoch) && shard.Epoch < o.getEpoch() {
		o.stopAfterLostWrite(record.ShardKey)
	}
	return o.err == nil
}

func (o *ownership) stopAfterLostWrite(storeKey string) {
	o.stopWithError(fmt.Errorf("the store has lost an acknowledged write of store key %q of shard %d", storeKey, o.config.Shard))
}

// verifyEpoch stops the agent if a record was written in a higher epoch (O5).
func (o *ownership) verifyEpoch(epoch uint64) bool {
	//mutation:O5.stepDown replace o.getEpoch() => o.getEpoch()+1
	if epoch > o.getEpoch() {
		o.countPath(pathDeposed)
		o.stopWithError(ErrDeposed)
	}
	return o.err == nil
}

// waitForCeiling reports whether the stored ceilingTs covers a guarantee about timestamp (O2). If not,
// t is woken when it may.
func (o *ownership) waitForCeiling(t *task, timestamp hlc.Timestamp) bool {
	//mutation:O2.stored replace storedShard => proposedShard
	if timestamp <= o.storedShard.CeilingTs {
		return true
	}
	o.countPath(pathCeilingWait)
	o.proposeCeiling(timestamp)
	o.shardWaiters = append(o.shardWaiters, t)
	return false
}

// proposeCeiling raises the proposed ceilingTs if it is below timestamp.
func (o *ownership) proposeCeiling(timestamp hlc.Timestamp) {
	if timestamp > o.proposedShard.CeilingTs {
		o.proposedShard.CeilingTs = max(timestamp, o.clock.Read()+hlc.ConvertDuration(o.scaleLookahead(o.config.CeilingLookahead)+o.getCeilingExtension()))
		o.isShardDirty = true
	}
}

// getShardWriteDuration takes the shorter of two writes, because one long write is an outage.
func (o *ownership) getShardWriteDuration() time.Duration {
	return min(o.shardWriteDurations[0], o.shardWriteDurations[1])
}

// getTimeoutExtension returns what a slow store adds to each timeout within which writes must complete.
func (o *ownership) getTimeoutExtension() time.Duration {
	return min(max(writesPerAttempt*o.getShardWriteDuration()-o.config.GuardWindow, 0), maxCeilingExtension*o.config.CeilingLookahead)
}

// getCeilingExtension covers the extension of the guards. It is more if the store is so slow that the clock would pass a ceiling
// before the next is stored. A proposal waits for the write in flight, is written, and must last until the next is stored.
func (o *ownership) getCeilingExtension() time.Duration {
	//mutation:O2.slowHandover false
	if o.now < o.handoverEndsAt {
		return o.getHandoverExtension()
	}
	writeDuration := o.getShardWriteDuration()
	if writeDuration < o.config.CeilingLookahead/3 {
		return o.getTimeoutExtension()
	}
	return o.getTimeoutExtension() + min(3*writeDuration, maxCeilingExtension*o.config.CeilingLookahead)
}

// getHandoverExtension replaces getCeilingExtension before a handover, whose own writes take about that long.
func (o *ownership) getHandoverExtension() time.Duration {
	return min(o.getTimeoutExtension(), 2*o.getShardWriteDuration())
}

// maintainCeiling keeps the ceiling of a busy shard above the guards that it will grant. It returns
// the time at which it must run again.
func (a *Agent) maintainCeiling() time.Duration {
	if a.now-a.lastRequestAt > activeCeilingLookaheads*a.config.CeilingLookahead {
		return never
	}
	margin := max(a.config.CeilingLookahead-a.config.GuardWindow, 0) / 2
	a.proposeCeiling(a.clock.Read() + hlc.ConvertDuration(a.scaleLookahead(a.config.CeilingLookahead-margin)+a.getCeilingExtension()))
	return a.now + max(margin/2, a.config.RetryInterval)
}

// writeShard stores proposedShard. One CAS is in flight at a time.
func (a *Agent) writeShard() {
	if !a.isShardDirty || a.writingShard != nil {
		return
	}
	a.endTakeoverWait() // The result reaches the feeds and the collector.
	shard, startedAt := copyShard(a.proposedShard), a.now
	a.isShardDirty, a.writingShard = false, shard
	a.writeOwnRecord(record.ShardKey, a.shardVersion, shard, func(version kv.Version) {
		a.shardWriteDurations = [2]time.Duration{a.now - startedAt, a.shardWriteDurations[0]}
		a.shardStoredAt = a.now
		previousPins := a.storedShard.SnapshotPins
		a.storedShard, a.shardVersion, a.writingShard = shard, version, nil
		a.collector.preImages.collectReleasedPins(previousPins)
		a.feeds.HandleStoredShard()
		a.wakeTasks(&a.shardWaiters)
	})
}

// GetResolvedState returns the stored resolvedTs and unresolved versions of the shard (G5), or nil. The caller
// must not modify the result.
func (o *ownership) GetResolvedState() *record.ResolvedState {
	//mutation:G5.stored replace storedShard => proposedShard
	return o.storedShard.GetResolvedState()
}
