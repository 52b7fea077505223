package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// escrow shows that the counter bounds of one attempt on one key hold under every outcome of the additions that may be
// ordered before it (C10): those that were undecided at the evaluation, and those that its guard has admitted since.
type escrow struct {
	slacks item.CounterSlacks
	// exactPart is the footprint of the attempt's other conditions on the key.
	exactPart item.Footprint
	// originTs covers the committed writes that the evaluation saw (V4). It is 0 until the Prepare executes.
	originTs hlc.Timestamp
}

func isCounterBound(condition *record.Condition) bool {
	return condition.Kind == record.Condition_COUNTER_IN_RANGE
}

// getExactReadPart returns the part of readPart that no undecided write may overlap.
func (l *lock) getExactReadPart() *item.Footprint {
	if l.prepare != nil && l.prepare.escrow != nil {
		return &l.prepare.escrow.exactPart
	}
	return l.readPart
}

// updateEscrow sets escrow if the key has counter bounds that certainly hold. Otherwise they wait, and are evaluated, as
// other conditions are.
func (p *prepareKey) updateEscrow() {
	if !slices.ContainsFunc(p.body.Conditions, isCounterBound) {
		return
	}
	// A repeated Prepare continues the earlier evaluation. A new one would see newer additions, so validations (V4) would not end.
	for _, g := range p.request.attempt.guards {
		//mutation:C10.expiredGuard true 3 of 3
		if g.key == p.key && g.escrow != nil && p.request.agent.clock.Read() <= g.maxCommitTs {
			p.escrow = &escrow{g.escrow.slacks.CloneSlacks(), g.escrow.exactPart, g.escrow.originTs}
			return
		}
	}
	p.escrow = p.evaluateBounds()
}

func (p *prepareKey) evaluateBounds() *escrow {
	e := &escrow{slacks: item.NewCounterSlacks(), exactPart: item.NewConditionsFootprint(p.body.Conditions, record.Condition_COUNTER_IN_RANGE)}
	state := p.key.getStateAt(hlc.Infinity, p.readPart)
	for _, condition := range p.body.Conditions {
		if !isCounterBound(condition) {
			continue
		}
		//mutation:C10.evaluate false
		if !state.SatisfiesCondition(condition) {
			return nil
		}
		e.slacks.AddCondition(state.Item, condition)
	}
	for v := range p.key.iterateOverlapping(p.readPart) {
		//mutation:C10.undecided false 2 of 3
		if v.attempt == nil || v.attempt.ID != p.id && !e.slacks.SubtractWrite(&v.Write) {
			return nil
		}
	}
	return e
}

// isCharged reports whether this agent has added the version before. Every escrow on the key then accounts for it.
func (p *prepareKey) isCharged() bool {
	v := p.key.findVersion(p.request.attempt)
	return v != nil && v.acknowledgedTs != 0
}

// chargeEscrows subtracts the write from the guards that have admitted it.
func (p *prepareKey) chargeEscrows() {
	if len(p.key.guards) == 0 || p.isCharged() {
		return
	}
	for _, g := range p.key.guards {
		if g.escrow != nil && g.attempt.ID != p.id {
			g.escrow.slacks.SubtractWrite(&p.write) // Only an expired guard can be insufficient.
		}
	}
}

// findOriginTs returns the largest of minTs and the originTs of each write that the conditions depend on (V4).
func (p *prepareKey) findOriginTs(minTs hlc.Timestamp) hlc.Timestamp {
	if e := p.escrow; e != nil {
		if e.originTs == 0 {
			e.originTs = p.key.findOriginTs(p.readPart, 1)
		}
		minTs = max(minTs, e.originTs)
	}
	return p.key.findOriginTs(p.getExactReadPart(), max(minTs, p.getCreationTs()))
}
