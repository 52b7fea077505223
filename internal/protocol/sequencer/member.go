package sequencer

import (
	"math"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

const never = time.Duration(math.MaxInt64)

// MemberConfig connects a Member to its agent.
type MemberConfig struct {
	// Link may be nil. The Member then neither requests nor issues tickets.
	Link        *Link
	VersionGate *version.Gate
	Shard       int
	// Owner is the random ID of the agent.
	Owner       uint64
	Clock       *hlc.Clock
	SendRequest func(request *message.Message, isRetry bool)
}

// Member is the part of one agent that requests, issues and looks up tickets. Calls must be serialized.
type Member struct {
	timeline
	config MemberConfig
	server server
	// demandCount counts the calls of RecordDemand since the latest Flush.
	demandCount int
}

// NewMember returns a Member without tickets.
func NewMember(config MemberConfig) *Member {
	return &Member{config: config, timeline: timeline{state: &linkState{}}}
}

// RecordDemand counts a request of a transaction toward Config.DemandPerTicket.
func (m *Member) RecordDemand() { m.demandCount++ }

// HandleRequest calls sendReply at most once, possibly in a later call of HandleReply.
func (m *Member) HandleRequest(request *message.TicketRequest, sendReply func(*message.TicketReply)) {
	if m.config.Link == nil {
		return
	}
	m.server.requestedLead.addSample(time.Duration(request.GetLeadUs()) * time.Microsecond)
	if m.config.Shard == RootShard {
		sendReply(m.server.issueTicket(m.config.Owner, m.config.Clock.Read()))
		return
	}
	if m.server.upstream == nil {
		m.server.upstream = NewLink(Config{Period: m.config.Link.config.Period}, ^m.config.Owner)
	}
	m.server.queueRequest(sendReply)
}

// HandleReply takes a message with a TicketReply.
func (m *Member) HandleReply(reply *message.Message, now time.Duration) {
	if body := reply.GetTicketReply(); m.config.Link == nil || body.GetSequencer() == 0 || body.Ticket > hlc.MaxValid {
		return
	}
	m.config.Link.handleReply(reply, now, m.config.Clock.Read())
	if m.server.upstream != nil {
		m.server.upstream.handleReply(reply, now, m.config.Clock.Read())
		m.server.answerWaitingRequests()
	}
}

// StartFlush adopts the tickets that the process has received. tickTs must be above every earlier reading of the clock.
func (m *Member) StartFlush(tickTs hlc.Timestamp) {
	if m.config.Link != nil {
		m.recordState(m.config.Link.state.Load(), tickTs)
	}
}

// FinishFlush records the agent's watermark (V1), and sends the requests that are due. It returns the time of the next Flush.
func (m *Member) FinishFlush(watermarkTs hlc.Timestamp, now time.Duration) time.Duration {
	if m.config.Link == nil {
		return never
	}
	m.recordWatermark(watermarkTs, m.config.Link.requestCount.Load())
	hasDemand := m.config.Link.addDemand(m.demandCount)
	m.demandCount = 0
	//mutation:N1.gate true 2 of 2
	if hasDemand && m.config.VersionGate.PermitsFeature(Feature) {
		m.sendRequestIfDue(m.config.Link, now, nil)
	}
	if m.server.hasUnsentRequest() {
		m.sendRequestIfDue(m.server.upstream, now, &m.server.requestedLead)
		return m.server.upstream.getNextRequestTime()
	}
	return never
}

func (m *Member) sendRequestIfDue(link *Link, now time.Duration, requestedLead *leadQuantile) {
	if request, isRetry := link.startRequest(now, requestedLead); request != nil {
		request.Clock = m.config.Clock.Read()
		m.config.SendRequest(request, isRetry)
	}
}
