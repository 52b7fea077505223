package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the Begin inside a Prepare (C12). It covers only the usual case. In any other, the writer sends an ordinary Begin.

// startBegin writes the PENDING record if an ordinary Begin would do so without a Get. The ID must not be from the future.
func (r *prepareRequest) startBegin() {
	a, attempt := r.agent, r.attempt.Attempt
	if r.body.Begin == nil {
		return
	}
	r.status = a.getStatus(attempt.ID)
	//mutation:C12.absent true 2 of 3
	//mutation:C12.expired true 3 of 3
	if a.waitForIDHorizon(&r.task, attempt.ID) && r.status.isProbablyAbsent(attempt) && !r.isRefusedAsExpired(r.status) {
		a.countPath(pathBeginEmbedded)
		// In a backlog, the Prepare can get its turn before the CAS completes (Q6).
		r.attempt.isSingleShard = slices.Equal(r.body.Begin.WrittenShards, []uint32{uint32(a.config.Shard)})
		r.writePending(r.status, attempt, r.body.Begin)
	}
}

// waitForBegin reports whether the status record has no operation in flight.
func (r *prepareRequest) waitForBegin() bool {
	//mutation:C12.wait true
	isIdle := r.status == nil || !r.status.isBusy
	if !isIdle {
		r.status.waiters = append(r.status.waiters, &r.task)
	}
	return isIdle
}

// confirmBegin guarantees nothing, like the reply to a Begin: the commit CAS validates it.
func (r *prepareRequest) confirmBegin(reply *message.PrepareReply) {
	//mutation:C12.pending true 2 of 2
	if reply.IsBegun = r.status != nil && r.status.isPending(r.attempt.Attempt); reply.IsBegun {
		r.agent.recordSingleShard(r.attempt)
	}
}
