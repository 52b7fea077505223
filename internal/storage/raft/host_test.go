package raft

import "slices"

// diskState is what a member stores. Its log starts with the position of its snapshot.
type diskState struct {
	term, vote uint64
	log        []Entry
}

type envelope struct {
	from, to uint64
	Message
}

// memoryHost is a Host whose changes and held messages wait for syncDisk.
type memoryHost struct {
	id uint64
	diskState
	durable    diskState
	held, sent []envelope
}

func newMemoryHost(id uint64, terms ...uint64) *memoryHost {
	h := &memoryHost{id: id, diskState: diskState{log: []Entry{{}}}}
	for _, h.term = range terms {
		h.log = append(h.log, Entry{Index: uint64(len(h.log)), Term: h.term})
	}
	h.syncDisk()
	return h
}

func (h *memoryHost) startGroup(members Members, seed uint64) *Group {
	return New(Config{
		ID: h.id, Host: h, ElectionTicks: 10, HeartbeatTicks: 3, Seed: seed, MaxAppendBytes: 2, MaxInflightAppends: 3, MaxInflightBytes: 1 << 10,
		Members: members, Term: h.term, Vote: h.vote, Commit: h.log[0].Index,
	})
}

func (h *memoryHost) GetLast() Position { return h.log[len(h.log)-1].GetPosition() }

func (h *memoryHost) GetTerm(index uint64) (uint64, bool) {
	if index < h.log[0].Index || index > h.GetLast().Index {
		return 0, false
	}
	return h.log[index-h.log[0].Index].Term, true
}

// GetEntries counts each entry as one byte.
func (h *memoryHost) GetEntries(low, high uint64, maxBytes int) []Entry {
	return h.log[low-h.log[0].Index:][:min(int(high-low), maxBytes)]
}

func (h *memoryHost) AppendEntries(entries []Entry) {
	h.log = slices.Concat(h.log[:entries[0].Index-h.log[0].Index], entries)
}

func (h *memoryHost) ResetLog(snapshot Position) {
	h.log = []Entry{{Index: snapshot.Index, Term: snapshot.Term}}
}

func (h *memoryHost) SaveVote(term, candidate uint64) { h.term, h.vote = term, candidate }

func (h *memoryHost) Send(to uint64, message Message) {
	h.sent = append(h.sent, envelope{h.id, to, message})
}

func (h *memoryHost) SendAfterSync(to uint64, message Message) {
	h.held = append(h.held, envelope{h.id, to, message})
}

func (h *memoryHost) SendSnapshot(to uint64) {
	h.Send(to, Message{Type: Snapshot, Term: h.term, Index: h.log[0].Index, LogTerm: h.log[0].Term})
}

func (h *memoryHost) syncDisk() {
	h.durable, h.sent, h.held = h.diskState, append(h.sent, h.held...), nil
}

func (h *memoryHost) takeSent() (sent []envelope) {
	sent, h.sent = h.sent, nil
	return sent
}
