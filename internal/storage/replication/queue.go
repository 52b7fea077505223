// Package replication keeps the appends between a leader and a follower flowing over a network that reorders, drops and
// duplicates them. It is a sliding window whose sequence numbers are log indexes: a Receiver restores the order and
// removes duplicates, and the leader retransmits the unacknowledged entries when a RoundTimer expires or a gap persists.
//
// The package only delays, drops and splits appends, all of which Raft permits. journal/reordered-replication.md has
// the measurements.
package replication

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// overheadBytes is what a message or an entry in a Queue counts in addition to its data.
const overheadBytes = 128

// Queue holds appends of one term in log order. The zero value is empty.
type Queue struct {
	messages  []*raftpb.Message
	sizeBytes int
}

// AddAppend reports false, and drops message, if the queue already has maxBytes. It discards the appends of other terms.
func (q *Queue) AddAppend(message *raftpb.Message, maxBytes int) bool {
	if len(q.messages) > 0 && q.messages[0].GetTerm() != message.GetTerm() {
		*q = Queue{}
	}
	if q.sizeBytes >= maxBytes {
		return false
	}
	index := sort.Search(len(q.messages), func(index int) bool { return q.messages[index].GetIndex() > message.GetIndex() })
	q.messages, q.sizeBytes = slices.Insert(q.messages, index, message), q.sizeBytes+getAppendBytes(message)
	return true
}

// GetLength returns the number of appends.
func (q *Queue) GetLength() int { return len(q.messages) }

// TakeAppend removes and returns the first append if isReady accepts it. Otherwise it returns nil.
func (q *Queue) TakeAppend(isReady func(*raftpb.Message) bool) *raftpb.Message {
	if len(q.messages) == 0 || !isReady(q.messages[0]) {
		return nil
	}
	message := q.messages[0]
	q.messages, q.sizeBytes = slices.Delete(q.messages, 0, 1), q.sizeBytes-getAppendBytes(message)
	return message
}

func getAppendBytes(message *raftpb.Message) int {
	sizeBytes := overheadBytes
	for _, entry := range message.Entries {
		sizeBytes += overheadBytes + len(entry.Data)
	}
	return sizeBytes
}

// GetLastIndex returns the index of the last entry of an append, or the index that it follows if it has none.
func GetLastIndex(message *raftpb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.Entries))
}

// SplitAppend returns the appends of the entries up to index and after it. message must have the entry at index.
func SplitAppend(message *raftpb.Message, index uint64) (prefix, suffix *raftpb.Message) {
	newAppend := func(previousIndex, previousTerm *uint64, entries []*raftpb.Entry) *raftpb.Message {
		return &raftpb.Message{
			Type: message.Type, From: message.From, To: message.To, Term: message.Term, Commit: message.Commit,
			Index: previousIndex, LogTerm: previousTerm, Entries: entries,
		}
	}
	entryCount := index - message.GetIndex()
	return newAppend(message.Index, message.LogTerm, message.Entries[:entryCount]),
		newAppend(&index, message.Entries[entryCount-1].Term, message.Entries[entryCount:])
}
