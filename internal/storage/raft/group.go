package raft

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// Host provides the log and the network of a Group. It must not retain the slices that it is passed.
type Host interface {
	// GetLast returns the end of the log.
	GetLast() Position
	// GetTerm returns false if the log does not have index. It has the index before its first entry.
	GetTerm(index uint64) (term uint64, exists bool)
	// GetEntries returns a prefix of the entries in [low, high), which is valid until the log changes. Only its first
	// entry may exceed maxBytes. If it is empty, the Group asks again at the follower's next response.
	GetEntries(low, high uint64, maxBytes int) []Entry
	// AppendEntries replaces the entries from the first index of entries on.
	AppendEntries(entries []Entry)
	// ResetLog discards all entries, and makes the log continue after a snapshot.
	ResetLog(snapshot Position)
	SaveVote(term, candidate uint64)
	Send(to uint64, message Message)
	SendAfterSync(to uint64, message Message)
	// SendSnapshot starts a transfer, whose end the host reports with FinishSnapshot.
	SendSnapshot(to uint64)
}

// Config holds the parameters of a Group, and its state on disk.
type Config struct {
	// ID is positive.
	ID   uint64
	Host Host
	// An election starts after a random timeout of one to two times ElectionTicks, which is drawn with Seed.
	ElectionTicks, HeartbeatTicks int
	Seed                          uint64
	// MaxAppendBytes bounds one Append. The other two bound those that a follower has not acknowledged.
	MaxAppendBytes, MaxInflightAppends, MaxInflightBytes int

	Members Members
	// Vote is the candidate that this member has voted for in Term, or zero. Commit is any committed index in the log.
	Term, Vote, Commit uint64
}

// Members is a configuration. It is joint unless OutgoingVoters is empty, and a quorum then needs a majority of both lists.
type Members struct {
	Voters, OutgoingVoters, Learners []uint64
}

type role uint8

const (
	roleFollower role = iota
	rolePreCandidate
	roleCandidate
	roleLeader
)

// member is what a Group knows of one member, which may be itself.
type member struct {
	id uint64
	// isVoterOf has an element for Members.Voters, and one for Members.OutgoingVoters.
	isVoterOf [2]bool
	// These describe its answer to the current campaign.
	hasGranted, hasRefused bool
	progress
}

func (m *member) isVoter() bool { return m != nil && (m.isVoterOf[0] || m.isVoterOf[1]) }

// Group is one member's state of a Raft group. It is not safe for concurrent use.
type Group struct {
	config  Config
	host    Host
	random  rand.PCG
	members []member

	role                       role
	term, vote, leader, commit uint64
	// elapsedTicks counts from the last message of the leader, or on a leader from the last check of its quorum.
	elapsedTicks, timeoutTicks int
	leaderState
}

// New returns a follower that knows no leader.
func New(config Config) *Group {
	g := &Group{config: config, host: config.Host, term: config.Term, vote: config.Vote}
	g.random.Seed(config.Seed, config.ID)
	g.raiseCommit(config.Commit)
	g.SetMembers(config.Members)
	g.becomeFollower(g.term, 0)
	return g
}

// GetTerm returns the current term.
func (g *Group) GetTerm() uint64 { return g.term }

// GetLeader returns the leader of the current term, or zero if it is unknown.
func (g *Group) GetLeader() uint64 { return g.leader }

// GetCommit returns the last index that is known to be committed. The local disk may not have it yet.
func (g *Group) GetCommit() uint64 { return g.commit }

// IsLeader reports whether this member leads the current term.
func (g *Group) IsLeader() bool { return g.role == roleLeader }

// IsCandidate reports whether this member has won a pre-vote, and is waiting for votes.
func (g *Group) IsCandidate() bool { return g.role == roleCandidate }

func (g *Group) findMember(id uint64) *member {
	for index := range g.members {
		if g.members[index].id == id {
			return &g.members[index]
		}
	}
	return nil
}

// SetMembers switches to a configuration. A leader that does not vote in it becomes a follower.
func (g *Group) SetMembers(members Members) {
	ids := slices.Concat(members.Voters, members.OutgoingVoters, members.Learners)
	slices.Sort(ids)
	var next []member
	for _, id := range slices.Compact(ids) {
		added := member{id: id, progress: g.newUnknownProgress()}
		if known := g.findMember(id); known != nil {
			added = *known
		}
		added.isVoterOf = [2]bool{slices.Contains(members.Voters, id), slices.Contains(members.OutgoingVoters, id)}
		next = append(next, added)
	}
	g.members = next
	switch {
	case g.role != roleLeader:
	case !g.findMember(g.config.ID).isVoter():
		g.becomeFollower(g.term, 0)
	default:
		if !g.findMember(g.successor).isVoter() {
			g.successor = 0
		}
		g.advanceCommit()
	}
}

// getQuorumValue returns the highest value that a majority of each list of voters has reached.
func (g *Group) getQuorumValue(getValue func(*member) uint64) uint64 {
	var result uint64
	for index := range g.members {
		if value := getValue(&g.members[index]); value > result && g.hasQuorum(func(m *member) bool { return getValue(m) >= value }) {
			result = value
		}
	}
	return result
}

// hasQuorum reports whether isIncluded holds for a majority of each list of voters.
func (g *Group) hasQuorum(isIncluded func(*member) bool) bool {
	for list := range 2 {
		voterCount, includedCount := 0, 0
		for index := range g.members {
			if m := &g.members[index]; m.isVoterOf[list] {
				if voterCount++; isIncluded(m) {
					includedCount++
				}
			}
		}
		if voterCount > 0 && includedCount <= voterCount/2 {
			return false
		}
	}
	return true
}

func (g *Group) raiseCommit(index uint64) {
	if index <= g.commit {
		return
	}
	if last := g.host.GetLast(); index > last.Index {
		panic(fmt.Sprintf("commit index %d of member %d exceeds the last index %d of its log", index, g.config.ID, last.Index))
	}
	g.commit = index
}

// Tick advances the clock by one unit.
func (g *Group) Tick() {
	if g.elapsedTicks++; g.role == roleLeader {
		g.tickLeader()
	} else if g.elapsedTicks >= g.timeoutTicks && g.findMember(g.config.ID).isVoter() {
		g.elapsedTicks = 0
		g.Campaign()
	}
}

// Step handles a message from a member. It retains only the Data of its entries.
func (g *Group) Step(from uint64, message *Message) {
	sender := g.findMember(from)
	if sender == nil || !g.admitTerm(from, message) {
		return
	}
	switch message.Type {
	case Vote, PreVote:
		g.handleVoteRequest(from, message)
	case VoteResponse, PreVoteResponse:
		g.handleVoteResponse(sender, message)
	case AppendResponse, HeartbeatResponse:
		if g.role == roleLeader {
			g.handleResponse(sender, message)
		}
	case Append, Heartbeat, Snapshot:
		if g.role != roleLeader {
			g.handleLeaderMessage(from, message)
		}
	case TimeoutNow:
		if g.role == roleFollower && g.findMember(g.config.ID).isVoter() {
			g.startElection(true)
		}
	case LeadershipRequest:
	}
}

// admitTerm adopts a later term, answers an earlier one, and reports whether message is to be handled.
func (g *Group) admitTerm(from uint64, message *Message) bool {
	isVoteRequest := message.Type == Vote || message.Type == PreVote
	switch {
	case message.Term == g.term:
	case message.Term < g.term:
		if message.Type == Append || message.Type == Heartbeat { // A leader of an earlier term steps down at this.
			g.host.SendAfterSync(from, Message{Type: AppendResponse, Term: g.term})
		} else if message.Type == PreVote {
			g.host.SendAfterSync(from, Message{Type: PreVoteResponse, Term: g.term, IsRejection: true})
		}
		return false
	case isVoteRequest && !message.IsTransfer && g.leader != 0 && g.elapsedTicks < g.config.ElectionTicks:
		return false // A member that has lost its connection must not depose a working leader.
	case message.Type == PreVote || (message.Type == PreVoteResponse && !message.IsRejection):
	default:
		g.becomeFollower(message.Term, 0)
	}
	return true
}
