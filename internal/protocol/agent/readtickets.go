package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// This file computes the ticket bounds of a ReadReply (N5).

// findStateTickets returns the bounds that follow from the writes in memory. It must run in one step with the selection of the states.
func (r *readRequest) findStateTickets() (bounds sequencer.Bounds) {
	if bounds.Sequencer = r.agent.tickets.GetSequencer(); bounds.Sequencer == 0 || !r.body.RequestsTickets {
		return sequencer.Bounds{}
	}
	if r.refreshTs != r.readTs { // Otherwise readTs gives about the same ticket.
		bounds.KnownTicket = r.findKnownTicket()
	}
	if r.agent.tickets.IsOrdering() {
		bounds.OriginTicket = r.findOriginTicket()
	}
	return bounds
}

// addTicketBounds must follow the ownership check of the reply.
func (r *readRequest) addTicketBounds() {
	tickets, reply := r.agent.tickets, r.reply.GetReadReply()
	if reply == nil || !r.body.RequestsTickets {
		return
	}
	// A later owner may have acknowledged writes since the start of the check.
	//mutation:N5.check replace r.agent.passedCheck.clockTs => hlc.Infinity
	checkedTicket := tickets.FindTicketBefore(r.agent.passedCheck.clockTs)
	bounds := sequencer.Bounds{Sequencer: tickets.GetSequencer()}
	bounds.OriginTicket = hlc.MinBound(tickets.FindTicketAfter(reply.OriginTs), r.stateTickets.GetOriginTicket(bounds.Sequencer))
	//mutation:N5.readTs replace reply.ReadTs => hlc.Infinity
	bounds.KnownTicket = tickets.FindTicketBefore(reply.ReadTs)
	bounds.KnownTicket = max(bounds.KnownTicket, min(checkedTicket, r.stateTickets.GetKnownTicket(bounds.Sequencer)))
	if bounds.KnownTicket != 0 {
		r.agent.countPath(pathKnownTicketReported)
	}
	reply.TicketBounds, reply.IsOrdering = bounds.EncodeBounds(), tickets.IsOrdering()
}

// findOriginTicket uses the origin tickets of the commits that have one, which are usually lower than those of their originTs.
// It returns 0 if there is no ticket yet.
func (r *readRequest) findOriginTicket() sequencer.Ticket {
	tickets := r.agent.tickets
	originTs, originTicket := hlc.Timestamp(0), sequencer.Ticket(0)
	for _, pin := range r.pins {
		origin := pin.key.findOrigin(r.refreshTs)
		ticket, unboundedTs := origin.GetBounds(tickets.GetSequencer())
		originTs, originTicket = max(originTs, unboundedTs), max(originTicket, ticket)
	}
	//mutation:N5.pendingOrigin true
	if ticket := tickets.FindTicketAfter(originTs); ticket != 0 {
		return max(originTicket, ticket)
	}
	return 0
}

// findKnownTicket returns a ticket that was issued before the acknowledgment of every write that the states omit, or 0.
// It assumes that the agent still owns the shard.
func (r *readRequest) findKnownTicket() sequencer.Ticket {
	tickets := r.agent.tickets
	undecidedTs, knownTicket := hlc.Infinity, hlc.Infinity
	for index, pin := range r.pins {
		k, footprint := pin.key, &wholeFootprint
		//mutation:N5.version true 2 of 3
		//mutation:N5.existence true 3 of 3
		if read := r.body.Keys[index]; read.Selection == message.KeyRead_NAMES && read.IgnoresVersion && k.isCertainToExist(r.refreshTs) {
			footprint = &r.footprints[index]
		}
		//mutation:N5.undecided skip
		undecidedTs = min(undecidedTs, k.findUndecidedTs(footprint, r.agent.flushTs))
		knownTicket = min(knownTicket, k.findKnownTicket(r.refreshTs, footprint, tickets.GetSequencer()))
	}
	return min(knownTicket, tickets.FindTicketBefore(undecidedTs))
}

// findKnownTicket is item.Base.FindKnownTicket, including the committed versions that are not folded.
func (k *keyState) findKnownTicket(snapshotTs hlc.Timestamp, footprint *item.Footprint, issuer uint64) sequencer.Ticket {
	var summary *commitSummary
	//mutation:N5.summaryWholeOnly true
	if footprint.IsWhole() {
		summary = k.getSummary(snapshotTs)
	}
	//mutation:N5.summaryIssuer replace summary.issuer == issuer => summary.issuer != 0
	if summary != nil && summary.issuer == issuer {
		return summary.knownTicket
	}
	//mutation:N5.folded replace snapshotTs => hlc.Infinity
	knownTicket := k.base.FindKnownTicket(snapshotTs, footprint, issuer)
	for _, v := range slices.Backward(k.committed) {
		if v.CommitTs <= snapshotTs {
			break
		}
		if v.Footprint.IsWhole() || v.Footprint.Overlaps(footprint) { // A selection of no names still reads the existence.
			//mutation:N5.unfolded skip
			knownTicket = min(knownTicket, v.Tickets.GetKnownTicket(issuer))
		}
	}
	if summary != nil {
		summary.knownTicket, summary.issuer = knownTicket, issuer
	}
	return knownTicket
}

// undecidedBound is the result of findUndecidedTs for the whole key in the Flush with flushTs.
type undecidedBound struct{ flushTs, undecidedTs hlc.Timestamp }

// findUndecidedTs returns a lower bound on getUndecidedTs of the versions that overlap footprint.
// The reads of one Flush share that of the whole key.
func (k *keyState) findUndecidedTs(footprint *item.Footprint, flushTs hlc.Timestamp) hlc.Timestamp {
	if footprint.IsWhole() && k.undecidedBound.flushTs == flushTs {
		//mutation:N5.sharedBound drop 2 of 2
		return min(k.undecidedBound.undecidedTs, flushTs) // A Prepare may have replied since.
	}
	undecidedTs := hlc.Infinity
	for v := range k.iterateOverlapping(footprint) {
		undecidedTs = min(undecidedTs, v.getUndecidedTs())
	}
	//mutation:N5.sharedWholeOnly true
	if footprint.IsWhole() {
		k.undecidedBound = undecidedBound{flushTs, undecidedTs}
	}
	return undecidedTs
}

// getUndecidedTs returns a timestamp that the clock had reached before anyone could acknowledge v, unless the agent was deposed, or 0.
func (v *version) getUndecidedTs() hlc.Timestamp {
	if v.state != versionUndecided {
		return 0
	}
	//mutation:N5.loadedVersion replace v.acknowledgedTs => v.acknowledgedTs-1
	return max(v.acknowledgedTs, v.attempt.undecidedAtTs)
}

// setTickets must precede the resolution of v. Without bounds from the status agent, it derives a lower known ticket (N4).
func (v *version) setTickets(tickets *sequencer.Member, bounds *message.TicketBounds) {
	if v.Tickets = sequencer.DecodeBounds(bounds); bounds == nil {
		//mutation:N4.resolveTime replace v.getUndecidedTs() => hlc.Infinity
		v.Tickets = sequencer.Bounds{Sequencer: tickets.GetSequencer(), KnownTicket: tickets.FindTicketBefore(v.getUndecidedTs())}
	}
}
