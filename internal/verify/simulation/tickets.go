package simulation

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// ticketFaults holds the parameters of the profiles "tickets" and "mixed".
type ticketFaults struct {
	// ticketConfig has the Period 0 if tickets are off.
	ticketConfig sequencer.Config
	// sharesTicketLink gives all agents one Link, as if they ran in one process.
	sharesTicketLink bool
	// ticketDelayRate: a ticket message is late. ticketOutageRate: those of its sender's shard are lost for up to maxDelay.
	ticketDelayRate, ticketOutageRate float64
	// oldWriterRate: a writer sends only messages of the previous release.
	oldWriterRate float64
}

// enableTickets adds a sequencer that comes and goes to the seeds of another profile. Half of them have inversions.
func enableTickets(s *scheduler, p *parameters) {
	others := choose(s, choose(s, profiles...).adjustParameters, choose(s, profiles...).adjustParameters, favorDeposedAgents, favorSplitReads)
	choose(s, others, favorInversions)(s, p)
	drawTicketFaults(s, p)
}

// favorOrderedLists writes entries of few keys, which all count as busy, with and without a required order (N7, N8).
func favorOrderedLists(s *scheduler, p *parameters) {
	favorInversions(s, p)
	drawTicketFaults(s, p)
	p.keyCount, p.sessionCount, p.nameCount, p.entryRate, p.deleteRate = 2, 6, choose(s, 1, 3), 1, 0
	p.readRate, p.closureRate, p.conditionRate, p.singleShardRate = 0.15, 0, choose(s, 0, 0, 0.2), choose(s, 0, 0.3)
	p.resolveDropRate, p.slowKeyRequestRate, p.oldWriterRate, p.newWriterRate = choose(s, 0.5, 1), choose(s, 0, 0.05), 0.3, 0.5
	p.ticketConfig.MaxDelayPercent, p.agentConfig.MinIndexedVersions = 10_000, 2
}

func drawTicketFaults(s *scheduler, p *parameters) {
	p.ticketConfig = sequencer.Config{Period: choose(s, time.Millisecond/4, time.Millisecond), MaxDelayPercent: choose(s, 0, 200, 1000, 1000)}
	if s.drawChance(0.5) {
		p.ticketConfig.AggregatorShards = s.random.Perm(p.shardCount)[:2]
	}
	p.sharesTicketLink, p.oldWriterRate = s.drawChance(0.15), choose(s, 0, 0, 0.3)
	p.ticketDelayRate, p.ticketOutageRate = choose(s, 0, 0.05, 0.5), choose(s, 0, 0.003, 0.02)
	p.skewInterval = max(p.skewInterval, chooseMilliseconds(s, 0, 8, 25)) // Commits are ordered only between jumps of the clocks.
	p.resolveDropRate = choose(s, p.resolveDropRate, 0)
}

// getTicketLink returns the Link of a new agent, or nil.
func (s *simulation) getTicketLink() *sequencer.Link {
	if s.ticketConfig.Period == 0 || s.sharedTicketLink != nil {
		return s.sharedTicketLink
	}
	link := sequencer.NewLink(s.ticketConfig, s.random.Uint64())
	if s.sharesTicketLink {
		s.sharedTicketLink = link
	}
	return link
}

// injectTicketFault reports whether it has dropped or delayed the message of e.
func (s *simulation) injectTicketFault(e envelope) bool {
	if e.message.GetTicket() == nil && e.message.GetTicketReply() == nil {
		return false
	}
	if s.drawFault(s.ticketOutageRate) {
		s.countPath("fault: tickets lost")
		s.ticketOutageEnds[e.sender.zone] = s.now + s.drawDuration(0, s.maxDelay)
	}
	if s.now < s.ticketOutageEnds[e.sender.zone] {
		return true
	}
	isDelayed := s.drawFault(s.ticketDelayRate)
	if isDelayed {
		s.transmitMessage(e, s.drawLongDelay(s.maxDelay))
	}
	return isDelayed
}
