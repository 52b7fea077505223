package router

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/message"
)

// positionTable keeps a client from accepting a state of a shard that is older than one it has seen. Given-up nodes, former
// replicas and copies of all disks can serve such a state. docs/recovery.md has the argument. It is safe for concurrent use.
type positionTable struct {
	shards []shardPosition
	// rollbackCount is the number of shards with a rollbackErr. Transactions span shards, so one makes all of them suspect.
	rollbackCount atomic.Int32
	// tableVersion is that of the last placement table that a node has sent.
	tableVersion atomic.Uint64
	logger       *slog.Logger
}

// shardPosition holds the highest values in the accepted replies of one shard.
type shardPosition struct {
	mutex                                    sync.Mutex
	historyID, generation, term, commitIndex uint64
	leaderID                                 uint32
	// tableGeneration is that of the shard's configuration in the placement table.
	tableGeneration uint64
	// isStale means that the last reply was from an earlier configuration or term. It may merely have been delayed.
	isStale bool
	// rollbackErr is set from a reply that proves a loss, until one of a later history.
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
	for shard, entry := range placement.GetTable().Shards {
		seen, configuration := &t.shards[shard], &topologypb.ConfigurationHeader{}
		if len(entry.Configuration) > 0 {
			_ = configuration.UnmarshalVT(entry.Configuration[1:]) // Storage nodes report an invalid one.
		}
		seen.mutex.Lock()
		seen.tableGeneration = configuration.Generation
		seen.mutex.Unlock()
	}
}

// refusesReply reports whether reply must be dropped, and otherwise records its position.
func (t *positionTable) refusesReply(reply *message.Message) bool {
	if reply.CommitIndex == 0 || int(reply.Shard) >= len(t.shards) {
		return false
	}
	seen := &t.shards[reply.Shard]
	seen.mutex.Lock()
	defer seen.mutex.Unlock()
	generation, term := reply.HistoryId+reply.GenerationOffset, reply.HistoryId+reply.TermOffset
	isSameLeader := term == seen.term && reply.LeaderId == seen.leaderID
	seen.isStale = generation < seen.tableGeneration || (!isSameLeader && (generation < seen.generation || term < seen.term))
	switch {
	case seen.isStale:
		return true
	case reply.HistoryId > seen.historyID: // An operator has accepted the loss.
		if seen.rollbackErr != nil {
			t.rollbackCount.Add(-1)
		}
		seen.historyID, seen.commitIndex, seen.rollbackErr = reply.HistoryId, 0, nil
	case seen.rollbackErr != nil:
		return true
	case !isSameLeader && (term == seen.term || reply.TermStartIndex <= seen.commitIndex):
		seen.rollbackErr = fmt.Errorf("shard %d runs on old copies of its disks: term %d starts at log index %d, but another leader has committed index %d in term %d; "+
			"if the cluster was restored on purpose, restart this process", reply.Shard, term, reply.TermStartIndex, seen.commitIndex, seen.term)
		t.rollbackCount.Add(1)
		t.logger.Error("refusing the replies of all shards", "error", seen.rollbackErr)
		return true
	}
	seen.term, seen.leaderID = term, reply.LeaderId
	seen.generation, seen.commitIndex = max(seen.generation, generation), max(seen.commitIndex, reply.CommitIndex)
	return t.rollbackCount.Load() > 0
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
				shard, seen.term, max(seen.generation, seen.tableGeneration))
		}
		seen.mutex.Unlock()
	}
	return err
}
