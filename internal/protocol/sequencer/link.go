package sequencer

import (
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// The answers have a gap once minGapRequestCount requests have been sent since the latest arrived. After silenceTimeout,
	// the Link is silent, and has no sequencer. Neither depends on the round trip, since requests overlap.
	minGapRequestCount = 4
	silenceTimeout     = 320 * time.Millisecond
	// silentPeriodFactor lengthens the period of a silent Link.
	silentPeriodFactor = 8
	// Without aggregators, the sequencer gets the requests of all nodes. While it reports more than maxNormalQueueing, a node
	// that orders no commits multiplies DemandPerTicket by overloadDemandFactor. Period stays, so busy nodes keep their rate.
	maxNormalQueueing    = 40 * time.Millisecond
	overloadDemandFactor = 4
	// timelyAnswerWeight is about the number of answers in timelyPercent.
	timelyAnswerWeight = 20
	// maxContendedWait bounds the mean wait of a Commit under MaxContendedDelayPercent. It is half of the wait for a required order.
	maxContendedWait = 250 * time.Millisecond
)

// Link obtains tickets for the agents of one process, which must have one origin of elapsed time. It is safe for concurrent use.
type Link struct {
	config Config
	// The ID of the request with a number is firstRequestID plus that number.
	firstRequestID uint64
	// requestCount is incremented before a request is sent. It is the number of the next request.
	requestCount  atomic.Uint64
	nextRequestAt atomic.Int64
	// demandCount is the demand since the latest request.
	demandCount atomic.Int64
	state       atomic.Pointer[linkState]

	mutex   sync.Mutex
	targets targetSelector
	// sentRequests holds the latest requests, by number.
	sentRequests [maxHistoryLength]sentRequest
	// issuedAtTs is the sequencer's clock in the latest answer, whose request was sent at answeredSentAt.
	issuedAtTs     hlc.Timestamp
	answeredSentAt time.Duration
	// unansweredCount requests have been sent since the latest answer arrived, the first of them at unansweredSince.
	unansweredCount int
	unansweredSince time.Duration
	// age is that of a ticket when the next replaces it. ticketDelay is as in linkState.
	age, ticketDelay, firstRound durationEstimate
}

type sentRequest struct {
	sentAt  time.Duration
	shard   uint32
	isProbe bool
}

// linkState is immutable.
type linkState struct {
	// sequencer is 0 while the Link gets no answers.
	sequencer uint64
	// answers is ordered by number and by ticket.
	answers []answer
	// lead is that of the latest answer. ticketDelay is the mean time from an event until the clock passes its ticket.
	lead, ticketDelay time.Duration
	// isDelayShort and isDelayAcceptable compare ticketDelay with MaxDelayPercent and MaxContendedDelayPercent.
	isDelayShort, isDelayAcceptable bool
	// isBackingOff selects overloadDemandFactor.
	isBackingOff bool
	// timelyPercent is the moving share of the answers whose ticket was above the clock on arrival. A silence resets it.
	timelyPercent int
}

// answer is a ticket that was issued after the request with number was sent.
type answer struct {
	number uint64
	ticket Ticket
}

// NewLink returns a Link without tickets. firstRequestID is random.
func NewLink(config Config, firstRequestID uint64) *Link {
	l := &Link{config: config, firstRequestID: firstRequestID, targets: newTargetSelector(config.AggregatorShards, firstRequestID)}
	l.requestCount.Store(1)
	l.state.Store(&linkState{})
	return l
}

func (s *linkState) getLatestAnswer() answer {
	if len(s.answers) == 0 {
		return answer{}
	}
	return s.answers[len(s.answers)-1]
}

// findTicket returns the least ticket that is known to follow the request with number, or 0.
func (s *linkState) findTicket(number uint64) Ticket {
	//mutation:N3.earlierAnswer replace s.answers[index].number => s.answers[index].number+1
	index := sort.Search(len(s.answers), func(index int) bool { return s.answers[index].number >= number })
	if index == len(s.answers) {
		return 0
	}
	return s.answers[index].ticket
}

func (l *Link) getNextRequestTime() time.Duration { return time.Duration(l.nextRequestAt.Load()) }

// addDemand reports whether count is positive and completes the demand for a request.
func (l *Link) addDemand(count int) bool {
	if count == 0 {
		return false
	}
	totalCount := l.demandCount.Add(int64(count))
	//mutation:N1.backoff false
	if l.state.Load().isBackingOff {
		totalCount /= overloadDemandFactor
	}
	//mutation:N1.demand true
	return totalCount >= int64(l.config.DemandPerTicket)
}

// startRequest returns the next request, or nil if that is not due. It asks for requestedLead, or for the lead that
// this process needs if that is nil.
func (l *Link) startRequest(now time.Duration, requestedLead *leadQuantile) (request *message.Message, isRetry bool) {
	if now < l.getNextRequestTime() {
		return nil, false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now < l.getNextRequestTime() {
		return nil, false
	}
	number, period := l.requestCount.Add(1)-1, l.config.Period
	if l.unansweredCount >= minGapRequestCount {
		l.targets.handleGap(l.unansweredSince, now)
		isRetry = now-l.unansweredSince >= silenceTimeout
	}
	if isRetry {
		period *= silentPeriodFactor
		//mutation:N1.silentLink skip
		l.state.Store(&linkState{answers: l.state.Load().answers})
	}
	isProbe := l.unansweredCount < minGapRequestCount && l.targets.isProbeDue(number)
	if !isProbe {
		if l.unansweredCount++; l.unansweredCount == 1 {
			l.unansweredSince = now
		}
		l.nextRequestAt.Store(int64(now + period))
		l.demandCount.Store(0)
	}
	shard := l.targets.getShard(isProbe)
	l.sentRequests[number%maxHistoryLength] = sentRequest{now, shard, isProbe}
	body := &message.TicketRequest{}
	if requestedLead != nil {
		body.LeadUs = uint32(requestedLead.lead.Microseconds())
	} else if !isProbe { // An aggregator that only gets probes asks for no lead.
		body.LeadUs = uint32(l.age.getUpperBound().Microseconds())
	}
	return &message.Message{Shard: shard, RequestId: l.firstRequestID + number, Body: &message.Message_Ticket{Ticket: body}}, isRetry
}

// handleReply ignores a reply to another Link, and one that a later answer has overtaken.
func (l *Link) handleReply(m *message.Message, now time.Duration, clockTs hlc.Timestamp) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next, reply, number := *l.state.Load(), m.GetTicketReply(), m.RequestId-l.firstRequestID
	//mutation:N1.otherLink false
	if number >= l.requestCount.Load() {
		return
	}
	sent := l.sentRequests[number%maxHistoryLength]
	// The ticket of a probe is not used: it would overtake the others, and hide a silence.
	if l.targets.recordRoundTrip(sent.shard, now-sent.sentAt); sent.isProbe || number <= next.getLatestAnswer().number {
		return
	}
	l.targets.endGap(sent.shard)
	if reply.Sequencer != next.sequencer {
		//mutation:N1.keepAnswers replace nil => next.answers
		next.sequencer, next.answers = reply.Sequencer, nil
	}
	next.timelyPercent -= next.timelyPercent / timelyAnswerWeight
	//mutation:N7.lateTicket true
	if reply.Ticket > clockTs {
		next.timelyPercent += 100 / timelyAnswerWeight
	}
	roundTrip, interval := now-sent.sentAt, sent.sentAt-l.answeredSentAt
	margin := 2 * (roundTrip + l.config.Period)
	// The few answers that a stall delays must not raise the lead, which would come too late for them.
	//mutation:N2.stall drop 2 of 2
	age := min(hlc.SubtractTimestamps(clockTs, l.issuedAtTs), l.age.getUpperBound()+2*l.config.Period)
	l.age.addSample(age, margin)
	l.ticketDelay.addSample(interval/2+roundTrip+hlc.SubtractTimestamps(reply.Ticket, clockTs), margin)
	//mutation:N1.period after l.nextRequestAt.Store(max(l.nextRequestAt.Load(), int64(now+min(8*(time.Duration(m.QueueingMs)*time.Millisecond-maxNormalQueueing), time.Second))))
	l.unansweredCount = 0
	next.answers = appendBounded(next.answers, answer{number, max(reply.Ticket, next.getLatestAnswer().ticket)})
	next.lead, next.ticketDelay = time.Duration(reply.LeadUs)*time.Microsecond, l.ticketDelay.mean
	next.isDelayShort = 100*next.ticketDelay <= time.Duration(l.config.MaxDelayPercent)*l.firstRound.mean
	maxContendedDelay := min(time.Duration(l.config.MaxContendedDelayPercent)*l.firstRound.mean/100, l.firstRound.mean+maxContendedWait)
	//mutation:N7.contendedDelay false 2 of 2
	next.isDelayAcceptable = next.isDelayShort || next.ticketDelay <= maxContendedDelay
	//mutation:N1.largeClusterBackoff true 1 of 3
	//mutation:N1.orderingBackoff true 2 of 3
	next.isBackingOff = len(l.config.AggregatorShards) == 0 && !next.isDelayAcceptable && time.Duration(m.QueueingMs)*time.Millisecond > maxNormalQueueing
	l.issuedAtTs, l.answeredSentAt = reply.Ticket-min(hlc.ConvertDuration(next.lead), reply.Ticket), sent.sentAt
	l.state.Store(&next)
}

func (l *Link) addFirstRoundSample(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.firstRound.addSample(duration, l.ticketDelay.mean)
}
