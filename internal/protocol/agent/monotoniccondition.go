package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file holds the conditions on a whole item whose result no undecided write of an entry can change (C17). They would
// otherwise stop all writes of the key.

func isExistenceCondition(condition *record.Condition) bool {
	return condition.Kind == record.Condition_KEY_EXISTS
}

// hasOutdatedVersion reports whether the first condition of the request names a version below that of a committed write.
func (r *prepareRequest) hasOutdatedVersion() bool {
	for index := range r.keys {
		if p := &r.keys[index]; len(p.body.Conditions) > 0 {
			first := p.body.Conditions[0]
			//mutation:C17.outdated false
			//mutation:C17.currentVersion replace p.key.getCommittedState().Version > first.Version => p.key.getCommittedState().Version >= first.Version
			return first.Kind == record.Condition_VERSION_EQUALS && first.Version != 0 && p.key.getCommittedState().Version > first.Version
		}
	}
	return false
}

// getCommittedState returns the newest state of k without exact entries, as far as outcomes are known.
func (k *keyState) getCommittedState() item.State { return k.getStateAt(hlc.Infinity, &emptyFootprint) }

// updateExistenceParts must precede each examination of the locks, because a delete may have committed since the previous one.
func (r *prepareRequest) updateExistenceParts() {
	for index := range r.keys {
		p := &r.keys[index]
		// An escrow (C10) has its own exact part, which is whole with such a condition.
		if !slices.ContainsFunc(p.body.Conditions, isExistenceCondition) || slices.ContainsFunc(p.body.Conditions, isCounterBound) {
			continue
		}
		//mutation:C17.existence false
		//mutation:C17.absentItem true
		exists := p.key.getCommittedState().Item != nil
		//mutation:C17.deletedItem or p.assumesExistence
		if exists == p.assumesExistence {
			continue
		}
		r.dequeueLocks() // The lock indexes depend on the footprint.
		conditions := slices.Clone(p.body.Conditions)
		for conditionIndex, condition := range conditions {
			if exists && isExistenceCondition(condition) { // Every put and delete overlaps the empty name.
				conditions[conditionIndex] = &record.Condition{Kind: record.Condition_ENTRY_EXISTS}
			}
		}
		p.conditionFootprint, p.assumesExistence = item.NewConditionsFootprint(conditions), exists
	}
}

// getCreationTs returns a bound on the originTs of the write that has created the item, if the conditions depend on that (V4).
func (p *prepareKey) getCreationTs() hlc.Timestamp {
	//mutation:C17.creatorOrigin true
	if !p.assumesExistence {
		return 0
	}
	return p.key.getCommittedState().Item.GetCreatedTs()
}
