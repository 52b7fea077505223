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

// candidacy is the state of a replica's last election as a candidate.
type candidacy struct {
	term, tickCount uint64
	// answeredNodes have answered a probe. Such an answer follows the vote, since both wait for the same syncs.
	answeredNodes []NodeID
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
		*c = candidacy{term: status.GetTerm(), answeredNodes: []NodeID{status.ID}}
	}
	hasAnswered := func(id NodeID) bool { return slices.Contains(c.answeredNodes, id) }
	if c.tickCount++; r.configuration.HasQuorum(hasAnswered) {
		return false
	}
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

// recordAnswer takes each response to a pre-vote. One that precedes the probes is from the round before the election.
func (c *candidacy) recordAnswer(id NodeID) {
	if c.tickCount >= probeStartTicks && !slices.Contains(c.answeredNodes, id) {
		c.answeredNodes = append(c.answeredNodes, id)
	}
}
