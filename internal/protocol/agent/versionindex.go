package agent

import (
	"cmp"
	"iter"
	"slices"

	"jubilee.example/jubilee/internal/protocol/item"
)

// versionIndex finds the undecided versions of one key by name. It is nil while the key has few, and a scan of their masks is faster.
type versionIndex struct {
	versionsByName map[string][]*version // In arrival order.
	// wholeCount counts the puts and deletes.
	wholeCount int
}

func newVersionIndex(versions []*version) *versionIndex {
	index := &versionIndex{versionsByName: map[string][]*version{}}
	for _, v := range versions {
		index.addVersion(v)
	}
	return index
}

func (x *versionIndex) addVersion(v *version) {
	if v.Footprint.IsWhole() {
		x.wholeCount++
	}
	for _, name := range v.Footprint.ListNames() {
		x.versionsByName[name] = append(x.versionsByName[name], v)
	}
}

func (x *versionIndex) removeVersion(v *version) {
	if v.Footprint.IsWhole() {
		x.wholeCount--
	}
	for _, name := range v.Footprint.ListNames() {
		if versions := x.versionsByName[name]; len(versions) == 1 {
			delete(x.versionsByName, name)
		} else {
			x.versionsByName[name] = deleteElementAt(versions, slices.Index(versions, v))
		}
	}
}

// listVersions returns the versions of names in arrival order, which is that of their prepareTs (T1). The caller must not modify the result.
// isListed is false if merging the lists of several names would cost more than a scan of totalCount masks.
func (x *versionIndex) listVersions(names []string, totalCount int) (versions []*version, isListed bool) {
	const masksPerMergedVersion = 32
	if len(names) == 1 {
		return x.versionsByName[names[0]], true
	}
	for _, name := range names {
		named := x.versionsByName[name]
		if len(versions)+len(named) > len(names)+totalCount/masksPerMergedVersion {
			return nil, false
		}
		versions = append(versions, named...)
	}
	slices.SortFunc(versions, func(v, other *version) int { return cmp.Compare(v.stored.PrepareTs, other.stored.PrepareTs) })
	return slices.Compact(versions), true
}

// appendUndecided adds v to the undecided versions, and indexes them once there are minIndexedCount.
func (k *keyState) appendUndecided(v *version, minIndexedCount int) {
	k.undecided, k.undecidedMasks = append(k.undecided, v), append(k.undecidedMasks, v.Footprint.GetMask())
	if k.undecidedIndex != nil {
		k.undecidedIndex.addVersion(v)
	} else if len(k.undecided) >= minIndexedCount {
		k.undecidedIndex = newVersionIndex(k.undecided)
	}
}

func (k *keyState) deleteUndecidedAt(index int) {
	if len(k.undecided) == 1 {
		k.undecidedIndex = nil
	} else if k.undecidedIndex != nil {
		k.undecidedIndex.removeVersion(k.undecided[index])
	}
	k.undecided = deleteElementAt(k.undecided, index)
	//mutation:R1.masks replace index => len(k.undecidedMasks)-1
	k.undecidedMasks = deleteElementAt(k.undecidedMasks, index)
}

// reduceUndecided replaces the write of the undecided v. It drops undecidedIndex, which the next appendUndecided builds again.
func (k *keyState) reduceUndecided(v *version, write item.Write) {
	v.Write = write
	k.undecidedMasks[slices.Index(k.undecided, v)] = v.Footprint.GetMask()
	//mutation:R1.reducedIndex skip
	k.undecidedIndex = nil
}

// iterateOverlapping yields the undecided versions that overlap footprint, in arrival order.
func (k *keyState) iterateOverlapping(footprint *item.Footprint) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		versions, isExact := k.listCandidates(footprint)
		selected := footprint.GetMask()
		for index, v := range versions {
			if (isExact || k.undecidedMasks[index].MayOverlap(selected) && v.Footprint.Overlaps(footprint)) && !yield(v) {
				return
			}
		}
	}
}

// listCandidates returns the undecided versions that overlap footprint if isExact is set, and otherwise all.
func (k *keyState) listCandidates(footprint *item.Footprint) (versions []*version, isExact bool) {
	//mutation:R1.indexOmitsWhole true 2 of 3
	if k.undecidedIndex != nil && k.undecidedIndex.wholeCount == 0 && footprint.HasOnlyNames() {
		if listed, isListed := k.undecidedIndex.listVersions(footprint.ListNames(), len(k.undecided)); isListed {
			return listed, true
		}
	}
	return k.undecided, false
}

// hasWholeUndecided reports whether an undecided version puts or deletes the item.
func (k *keyState) hasWholeUndecided() bool {
	if k.undecidedIndex != nil {
		return k.undecidedIndex.wholeCount > 0
	}
	first := slices.Index(k.undecidedMasks, item.WholeMask)
	return first >= 0 && slices.ContainsFunc(k.undecided[first:], func(v *version) bool { return v.Footprint.IsWhole() })
}

// deleteElementAt keeps the order of the other elements, and moves those on the shorter side of index.
func deleteElementAt[T any](values []T, index int) []T {
	if index >= len(values)/2 {
		return slices.Delete(values, index, index+1)
	}
	copy(values[1:], values[:index])
	clear(values[:1])
	return values[1:]
}
