package storage

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"jubilee.example/jubilee/kv"
)

// Requests that arrive while this many rounds are in progress wait, and share the next one. An idle
// shard therefore adds no delay, and a busy one forms large batches.
const (
	maxProposalsInFlight = 6
	maxReadsInFlight     = 6
)

// pipeline holds a leader's requests until they are applied or confirmed.
type pipeline struct {
	waitingWrites, waitingReads []*request
	// proposals is in log order.
	proposals      []*proposal
	spareProposals []*proposal
	// patchOffsets has the versions that the followers may hold as patches, with the offset from which they know the value.
	patchOffsets map[kv.Version]int
	// isEvaluating means that a worker has the next proposal.
	isEvaluating bool
	// readRounds is in the order of the ReadIndex calls, which is also the order of confirmation.
	readRounds     []readRound
	readRoundCount uint64
	// The rounds through revokedRoundCount start no lease.
	revokedRoundCount uint64
	// pruneTick is the tick at which expired requests were last removed from the waiting lists.
	pruneTick uint64
}

// readRound is the reads that share one ReadIndex call.
type readRound struct {
	number    uint64
	startTime time.Time
	requests  []*request
	// index is the commit index that the reads must observe. It is zero until a quorum has confirmed it.
	index uint64
}

// submitRequest is safe for concurrent use.
func (r *replica) submitRequest(submitted *request) {
	if r.partition.requests.pushLazily(routedRequest{r, submitted}) {
		r.partition.propose.Schedule()
	}
}

func (r *replica) queueRequest(submitted *request) {
	r.partition.operationCount += min(len(submitted.operations), maxCountedOperations)
	switch l := r.leadership; {
	case l == nil:
		r.hosted.requests.failRequests([]*request{submitted}, reasonNotLeader)
	case submitted.mutationCount > 0:
		l.waitingWrites = append(l.waitingWrites, submitted)
	default:
		l.waitingReads = append(l.waitingReads, submitted)
	}
	r.markDirty()
}

func (r *replica) canStartRequests() bool {
	return r.leadership != nil && (r.canProposeWrites() || r.leadership.canStartReads())
}

func (p *pipeline) canStartReads() bool {
	return len(p.waitingReads) > 0 && len(p.readRounds) < maxReadsInFlight
}

func (r *replica) startWaitingRequests() {
	l, inc := r.leadership, r.incarnation
	if l == nil || !r.partition.isProposing {
		return
	}
	if inc.tickCount >= l.pruneTick+electionTicks {
		// A leader that cannot commit must not accumulate requests that have timed out.
		isExpired := func(waiting *request) bool { return !r.hosted.requests.isPending(waiting) }
		l.waitingWrites, l.waitingReads = slices.DeleteFunc(l.waitingWrites, isExpired), slices.DeleteFunc(l.waitingReads, isExpired)
		l.pruneTick = inc.tickCount
	}
	proposalCount := len(l.proposals)
	for r.canProposeWrites() {
		r.proposeWrites()
	}
	if l.canStartReads() {
		l.readRoundCount++
		l.readRounds = append(l.readRounds, readRound{number: l.readRoundCount, startTime: time.Now(), requests: l.waitingReads})
		l.waitingReads = nil
		if len(l.proposals) > proposalCount && r.partition.canShareRounds {
			// The quorum that commits the new entry also confirms the leadership after the arrival of the reads.
			l.readRounds[len(l.readRounds)-1].index = l.proposals[proposalCount].index
		} else {
			r.raft.ReadIndex(encodeReadContext(l.term, l.readRoundCount))
		}
	}
}

func encodeReadContext(term, roundNumber uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, term), roundNumber)
}

func (r *replica) recordConfirmedReads(states []raft.ReadState) {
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
}

// startConfirmedReads serves each confirmed round once the entries that it must observe are applied.
func (r *replica) startConfirmedReads() {
	l := r.leadership
	for l != nil && len(l.readRounds) > 0 && l.readRounds[0].index != 0 && l.readRounds[0].index <= r.log.applied.Index {
		r.renewLease(&l.readRounds[0])
		for _, confirmed := range l.readRounds[0].requests {
			r.startRead(confirmed)
		}
		l.readRounds = slices.Delete(l.readRounds, 0, 1)
	}
}
