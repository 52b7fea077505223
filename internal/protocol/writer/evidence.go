package writer

import (
	"slices"
	"sync"
	"sync/atomic"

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

// SetLastShard selects the shard whose position the session's next token has.
func (e *EvidenceSet) SetLastShard(shard uint32) { e.lastShard.Store(shard + 1) }

// GetLastShard returns -1 before the first SetLastShard.
func (e *EvidenceSet) GetLastShard() int { return int(e.lastShard.Load()) - 1 }

// GetSession returns nil if operation has none.
func GetSession(operation Operation) *Session { return operation.getTask().session }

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
