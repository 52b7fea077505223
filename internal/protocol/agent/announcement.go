package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file holds announcements (C12), by which a commit with a slow status shard waits for that shard, in place of the
// later writes of its keys. journal/bug-slow-status-shard-delays-list.md has the safety argument.

const (
	// writesPerSlowQuery keeps an agent that is slow itself from asking for further messages.
	writesPerSlowQuery = 4
	// minAnnouncedWritesPerSecond excludes the keys whose versions no other write is likely to meet.
	minAnnouncedWritesPerSecond = 3
	// maxAnnouncedAttemptNumber lets a transaction commit although its status agent cannot reach this one.
	maxAnnouncedAttemptNumber = 3
)

// announcement is a commit whose CAS waits for the clocks of other shards. Its status is busy until it ends.
type announcement struct {
	request   *commitRequest
	status    *statusState
	committed *record.Status
	// unanswered is empty once the announcement has ended.
	unanswered    []*message.Message
	startedAt     time.Duration
	redirectCount int
}

// observeQueryRoundTrip marks shard as slow for RequestTimeout, unless roundTrip is short, or too long for an announcement.
func (a *Agent) observeQueryRoundTrip(shard int, roundTrip time.Duration) {
	if roundTrip > max(a.config.SlowQueryRoundTrip, writesPerSlowQuery*a.writeLatency) && roundTrip < a.getAnnouncementTimeout() {
		a.slowShardDeadlines[shard] = a.now + a.config.RequestTimeout
	}
}

// isShardSlow is false for a shard that has stopped answering, whose announcements would probably be lost too.
func (a *Agent) isShardSlow(shard int) bool {
	if a.now >= a.slowShardDeadlines[shard] || shard == a.config.Shard {
		return false
	}
	queue := a.queryQueues[shard]
	return queue == nil || len(queue.inFlight) == 0 || a.now-queue.inFlight[0].sentAt < a.getAnnouncementTimeout()
}

func (a *Agent) getAnnouncementTimeout() time.Duration { return a.config.RequestTimeout / 2 }

// shouldRequireAnnouncement decides for a new version. A vote cannot carry the requirement (C11).
func (p *prepareKey) shouldRequireAnnouncement() bool {
	r, a := p.request, p.request.agent
	return a.isShardSlow(r.attempt.statusShard) && r.body.Delegation == nil && !r.body.IsValidation && r.attempt.Number <= maxAnnouncedAttemptNumber &&
		!p.write.Footprint.IsWhole() && p.key.writeRate.getRate(a.now) >= minAnnouncedWritesPerSecond
}

// skipAnnouncedVersion reports whether the request need not wait for v. The agent still asks about it, to learn whether its status shard stays slow.
func (r *prepareRequest) skipAnnouncedVersion(v *version) bool {
	if v.needsAnnouncement && v.attempt.requiredTs == 0 {
		r.agent.requestRefresh(v.attempt, r.refreshTs)
	}
	return v.needsAnnouncement
}

// announceCommit starts the CAS to committed once each shard of the request has confirmed the commit timestamp. Until
// then the record counts as having that CAS in flight.
func (r *commitRequest) announceCommit(status *statusState, committed *record.Status) {
	a := r.agent
	a.countPath(pathCommitAnnounced)
	status.isBusy, status.inFlightCommitTs = true, committed.CommitTs
	n := &announcement{request: r, status: status, committed: committed, startedAt: a.now}
	body := &message.Message_Status{Status: &message.StatusRequest{ReadTs: committed.CommitTs}}
	for _, shard := range r.body.AnnouncementShards {
		a.lastQueryID++
		a.announcements[a.lastQueryID] = n
		n.unanswered = append(n.unanswered, &message.Message{Shard: shard, RequestId: a.lastQueryID, Clock: a.clock.Read(), Body: body})
	}
	r.hasWaited = true
	n.sendRequests(false)
}

// sendRequests repeats itself until the announcement ends. At the timeout it aborts the attempt.
func (n *announcement) sendRequests(isRetry bool) {
	a := n.request.agent
	switch {
	case len(n.unanswered) == 0:
	case a.now-n.startedAt >= a.getAnnouncementTimeout():
		n.writeDecision(newStatusRecord(record.Status_ABORTED, n.request.attempt))
	default:
		for _, m := range n.unanswered {
			a.environment.SendRequest(m, isRetry)
		}
		timeout := max(a.config.RetryInterval, roundTripsPerTimeout*a.announcementRoundTrip)
		a.scheduleAfter(min(timeout, a.getAnnouncementTimeout()/2), func() { n.sendRequests(true) })
	}
}

func (a *Agent) handleAnnouncementReply(id uint64) {
	n := a.announcements[id]
	if n == nil || a.err != nil {
		return
	}
	delete(a.announcements, id)
	if n.unanswered = slices.DeleteFunc(n.unanswered, func(m *message.Message) bool { return m.RequestId == id }); len(n.unanswered) == 0 {
		addLatencySample(&a.announcementRoundTrip, a.now-n.startedAt, a.config.RetryInterval)
		n.writeDecision(n.committed)
	}
}

func (a *Agent) handleAnnouncementFailure(id uint64, failure *message.Failure) {
	n := a.announcements[id]
	if n == nil || a.err != nil || failure.GetOwnerNode() == 0 || n.redirectCount >= maxQueryRedirects {
		return
	}
	n.redirectCount++
	for _, m := range n.unanswered {
		a.environment.SendRequest(m, false)
	}
}

func (n *announcement) writeDecision(decided *record.Status) {
	a := n.request.agent
	for _, m := range n.unanswered {
		delete(a.announcements, m.RequestId)
	}
	n.unanswered = nil
	a.writeStatus(&n.request.task, n.status, decided)
}
