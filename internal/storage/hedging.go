package storage

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft repairs a lost append only after the next append or heartbeat, and the updates of one key send no next append until
// this one commits. So a leader repeats the messages of an overdue round. journal/bug-hot-update-under-faults.md has the measurements.
const (
	minHedgeDelay = 2 * time.Millisecond
	maxHedgeCount = 4
	// maxHedgeBytes excludes the followers with a backlog.
	maxHedgeBytes = 32 << 10
)

// roundTimer follows the oldest proposal, or the oldest read round, of a leader.
type roundTimer struct {
	// startTime is zero if no round is in progress.
	startTime time.Time
	// hedgeTime is when the next hedged request is due, or zero if none is.
	hedgeTime  time.Time
	hedgeCount int
	// medianDuration moves by a fixed ratio toward the duration of each round, so lost messages have little effect on it.
	medianDuration time.Duration
}

// setOldestRound treats a change of startTime as the end of the previous round.
func (t *roundTimer) setOldestRound(startTime, now time.Time) {
	if startTime.Equal(t.startTime) {
		return
	}
	if !t.startTime.IsZero() {
		duration := now.Sub(t.startTime)
		median := cmp.Or(t.medianDuration, duration)
		t.medianDuration = min(max(duration, median-median/8), median+median/8+1)
	}
	t.startTime, t.hedgeCount = startTime, 0
	t.scheduleHedge(startTime)
}

func (t *roundTimer) scheduleHedge(lastSendTime time.Time) {
	if t.hedgeTime = (time.Time{}); !t.startTime.IsZero() && t.hedgeCount < maxHedgeCount {
		t.hedgeTime = lastSendTime.Add(max(minHedgeDelay, 2*t.medianDuration) << (t.hedgeCount / 2))
	}
}

// takeDueHedge reports whether a hedged request is due, and counts it.
func (t *roundTimer) takeDueHedge(now time.Time) bool {
	if t.hedgeTime.IsZero() || now.Before(t.hedgeTime) {
		return false
	}
	t.hedgeCount++
	t.scheduleHedge(now)
	return true
}

func (p *pipeline) hasScheduledHedge() bool {
	return !p.proposalTimer.hedgeTime.IsZero() || !p.readTimer.hedgeTime.IsZero()
}

// updateRoundTimers must follow processReady.
func (r *replica) updateRoundTimers() {
	l := r.leadership
	if l == nil {
		return
	}
	var proposalTime, readTime time.Time
	if index := slices.IndexFunc(l.proposals, func(p *proposal) bool { return p.index > r.getCommitIndex() }); index >= 0 {
		proposalTime = l.proposals[index].startTime
	}
	if len(l.readRounds) > 0 && l.readRounds[0].entryIndex == 0 {
		readTime = l.readRounds[0].startTime
	}
	now := time.Now()
	l.proposalTimer.setOldestRound(proposalTime, now)
	l.readTimer.setOldestRound(readTime, now)
	if p := r.partition; l.hasScheduledHedge() && !slices.Contains(p.timedLeaders, r) {
		p.timedLeaders = append(p.timedLeaders, r)
	}
}

// sendHedgedRequests sends those that are due, and schedules a run for the next one.
func (p *partition) sendHedgedRequests() {
	p.timedLeaders = slices.DeleteFunc(p.timedLeaders, func(r *replica) bool {
		return r.isDeleted || r.leadership == nil || !r.leadership.hasScheduledHedge()
	})
	var nextTime time.Time
	now := time.Now()
	for _, r := range p.timedLeaders {
		l := r.leadership
		if l.proposalTimer.takeDueHedge(now) {
			r.repeatAppends()
		}
		if l.readTimer.takeDueHedge(now) {
			r.sendReadHeartbeats()
		}
		for _, hedgeTime := range [...]time.Time{l.proposalTimer.hedgeTime, l.readTimer.hedgeTime} {
			if !hedgeTime.IsZero() && (nextTime.IsZero() || hedgeTime.Before(nextTime)) {
				nextTime = hedgeTime
			}
		}
	}
	if !nextTime.IsZero() {
		p.apply.ScheduleWithin(nextTime.Sub(now))
	}
}

// repeatAppends sends each voter the entries that it has not acknowledged. Raft permits a leader to send any range of its log at any time.
func (r *replica) repeatAppends() {
	status, firstTailIndex := r.raft.BasicStatus(), r.log.getFirstTailIndex()
	if status.RaftState != raft.StateLeader || status.GetTerm() != r.leadership.term {
		return
	}
	r.raft.WithProgress(func(id NodeID, _ raft.ProgressType, progress tracker.Progress) {
		if r.findPeer(id) == nil || progress.IsLearner || progress.State == tracker.StateSnapshot || progress.Match < firstTailIndex || progress.Match >= r.log.last.Index {
			return
		}
		matched, entries := r.log.tail[progress.Match-firstTailIndex], r.log.tail[progress.Match-firstTailIndex+1:]
		if len(entries) <= recentEntryCount && getEntriesBytes(entries) <= maxHedgeBytes && !slices.ContainsFunc(entries, r.isLargeEntry) {
			r.routeMessage(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), To: new(id), Term: status.Term, Commit: status.Commit,
				Index: matched.Index, LogTerm: matched.Term, Entries: slices.Clone(entries),
			})
		}
	})
}
