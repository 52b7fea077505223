package storage

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/base/continuity"
)

type servedPositionCell struct {
	mutex sync.Mutex
	value continuity.Position
	// incarnation is the ID of which value.LeaderID is the low half.
	incarnation uint64
}

// GetServedPosition returns the latest state of shard that this node has committed as its leader, which covers every
// result that it has returned. It is zero until the node has led the shard.
func (n *Node) GetServedPosition(shard int) continuity.Position {
	cell := &n.shards[shard].servedPosition
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	return cell.value
}

// publishServedPosition precedes the application of committed, and follows each change of the configuration.
func (r *replica) publishServedPosition(committed []*raftpb.Entry) {
	if r.leadership == nil {
		return
	}
	cell, term := &r.hosted.servedPosition, r.leadership.term
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	if cell.value.Term != term || cell.incarnation != r.incarnation.id {
		index := slices.IndexFunc(committed, func(entry *raftpb.Entry) bool { return entry.GetTerm() == term })
		if index < 0 {
			return
		}
		cell.incarnation, cell.value = r.incarnation.id, continuity.Position{
			HistoryID: r.configuration.HistoryId, Term: term, LeaderID: uint32(r.incarnation.id), StartIndex: committed[index].GetIndex(),
		}
		cell.value.PreviousTerm, _ = r.log.Term(cell.value.StartIndex - 1)
	}
	cell.value.Generation = r.configuration.Generation
	// An entry of a later term can precede the end of r.leadership.
	for _, entry := range slices.Backward(committed) {
		if entry.GetTerm() == term {
			cell.value.CommitIndex = entry.GetIndex()
			break
		}
	}
}
