package agent

import (
	"jubilee.example/jubilee/internal/hlc"
	"jubilee.example/jubilee/internal/item"
	"jubilee.example/jubilee/internal/message"
)

// keyRequest is the part common to Read and Prepare: pinned keys, and the refresh of their
// undecided versions (C2, R1).
type keyRequest struct {
	request
	pins      []keyPin
	inlinePin [1]keyPin
	// refreshTs is the reading of the clock after which each of the awaited versions must be found
	// decided or undecided.
	refreshTs hlc.Timestamp
	awaited   []*version
	// newestAwaitedTs is the largest commit timestamp among the awaited versions that may have
	// committed before the request arrived.
	newestAwaitedTs hlc.Timestamp
}

type keyPin struct {
	key        *keyState
	generation uint32
}

// waitForLoads reports whether all pinned keys are loaded, and notes their generations.
func (r *keyRequest) waitForLoads() bool {
	for index := range r.pins {
		pin := &r.pins[index]
		if !pin.key.isLoaded {
			r.waitForKey(pin.key, nil)
			return false
		}
		pin.generation = pin.key.generation
	}
	r.awaited, r.newestAwaitedTs = nil, 0
	return true
}

// wasReloaded reports whether a key has been reloaded since waitForLoads returned true.
func (r *keyRequest) wasReloaded() bool {
	for _, pin := range r.pins {
		if pin.key.generation != pin.generation {
			return true
		}
	}
	return false
}

// waitForKey suspends the request until k changes. blocker is the attempt that it waits for, or nil.
func (r *keyRequest) waitForKey(k *keyState, blocker *attemptState) {
	r.blockingKey, r.blockingShard = k.key, r.agent.config.Shard
	if blocker != nil {
		r.blockingShard = blocker.statusShard
	}
	k.watchKey(&r.task)
}

// awaitVersions starts the refresh of each version of k that overlaps footprint, may commit at or
// below refreshTs, and is not skipped.
func (r *keyRequest) awaitVersions(k *keyState, footprint *item.Footprint, isSkipped func(*version) bool) {
	for _, v := range k.undecided {
		if v.getLowerBound() > r.refreshTs || !v.Footprint.Overlaps(footprint) {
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
		r.awaited = append(r.awaited, v)
	}
}

// waitForRefresh reports whether all awaited versions are refreshed. It fails the request if the
// status shard of one is unreachable.
func (r *keyRequest) waitForRefresh() bool {
	for ; len(r.awaited) > 0; r.awaited = r.awaited[1:] {
		v := r.awaited[0]
		if v.state < versionCommitted && v.getLowerBound() <= r.refreshTs {
			if r.waitForKey(v.key, v.attempt); r.agent.isStatusUnreachable(v.attempt) {
				r.agent.countPath(pathStatusUnreachable)
				r.fail(r.describeWait(message.Failure_BLOCKED))
			}
			return false
		}
		if v.undecidedAtTs < r.refreshTs { // R3
			r.newestAwaitedTs = max(r.newestAwaitedTs, v.CommitTs)
		}
	}
	return true
}

func (r *keyRequest) unpinKeys() {
	for _, pin := range r.pins {
		pin.key.pinCount--
	}
}
