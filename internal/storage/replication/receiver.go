package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

const (
	// maxGapEntries is the longest gap that counts as reordering. After an outage, Raft should probe at once.
	maxGapEntries = 64
	// maxReorderedBytes bounds the appends that wait behind a gap.
	maxReorderedBytes = 1 << 20
)

// Receiver delivers the appends of one leader in log order. Raft would reject an append that follows a gap, and ignore
// the new entries of one that starts before its commit index. The zero value is ready for use.
type Receiver struct {
	// With the delivered appends, the follower's log equals that of the leader of term through lastIndex.
	term, lastIndex uint64
	reordered       Queue
	// gapTime is when an append first waited for the entry after lastIndex.
	gapTime time.Time
}

// ReceiveAppend calls deliver for each append that is now in order. logEnd may lack the latest delivered appends.
func (r *Receiver) ReceiveAppend(message *raftpb.Message, logEnd raftlog.Position, deliver func(*raftpb.Message)) {
	if logEnd.Term != r.term && logEnd.Term == message.GetTerm() && message.GetIndex() <= logEnd.Index {
		*r = Receiver{term: logEnd.Term}
	}
	if message.GetTerm() != r.term || logEnd.Term != r.term {
		deliver(message) // The leader is still searching for the end of the common log.
		return
	}
	r.lastIndex = max(r.lastIndex, logEnd.Index)
	//mutation:replication.reorder false
	if !r.isInOrder(message) {
		if len(r.reordered.messages) == 0 {
			r.gapTime = time.Now()
		}
		isQueued := message.GetIndex() <= r.lastIndex+maxGapEntries && r.reordered.AddAppend(message, maxReorderedBytes)
		if !isQueued {
			deliver(message)
		}
		return
	}
	for ; message != nil; message = r.reordered.TakeAppend(r.isInOrder) {
		deliver(r.advanceWindow(message))
	}
}

func (r *Receiver) isInOrder(message *raftpb.Message) bool { return message.GetIndex() <= r.lastIndex }

// advanceWindow returns the new part of message. It returns a complete duplicate whole, so that Raft acknowledges it again.
func (r *Receiver) advanceWindow(message *raftpb.Message) *raftpb.Message {
	if GetLastIndex(message) <= r.lastIndex {
		return message
	}
	//mutation:replication.overlap false
	if message.GetIndex() < r.lastIndex {
		_, message = SplitAppend(message, r.lastIndex)
	}
	r.lastIndex = GetLastIndex(message)
	if len(r.reordered.messages) > 0 {
		r.gapTime = time.Now()
	}
	return message
}

// ExpireGap discards the appends behind a gap that has lasted for timeout. It delivers the first, whose rejection
// requests a retransmission.
func (r *Receiver) ExpireGap(timeout time.Duration, deliver func(*raftpb.Message)) {
	if messages := r.reordered.messages; len(messages) > 0 && time.Since(r.gapTime) >= timeout {
		r.reordered = Queue{}
		deliver(messages[0])
	}
}
