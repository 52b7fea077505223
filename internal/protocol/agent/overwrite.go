package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// isOverwrittenBy reports whether v no longer overlaps write once that has committed at or above timestamp (G9).
func (v *version) isOverwrittenBy(write *item.Write, timestamp hlc.Timestamp) bool {
	return v.isUndecidedBelow(timestamp) && write.ReplacesOverlap(&v.Write) &&
		(write.Footprint.IsWhole() || write.SetsEntry() || v.key.isCertainToExist(hlc.Infinity))
}

// isUndecidedBelow reports whether v is undecided, and can commit only below timestamp.
func (v *version) isUndecidedBelow(timestamp hlc.Timestamp) bool {
	//mutation:G9.bound true 2 of 2
	return v.state == versionUndecided && v.commitsBelow(timestamp)
}

// blocksFolding reports whether v can be ordered before committed, and overlaps it (G4).
func (v *version) blocksFolding(committed *version) bool {
	return v.Footprint.Overlaps(&committed.Footprint) && v.getLowerBound() <= committed.CommitTs
}

// dropOverwrittenOperations implements G9, and reports whether it dropped an operation.
func (a *Agent) dropOverwrittenOperations(k *keyState) (hasDropped bool) {
	newestTs := k.committed[len(k.committed)-1].CommitTs
	// A drop restarts the reads in progress. On a key with many versions that would recur before any of them ends.
	//mutation:G9.slowStatus replace a.hasManyVersions(k) => false
	requiresUnreachable := a.hasManyVersions(k)
	isDroppable := func(v *version) bool { return !requiresUnreachable || a.isStatusUnreachable(v.attempt) }
	if requiresUnreachable && a.lateQueryCount == 0 ||
		!slices.ContainsFunc(k.undecided, func(v *version) bool { return v.isUndecidedBelow(newestTs) && isDroppable(v) }) {
		return false
	}
	//mutation:G9.existence true
	isCertainToExist := k.isCertainToExist(hlc.Infinity)
	for _, committed := range omitReplacedVersions(k.committed) {
		if !isCertainToExist && !committed.Footprint.IsWhole() { // A replaced operation may still create the item.
			continue
		}
		for _, v := range slices.Collect(k.iterateOverlapping(&committed.Footprint)) {
			if v.isUndecidedBelow(committed.CommitTs) && isDroppable(v) && slices.ContainsFunc(v.Operations, committed.ReplacesOperation) {
				a.countPath(pathVersionOverwritten)
				v.retainOperations(slices.DeleteFunc(slices.Clone(v.Operations), committed.ReplacesOperation))
				hasDropped = true
			}
		}
	}
	if hasDropped {
		//mutation:G9.history skip
		a.discardHistory(k, newestTs)
	}
	return hasDropped
}

// retainOperations reduces the undecided v to operations, and drops it if there are none.
func (v *version) retainOperations(operations []*record.Operation) {
	k := v.key
	//mutation:G9.remainder replace len(operations) == 0 => len(operations) >= 0
	if len(operations) == 0 {
		v.attempt.versions = removeElement(v.attempt.versions, v)
		k.removeUndecided(v, versionDropped)
		return
	}
	k.countVersion(v, -1)
	write := item.NewWrite(operations)
	write.OriginTs = v.OriginTs
	k.reduceUndecided(v, write)
	v.stored.Operations = operations
	v.sizeBytes = min(v.sizeBytes, v.stored.SizeVT())
	k.countVersion(v, 1)
	k.markWaiters(&wholeFootprint, &wholeFootprint)
}

// discardHistory forgets the states of k below commitTs, which a dropped or merged operation has made inexact. The CAS
// that stores the changed versions also stores that bound, as baseTs.
func (a *Agent) discardHistory(k *keyState, commitTs hlc.Timestamp) {
	k.base.DiscardHistory(commitTs)
	a.deferWrite(k)
}

// compactVersions keeps the committed versions behind a blocked one from filling k (G4).
func (a *Agent) compactVersions(k *keyState) {
	if a.lateQueryCount == 0 || a.now < k.nextCompactionAt || len(k.committed) == 0 || !a.isHalfFull(k) {
		return
	}
	k.nextCompactionAt = a.now + a.config.RetryInterval
	k.splitBlockedVersions()
	// A merge restarts the reads in progress, and some query of a busy key is nearly always late.
	isUnreachable := func(v *version) bool { return a.isStatusUnreachable(v.attempt) }
	//mutation:G4.slowMerge false
	if a.hasManyVersions(k) && !slices.ContainsFunc(k.undecided, isUnreachable) {
		return
	}
	for index, v := range slices.Backward(k.committed) {
		if v.Footprint.IsWhole() && k.hasFoldBlocker(v) {
			a.mergeVersions(k, index)
			return
		}
	}
}

// mergeVersions merges into the put or delete committed[wholeIndex] all earlier committed versions, and the later ones that
// nothing else keeps from folding.
func (a *Agent) mergeVersions(k *keyState, wholeIndex int) {
	whole, merged := k.committed[wholeIndex], slices.Clone(k.committed[:wholeIndex+1])
	var remaining []*version
	for _, v := range k.committed[wholeIndex+1:] {
		//mutation:G4.mergeBlocked false 1 of 2
		if k.hasFoldBlocker(v) || slices.ContainsFunc(remaining, func(other *version) bool { return other.blocksFolding(v) }) {
			remaining = append(remaining, v)
		} else {
			merged = append(merged, v)
		}
	}
	//mutation:G4.merge replace len(merged) == 1 => len(merged) >= 1
	if len(merged) == 1 {
		return
	}
	for _, v := range merged {
		k.countVersion(v, -1)
	}
	k.committed = append(resetSlice(k.committed), remaining...)
	k.insertCommitted(whole.copyOperations(item.MergeWrites(appendWrites(nil, merged[wholeIndex:]))), whole.CommitTs)
	//mutation:G4.mergeHistory skip
	a.discardHistory(k, merged[len(merged)-1].CommitTs)
}

// splitBlockedVersions separates, in each committed version, the operations on the names that nothing keeps from folding (G4). A
// blocked name would otherwise hold back all later writes of the others, until they fill the key.
func (k *keyState) splitBlockedVersions() {
	// An entry is the least timestamp at which an undecided version may write that name. A put or delete still blocks both parts.
	lowerBounds := map[string]hlc.Timestamp{}
	for _, v := range k.undecided {
		for _, name := range v.Footprint.ListNames() {
			if previous, isSet := lowerBounds[name]; !isSet || v.getLowerBound() < previous {
				lowerBounds[name] = v.getLowerBound()
			}
		}
	}
	for _, v := range slices.Clone(k.committed) {
		var blocked, free []*record.Operation
		for _, operation := range v.Operations {
			if lowerBound, isSet := lowerBounds[operation.Name]; isSet && lowerBound <= v.CommitTs {
				blocked = append(blocked, operation)
			} else {
				free = append(free, operation)
			}
		}
		if len(blocked) > 0 && len(free) > 0 && !v.Footprint.IsWhole() {
			k.committed = removeElement(k.committed, v)
			k.countVersion(v, -1)
			k.insertCommitted(v.copyOperations(blocked), v.CommitTs)
			k.insertCommitted(v.copyOperations(free), v.CommitTs)
		}
	}
}

// copyOperations returns a version like the committed v that has only operations.
func (v *version) copyOperations(operations []*record.Operation) *version {
	stored := &record.Version{Attempt: v.stored.Attempt, PrepareTs: v.stored.PrepareTs, MaxCommitTs: v.stored.MaxCommitTs, Operations: operations}
	part := &version{Write: item.NewWrite(operations), stored: stored, sizeBytes: stored.SizeVT(), key: v.key, isStored: true}
	part.OriginTs = v.OriginTs
	return part
}
