package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// Raft repairs a lost append only after the next append or heartbeat, and the updates of one key send no next append until
// this one commits. So a leader repeats the messages of an overdue round. journal/bug-hot-update-under-faults.md has the measurements.

// maxRetransmittedBytes excludes the followers with a backlog.
const maxRetransmittedBytes = 32 << 10

func (p *pipeline) hasScheduledHedge() bool {
	return !p.proposalTimer.GetHedgeTime().IsZero() || !p.readTimer.GetHedgeTime().IsZero()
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
	l.proposalTimer.SetOldestRound(proposalTime, now)
	l.readTimer.SetOldestRound(readTime, now)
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
		if l.proposalTimer.TakeDueHedge(now) {
			for _, peer := range r.peers {
				r.retransmitEntries(peer)
				peer.flushAppends(r)
			}
		}
		if l.readTimer.TakeDueHedge(now) {
			r.sendReadHeartbeats()
		}
		for _, hedgeTime := range [...]time.Time{l.proposalTimer.GetHedgeTime(), l.readTimer.GetHedgeTime()} {
			if !hedgeTime.IsZero() && (nextTime.IsZero() || hedgeTime.Before(nextTime)) {
				nextTime = hedgeTime
			}
		}
	}
	if !nextTime.IsZero() {
		p.apply.ScheduleWithin(nextTime.Sub(now))
	}
}

// repairGap answers the rejection of a follower whose log ends in this term, and thus only lacks entries. If it returns
// false, Raft must probe, which suspends the appends for a round trip.
func (r *replica) repairGap(peer *replicaPeer, rejection *storagepb.RaftMessage) bool {
	progress, _ := r.getProgress(peer)
	//mutation:replication.repairGap true
	if rejection.Term != r.log.term || rejection.LogTerm != rejection.Term || rejection.Index <= progress.Match {
		return false
	}
	return r.retransmitEntries(peer)
}

// retransmitEntries sends a voter the entries that it has not acknowledged, and reports whether it has done so. Raft
// permits a leader to send any range of its log at any time.
func (r *replica) retransmitEntries(peer *replicaPeer) bool {
	status, firstTailIndex := r.raft.BasicStatus(), r.log.getFirstTailIndex()
	if r.leadership == nil || status.RaftState != raft.StateLeader || status.GetTerm() != r.leadership.term {
		return false
	}
	progress, _ := r.getProgress(peer)
	if progress.IsLearner || progress.State == tracker.StateSnapshot || progress.Match < firstTailIndex || progress.Match >= r.log.last.Index {
		return false
	}
	matched, entries := r.log.tail[progress.Match-firstTailIndex], r.log.tail[progress.Match-firstTailIndex+1:]
	if len(entries) > recentEntryCount || getEntriesBytes(entries) > maxRetransmittedBytes || slices.ContainsFunc(entries, r.incarnation.config.isLargeEntry) {
		return false
	}
	r.routeMessage(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: new(peer.session.peer), Term: status.Term, Commit: status.Commit,
		Index: matched.Index, LogTerm: matched.Term, Entries: slices.Clone(entries),
	})
	return true
}
