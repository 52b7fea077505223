package storage

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Requests that arrive while this many rounds are in progress wait, and share the next one. An idle
// shard therefore adds no delay, and a busy one forms large batches.
const (
	maxProposalsInFlight = 2
	maxReadsInFlight     = 2
)

// pipeline holds a leader's requests until the applier takes them.
type pipeline struct {
	waitingWrites, waitingReads []*request
	// proposals has one element for each entry with data that this leader has appended and not yet
	// dispatched, in log order.
	proposals [][]*request
	// readRounds is in the order of the ReadIndex calls, which is also the order of confirmation.
	readRounds     []readRound
	readRoundCount uint64
	// pruneTick is the tick at which expired requests were last removed from the waiting lists.
	pruneTick uint64
}

// readRound is the reads that share one ReadIndex call.
type readRound struct {
	number   uint64
	requests []*request
	// index is the commit index that the reads must observe. It is zero until a quorum has confirmed it.
	index uint64
}

// submitRequest is safe for concurrent use.
func (r *replica) submitRequest(submitted *request) {
	r.incarnation.events.pushItem(func() {
		switch l := r.leadership; {
		case l == nil:
			r.hosted.requests.failRequests([]*request{submitted}, reasonNotLeader)
		case submitted.mutationCount > 0:
			l.waitingWrites = append(l.waitingWrites, submitted)
		default:
			l.waitingReads = append(l.waitingReads, submitted)
		}
		r.markDirty()
	})
}

func (r *replica) startWaitingRequests() {
	l, inc := r.leadership, r.incarnation
	if l == nil {
		return
	}
	if inc.tickCount >= l.pruneTick+electionTicks {
		// A leader that cannot commit must not accumulate requests that have timed out.
		isExpired := func(waiting *request) bool { return !r.hosted.requests.isPending(waiting) }
		l.waitingWrites, l.waitingReads = slices.DeleteFunc(l.waitingWrites, isExpired), slices.DeleteFunc(l.waitingReads, isExpired)
		l.pruneTick = inc.tickCount
	}
	for len(l.waitingWrites) > 0 && len(l.proposals) < maxProposalsInFlight && inc.unsyncedBytes <= maxUnsyncedBytes {
		requests := l.takeWaitingWrites()
		if err := r.raft.Propose(encodeCommand(requests)); err != nil {
			r.hosted.requests.failRequests(requests, "leadership is being transferred")
		} else {
			l.proposals = append(l.proposals, requests)
		}
	}
	if len(l.waitingReads) > 0 && len(l.readRounds) < maxReadsInFlight {
		l.readRoundCount++
		l.readRounds = append(l.readRounds, readRound{number: l.readRoundCount, requests: l.waitingReads})
		l.waitingReads = nil
		r.raft.ReadIndex(encodeReadContext(l.term, l.readRoundCount))
	}
}

func encodeReadContext(term, roundNumber uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, term), roundNumber)
}

// takeWaitingWrites returns the oldest waiting writes that fit one entry, and at least one.
func (p *pipeline) takeWaitingWrites() []*request {
	count, totalBytes, mutationCount := 0, 0, 0
	for _, waiting := range p.waitingWrites {
		totalBytes += waiting.sizeBytes
		mutationCount += waiting.mutationCount
		if count > 0 && (totalBytes > maxAppendBytes || mutationCount > maxEntryMutations) {
			break
		}
		count++
	}
	requests := slices.Clone(p.waitingWrites[:count])
	p.waitingWrites = slices.Delete(p.waitingWrites, 0, count)
	return requests
}

// takeProposals returns the requests of each committed entry, or nil on a follower. Only this leader
// appends entries in its term, so those with data correspond to its proposals in order.
func (r *replica) takeProposals(entries []*raftpb.Entry) [][]*request {
	l := r.leadership
	if l == nil {
		return nil
	}
	proposals := make([][]*request, len(entries))
	for offset, entry := range entries {
		if entry.GetTerm() == l.term && len(entry.Data) > 0 {
			proposals[offset] = l.proposals[0]
			l.proposals = slices.Delete(l.proposals, 0, 1)
		}
	}
	return proposals
}

// finishConfirmedReads passes each confirmed round to the applier, behind the entries that it must observe.
func (r *replica) finishConfirmedReads(states []raft.ReadState) {
	l := r.leadership
	if l == nil {
		return
	}
	for _, state := range states {
		for index := range l.readRounds {
			if round := &l.readRounds[index]; slices.Equal(state.RequestCtx, encodeReadContext(l.term, round.number)) {
				round.index = state.Index
			}
		}
	}
	for len(l.readRounds) > 0 && l.readRounds[0].index != 0 && l.readRounds[0].index <= r.dispatchedIndex {
		for _, confirmed := range l.readRounds[0].requests {
			r.applier.startRead(confirmed, l.readRounds[0].index)
		}
		l.readRounds = slices.Delete(l.readRounds, 0, 1)
	}
}
