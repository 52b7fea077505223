package agent

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/hlc"
	"jubilee.example/jubilee/internal/message"
)

const (
	maxQueryAttempts = 1024
	// maxQueryRedirects bounds the immediate retransmissions of a query after NOT_OWNER.
	maxQueryRedirects = 3
	// maxRetryDoublings bounds the backoff of an unanswered query.
	maxRetryDoublings = 2
)

// query is a StatusRequest in flight. All requests that wait for one of its attempts share it.
type query struct {
	message                   *message.Message
	attempts                  []*attemptState
	sentAt                    time.Duration
	retryCount, redirectCount int
	// isAcknowledged reports that the status agent has answered IN_PROGRESS since the last retransmission.
	isAcknowledged bool
}

type queryTable struct {
	queries         map[uint64]*query
	attemptsToQuery []*attemptState
	lastQueryID     uint64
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
	if isNeeded && attempt.query == nil && !attempt.isQueryDue {
		attempt.isQueryDue = true
		a.attemptsToQuery = append(a.attemptsToQuery, attempt)
	}
}

// sendQueries sends one StatusRequest per status shard.
func (a *Agent) sendQueries() {
	attempts := slices.DeleteFunc(a.attemptsToQuery, func(attempt *attemptState) bool { return attempt.isEnded })
	a.attemptsToQuery = nil
	slices.SortStableFunc(attempts, func(x, y *attemptState) int { return cmp.Compare(x.statusShard, y.statusShard) })
	for len(attempts) > 0 {
		count := 1
		for count < min(len(attempts), maxQueryAttempts) && attempts[count].statusShard == attempts[0].statusShard {
			count++
		}
		a.sendQuery(attempts[:count])
		attempts = attempts[count:]
	}
}

func (a *Agent) sendQuery(attempts []*attemptState) {
	a.countPath(pathQuerySent)
	a.lastQueryID++
	request := &message.StatusRequest{ReadTs: a.clock.Read(), Queries: make([]*message.StatusQuery, len(attempts))}
	q := &query{attempts: attempts, sentAt: a.now, message: &message.Message{
		Shard:     uint32(attempts[0].statusShard),
		RequestId: a.lastQueryID,
		Clock:     a.clock.Read(),
		Body:      &message.Message_Status{Status: request},
	}}
	for index, attempt := range attempts {
		attempt.query, attempt.isQueryDue = q, false
		request.Queries[index] = &message.StatusQuery{Attempt: attempt.encoded, ShouldAbort: attempt.isAbortRequested}
	}
	a.queries[a.lastQueryID] = q
	a.environment.SendRequest(q.message, false)
	a.scheduleRetransmission(a.lastQueryID, 0)
}

func (a *Agent) scheduleRetransmission(id uint64, retryCount int) {
	delay := max(a.config.RetryInterval<<min(retryCount, maxRetryDoublings), message.ScaleTimeout(a.config.RetryInterval, a.config.ShardCount))
	a.scheduleAfter(delay, func() {
		q := a.queries[id]
		if q == nil {
			return
		}
		if !slices.ContainsFunc(q.attempts, func(attempt *attemptState) bool { return !attempt.isEnded }) {
			delete(a.queries, id)
			return
		}
		a.countPath(pathQueryRetransmitted)
		a.environment.SendRequest(q.message, !q.isAcknowledged)
		q.retryCount, q.isAcknowledged = q.retryCount+1, false
		a.scheduleRetransmission(id, q.retryCount)
		for _, attempt := range q.attempts {
			a.markAttemptKeysChanged(attempt) // Waiters may give up.
		}
	})
}

func (a *Agent) markAttemptKeysChanged(attempt *attemptState) {
	for _, v := range attempt.versions {
		a.markChanged(v.key)
	}
}

// isStatusUnreachable reports whether the status shard of attempt has been silent for so long that
// waiting requests should fail, instead of filling the request table.
func (a *Agent) isStatusUnreachable(attempt *attemptState) bool {
	return attempt.hasLateQuery() && a.now-attempt.query.sentAt >= a.config.RequestTimeout/4
}

// hasLateQuery reports whether the query in flight has been retransmitted. s may be nil.
func (s *attemptState) hasLateQuery() bool {
	return s != nil && s.query != nil && s.query.retryCount > 0
}

func (a *Agent) handleStatusReply(id uint64, reply *message.StatusReply) {
	q := a.queries[id]
	if q == nil || a.err != nil || len(reply.GetOutcomes()) != len(q.attempts) {
		return
	}
	delete(a.queries, id)
	for index, attempt := range q.attempts {
		if attempt.query = nil; attempt.isEnded {
			continue
		}
		switch outcome := reply.Outcomes[index]; outcome.GetState() {
		case message.Outcome_COMMITTED:
			a.learnOutcome(attempt.Attempt, outcome.CommitTs)
		case message.Outcome_ABORTED:
			a.learnOutcome(attempt.Attempt, 0)
		case message.Outcome_EXPIRED:
			a.learnExpiry(attempt)
		case message.Outcome_UNDECIDED:
			if outcome.MayBeRecreated {
				a.doubtfulStatusCount++
			}
			attempt.undecidedAtTs = max(attempt.undecidedAtTs, q.message.GetStatus().ReadTs)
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
		q.isAcknowledged = true
	case failure.OwnerNode != 0 && q.redirectCount < maxQueryRedirects:
		q.redirectCount++
		a.environment.SendRequest(q.message, false)
	}
}
