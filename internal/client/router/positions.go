package router

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/message"
)

// positionTable keeps a client from accepting a state of a shard that is older than one it has seen. Given-up nodes, former
// replicas and copies of all disks can serve such a state. docs/internals/rollback-detection.md has the argument. It is safe for concurrent use.
type positionTable struct {
	shards []shardPosition
	// rollbackCount is the number of shards with a rollbackErr. Transactions span shards, so one makes all of them suspect.
	rollbackCount atomic.Int32
	// tableVersion is that of the last placement table that a node has sent.
	tableVersion atomic.Uint64
	// historyID is the highest HistoryID of all shards.
	historyID atomic.Uint64
	logger    *slog.Logger
}

// shardPosition holds the highest values in the accepted replies of one shard.
type shardPosition struct {
	mutex sync.Mutex
	continuity.Position
	leader  continuity.Leader
	lookups leaderLookups
	// tableGeneration is that of the shard's configuration in the placement table.
	tableGeneration uint64
	// clusterHistoryID is positionTable.historyID at the last accepted reply. If that has grown since, this shard may have a later history too.
	clusterHistoryID uint64
	// isStale means that the last reply was from an earlier configuration or term. It may merely have been delayed.
	isStale bool
	// rollbackErr is set from a reply that proves a loss, until one of a later history, or one that provably continues Position.
	rollbackErr error
}

func newPositionTable(shardCount int, logger *slog.Logger) *positionTable {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	return &positionTable{shards: make([]shardPosition, shardCount), logger: logger}
}

func (t *positionTable) setPlacement(placement *topology.Placement) {
	t.tableVersion.Store(placement.GetVersion())
	for shard := range placement.GetTable().Shards {
		seen := &t.shards[shard]
		seen.mutex.Lock()
		seen.tableGeneration = placement.GetGeneration(shard)
		seen.mutex.Unlock()
	}
}

// refusesReply reports whether reply must be dropped, and otherwise records its position. sendQuery must not block.
func (t *positionTable) refusesReply(reply *message.Message, sendQuery func(continuity.Query)) bool {
	if reply.CommitIndex == 0 || int(reply.Shard) >= len(t.shards) {
		return false
	}
	seen := &t.shards[reply.Shard]
	seen.mutex.Lock()
	defer seen.mutex.Unlock()
	generation := reply.HistoryId + reply.GenerationOffset
	leader := continuity.Leader{Term: reply.HistoryId + reply.TermOffset, ID: reply.LeaderId, StartIndex: reply.TermStartIndex}
	isSameLeader := leader.Term == seen.Term && leader.ID == seen.LeaderID
	if seen.isStale = generation < seen.tableGeneration || (!isSameLeader && (generation < seen.Generation || leader.Term < seen.Term)); seen.isStale {
		return true
	}
	isNewHistory := reply.HistoryId > seen.HistoryID // An operator has accepted the loss.
	if !isSameLeader && !isNewHistory && seen.Term != 0 && !seen.isDirectSuccessor(leader, reply) {
		err := seen.lookups.verifyContinuity(reply.Shard, seen.Position, leader, seen.rollbackErr != nil, sendQuery)
		if err != nil && seen.rollbackErr == nil && !errors.Is(err, ErrLookupPending) {
			seen.rollbackErr = fmt.Errorf("%w; if the cluster was restored on purpose, restart this process", err)
			t.rollbackCount.Add(1)
			t.logger.Error("refusing the replies of all shards", "error", seen.rollbackErr)
		}
		if err != nil {
			return true
		}
	}
	if seen.rollbackErr != nil {
		seen.rollbackErr = nil
		t.rollbackCount.Add(-1)
	}
	if t.rollbackCount.Load() > 0 { // The position of a copy would contradict the current disks when they return.
		return true
	}
	if isNewHistory {
		seen.HistoryID, seen.CommitIndex = reply.HistoryId, 0
		for highest := t.historyID.Load(); highest < reply.HistoryId && !t.historyID.CompareAndSwap(highest, reply.HistoryId); {
			highest = t.historyID.Load()
		}
	}
	seen.clusterHistoryID = t.historyID.Load()
	seen.leader, seen.Term, seen.LeaderID = leader, leader.Term, leader.ID
	seen.Generation, seen.CommitIndex = max(seen.Generation, generation), max(seen.CommitIndex, reply.CommitIndex)
	return false
}

// isDirectSuccessor reports whether reply, which is from leader, itself states what a lookup would prove.
func (p *shardPosition) isDirectSuccessor(leader continuity.Leader, reply *message.Message) bool {
	//mutation:successor.previousTerm true 2 of 4
	//mutation:successor.previousLeader true 3 of 4
	//mutation:successor.startIndex true 4 of 4
	return reply.PreviousTermDistance != 0 && leader.Term-reply.PreviousTermDistance == p.Term && reply.PreviousLeaderId == p.LeaderID && !leader.Contradicts(p.Position)
}

func (t *positionTable) getPosition(shard int) continuity.Position {
	seen := &t.shards[shard]
	seen.mutex.Lock()
	defer seen.mutex.Unlock()
	return seen.Position
}

// verifyPosition returns nil if the accepted replies of the shard continue the position in a session token.
func (t *positionTable) verifyPosition(known continuity.Evidence, sendQuery func(continuity.Query)) error {
	seen := &t.shards[known.Shard]
	seen.mutex.Lock()
	defer seen.mutex.Unlock()
	switch {
	case known.Term == 0:
		return nil
	//mutation:history.freshReply false
	case seen.clusterHistoryID < t.historyID.Load():
		return ErrLookupPending
	case seen.HistoryID > known.HistoryID:
		err := seen.lookups.verifyContinuity(known.Shard, known.Position, seen.leader, false, sendQuery)
		//mutation:history.compare before err = nil
		if err != nil && !errors.Is(err, ErrLookupPending) {
			return fmt.Errorf("%w: shard %d was restarted without log index %d of term %d", ErrHistoryLost, known.Shard, known.CommitIndex, known.Term)
		}
		return err
	case seen.Term == known.Term && seen.LeaderID == known.LeaderID:
		return nil
	case seen.Term < known.Term || seen.Generation < known.Generation:
		return fmt.Errorf("shard %d has term %d and configuration %d, but had %d and %d", known.Shard, seen.Term, seen.Generation, known.Term, known.Generation)
	}
	return seen.lookups.verifyContinuity(known.Shard, known.Position, seen.leader, false, sendQuery)
}

// isCurrentHistory reports whether the shard of known was in the same history at a reply since the latest history of any shard was seen.
func (t *positionTable) isCurrentHistory(known continuity.Evidence) bool {
	seen := &t.shards[known.Shard]
	seen.mutex.Lock()
	defer seen.mutex.Unlock()
	return seen.HistoryID == known.HistoryID && seen.clusterHistoryID == t.historyID.Load()
}

// receiveAnswer reports whether replies have been dropped while answer was pending.
func (t *positionTable) receiveAnswer(answer continuity.Answer) bool {
	if int(answer.Shard) >= len(t.shards) {
		return false
	}
	seen := &t.shards[answer.Shard]
	seen.mutex.Lock()
	defer seen.mutex.Unlock()
	return seen.lookups.receiveAnswer(answer) && answer.Current != seen.leader
}

// getError returns nil, or the reason why the replies of shard are dropped.
func (t *positionTable) getError(shard int) (err error) {
	for index := 0; index < len(t.shards) && err == nil; index++ {
		if index != shard && t.rollbackCount.Load() == 0 {
			continue
		}
		seen := &t.shards[index]
		seen.mutex.Lock()
		if err = seen.rollbackErr; err == nil && index == shard && seen.isStale {
			err = fmt.Errorf("the leader of shard %d is older than term %d or configuration %d, which this process has seen; if the cluster was restored on purpose, restart this process",
				shard, seen.Term, max(seen.Generation, seen.tableGeneration))
		}
		seen.mutex.Unlock()
	}
	return err
}
