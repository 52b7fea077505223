package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file holds the agent's side of delegated commits (C11), which take the writer out of the path from the Prepares to the
// commit point. journal/lock-hand-over.md has the safety argument and the measurements.

// ballot holds the first vote of each shard for one attempt.
type ballot struct {
	attempt record.Attempt
	// waitingShards are those of shards that get a Resolve.
	shards, waitingShards []uint32
	commit                message.CommitRequest
}

// shouldSuggestDelegation reports whether a lock of granted has a waiter. An ID that might be refused rules a delegation out,
// because its writer could then not tell that the attempt had failed.
func (a *Agent) shouldSuggestDelegation(granted *reservation) bool {
	ageMs := a.getIDTimeMs() - granted.id.GetTimeMs()
	return max(ageMs, -ageMs) < min(a.config.IDRetention, a.config.IDFutureTolerance).Milliseconds()/2 && granted.hasWaiters()
}

// sendVote passes reply to the status agent, if the attempt is delegated and reply cannot cause a validation (V4).
func (r *prepareRequest) sendVote(reply *message.PrepareReply) {
	a, delegation := r.agent, r.body.Delegation
	//mutation:C11.validation false 2 of 2
	if delegation == nil || reply.OriginTs > r.getKnownTs() {
		return
	}
	vote := &message.Vote{
		Attempt: r.body.Attempt, Shard: uint32(a.config.Shard), ShardCount: delegation.ShardCount,
		MinCommitTs: max(reply.MinCommitTs, delegation.MinCommitTs), MaxCommitTs: reply.MaxCommitTs,
		HasWaiters: slices.ContainsFunc(r.pins, func(pin keyPin) bool {
			return slices.ContainsFunc(pin.key.locks, func(l *lock) bool { return l.id != r.attempt.ID })
		}),
	}
	if shard := r.attempt.statusShard; shard == a.config.Shard {
		a.handleVote(vote)
	} else {
		a.environment.SendRequest(&message.Message{Shard: uint32(shard), Clock: a.clock.Read(), Body: &message.Message_Vote{Vote: vote}}, false)
	}
}

// handleVote starts the Commit that the writer would send for the same replies. After a lost vote, the writer's own does that work.
func (a *Agent) handleVote(vote *message.Vote) {
	if !a.IsReady() || a.validator.validateStatusKey(vote.GetAttempt()) != nil || int(vote.Shard) >= a.config.ShardCount {
		return
	}
	attempt := vote.Attempt.Decode()
	status := a.getStatus(attempt.ID)
	if status.ballot == nil || status.ballot.attempt != attempt {
		status.ballot = &ballot{attempt: attempt, commit: message.CommitRequest{Attempt: vote.Attempt}}
	}
	b := status.ballot
	//mutation:C11.repeatedVote false
	if slices.Contains(b.shards, vote.Shard) {
		return
	}
	b.shards = append(b.shards, vote.Shard)
	if vote.HasWaiters && int(vote.Shard) != a.config.Shard {
		b.waitingShards = append(b.waitingShards, vote.Shard)
	}
	//mutation:C11.minCommitTs replace max(b.commit.MinCommitTs, vote.MinCommitTs) => 0
	b.commit.MinCommitTs = max(b.commit.MinCommitTs, vote.MinCommitTs)
	//mutation:C11.maxCommitTs replace hlc.MinBound(b.commit.MaxCommitTs, vote.MaxCommitTs) => hlc.MinBound(0, 0)
	b.commit.MaxCommitTs = hlc.MinBound(b.commit.MaxCommitTs, vote.MaxCommitTs)
	//mutation:C11.allShards replace int(vote.ShardCount) => 1
	if len(b.shards) == int(vote.ShardCount) {
		a.countPath(pathCommitDelegated)
		a.acceptRequest(requestKey{id: a.locks.allocateSequence(), isDelegated: true}, &message.Message{Body: &message.Message_Commit{Commit: &b.commit}})
	}
}

// resolveWaitingShards must be called with a COMMITTED record. It spares the waiters the detour of the writer's Resolve.
func (a *Agent) resolveWaitingShards(status *statusState) {
	b := status.ballot
	if b == nil || b.attempt != status.getAttempt() {
		return
	}
	body := &message.Message_Resolve{Resolve: &message.Resolve{Attempt: b.commit.Attempt, CommitTs: status.record.CommitTs}}
	for _, shard := range b.waitingShards {
		a.environment.SendRequest(&message.Message{Shard: shard, Clock: a.clock.Read(), Body: body}, false)
	}
	b.waitingShards = nil
}
