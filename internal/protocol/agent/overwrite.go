package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// isOverwrittenBy reports whether the outcome of v has no effect once write has committed at or above
// timestamp (G9). A field write to an absent item would create it, and so keep an effect.
func (v *version) isOverwrittenBy(write *item.Write, timestamp hlc.Timestamp) bool {
	if v.state != versionUndecided || !v.commitsBelow(timestamp) || !write.Overwrites(&v.Write) {
		return false
	}
	k, isWhole := v.key, func(other *version) bool { return other.Footprint.IsWhole() }
	return write.Footprint.IsWhole() ||
		k.base.GetItem() != nil && !k.hasWholeUndecided() && !slices.ContainsFunc(k.committed, isWhole)
}

// blocksFolding reports whether v can be ordered before committed, and overlaps it (G4).
func (v *version) blocksFolding(committed *version) bool {
	return v.Footprint.Overlaps(&committed.Footprint) && v.getLowerBound() <= committed.CommitTs
}

// dropOverwrittenVersions implements G9, and reports whether it dropped a version. It does so only if
// the overwriting version can then be folded, so that no stored state lacks both.
func (a *Agent) dropOverwrittenVersions(k *keyState) bool {
	newestTs := k.committed[len(k.committed)-1].CommitTs
	if !slices.ContainsFunc(k.undecided, func(v *version) bool { return v.stored.MaxCommitTs < newestTs }) {
		return false
	}
	for index := range k.committed {
		blockers := k.findOverwrittenBlockers(index)
		if len(blockers) == 0 {
			continue
		}
		for _, v := range blockers {
			a.countPath(pathVersionOverwritten)
			v.attempt.versions = removeElement(v.attempt.versions, v)
			k.removeUndecided(v, versionDropped)
		}
		return true
	}
	return false
}

// findOverwrittenBlockers returns the undecided versions that keep committed[index] from folding, directly or
// through earlier committed versions. It returns nil unless that version overwrites them all.
func (k *keyState) findOverwrittenBlockers(index int) (blockers []*version) {
	overwriting := k.committed[index]
	var dependencies []*version
	for _, committed := range slices.Backward(k.committed[:index+1]) {
		if committed != overwriting && !slices.ContainsFunc(dependencies, committed.blocksFolding) {
			continue
		}
		for v := range k.iterateOverlapping(&committed.Footprint) {
			if !v.blocksFolding(committed) || slices.Contains(blockers, v) {
				continue
			}
			if !v.isOverwrittenBy(&overwriting.Write, overwriting.CommitTs) {
				return nil
			}
			blockers = append(blockers, v)
		}
		if len(blockers) == 0 { // It overlaps no blocker itself, and so overwrites none.
			return nil
		}
		dependencies = append(dependencies, committed)
	}
	return blockers
}

// splitBlockedVersions separates, in each committed version, the operations on the names that nothing keeps from folding (G4). A
// blocked name would otherwise hold back all later writes of the others, until they fill the key.
func (a *Agent) splitBlockedVersions(k *keyState) {
	if a.lateQueryCount == 0 || a.now < k.nextSplitAt || 2*len(k.committed) < a.config.MaxKeyVersions && 2*k.versionBytes < maxVersionBytes {
		return
	}
	k.nextSplitAt = a.now + a.config.RetryInterval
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
