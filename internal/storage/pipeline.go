package storage

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// Requests that arrive while this many rounds are in progress wait, and share the next one. An idle
// shard therefore adds no delay, and a busy one forms large batches.
const (
	maxProposalsInFlight = 2
	maxReadsInFlight     = 2
)

// pipeline holds a leader's requests until they are applied or confirmed.
type pipeline struct {
	waitingWrites, waitingReads []*request
	// proposals is in log order.
	proposals     []*proposal
	spareProposal *proposal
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
	inc := r.incarnation
	inc.events.pushLazily(func() {
		inc.pacer.countRequest(submitted)
		switch l := r.leadership; {
		case l == nil:
			r.hosted.requests.failRequests([]*request{submitted}, reasonNotLeader)
		case submitted.mutationCount > 0:
			l.waitingWrites = append(l.waitingWrites, submitted)
		default:
			l.waitingReads = append(l.waitingReads, submitted)
		}
		if !inc.pacer.isPaused.Load() {
			r.markDirty()
		}
	})
	if !inc.pacer.isPaused.Load() {
		inc.events.wakeConsumer()
	}
}

func (r *replica) startWaitingRequests() {
	l, inc := r.leadership, r.incarnation
	if l == nil || inc.pacer.isPaused.Load() {
		return
	}
	if inc.tickCount >= l.pruneTick+electionTicks {
		// A leader that cannot commit must not accumulate requests that have timed out.
		isExpired := func(waiting *request) bool { return !r.hosted.requests.isPending(waiting) }
		l.waitingWrites, l.waitingReads = slices.DeleteFunc(l.waitingWrites, isExpired), slices.DeleteFunc(l.waitingReads, isExpired)
		l.pruneTick = inc.tickCount
	}
	// The evaluation of a write needs the effects of all earlier terms.
	for r.canProposeWrites() && inc.unsyncedBytes <= maxUnsyncedBytes && r.log.applied.Term == l.term {
		inc.pacer.hasStartedRound = true
		r.proposeWrites()
	}
	if len(l.waitingReads) > 0 && len(l.readRounds) < maxReadsInFlight {
		inc.pacer.hasStartedRound = true
		l.readRoundCount++
		l.readRounds = append(l.readRounds, readRound{number: l.readRoundCount, startTime: time.Now(), requests: l.waitingReads})
		l.waitingReads = nil
		r.raft.ReadIndex(encodeReadContext(l.term, l.readRoundCount))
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
				r.incarnation.pacer.addRoundLatency(time.Since(round.startTime))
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
