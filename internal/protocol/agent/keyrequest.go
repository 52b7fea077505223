package agent

import "jubilee.example/jubilee/internal/protocol/hlc"

// keyRequest is the part common to Read and Prepare: pinned keys, and the refresh of their
// undecided versions (C2, R1).
type keyRequest struct {
	request
	pins      []keyPin
	inlinePin [1]keyPin
	// refreshTs is the reading of the clock after which each of the awaited versions must be found
	// decided or undecided.
	refreshTs hlc.Timestamp
	refreshes []*refresh
	// skippedSequencer, unless it is 0, is the requiredSequencer of the attempts that a Prepare need not refresh (N7).
	skippedSequencer uint64
	optionalWait
	// The Prepares with a sequence up to lastOvertakerSequence may overtake the request's locks (Q1). That is 0 until the first does.
	lastOvertakerSequence uint64
	// newestAwaitedTs is the largest newestCommitTs of the completed refreshes.
	newestAwaitedTs hlc.Timestamp
	// unverifiedStatusCount is that field of the agent before the request's ownership check began.
	unverifiedStatusCount uint64
	// needsReserve reports that the request is in the queue of the loadReserve, and hasReserve that it is the first.
	needsReserve, hasReserve bool
	// isWide reports that the complete items of the request exceed the LoadBudget (L4).
	isWide bool
}

type keyPin struct {
	key        *keyState
	generation uint32
	// isDifferenceUnknown reports that a read with a knownTs needs its whole selection (L4).
	isDifferenceUnknown bool
}

// waitForLoads reports whether all pinned keys are loaded with the entries that the request uses, and notes their generations.
func (r *keyRequest) waitForLoads() bool {
	for index := range r.pins {
		pin := &r.pins[index]
		if !r.hasEntries(index) {
			r.waitForKey(pin.key, nil)
			r.startLoads(index)
			return false
		}
		pin.generation = pin.key.generation
	}
	if r.isWide || r.agent.config.AlwaysOmitsEntries {
		r.omitUnusedContent()
	}
	r.releaseReserve()
	r.refreshes, r.newestAwaitedTs = nil, 0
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

// hasUnverifiedStatus reports whether the agent has used an unverified status since the check began (O6).
func (r *keyRequest) hasUnverifiedStatus() bool {
	return r.unverifiedStatusCount != r.agent.unverifiedStatusCount
}

// waitForKey suspends the request until k changes. blocker is the attempt that it waits for, or nil.
func (r *keyRequest) waitForKey(k *keyState, blocker *attemptState) {
	r.setBlocker(k, blocker)
	k.addWaiter(&r.task)
}

func (r *keyRequest) setBlocker(k *keyState, blocker *attemptState) {
	r.blockingKey, r.blockingShard, r.isLockWait = k.key, r.agent.config.Shard, false
	if blocker != nil {
		r.blockingShard = blocker.statusShard
	}
}

func (r *keyRequest) unpinKeys() {
	r.releaseReserve()
	for _, pin := range r.pins {
		pin.key.pinCount--
		if !pin.key.isLoadStarted {
			r.agent.abandonLoad(pin.key)
		}
	}
}
