package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
)

// guard blocks the writes that overlap an evaluated condition (C3).
type guard struct {
	key         *keyState
	attempt     *attemptState
	request     *prepareRequest
	footprint   *item.Footprint
	maxCommitTs hlc.Timestamp
	// escrow is set if a condition is a counter bound (C10).
	escrow *escrow
}

// blocksLock reports whether the writtenPart of l could make a condition false, when the clock reads clockTs.
func (g *guard) blocksLock(l *lock, clockTs hlc.Timestamp) bool {
	//mutation:C3.youngerGuard replace g.attempt.ID == l.id => g.attempt.startTimeUs >= l.startTimeUs
	if !g.footprint.Overlaps(l.writtenPart) || g.attempt.ID == l.id || clockTs > g.maxCommitTs {
		return false
	}
	//mutation:C10.otherConditions false 3 of 3
	if g.escrow == nil || l.prepare == nil || g.escrow.exactPart.Overlaps(l.writtenPart) {
		return true
	}
	//mutation:C10.admit false
	return !g.escrow.slacks.AdmitsWrite(&l.prepare.write) && !l.prepare.isCharged()
}

func (p *prepareKey) addGuard(maxCommitTs hlc.Timestamp) {
	k, attempt := p.key, p.request.attempt
	p.guard = &guard{key: k, attempt: attempt, request: p.request, footprint: p.readPart, maxCommitTs: maxCommitTs, escrow: p.escrow}
	if p.getExactReadPart().Overlaps(p.writtenPart) {
		p.markUsedLocks()
		k.load.observeUpdate(p.request.agent.now)
	}
	k.pinCount++
	k.guards, attempt.guards = append(k.guards, p.guard), append(attempt.guards, p.guard)
}

// removeGuards removes the guards of attempt that isRemoved selects.
func (a *Agent) removeGuards(attempt *attemptState, isRemoved func(*guard) bool) {
	attempt.guards = slices.DeleteFunc(attempt.guards, func(g *guard) bool {
		if !isRemoved(g) {
			return false
		}
		g.key.pinCount--
		g.key.guards = removeElement(g.key.guards, g)
		g.key.markReleasedWaiters(g.footprint, &emptyFootprint, attempt)
		a.markChanged(g.key)
		return true
	})
}

// removeGuards removes the guards of this request, which no reply has guaranteed.
func (r *prepareRequest) removeGuards() {
	hasGuard := false
	for index := range r.keys {
		hasGuard = hasGuard || r.keys[index].guard != nil
		r.keys[index].guard = nil
	}
	if hasGuard {
		r.agent.removeGuards(r.attempt, func(g *guard) bool { return g.request == r })
	}
}
