package writer

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// This file holds the client's side of tickets (N4, N5, N7). journal/tickets.md has the safety argument.

const (
	// ticketRoundFactor multiplies MaxOrdinaryRounds while all replies have tickets, since a further round then usually succeeds.
	ticketRoundFactor = 3
	// maxUnorderedDuration limits those further rounds while commits are not ordered. Slow rounds then seldom succeed.
	maxUnorderedDuration = 400 * time.Millisecond
	// maxTicketGap is how long a read waits for ordered commits to resume. A synchronized round would pause a hot key just when it is slow.
	maxTicketGap = 1500 * time.Millisecond
)

func (w *Writer) usesTickets() bool { return w.config.VersionGate.PermitsFeature(sequencer.Feature) }

// getSequencer returns the sequencer that the replies for all lookups name, or 0.
func (s *snapshot) getSequencer() uint64 {
	if len(s.lookups) == 0 {
		return 0
	}
	first := s.lookups[0].tickets.Sequencer
	for index := range s.lookups {
		//mutation:N5.oneSequencer false
		if s.lookups[index].tickets.Sequencer != first {
			return 0
		}
	}
	return first
}

// needsValidation reports whether a view is stale (V2), and tickets do not show that this is harmless (N5).
func (s *snapshot) needsValidation() bool {
	//mutation:N5.noTickets false 2 of 3
	return s.views.selectStale() && (s.getSequencer() == 0 || s.hasUncoveredLookup(s.findRequiredTickets()))
}

// requiredTickets holds the largest origin tickets of the views whose originTs is above their watermark.
type requiredTickets struct {
	// highest comes from the view with highestIndex, and second from another.
	highest, second sequencer.Ticket
	highestIndex    int
}

// findRequiredTickets also sets the originTicket of each view. All lookups must have the same sequencer.
func (s *snapshot) findRequiredTickets() (required requiredTickets) {
	for index := range s.views {
		s.views[index].originTicket = 0
	}
	for index := range s.lookups {
		bounds, view := &s.lookups[index].tickets, &s.views[s.lookups[index].viewIndex]
		view.originTicket = max(view.originTicket, bounds.GetOriginTicket(bounds.Sequencer))
	}
	for index := range s.views {
		switch view := &s.views[index]; {
		case view.originTs <= view.known.watermarkTs:
		case view.originTicket > required.highest:
			required = requiredTickets{view.originTicket, required.highest, index}
		default:
			required.second = max(required.second, view.originTicket)
		}
	}
	return required
}

// isCovered reports whether candidate has every write that was acknowledged before the origin of a write in the snapshot.
func (s *snapshot) isCovered(candidate *lookup, required requiredTickets) bool {
	//mutation:N5.otherShards replace required.highest => required.second
	view, ticket := &s.views[candidate.viewIndex], required.highest
	if candidate.viewIndex == required.highestIndex {
		//mutation:N5.secondShard replace required.second => 0
		ticket = required.second
	}
	//mutation:N5.sameShard false
	if view.originTs > view.readTs {
		ticket = max(ticket, view.originTicket)
	}
	return candidate.tickets.KnownTicket >= ticket
}

func (s *snapshot) hasUncoveredLookup(required requiredTickets) bool {
	return slices.ContainsFunc(s.lookups, func(candidate lookup) bool { return !s.isCovered(&candidate, required) })
}

// selectUncoveredLookups selects the lookups that get a ReadAt instead of a validation, and reports whether there are any. A ReadAt
// can reveal a write with an origin ticket up to its timestamp, so the lookups that do not cover that join its round.
func (r *Read) selectUncoveredLookups() bool {
	s := r.snapshot
	if s.getSequencer() == 0 || r.ticketRound != 0 && r.ticketRound == r.Result.RoundCount {
		return false
	}
	isOutdated := func(candidate lookup) bool { return candidate.validUntilTs < s.timestamp }
	required, hasOutdatedLookup := s.findRequiredTickets(), slices.ContainsFunc(s.lookups, isOutdated)
	if required.highest == hlc.Infinity { // A write has no origin ticket yet.
		return false
	}
	hasSelected := r.selectLookups(func(candidate *lookup) bool {
		return !s.isCovered(candidate, required) || hasOutdatedLookup && min(candidate.validUntilTs, candidate.tickets.KnownTicket) < s.timestamp
	})
	if hasSelected {
		r.ticketRound = r.Result.RoundCount + 1
	}
	return hasSelected
}

func (r *Read) getMaxOrdinaryRounds() int {
	if r.isWide(len(r.snapshot.lookups)) {
		return min(maxWideRounds, r.writer.config.MaxOrdinaryRounds)
	}
	//mutation:N5.distantReader true 2 of 3
	//mutation:N5.orderedRounds false 3 of 3
	if r.snapshot.getSequencer() != 0 && (r.writer.now-r.startedAt < maxUnorderedDuration || r.hasOrderingShard) {
		return ticketRoundFactor * r.writer.config.MaxOrdinaryRounds
	}
	//mutation:N5.ticketGap false
	if w := r.writer; w.now < w.expectsOrderingUntil && w.now-r.startedAt < maxTicketGap {
		return ticketRoundFactor * w.config.MaxOrdinaryRounds
	}
	return r.writer.config.MaxOrdinaryRounds
}

// attemptOrder is what the replies to an attempt have shown of its order.
type attemptOrder struct {
	hasOriginBeforeBegin bool
	requiredSequencer    uint64
	hasOtherAbortCause   bool
	// bounds is that of the committed attempt, or nil.
	bounds *message.TicketBounds
}

// acceptsSequencer excludes retries, so that no call depends on the sequencer, and closures, whose votes carry no requirement (C11).
func (c *Commit) acceptsSequencer() bool {
	//mutation:N7.retry true 1 of 4
	return c.retryCount == 0 && c.transaction == nil && c.delegation == nil && c.writer.usesTickets()
}

// recordOrder must follow recordOrigin. It reports whether the attempt can meet the requirements of all replies.
func (c *Commit) recordOrder(partIndex int, reply *message.PrepareReply) bool {
	//mutation:N4.conditions false 3 of 3
	//mutation:N4.oneShard and c.views != nil
	if c.plan.hasConditions && (c.views == nil || c.views[partIndex].originTs > c.views[partIndex].known.watermarkTs) {
		c.order.hasOriginBeforeBegin = false
	}
	//mutation:N7.keepRequirement after c.order.requiredSequencer = reply.RequiredSequencer
	c.order.requiredSequencer = cmp.Or(c.order.requiredSequencer, reply.RequiredSequencer)
	//mutation:N7.twoSequencers true
	return reply.RequiredSequencer == 0 || reply.RequiredSequencer == c.order.requiredSequencer
}

// recordBounds saves the bounds of the committed attempt for its Resolves.
func (c *Commit) recordBounds(outcome *message.Outcome) {
	if c.writer.usesTickets() {
		c.order.bounds = outcome.TicketBounds
	}
}
