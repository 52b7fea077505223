package simulation

import (
	"math"
	"slices"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// A false bound rarely leads to a wrong result. So the oracle checks each one when it is sent (N1, N4, N5).

type ticketLog struct {
	// issuedTickets holds those of each sequencer, in the order of issue.
	issuedTickets map[uint64][]issuedTicket
	// ticketRequestSequences holds the time at which each request ID was sent.
	ticketRequestSequences map[uint64]uint64
}

type issuedTicket struct{ ticket, sequence uint64 }

func (o *oracle) recordTicketRequest(request *message.Message) {
	if request.GetTicket() != nil {
		o.ticketRequestSequences[request.RequestId] = o.nextSequence()
	}
}

// findIssueSequence returns the time at which issuer first issued ticket or a higher one, or the maximum if it has not.
func (o *oracle) findIssueSequence(issuer, ticket uint64) uint64 {
	issued := o.issuedTickets[issuer]
	if index := slices.IndexFunc(issued, func(other issuedTicket) bool { return other.ticket >= ticket }); index >= 0 {
		return issued[index].sequence
	}
	return math.MaxUint64
}

func (h *agentHost) checkTickets(to agent.Address, reply *message.Message) {
	if h.ticketConfig.Period == 0 {
		return
	}
	switch body := reply.Body.(type) {
	case *message.Message_TicketReply:
		h.oracle.checkTicketReply(reply)
	case *message.Message_Outcome:
		h.oracle.checkOutcomeBounds(body.Outcome)
	case *message.Message_StatusReply:
		for _, outcome := range body.StatusReply.Outcomes {
			h.oracle.checkOutcomeBounds(outcome)
		}
	case *message.Message_ReadReply:
		h.oracle.checkReadBounds(h.reads[requestKey{to, reply.RequestId}].body, body.ReadReply)
	}
}

func (o *oracle) checkTicketReply(m *message.Message) {
	reply := m.GetTicketReply()
	if m.Shard == sequencer.RootShard {
		o.issuedTickets[reply.Sequencer] = append(o.issuedTickets[reply.Sequencer], issuedTicket{reply.Ticket, o.nextSequence()})
	}
	if o.findIssueSequence(reply.Sequencer, reply.Ticket) < o.ticketRequestSequences[m.RequestId] {
		o.reportViolation("false-ticket", "the ticket %s or a higher one was issued before its request", formatTimestamp(reply.Ticket))
	}
}

func (o *oracle) checkOutcomeBounds(outcome *message.Outcome) {
	index := slices.IndexFunc(o.commits, func(t *transaction) bool { return t.commitTs == outcome.CommitTs })
	if index < 0 {
		return
	}
	t := o.commits[index]
	if t.revealSequence == 0 {
		t.revealSequence = o.nextSequence()
	}
	if bounds := sequencer.DecodeBounds(outcome.TicketBounds); bounds.IsOrdered(bounds.Sequencer, t.commitTs) {
		o.countPath("oracle: ordered commit reported")
	}
	o.checkOriginTicket(outcome.TicketBounds, o.findLatestSubmitted(t.getConditionView(), t, map[*transaction]*transaction{}))
	o.checkKnownTicket(outcome.TicketBounds, t)
}

func (o *oracle) checkReadBounds(request *message.ReadRequest, reply *message.ReadReply) {
	seen := view{timestamp: reply.ValidUntilTs}
	for index, key := range request.Keys {
		read := o.newReplyObservation(key, reply.States[index], reply.ValidUntilTs)
		seen.addObservations([]observation{read})
		for _, write := range o.writes[key.Key] {
			if write.commitTs > max(reply.ValidUntilTs, reply.MinSnapshotTs) && write.names&read.getNames() != 0 {
				o.checkKnownTicket(reply.TicketBounds, write.transaction)
			}
		}
	}
	o.checkOriginTicket(reply.TicketBounds, o.findLatestSubmitted(seen, nil, map[*transaction]*transaction{}))
}

// checkOriginTicket accepts nil for both arguments.
func (o *oracle) checkOriginTicket(bounds *message.TicketBounds, seen *transaction) {
	if ticket := bounds.GetOriginTicket(); ticket != 0 && seen != nil && o.findIssueSequence(bounds.Sequencer, ticket) < seen.committed.startSequence {
		o.reportViolation("false-ticket", "the origin ticket %s was issued before %v was submitted", formatTimestamp(ticket), seen)
	}
}

func (o *oracle) checkKnownTicket(bounds *message.TicketBounds, omitted *transaction) {
	if ticket := bounds.GetKnownTicket(); ticket != 0 && omitted.revealSequence != 0 && omitted.revealSequence < o.findIssueSequence(bounds.Sequencer, ticket) {
		o.reportViolation("false-ticket", "the known ticket %s was issued after %v was reported", formatTimestamp(ticket), omitted)
	}
}
