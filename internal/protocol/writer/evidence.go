package writer

import (
	"slices"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/token"
)

// Requirement is the evidence of a merged token that the host has not verified yet.
type Requirement struct {
	token.SignedEvidence
	ClusterID string
	// IsRefused means that the cluster was older at the last comparison.
	IsRefused bool
}

// EvidenceSet holds what a Session knows about the continuity of its cluster. It is safe for concurrent use.
type EvidenceSet struct {
	mutex sync.Mutex
	// requirements is immutable, and has at most one element per shard, term and leader.
	requirements atomic.Pointer[[]Requirement]
	// lastShard is 0, or 1 plus the shard of the session's latest reply or verified requirement.
	lastShard atomic.Uint32
	// lastPosition is that of lastShard, or zero once it has become a requirement. mutex guards it.
	lastPosition continuity.Evidence
	// historyLimit is the message.Message.HistoryLimit of the session's requests.
	historyLimit atomic.Uint64
}

// GetRequirements returns a slice that the caller must not modify.
func (e *EvidenceSet) GetRequirements() []Requirement {
	if requirements := e.requirements.Load(); requirements != nil {
		return *requirements
	}
	return nil
}

// AddRequirement keeps the later of two positions of one leader. Those of different leaders may be of different copies of a shard, so it keeps both.
func (e *EvidenceSet) AddRequirement(added Requirement) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var next []Requirement
	for _, other := range e.GetRequirements() {
		switch {
		case other.ClusterID != added.ClusterID:
		case other.Shard != added.Shard || other.Term != added.Term || other.LeaderID != added.LeaderID:
			next = append(next, other)
		default:
			tableVersion, isDeferred := max(added.TableVersion, other.TableVersion), added.IsDeferred && other.IsDeferred
			if other.CommitIndex > added.CommitIndex {
				added = other
			}
			added.TableVersion, added.IsDeferred = tableVersion, isDeferred
		}
	}
	e.requirements.Store(new(append(next, added)))
}

// DeferRequirement sets IsDeferred in unanswered. It has no effect if a later requirement has replaced that.
func (e *EvidenceSet) DeferRequirement(unanswered Requirement) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if index := slices.Index(e.GetRequirements(), unanswered); index >= 0 {
		next := slices.Clone(e.GetRequirements())
		next[index].IsDeferred = true
		e.requirements.Store(&next)
	}
}

// RemoveRequirement has no effect if a later requirement has replaced verified.
func (e *EvidenceSet) RemoveRequirement(verified Requirement) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.requirements.Store(new(slices.DeleteFunc(slices.Clone(e.GetRequirements()), func(other Requirement) bool { return other == verified })))
}

// SetLastPosition selects the shard whose position the session's next token has. A later history must continue position.
func (e *EvidenceSet) SetLastPosition(shard uint32, position continuity.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lastShard.Store(shard + 1)
	e.lastPosition = continuity.Evidence{Shard: shard, Position: position}
}

// GetLastPosition returns a zero Term if there is none.
func (e *EvidenceSet) GetLastPosition() continuity.Evidence {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.lastPosition
}

// ClearLastPosition has no effect if another position has replaced expected.
func (e *EvidenceSet) ClearLastPosition(expected continuity.Evidence) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastPosition == expected {
		e.lastPosition = continuity.Evidence{}
	}
}

// PermitHistories lets the shards whose history ID is at most historyID execute the session's requests. Before the first call, all do.
func (e *EvidenceSet) PermitHistories(historyID uint64) { raiseTimestamp(&e.historyLimit, historyID+1) }

// HasHistoryLimit reports whether PermitHistories has been called.
func (e *EvidenceSet) HasHistoryLimit() bool { return e.historyLimit.Load() != 0 }

// recordReply makes the position in reply the last one.
func (e *EvidenceSet) recordReply(reply *message.Message) {
	e.SetLastPosition(reply.Shard, continuity.Position{
		HistoryID: reply.HistoryId, Generation: reply.HistoryId + reply.GenerationOffset, Term: reply.HistoryId + reply.TermOffset,
		LeaderID: reply.LeaderId, CommitIndex: reply.CommitIndex,
	})
}

// GetLastShard returns -1 before the first SetLastPosition.
func (e *EvidenceSet) GetLastShard() int { return int(e.lastShard.Load()) - 1 }

// GetSession returns nil if operation has none.
func GetSession(operation Operation) *Session { return operation.getTask().session }

// ConvertCancellation makes CancelCause the Refusal, if operation can be refused.
func (c *Call) ConvertCancellation(operation Operation) {
	if _, isAdmitted := operation.(admittedOperation); isAdmitted {
		c.Refusal, c.CancelCause = c.CancelCause, nil
	}
}

// GetQueriedShards returns the shards of the keys and transaction IDs of operation, which has not started.
// Unlike AppendShards, it includes those of requests that are exempt from admission.
func GetQueriedShards(operation Operation, shardCount int) (shards []int) {
	switch o := operation.(type) {
	case *Read:
		return o.appendLookupShards(nil)
	case *OutcomeQuery:
		return []int{o.id.GetShard(shardCount)}
	case *Commit:
		if !o.isGenerated {
			shards = append(shards, o.id.GetShard(shardCount))
		}
		if o.failure == nil {
			shards = append(shards, o.plan.shards...)
		}
		unsettledIDs, _ := o.session.getPredecessors(o.id)
		for _, id := range slices.Concat(unsettledIDs, o.afterIDs) {
			shards = append(shards, id.GetShard(shardCount))
		}
	}
	return shards
}

// ShardProbe gets one reply from the agent of Shard.
type ShardProbe struct {
	task
	Shard int
	Err   error
}

func (p *ShardProbe) startOperation() {
	p.sendStatusQuery(p.writer.getProbeAttempt(p.Shard), false, 0)
}

func (p *ShardProbe) handleReply(*request, *message.Message) { p.finishTask() }

func (p *ShardProbe) handleFailure(*request, *message.Failure) {}

func (p *ShardProbe) cancelOperation(cause error) {
	p.Err = cause
	p.finishTask()
}
