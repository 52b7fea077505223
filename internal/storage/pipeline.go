package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/replication"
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
	waitingWrites, waitingReads, spareReads []*request
	// proposals is in log order.
	proposals      []*proposal
	spareProposals []*proposal
	// patchOffsets has the versions that the followers may hold as patches, with the offset from which they know the value.
	patchOffsets map[kv.Version]int
	// isEvaluating means that a worker has the next proposal.
	isEvaluating bool
	// readRounds is in the order of their numbers.
	readRounds     []readRound
	readRoundCount uint64
	// pruneTick is the tick at which expired requests were last removed from the waiting lists.
	pruneTick                uint64
	proposalTimer, readTimer replication.RoundTimer
}

// submitRequest is safe for concurrent use.
func (r *replica) submitRequest(submitted *request) {
	if r.partition.requests.pushLazily(routedRequest{r, submitted}) {
		r.partition.propose.Schedule()
	}
}

func (r *replica) queueRequest(submitted *request) {
	r.partition.operationCount += min(len(submitted.operations), maxCountedOperations)
	r.quiescence.requestTick = r.incarnation.tickCount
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
	return r.leadership != nil && (r.canProposeWrites() || r.canStartReads())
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
	switch {
	case !r.canStartReads():
	case len(l.proposals) > proposalCount && r.partition.canShareRounds:
		r.startReadRound(l.proposals[proposalCount].index)
	default:
		r.startReadRound(0)
		r.startConfirmedReads() // A single voter needs no response.
	}
}
