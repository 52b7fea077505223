package raft

// Position identifies one entry of a log.
type Position struct {
	Index, Term uint64
}

// Entry is one element of a log. Its Data is immutable, and is empty in the first entry of a term.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// GetPosition returns the index and the term of e.
func (e Entry) GetPosition() Position { return Position{Index: e.Index, Term: e.Term} }

// MessageType is the kind of a Message. Its values are part of the wire format.
type MessageType uint8

// The message types.
const (
	Append            MessageType = 3
	AppendResponse    MessageType = 4
	Vote              MessageType = 5
	VoteResponse      MessageType = 6
	Snapshot          MessageType = 7 // The host passes it to Step once it has installed a leader's snapshot.
	Heartbeat         MessageType = 8
	HeartbeatResponse MessageType = 9
	LeadershipRequest MessageType = 13 // From a follower to its leader. Only the hosts use it.
	TimeoutNow        MessageType = 14
	PreVote           MessageType = 17
	PreVoteResponse   MessageType = 18
)

// Message is what the members of a group send each other.
type Message struct {
	Type MessageType
	// IsRejection applies to responses. IsTransfer marks a Vote that the leader has asked for.
	IsRejection, IsTransfer bool
	// Term is the sender's term, except that a PreVote and its grant have the term of the intended election.
	Term uint64
	// Index and LogTerm are the position before Entries, the end of a candidate's log, or the position of a snapshot.
	// An AppendResponse has the last index that matches. A rejection has the Index of the Append instead, and names
	// with RejectHint and LogTerm the last entry of the follower that can still match.
	Index, LogTerm, RejectHint uint64
	Commit                     uint64
	// ReadRound is the latest read round of a Heartbeat's term, or zero. The response echoes it.
	ReadRound uint64
	Entries   []Entry
}
