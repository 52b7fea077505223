package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
)

// measureGrowth must precede checkLimits. Near a limit, it counts a write that overlaps no version by its net growth (C4).
func (p *prepareKey) measureGrowth() {
	p.write.UseGrossGrowth()
	if p.write.Footprint.IsWhole() || p.isWithinTotals() {
		return
	}
	//mutation:C4.netOnlyDisjoint true
	if len(p.key.listOverlappingVersions(&p.write.Footprint)) == 0 {
		//mutation:C4.netGrowth skip
		p.write.UseNetGrowth(p.key.base.GetItem())
	}
}

func (p *prepareKey) isWithinTotals() bool {
	return item.IsFarFromLimits(p.key.base.GetItem(), p.key.versionTotals, &p.write)
}

// revokeNetGrowth counts the versions that overlap footprint by their gross growth again.
func (k *keyState) revokeNetGrowth(footprint *item.Footprint) {
	if !k.versionTotals.HasNetGrowth() {
		return
	}
	for _, v := range k.listOverlappingVersions(footprint) {
		k.countVersion(v, -1)
		v.UseGrossGrowth()
		k.countVersion(v, 1)
	}
}

// listOverlappingVersions returns the undecided and committed versions that overlap footprint.
func (k *keyState) listOverlappingVersions(footprint *item.Footprint) []*version {
	versions := slices.Collect(k.iterateOverlapping(footprint))
	for _, v := range k.committed {
		//mutation:C4.netCommitted false
		if v.Footprint.Overlaps(footprint) {
			versions = append(versions, v)
		}
	}
	return versions
}

// checkLimits returns an error if the write could overflow the item or a counter (C4). It commits after
// every committed version, and never together with another attempt of its ID.
func (p *prepareKey) checkLimits() error {
	k := p.key
	if len(p.write.Operations) == 0 || p.isWithinTotals() {
		return nil
	}
	var undecided []*item.Write
	hasReplacement := false
	for _, v := range k.undecided {
		if p.write.Footprint.IsWhole() && v.isOverwrittenBy(&p.write, p.request.refreshTs) {
			continue // G9: it can only precede the put or delete.
		}
		//mutation:C4.pendingLimits false
		if v.attempt == nil || v.attempt.ID != p.request.attempt.ID {
			undecided, hasReplacement = append(undecided, &v.Write), hasReplacement || v.Footprint.IsWhole()
		}
	}
	committed := appendWrites(nil, k.committed)
	pending := slices.Concat(committed, undecided)
	if item.CheckLimits(k.base.GetItem(), nil, pending, &p.write) == nil {
		return nil // This needs no copy of the item, but ignores what the committed versions free.
	}
	if hasReplacement { // It may precede the committed versions.
		if err := item.CheckLimits(nil, nil, pending, &p.write); err != nil {
			return err
		}
	}
	return item.CheckLimits(k.getStateAt(hlc.Infinity, &wholeFootprint).Item, committed, undecided, &p.write)
}

// startLimitRefresh precedes a refusal, because an undecided version may be an acknowledged deletion.
func (r *prepareRequest) startLimitRefresh() {
	for index := range r.keys {
		p := &r.keys[index]
		p.measureGrowth()
		if len(p.key.undecided) > 0 && p.checkLimits() != nil {
			r.awaitVersions(p.key, &wholeFootprint, func(v *version) bool { return v.attempt.ID == r.attempt.ID }, nil)
		}
	}
}
