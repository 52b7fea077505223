package sequencer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// maxWaitingRequests bounds the requests that an aggregator holds. It drops the oldest.
const maxWaitingRequests = 1024

// server answers the requests to one agent: as the sequencer in RootShard, and otherwise as an aggregator (N1).
type server struct {
	requestedLead leadQuantile
	lastTicket    Ticket
	// upstream is the aggregator's own Link to the sequencer, or nil.
	upstream *Link
	waiting  []waitingRequest
}

// waitingRequest needs the answer to the upstream request with number, or to a later one.
type waitingRequest struct {
	number    uint64
	sendReply func(*message.TicketReply)
}

// issueTicket returns a ticket above all earlier ones.
func (s *server) issueTicket(owner uint64, clockTs hlc.Timestamp) *message.TicketReply {
	//mutation:N1.increasing drop 1 of 2
	s.lastTicket = max(s.lastTicket+1, clockTs+hlc.ConvertDuration(s.requestedLead.lead))
	return newReply(owner, s.lastTicket, hlc.SubtractTimestamps(s.lastTicket, clockTs))
}

func newReply(sequencer uint64, ticket Ticket, lead time.Duration) *message.TicketReply {
	return &message.TicketReply{Sequencer: sequencer, Ticket: ticket, LeadUs: uint32(lead.Microseconds())}
}

func (s *server) queueRequest(sendReply func(*message.TicketReply)) {
	added := waitingRequest{s.upstream.requestCount.Load(), sendReply}
	s.waiting = append(s.waiting[max(len(s.waiting)+1-maxWaitingRequests, 0):], added)
}

// hasUnsentRequest reports whether a waiting request arrived after the latest upstream one was sent.
func (s *server) hasUnsentRequest() bool {
	return len(s.waiting) > 0 && s.waiting[len(s.waiting)-1].number >= s.upstream.requestCount.Load()
}

func (s *server) answerWaitingRequests() {
	state := s.upstream.state.Load()
	latest := state.getLatestAnswer()
	reply := newReply(state.sequencer, latest.ticket, state.lead)
	//mutation:N1.requestInFlight true 2 of 2
	for len(s.waiting) > 0 && s.waiting[0].number <= latest.number {
		s.waiting[0].sendReply(reply)
		s.waiting = s.waiting[1:]
	}
}
