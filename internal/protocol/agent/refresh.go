package agent

import (
	"cmp"
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
)

const maxWholeRefreshes = 4 * passesPerCommitLatency

// refresh is the wait until some versions of one key are found decided, or undecided at timestamp
// (C2, R1). A hot key has as many waiting requests as undecided versions, so the requests share
// refreshes, and are not woken for each version.
type refresh struct {
	key       *keyState
	timestamp hlc.Timestamp
	awaited   []*version
	// coversKey reports that no undecided version of the key was left out of awaited, unless it commits above timestamp.
	coversKey bool
	// skippedSequencer is that of the requests.
	skippedSequencer uint64
	// isForOrdering reports that the requests need no outcome, only a clock at or above each commitTs (C2).
	isForOrdering bool
	// isOptional reports that the requests need the outcomes only for the item's version, and may proceed without them (R1).
	isOptional bool
	// skipped is a copy of awaited from when the first request proceeded without it.
	skipped []*version
	// newestCommitTs is the largest commit timestamp among the versions that were awaited, and that may
	// have committed before the requests arrived.
	newestCommitTs hlc.Timestamp
	// The refresh is in key.awaitedRefreshes while it has waiters.
	waiters       []*task
	inlineAwaited [1]*version
	inlineWaiter  [1]*task
}

// awaitVersions starts the refresh of each version of k that overlaps footprint, may commit at or
// below refreshTs, and is not skipped. shared, unless it is nil, holds the latest refresh of the
// requests that select the same versions.
func (r *keyRequest) awaitVersions(k *keyState, footprint *item.Footprint, isSkipped func(*version) bool, shared **refresh) {
	//mutation:R1.sharedRefresh true 3 of 4
	//mutation:N7.sharedRefresh true 4 of 4
	if shared != nil && *shared != nil && (*shared).timestamp == r.refreshTs && (*shared).skippedSequencer == r.skippedSequencer {
		r.refreshes = append(r.refreshes, *shared)
		return
	}
	var started *refresh
	for v := range k.iterateOverlapping(footprint) {
		if v.getLowerBound() > r.refreshTs {
			continue
		}
		if v.state == versionUndecided {
			if isSkipped != nil && isSkipped(v) {
				continue
			}
			if r.agent.requestRefresh(v.attempt, r.refreshTs); v.attempt.undecidedAtTs >= r.refreshTs {
				continue
			}
		}
		if started == nil {
			started = r.addRefresh(k)
		}
		started.awaited = append(started.awaited, v)
	}
	if shared != nil && len(k.undecided) > 1 {
		if started == nil {
			started = r.addRefresh(k)
		}
		//mutation:R4.coversKey replace isSkipped == nil => true
		*shared, started.coversKey = started, isSkipped == nil
	}
}

// awaitWholeKey refreshes all versions of k. It joins the earliest such refresh at or above refreshTs, if there is one (R4).
func (r *keyRequest) awaitWholeKey(k *keyState) {
	//mutation:R4.earlierWholeRefresh replace r.refreshTs => 0
	index, _ := slices.BinarySearchFunc(k.wholeRefreshes, r.refreshTs, func(f *refresh, ts hlc.Timestamp) int { return cmp.Compare(f.timestamp, ts) })
	if index < len(k.wholeRefreshes) {
		r.refreshes = append(r.refreshes, k.wholeRefreshes[index])
		return
	}
	var started *refresh
	if r.awaitVersions(k, &wholeFootprint, nil, &started); started != nil {
		excessCount := max(len(k.wholeRefreshes)+1-maxWholeRefreshes, 0) // None completes while a status shard is unreachable.
		k.wholeRefreshes = append(slices.Delete(k.wholeRefreshes, 0, excessCount), started)
	}
}

// recordWholeRefresh takes the timestamp of a completed refresh of all versions.
func (k *keyState) recordWholeRefresh(timestamp hlc.Timestamp) {
	k.refreshedTs = max(k.refreshedTs, timestamp)
	for len(k.wholeRefreshes) > 0 && k.wholeRefreshes[0].timestamp < k.refreshedTs {
		k.wholeRefreshes[0], k.wholeRefreshes = nil, k.wholeRefreshes[1:]
	}
}

func (r *keyRequest) addRefresh(k *keyState) *refresh {
	added := &refresh{key: k, timestamp: r.refreshTs, skippedSequencer: r.skippedSequencer}
	added.awaited, added.waiters = added.inlineAwaited[:0], added.inlineWaiter[:0]
	r.refreshes = append(r.refreshes, added)
	return added
}

// findAwaited returns the first version that is not yet refreshed, or nil.
func (f *refresh) findAwaited() *version {
	for ; len(f.awaited) > 0; f.awaited[0], f.awaited = nil, f.awaited[1:] {
		v := f.awaited[0]
		if v.state < versionCommitted && v.getLowerBound() <= f.timestamp {
			return v
		}
		//mutation:R3.undecidedAfterArrival replace v.undecidedAtTs < f.timestamp => v.undecidedAtTs == 0
		if v.undecidedAtTs < f.timestamp { // R3
			f.newestCommitTs = max(f.newestCommitTs, v.CommitTs)
		}
	}
	return nil
}

// waitForRefresh reports whether all awaited versions are refreshed. It fails the request if the
// status shard of one is unreachable.
func (r *keyRequest) waitForRefresh() bool {
	for ; len(r.refreshes) > 0; r.refreshes = r.refreshes[1:] {
		f := r.refreshes[0]
		if f.isForOrdering && !r.waitForUnreachableVersions(f) {
			return false
		}
		if f.isOptional && r.skipOptionalRefresh(f) {
			//mutation:R1.lateVersionCoversKey before f.key.refreshedTs = max(f.key.refreshedTs, f.timestamp)
			continue
		}
		if v := f.findAwaited(); v != nil {
			r.setBlocker(f.key, v.attempt)
			r.hasWaited = r.hasWaited || r.blockingShard != r.agent.config.Shard
			if r.agent.isStatusUnreachable(v.attempt) {
				r.agent.countPath(pathStatusUnreachable)
				r.finishWithFailure(r.describeWait(message.Failure_BLOCKED))
			} else if f.waiters = append(f.waiters, &r.task); len(f.waiters) == 1 {
				f.key.awaitedRefreshes = append(f.key.awaitedRefreshes, f)
			}
			return false
		}
		r.newestAwaitedTs = max(r.newestAwaitedTs, f.newestCommitTs)
		if f.coversKey {
			f.key.recordWholeRefresh(f.timestamp)
		}
	}
	return true
}

// waitForUnreachableVersions skips the next versions of f whose status shards are unreachable, once the clock has reached their
// maxCommitTs (C2). Moving the clock there aborts attempts on all shards, so a large cluster does that only for a distant one,
// and only if the silence far exceeds the usual round trips.
// In a small cluster such versions are frequent, and a write that waited for one would often miss its own maxCommitTs.
func (r *keyRequest) waitForUnreachableVersions(f *refresh) bool {
	const maxRequestTimeouts, minWaitingShardCount = 2, statusOffloadShardCount
	a := r.agent
	for v := f.findAwaited(); v != nil && v.stored.MaxCommitTs != 0 && a.isStatusUnreachable(v.attempt); v = f.findAwaited() {
		delay := a.clock.GetTimeUntil(v.stored.MaxCommitTs)
		maxWait := maxRequestTimeouts * a.config.RequestTimeout
		//mutation:C2.slowShard false
		mayBeSlow := a.getTimeWithoutReply(v.attempt) < min(2*a.getSlowRoundTrip(), maxWait)
		//mutation:C2.clockJump false 1 of 4
		//mutation:C2.smallCluster true 4 of 4
		if delay > 0 && (delay <= maxWait || mayBeSlow) && a.config.ShardCount >= minWaitingShardCount {
			r.setBlocker(f.key, v.attempt)
			r.hasWaited = true
			a.wakeTaskAt(&r.task, a.now+min(delay, a.config.RetryInterval)) // Its writer may retract v.
			return false
		}
		if delay > 0 {
			a.countPath(pathUnreachableJump)
		}
		//mutation:C2.unreachable skip
		a.clock.Observe(v.stored.MaxCommitTs)
		f.awaited = f.awaited[1:]
	}
	return true
}

// advanceRefreshes wakes the requests whose refresh of k is complete, and those that wait for a late
// answer, so that they name its shard or fail.
func (a *Agent) advanceRefreshes(k *keyState) {
	k.awaitedRefreshes = slices.DeleteFunc(k.awaitedRefreshes, func(f *refresh) bool {
		if v := f.findAwaited(); v != nil && !v.attempt.hasLateQuery() {
			return false
		}
		a.wakeTasks(&f.waiters)
		return true
	})
}
