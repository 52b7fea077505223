package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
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
	var blockers []*version
	for _, committed := range k.committed {
		for _, v := range k.undecided {
			if !v.blocksFolding(committed) || slices.Contains(blockers, v) {
				continue
			}
			if v.stored.MaxCommitTs >= newestTs { // No committed version overwrites it.
				return false
			}
			blockers = append(blockers, v)
		}
		if len(blockers) == 0 || slices.ContainsFunc(blockers, func(v *version) bool { return !v.isOverwrittenBy(&committed.Write, committed.CommitTs) }) {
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
