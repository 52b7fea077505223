package storage

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A vote is sent after its sync, which has no upper bound. So no election is abandoned while a vote that it needs may be
// unsynced. These rules only suspend Raft's clock, and send or drop pre-votes, so only progress depends on them.
// journal/bug-slow-syncs-prevent-election.md has the argument.

// probeStartTicks leaves the voters one heartbeat interval to answer before Raft's shortest timeout.
const probeStartTicks = electionTicks - 1 - heartbeatTicks

// After a split vote, the candidate that is later in order waits yieldFactor times the duration of the election, up to maxYieldTicks.
// Raft's random timeouts do not separate two campaigns if a message takes longer than their range.
const yieldFactor, maxYieldTicks = 2, 10 * electionTicks

// candidacy is the state of a replica's last election as a candidate.
type candidacy struct {
	term, tickCount uint64
	// answeredNodes have answered a probe. Such an answer follows the vote, since both wait for the same syncs.
	answeredNodes []NodeID
	// yieldTerm is the last term in which a preceding candidate has split the vote, and yieldTickCount the wait that has followed it.
	yieldTerm, yieldTickCount uint64
}

// hasUnsyncedVote reports whether the replica knows no leader, and has cast a vote that it cannot send yet.
func (r *replica) hasUnsyncedVote() bool {
	return r.leader == 0 && slices.ContainsFunc(r.unsynced, func(write unsyncedWrite) bool { return write.hasVote })
}

// awaitVotes takes one tick of a replica that does not lead, and reports whether Raft must not take it.
func (c *candidacy) awaitVotes(r *replica) bool {
	//mutation:election.ownVote false
	if r.hasUnsyncedVote() {
		return true
	}
	if r.leader != 0 {
		return false
	}
	status := r.raft.BasicStatus()
	//mutation:election.otherVotes true
	if status.RaftState != raft.StateCandidate {
		return false
	}
	if c.term != status.GetTerm() {
		*c = candidacy{term: status.GetTerm(), answeredNodes: []NodeID{status.ID}, yieldTerm: c.yieldTerm}
	}
	hasAnswered := func(id NodeID) bool { return slices.Contains(c.answeredNodes, id) }
	if r.configuration.HasQuorum(hasAnswered) {
		c.yieldTickCount++
		//mutation:election.yield false
		return c.yieldTerm == c.term && c.yieldTickCount <= min(yieldFactor*c.tickCount, maxYieldTicks)
	}
	c.tickCount++
	for _, peer := range r.peers {
		//mutation:election.probe false 1 of 4
		if peer.isVoter && !hasAnswered(peer.session.peer) && c.tickCount >= probeStartTicks && c.tickCount%heartbeatTicks == 0 {
			r.routeMessage(&raftpb.Message{
				Type: raftpb.MsgPreVote.Enum(), To: new(peer.session.peer), Term: new(c.term + 1), Index: new(r.log.last.Index), LogTerm: new(r.log.last.Term),
			})
		}
	}
	return c.tickCount >= electionTicks
}

// recordRival takes each request of rival for a vote in term. The longer log precedes, or else the lower ID.
func (c *candidacy) recordRival(r *replica, rival NodeID, term uint64, rivalLast position) {
	isPreceding := r.log.last.IsBefore(rivalLast) || r.log.last == rivalLast && rival < r.incarnation.config.NodeID
	if status := r.raft.BasicStatus(); isPreceding && term == status.GetTerm() {
		c.yieldTerm = term
	}
}

// recordAnswer takes each response to a pre-vote. One that precedes the probes is from the round before the election, and so is a
// grant for the election's own term, which a slow link delivers later.
func (c *candidacy) recordAnswer(id NodeID, term uint64, isRejection bool) {
	//mutation:election.lateGrant false
	if !isRejection && term <= c.term {
		return
	}
	if c.tickCount >= probeStartTicks && !slices.Contains(c.answeredNodes, id) {
		c.answeredNodes = append(c.answeredNodes, id)
	}
}
