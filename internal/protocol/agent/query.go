package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	maxQueryAttempts = 1024
	// maxFastShardQueries bounds the queries in flight to a shard that answers well within RetryInterval.
	maxFastShardQueries = 4
	// maxQueryRedirects bounds the immediate retransmissions of a query after NOT_OWNER.
	maxQueryRedirects = 3
	// maxRetryDoublings bounds the backoff of an unanswered query.
	maxRetryDoublings = 2
	// roundTripsPerTimeout is the timeout of a query, in measured round trips.
	roundTripsPerTimeout = 3
)

// query is a StatusRequest in flight. All requests that wait for one of its attempts share it.
type query struct {
	queue                     *queryQueue
	message                   *message.Message
	attempts                  []*attemptState
	sentAt                    time.Duration
	retryCount, redirectCount int
	// isAcknowledged reports that the status agent has answered IN_PROGRESS since the last retransmission.
	isAcknowledged bool
	// wasAcknowledged reports that it has done so at any time.
	wasAcknowledged bool
	// isHalfDone reports that the query has been in flight for half of a slow round trip.
	isHalfDone bool
}

// mayBeOverlapped reports whether a further query may follow before the answer to q, which may be nil.
func (q *query) mayBeOverlapped() bool { return q != nil && q.isHalfDone && q.retryCount == 0 }

// queryQueue holds the attempts to ask one status shard about. A shard with a backlog has one query in flight, so
// its queries do not grow with its backlog. journal/status-queries.md has the measurements.
type queryQueue struct {
	shard      int
	attempts   []*attemptState // For the next query.
	inFlight   []*query        // Oldest first.
	isSendable bool
	// timeoutCount counts the timeouts of queries since the latest message of the shard.
	timeoutCount int
	// lastRoundTrip is the time from the first transmission of the last answered query to its reply.
	lastRoundTrip time.Duration
}

type queryTable struct {
	queries map[uint64]*query
	// queryQueues has, by shard, the queues that are in use, or whose shard was slow or is suspected.
	queryQueues map[int]*queryQueue
	// sendableQueues may have attempts, and room for a query.
	sendableQueues []*queryQueue
	lastQueryID    uint64
	// lateQueryCount counts the queries that have been retransmitted.
	lateQueryCount int
	// queryRoundTrip is a moving average over all status shards.
	queryRoundTrip time.Duration
}

// requestRefresh makes the agent learn the outcome of attempt, or that it is undecided at or after
// timestamp, which must not exceed the clock (C2, R1).
func (a *Agent) requestRefresh(attempt *attemptState, timestamp hlc.Timestamp) {
	if attempt.statusShard == a.config.Shard && a.isLocallyUndecided(attempt.Attempt, timestamp) {
		a.countPath(pathLocalStatus)
		attempt.undecidedAtTs = max(attempt.undecidedAtTs, timestamp)
		return
	}
	attempt.requiredTs = max(attempt.requiredTs, timestamp)
	a.queueQuery(attempt)
}

// requestAbort implements G1.
func (a *Agent) requestAbort(attempt *attemptState) {
	attempt.isAbortRequested = true
	a.queueQuery(attempt)
}

func (a *Agent) queueQuery(attempt *attemptState) {
	isNeeded := attempt.isAbortRequested || attempt.requiredTs > attempt.undecidedAtTs
	if !isNeeded || attempt.queryQueue != nil && !attempt.needsOverlappingQuery() {
		return
	}
	if attempt.queryQueue == nil {
		attempt.queriedAt = a.now
	}
	queue := a.queryQueues[attempt.statusShard]
	if queue == nil {
		queue = &queryQueue{shard: attempt.statusShard}
		a.queryQueues[queue.shard] = queue
	}
	queue.attempts, attempt.queryQueue, attempt.lastQuery = append(queue.attempts, attempt), queue, nil
	if a.canSendQuery(queue) {
		a.markSendable(queue)
	} else {
		a.countPath(pathQueryQueued)
	}
}

// needsOverlappingQuery reports whether a read should not wait for the answer to the attempt's first query before it asks again.
// It would have to include every commit until then (R3), and so need a second round. journal/overlapping-queries.md has the measurements.
func (s *attemptState) needsOverlappingQuery() bool {
	//mutation:R3.overlappingQuery false
	//mutation:R3.overlapsFirstQuery true 1 of 3
	return s.undecidedAtTs == 0 && s.lastQuery.mayBeOverlapped() && s.requiredTs > s.lastQuery.message.GetStatus().ReadTs
}

// canSendQuery permits several queries to a fast shard, because one may wait for a commit CAS.
func (a *Agent) canSendQuery(queue *queryQueue) bool {
	//mutation:R1.queryLimit true
	return len(queue.inFlight) == 0 || len(queue.inFlight) == 1 && queue.inFlight[0].mayBeOverlapped() ||
		len(queue.inFlight) < maxFastShardQueries && a.isFast(max(queue.lastRoundTrip, a.now-queue.inFlight[0].sentAt))
}

// isFast reports whether roundTrip leaves the timeout of a query at its minimum.
func (a *Agent) isFast(roundTrip time.Duration) bool {
	return roundTripsPerTimeout*roundTrip <= a.config.RetryInterval
}

func (a *Agent) markSendable(queue *queryQueue) {
	if !queue.isSendable {
		queue.isSendable, a.sendableQueues = true, append(a.sendableQueues, queue)
	}
}

func (s *attemptState) hasEnded() bool { return s.isEnded }

// sendQueries sends one StatusRequest for each sendable queue. It forgets the idle queues of fast shards.
func (a *Agent) sendQueries() {
	for _, queue := range a.sendableQueues {
		queue.attempts, queue.isSendable = slices.DeleteFunc(queue.attempts, (*attemptState).hasEnded), false
		if len(queue.attempts) > 0 && a.canSendQuery(queue) {
			a.sendQuery(queue)
		} else if len(queue.inFlight) == 0 && a.isFast(queue.lastRoundTrip) && queue.timeoutCount == 0 {
			delete(a.queryQueues, queue.shard)
		}
	}
	a.sendableQueues = resetSlice(a.sendableQueues)
}

func (a *Agent) sendQuery(queue *queryQueue) {
	a.countPath(pathQuerySent)
	a.lastQueryID++
	count := min(len(queue.attempts), maxQueryAttempts)
	request := &message.StatusRequest{ReadTs: a.clock.Read(), Queries: make([]*message.StatusQuery, count)}
	q := &query{queue: queue, attempts: queue.attempts[:count], sentAt: a.now, message: &message.Message{
		Shard:     uint32(queue.shard),
		RequestId: a.lastQueryID,
		Clock:     a.clock.Read(),
		Body:      &message.Message_Status{Status: request},
	}}
	for index, attempt := range q.attempts {
		request.Queries[index] = &message.StatusQuery{Attempt: attempt.encoded, ShouldAbort: attempt.isAbortRequested}
		attempt.lastQuery = q
	}
	queue.inFlight, queue.attempts = append(queue.inFlight, q), append([]*attemptState(nil), queue.attempts[count:]...)
	a.queries[a.lastQueryID] = q
	a.environment.SendRequest(q.message, false)
	a.scheduleRetransmission(a.lastQueryID, a.getQueryTimeout(q))
	// A longer round trip suggests a backlog, to which more queries would add.
	//mutation:R3.overlapsBacklog true 2 of 2
	if roundTrip := max(a.queryRoundTrip, queue.lastRoundTrip); !a.isFast(roundTrip) && roundTrip < a.config.RetryInterval {
		a.scheduleAfter(roundTrip/2, func() { q.permitOverlap(a) })
	}
}

func (q *query) permitOverlap(a *Agent) {
	if q.isHalfDone = true; a.queries[q.message.RequestId] != q {
		return
	}
	for _, attempt := range q.attempts {
		if attempt.lastQuery == q && !attempt.isEnded {
			a.queueQuery(attempt)
		}
	}
	a.markSendable(q.queue)
}

// getQueryTimeout follows the round trips to the shard of q, or to all shards if those are longer.
func (a *Agent) getQueryTimeout(q *query) time.Duration {
	return a.getRetransmissionTimeout(q.queue.lastRoundTrip, q.retryCount)
}

// getRetransmissionTimeout is the timeout of a request to another shard, whose last round trip is 0 if unknown.
func (a *Agent) getRetransmissionTimeout(lastRoundTrip time.Duration, retryCount int) time.Duration {
	// Most answers need a store request. If all nodes slow down, those of this agent show it long before its few queries do.
	//mutation:R1.slowStoreQuery drop 3 of 3
	roundTrip := max(a.queryRoundTrip, lastRoundTrip, 2*a.writeLatency)
	timeout := max(a.config.RetryInterval, roundTripsPerTimeout*roundTrip)
	maxTimeout := max(a.config.RetryInterval<<maxRetryDoublings, (a.config.RequestTimeout+a.getTimeoutExtension())/2)
	return min(timeout<<min(retryCount, maxRetryDoublings), maxTimeout)
}

func (a *Agent) scheduleRetransmission(id uint64, timeout time.Duration) {
	a.scheduleAfter(timeout, func() {
		q := a.queries[id]
		if q == nil {
			return
		}
		if !q.isAcknowledged { // It counts even if retractions have ended all attempts of q.
			q.queue.timeoutCount++
		}
		q.queue.attempts = slices.DeleteFunc(q.queue.attempts, (*attemptState).hasEnded)
		waiting := slices.DeleteFunc(slices.Concat(q.attempts, q.queue.attempts), (*attemptState).hasEnded)
		if len(waiting) == 0 {
			a.endQuery(q)
			return
		}
		a.countPath(pathQueryRetransmitted)
		a.environment.SendRequest(q.message, !q.isAcknowledged)
		if q.retryCount, q.isAcknowledged = q.retryCount+1, false; q.retryCount == 1 {
			a.lateQueryCount++
		}
		a.scheduleRetransmission(id, a.getQueryTimeout(q))
		for _, attempt := range waiting {
			for _, v := range attempt.versions { // Waiters may give up.
				v.key.markWaiters(&emptyFootprint, &v.Footprint)
			}
			a.markAttemptKeysChanged(attempt)
		}
	})
}

// endQuery lets the queue of q send its next query.
func (a *Agent) endQuery(q *query) {
	delete(a.queries, q.message.RequestId)
	a.lateQueryCount -= min(q.retryCount, 1)
	q.queue.inFlight = removeElement(q.queue.inFlight, q)
	//mutation:R1.nextQuery skip
	a.markSendable(q.queue)
}

func (a *Agent) markAttemptKeysChanged(attempt *attemptState) {
	for _, v := range attempt.versions {
		a.markChanged(v.key)
	}
}

func (a *Agent) observeRoundTrip(roundTrip time.Duration) {
	addLatencySample(&a.queryRoundTrip, roundTrip, a.config.RetryInterval/4)
	// A store for each reply would be contended.
	if shared, mean := a.config.NodeRoundTrip, int64(a.queryRoundTrip); shared != nil && max(mean-shared.Load(), shared.Load()-mean) > mean/4 {
		shared.Store(mean)
	}
}

// getSlowRoundTrip returns a round trip that hardly any query exceeds. A hot key waits for the slowest of hundreds of status shards.
// Unanswered queries do not raise it. journal/slow-round-trips.md has the measurements.
func (a *Agent) getSlowRoundTrip() time.Duration {
	const slowRoundTripFactor = 10
	return slowRoundTripFactor * a.queryRoundTrip
}

// isStatusUnreachable reports whether the status shard of attempt has been silent for so long that
// waiting requests should fail, instead of filling the request table.
func (a *Agent) isStatusUnreachable(attempt *attemptState) bool {
	if !attempt.hasLateQuery() {
		return false
	}
	minTimeout, maxTimeout := (a.config.RequestTimeout+a.getTimeoutExtension())/4, a.getRequestTimeout()*3/4
	//mutation:R1.slowStatusShard replace attempt.queryQueue.lastRoundTrip => 0
	//mutation:R1.slowCluster replace a.getSlowRoundTrip() => 0
	timeout := min(max(roundTripsPerTimeout*attempt.queryQueue.lastRoundTrip, a.getSlowRoundTrip(), minTimeout), maxTimeout)
	//mutation:R1.acknowledgedQuery false
	if attempt.queryQueue.inFlight[0].wasAcknowledged {
		timeout = maxTimeout
	}
	return a.getTimeWithoutReply(attempt) >= timeout
}

func (a *Agent) getTimeoutCount(statusShard int) int {
	if queue := a.queryQueues[statusShard]; queue != nil {
		return queue.timeoutCount
	}
	return 0
}

// getTimeWithoutReply returns how long attempt, which has a late query, has waited without any reply from its status shard.
func (a *Agent) getTimeWithoutReply(attempt *attemptState) time.Duration {
	return a.now - max(attempt.queriedAt, attempt.queryQueue.inFlight[0].sentAt)
}

// hasLateQuery reports whether s is in or behind a query that has been retransmitted. s may be nil.
func (s *attemptState) hasLateQuery() bool {
	return s != nil && s.queryQueue != nil && len(s.queryQueue.inFlight) > 0 && s.queryQueue.inFlight[0].retryCount > 0
}

func (a *Agent) handleStatusReply(id uint64, reply *message.StatusReply) {
	q := a.queries[id]
	if q == nil || a.err != nil || len(reply.GetOutcomes()) != len(q.attempts) {
		return
	}
	q.queue.lastRoundTrip, q.queue.timeoutCount = a.now-q.sentAt, 0
	a.observeRoundTrip(q.queue.lastRoundTrip)
	a.endQuery(q)
	for index, attempt := range q.attempts {
		if attempt.lastQuery == q {
			//mutation:R1.queryAgain skip
			attempt.queryQueue, attempt.lastQuery = nil, nil
		}
		if attempt.isEnded {
			continue
		}
		switch outcome := reply.Outcomes[index]; outcome.GetState() {
		case message.Outcome_COMMITTED:
			a.learnOutcome(attempt.Attempt, outcome.CommitTs, outcome.TicketBounds)
		case message.Outcome_ABORTED:
			//mutation:N7.queriedAbortCause skip
			attempt.hasOtherAbortCause = outcome.HasOtherAbortCause
			a.learnOutcome(attempt.Attempt, 0, nil)
		case message.Outcome_EXPIRED:
			a.learnExpiry(attempt)
		case message.Outcome_UNDECIDED:
			if outcome.MayBeRecreated {
				a.unverifiedStatusCount++
			}
			//mutation:R1.freshAnswer replace q.message.GetStatus().ReadTs => attempt.requiredTs
			attempt.undecidedAtTs = max(attempt.undecidedAtTs, q.message.GetStatus().ReadTs)
			//mutation:R2.boundAsRefresh before attempt.undecidedAtTs = max(attempt.undecidedAtTs, outcome.CommitsAboveTs)
			attempt.commitsAboveTs = max(attempt.commitsAboveTs, outcome.CommitsAboveTs)
			a.markAttemptKeysChanged(attempt)
			a.queueQuery(attempt)
		}
	}
}

func (a *Agent) handleQueryFailure(id uint64, failure *message.Failure) {
	q := a.queries[id]
	switch {
	case q == nil || a.err != nil:
	case failure.GetReason() != message.Failure_NOT_OWNER:
		q.isAcknowledged, q.wasAcknowledged, q.queue.timeoutCount = true, true, 0
	case failure.OwnerNode != 0 && q.redirectCount < maxQueryRedirects:
		q.redirectCount++
		a.environment.SendRequest(q.message, false)
	}
}
