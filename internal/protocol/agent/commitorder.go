package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file holds the agent's side of ordered commits (N4, N6, N7).

// ticketWaitDivisor is the ratio of OrphanTimeout to the longest wait of a Commit for tickets.
const ticketWaitDivisor = 8

// commitOrder is the part of a statusState that relates its attempts to tickets.
type commitOrder struct {
	// beginTs and begunAt follow the arrival of the Begin of begunAttempt.
	begunAttempt record.Attempt
	beginTs      hlc.Timestamp
	begunAt      time.Duration
	// ticketBounds belongs to this agent's commit CAS with boundedCommitTs.
	ticketBounds    *message.TicketBounds
	boundedCommitTs hlc.Timestamp
	// unorderedAttempt is the latest attempt that this agent has aborted for a missed order.
	unorderedAttempt record.Attempt
}

// getTicketBounds requires a COMMITTED record. It returns nil if another CAS than that of ticketBounds has written it.
func (s *statusState) getTicketBounds() *message.TicketBounds {
	//mutation:N4.otherCAS false
	if s.record.CommitTs != s.boundedCommitTs {
		return nil
	}
	return s.ticketBounds
}

// waitForTickets reports whether the commit should be decided now (N6). If not, the request is woken later.
func (r *commitRequest) waitForTickets(status *statusState) bool {
	a := r.agent
	if r.beginTs == 0 {
		r.beginTs = a.flushTs
		//mutation:N4.otherAttempt replace status.begunAttempt == r.attempt => status.beginTs != 0
		if status.begunAttempt == r.attempt {
			r.beginTs = status.beginTs
			if duration := a.now - status.begunAt; duration < a.config.OrphanTimeout { // One slow shard must not make the others of the node wait.
				a.tickets.RecordFirstRound(duration)
			}
		}
	}
	//mutation:N6.retry true 1 of 3
	isUseful := r.attempt.Number == 1 && r.body.HasOriginBeforeBegin && a.tickets.OrdersAllCommits()
	if !isUseful && r.body.RequiredSequencer == 0 {
		return true
	}
	delay := a.tickets.GetCommitDelay(r.beginTs, r.body.MaxCommitTs, a.now-r.arrivedAt)
	//mutation:N6.orphanTimeout false 2 of 2
	if delay == 0 || a.now+delay > r.arrivedAt+a.config.OrphanTimeout/ticketWaitDivisor {
		//mutation:N7.lateTicketWait replace r.getDelayBeforeAbort() => 0
		if delay = r.getDelayBeforeAbort(); delay == 0 {
			return true
		}
	}
	r.hasWaited = true
	a.wakeTaskAt(&r.task, a.now+delay)
	return false
}

// getDelayBeforeAbort returns when a Commit that would miss its required order should look for a late ticket again, or 0.
// A stall of the sequencer or an aggregator would otherwise abort every such attempt in progress.
func (r *commitRequest) getDelayBeforeAbort() time.Duration {
	a, issuer := r.agent, r.agent.tickets.GetSequencer()
	if r.hasRequiredOrder(a.clock.Read()+hlc.MaxShardCount) || issuer != 0 && issuer != r.body.RequiredSequencer || a.config.TicketLink == nil {
		return 0
	}
	delay := max(a.tickets.GetPollInterval(), (a.now-r.arrivedAt)/ticketWaitDivisor)
	if a.now+delay > r.arrivedAt+a.config.OrphanTimeout/2 || r.body.MaxCommitTs != 0 && a.clock.GetTimeUntil(r.body.MaxCommitTs) < delay {
		return 0
	}
	return delay
}

func (r *commitRequest) hasRequiredOrder(commitTs hlc.Timestamp) bool {
	return r.body.RequiredSequencer == 0 || r.agent.tickets.GetCommitBounds(r.beginTs).IsOrdered(r.body.RequiredSequencer, commitTs)
}

// recordTicketBounds must precede the commit CAS, since another owner may report its result first (N4).
func (r *commitRequest) recordTicketBounds(status *statusState, commitTs hlc.Timestamp) {
	if !r.agent.tickets.IsOrdering() && r.body.RequiredSequencer == 0 {
		return
	}
	bounds := r.agent.tickets.GetCommitBounds(r.beginTs)
	if bounds.IsOrdered(bounds.Sequencer, commitTs) {
		r.agent.countPath(pathCommitOrdered)
	}
	//mutation:N4.lateOrigin false
	if !r.body.HasOriginBeforeBegin {
		bounds.OriginTicket = 0
	}
	status.ticketBounds, status.boundedCommitTs = bounds.EncodeBounds(), commitTs
}

// chooseSequencer requires an ordered commit of an attempt that writes a key concurrently with another (N7). It must precede
// the addition of the versions. No agent may have replied for a version of the attempt without that requirement.
func (r *prepareRequest) chooseSequencer() {
	attempt, tickets := r.attempt, r.agent.tickets
	//mutation:N7.earlierReply true 2 of 2
	isNew := attempt.requiredSequencer == 0 && !attempt.hasReplied
	isContended := func(pin keyPin) bool { return len(pin.key.undecided) > 0 }
	isPromising := r.expectsTimelyTickets() && !r.agent.orderPolicy.isPaused(attempt.statusShard, r.agent.now)
	//mutation:N7.accepts true 1 of 4
	if r.body.AcceptsSequencer && isNew && isPromising && slices.ContainsFunc(r.pins, isContended) {
		r.agent.countPath(pathOrderRequired)
		attempt.requiredSequencer = tickets.GetSequencer()
		r.agent.orderPolicy.countRequirement(attempt.statusShard, 1)
	}
	r.skippedSequencer, r.ticketDeadline = attempt.requiredSequencer, 0
}

// expectsTimelyTickets judges the status shard's node by this one, unless the request writes a busy list. That
// may be the reason why this node's tickets are late, and its refreshes would delay them further.
func (r *prepareRequest) expectsTimelyTickets() bool {
	a := r.agent
	//mutation:N7.busyKey false 2 of 4
	return a.tickets.CanRequireOrder() || r.attempt.statusShard != a.config.Shard && a.tickets.HasAcceptableDelay() && r.writesBusyList()
}

// writesBusyList reports whether the request writes entries of a key with many versions. Only C2 needs the status of most of those,
// whereas reads and folding need that of a put.
func (r *prepareRequest) writesBusyList() bool {
	for index := range r.keys {
		if p := &r.keys[index]; len(p.write.Operations) > 0 && !p.write.Footprint.IsWhole() && r.agent.hasManyVersions(p.key) {
			return true
		}
	}
	return false
}

// chooseTicketWait lets a Prepare without a requirement wait for a ticket, instead of refreshing many versions that have one (N8).
func (r *prepareRequest) chooseTicketWait() {
	a := r.agent
	isWorthwhile := a.orderPolicy.total.requiredCount > a.config.MinIndexedVersions/4 && r.writesBusyList()
	//mutation:N8.wait false
	if r.skippedSequencer == 0 && isWorthwhile && a.tickets.HasAcceptableDelay() {
		r.skippedSequencer = a.tickets.GetSequencer()
		r.ticketDeadline = a.now + min(a.tickets.GetTicketTimeout(), a.config.OrphanTimeout/2)
	}
}

// waitForOrderTicket reports whether the clock has passed the ticket after refreshTs, if the request needs that (N8).
// If the ticket is late, the request refreshes the versions that it has skipped.
func (r *prepareRequest) waitForOrderTicket() bool {
	a := r.agent
	if r.ticketDeadline == 0 {
		return true
	}
	//mutation:N8.otherSequencer true
	isSameSequencer := a.tickets.GetSequencer() == r.skippedSequencer
	//mutation:N8.earlierTicket replace FindTicketAfter => FindTicketBefore
	ticket := a.tickets.FindTicketAfter(r.refreshTs)
	delay := a.tickets.GetPollInterval()
	if ticket != 0 {
		delay = a.clock.GetTimeUntil(ticket)
	}
	switch {
	//mutation:N8.clock true 3 of 3
	case isSameSequencer && ticket != 0 && ticket <= a.clock.Read():
		a.countPath(pathOrderedByTicket)
		return true
	case isSameSequencer && a.now+delay < r.ticketDeadline:
		r.hasWaited = true
		a.wakeTaskAt(&r.task, a.now+max(delay, 1))
		return false
	}
	r.skippedSequencer, r.ticketDeadline = 0, 0
	//mutation:N8.fallback skip
	r.startRefreshes()
	return r.waitForRefresh()
}

// isOrderedAfter reports whether the attempt commits above v if v was acknowledged before its Begin (N7, N8).
func (r *prepareRequest) isOrderedAfter(v *version) bool {
	//mutation:N7.unorderedPrepare replace r.skippedSequencer != 0 && v.attempt.requiredSequencer == r.skippedSequencer => v.attempt.requiredSequencer != 0
	//mutation:N7.unorderedVersion true 2 of 2
	return r.skippedSequencer != 0 && v.attempt.requiredSequencer == r.skippedSequencer
}
