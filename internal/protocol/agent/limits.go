package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
)

// checkLimits returns an error if the write could overflow the item or a counter (C4). It commits after
// every committed version, and never together with another attempt of its ID.
func (p *prepareKey) checkLimits() error {
	k := p.key
	if len(p.write.Operations) == 0 || item.IsFarFromLimits(k.base.GetItem(), k.versionTotals, &p.write) {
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
		if p := &r.keys[index]; len(p.key.undecided) > 0 && p.checkLimits() != nil {
			r.awaitVersions(p.key, &wholeFootprint, func(v *version) bool { return v.attempt.ID == r.attempt.ID }, nil)
		}
	}
}
