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
	// skippedRefreshes await versions that may have committed, although the reply omits them.
	skippedRefreshes []*refresh
}

// awaitOtherNames refreshes every undecided version of k.
func (r *readRequest) awaitOtherNames(k *keyState, isReadAt bool) {
	if r.body.Reserver != nil { // A commit with a condition on the version follows.
		r.optionalDeadline = never
	}
	shared := &k.versionRefresh
	//mutation:R3.sharedRaise false
	if isReadAt {
		shared = &k.readAtRefresh
	}
	// A refresh at a later timestamp also awaits versions that do not matter, so only a key with many versions shares it.
	//mutation:R4.sharedLaterRefresh false
	//mutation:R4.sharedEarlierRefresh true 4 of 4
	if f := *shared; isReadAt && f != nil && k.undecidedIndex != nil && f.timestamp >= r.refreshTs {
		r.refreshes = append(r.refreshes, f)
		return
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
		if f.skipped == nil {
			f.skipped = slices.Clone(f.awaited)
		}
		//mutation:R1.unknownVersion skip
		r.skippedRefreshes = append(r.skippedRefreshes, f)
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
	mayCommitAbove := func(v *version) bool {
		isIncluded := v.CommitTs != 0 && v.CommitTs <= itemVersion
		return !isIncluded && !v.commitsBelow(itemVersion)
	}
	return slices.ContainsFunc(w.skippedRefreshes, func(f *refresh) bool { return f.key == k && slices.ContainsFunc(f.skipped, mayCommitAbove) })
}
