package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// This file holds the optional refresh, which determines the item's version in a read of named fields (R1).

// slowShardWaitDivisor is the ratio of RetryInterval to the timeout of that refresh, if the status shard's round trip exceeds RetryInterval.
// The timeout then only has to cover the Resolve of an acknowledged write.
const slowShardWaitDivisor = 4

// optionalWait is the state of the optional refreshes of one request.
type optionalWait struct {
	// optionalDeadline is 0 until the first wait.
	optionalDeadline time.Duration
	// skippedVersions may have committed, although the reply omits them.
	skippedVersions []*version
}

// awaitOtherNames refreshes every undecided version of k.
func (r *readRequest) awaitOtherNames(k *keyState, isReadAt bool) {
	var shared **refresh
	if !isReadAt {
		shared = &k.versionRefresh
	} else if r.snapshotTs == 0 { // The Reads that have shared a refresh raise their timestamps to the same value (R3).
		//mutation:R3.sharedRaise skip
		shared = &k.raisedRefresh
	}
	if r.body.Reserver != nil { // A commit with a condition on the version follows.
		r.optionalDeadline = never
	}
	requiredCount := len(r.refreshes)
	r.awaitVersions(k, &wholeFootprint, nil, shared)
	for _, added := range r.refreshes[requiredCount:] {
		added.isOptional = true
	}
}

// skipOptionalRefresh reports whether the request proceeds although f is incomplete: a status query is late, or optionalDeadline has passed.
// It leaves f incomplete for the other requests that share it.
func (r *keyRequest) skipOptionalRefresh(f *refresh) bool {
	a, v := r.agent, f.findAwaited()
	if v == nil {
		return false
	}
	if r.optionalDeadline == 0 {
		timeout := a.config.RetryInterval
		if v.attempt != nil && v.attempt.queryQueue != nil && v.attempt.queryQueue.lastRoundTrip > timeout {
			timeout /= slowShardWaitDivisor
		}
		r.optionalDeadline = a.now + timeout
	}
	if v.attempt.hasLateQuery() || a.now >= r.optionalDeadline {
		//mutation:R1.unknownVersion skip
		r.skippedVersions = append(r.skippedVersions, f.awaited...)
		r.newestAwaitedTs = max(r.newestAwaitedTs, f.newestCommitTs)
		return true
	}
	if r.optionalDeadline != never {
		a.wakeTaskAt(&r.task, r.optionalDeadline)
	}
	return false
}

// isVersionUnknown reports whether a skipped write of k may commit above itemVersion.
func (w *optionalWait) isVersionUnknown(k *keyState, itemVersion hlc.Timestamp) bool {
	return slices.ContainsFunc(w.skippedVersions, func(v *version) bool {
		isIncluded := v.CommitTs != 0 && v.CommitTs <= itemVersion
		return v.key == k && !isIncluded && !v.commitsBelow(itemVersion)
	})
}
