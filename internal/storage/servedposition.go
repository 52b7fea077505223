package storage

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// ServedPosition is the latest state of a shard that this node has committed as its leader. A client compares those of
// successive leaders, and so detects replicas that cannot know that they are stale.
type ServedPosition struct {
	HistoryID, Generation, Term uint64
	// Incarnation distinguishes the leaders that two copies of a shard have elected in the same term.
	Incarnation uint64
	// StartIndex is that of the first entry of Term.
	StartIndex, CommitIndex uint64
	// PreviousTerm is that of the entry before StartIndex, or 0 if it is unknown.
	PreviousTerm uint64
}

type servedPositionCell struct {
	mutex sync.Mutex
	value ServedPosition
}

// GetServedPosition covers every result that the node has returned for shard. It is zero until the node has led the shard.
func (n *Node) GetServedPosition(shard int) ServedPosition {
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
	if cell.value.Term != term || cell.value.Incarnation != r.incarnation.id {
		index := slices.IndexFunc(committed, func(entry *raftpb.Entry) bool { return entry.GetTerm() == term })
		if index < 0 {
			return
		}
		cell.value = ServedPosition{HistoryID: r.configuration.HistoryId, Term: term, Incarnation: r.incarnation.id, StartIndex: committed[index].GetIndex()}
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
