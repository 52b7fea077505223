package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Batch joins consecutive appends to one follower, which then steps, writes and acknowledges them once. The zero value is empty.
type Batch struct {
	// joined is nil if the batch is empty. Otherwise its entries are in entries.
	joined    *raftpb.Message
	entries   []*raftpb.Entry
	sizeBytes int
}

// AddAppend takes ownership of message. If that neither continues nor repeats the batch, it first passes the batch to send.
func (b *Batch) AddAppend(message *raftpb.Message, send func(*raftpb.Message)) {
	lastIndex := b.joined.GetIndex() + uint64(len(b.entries))
	//mutation:batch.term replace b.joined.GetTerm() => message.GetTerm()
	isSameLog := b.joined.GetTerm() == message.GetTerm()
	switch {
	case len(b.entries) == 0 || isSameLog && message.GetIndex() <= b.joined.GetIndex() && GetLastIndex(message) >= lastIndex:
		b.clearBatch()
		b.joined = message
	//mutation:batch.gap replace message.GetIndex() == lastIndex => message.GetIndex() >= lastIndex
	case isSameLog && message.GetIndex() == lastIndex:
		b.joined.Commit = message.Commit
	default:
		b.Flush(send)
		b.joined = message
	}
	b.entries, b.sizeBytes = append(b.entries, message.Entries...), b.sizeBytes+getAppendBytes(message)
}

// HasEntries is false for a batch that only announces a commit index.
func (b *Batch) HasEntries() bool { return len(b.entries) > 0 }

// GetSizeBytes returns the size of the added appends.
func (b *Batch) GetSizeBytes() int { return b.sizeBytes }

// Flush passes the joined append, if there is one, to send, which must not retain its slice of entries.
func (b *Batch) Flush(send func(*raftpb.Message)) {
	if b.joined != nil {
		b.joined.Entries = b.entries
		send(b.joined)
		b.clearBatch()
	}
}

func (b *Batch) clearBatch() { *b = Batch{entries: slices.Delete(b.entries, 0, len(b.entries))} }
