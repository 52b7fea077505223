package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/kv"
)

const (
	// leaderKeyPrefix begins the keys under which each leader of a shard stores its continuity.Leader.
	leaderKeyPrefix = kv.ControlKeyPrefix + "leaders/"
	// leaderRetryInterval is the longest delay after a failed write of such a key.
	leaderRetryInterval = time.Second
	// predecessorLifetime is the time for which replies name the previous leader. A client that uses the shard later sends a query.
	predecessorLifetime = time.Minute
)

// predecessor is the recorded leader of the term that precedes successorTerm in the log.
type predecessor struct {
	continuity.Leader
	successorTerm uint64
}

// addPosition completes an agent's reply with the state of its shard.
func (n *Node) addPosition(reply *message.Message) {
	served := n.getServedPosition(int(reply.Shard))
	reply.HistoryId, reply.GenerationOffset, reply.TermOffset = served.HistoryID, served.Generation-served.HistoryID, served.Term-served.HistoryID
	reply.LeaderId, reply.TermStartIndex, reply.CommitIndex = served.LeaderID, served.StartIndex, served.CommitIndex
	if previous := n.predecessors[reply.Shard].Load(); previous != nil && previous.successorTerm == served.Term && previous.Term == served.PreviousTerm {
		reply.PreviousTermDistance, reply.PreviousLeaderId = served.Term-previous.Term, previous.ID
	}
}

// getHistoryID returns the history of a shard for which the node runs an agent. Unlike the served position, it is current before the agent's first result.
func (n *Node) getHistoryID(shard int) uint64 {
	if store := n.store.Load(); store != nil {
		return store.GetHistoryID(shard)
	}
	return n.getServedPosition(shard).HistoryID
}

func (n *Node) isQuorumSilent(shard int) bool {
	store := n.store.Load()
	return store != nil && store.IsQuorumSilent(shard)
}

// publishPredecessor ignores a missing record.
func (n *Node) publishPredecessor(shard int, successorTerm uint64, record []byte) {
	if previous, err := continuity.DecodeValue[continuity.Leader](record); err == nil {
		published := &predecessor{previous, successorTerm}
		n.predecessors[shard].Store(published)
		cell := &n.predecessors[shard] // The timer does not retain a closed Node.
		time.AfterFunc(predecessorLifetime, func() { cell.CompareAndSwap(published, nil) })
	}
}

func getLeaderKey(term uint64) string { return fmt.Sprintf("%s%016x", leaderKeyPrefix, term) }

// getServedPosition presents the lease of an agent node as a log, whose entries are the writes of the lease.
func (n *Node) getServedPosition(shard int) continuity.Position {
	if store := n.store.Load(); store != nil {
		return store.GetServedPosition(shard)
	}
	if n.guardedStore == nil || n.config.External.IgnoreLeases {
		return continuity.Position{}
	}
	held := n.guardedStore.GetHeldTerm(shard)
	return continuity.Position{
		HistoryID: held.HistoryID, Generation: held.HistoryID, Term: held.HistoryID + held.Term,
		LeaderID: uint32(held.Incarnation), StartIndex: held.FirstWriteCount, CommitIndex: held.WriteCount,
	}
}

// recordLeaders stores each term that this node leads, until ctx ends. No request waits for that: a missing record only hides a rollback.
func (n *Node) recordLeaders(ctx context.Context, store *storage.Node) {
	recordedTerms := make([]atomic.Uint64, len(n.leaders))
	for {
		for shard := range n.leaders {
			if n.leaders[shard].Load() != n.config.NodeID {
				continue
			}
			leader := store.GetServedPosition(shard).GetLeader()
			if recordedTerms[shard].Swap(leader.Term) == leader.Term {
				continue
			}
			write := kv.Operation{Kind: kv.CompareAndSwap, Key: getLeaderKey(leader.Term), Value: continuity.EncodeValue(leader)}
			read := kv.Operation{Kind: kv.Get, Key: getLeaderKey(leader.PreviousTerm)}
			store.Submit(shard, kv.Batch{Operations: []kv.Operation{read, write}}, func(results []kv.Result, err error) {
				if err != nil {
					recordedTerms[shard].CompareAndSwap(leader.Term, 0)
				} else {
					n.publishPredecessor(shard, leader.Term, results[0].Value)
				}
			})
		}
		select {
		case <-n.leaderChanges:
		case <-time.After(leaderRetryInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) handleLeaderQuery(connection *transport.Connection, payload []byte) {
	sendAnswer := func(answer []byte) { connection.Send(transport.ChannelLeaders, transport.Bytes(answer), 0) }
	if err := n.answerLeaderQuery(payload, sendAnswer); err != nil {
		connection.Refuse(err)
	}
}

// answerLeaderQuery answers with no leaders if it cannot read them. Agent nodes record only their halts, since they check their leases themselves.
func (n *Node) answerLeaderQuery(payload []byte, sendAnswer func([]byte)) error {
	query, err := continuity.DecodeValue[continuity.Query](payload)
	if err == nil && int(query.Shard) >= len(n.leaders) {
		err = fmt.Errorf("a leader query names shard %d of %d", query.Shard, len(n.leaders))
	}
	if err != nil {
		return err
	}
	current := n.getServedPosition(int(query.Shard)).GetLeader()
	answer := continuity.Answer{Query: query, Current: current}
	answer.Current.PreviousTerm = 0
	request, scan := kv.ScanRequest{Start: getLeaderKey(query.FirstTerm), End: getLeaderKey(current.Term), Limit: len(answer.Recorded)}, n.store.Scan
	if n.guardedStore != nil {
		request.Start, request.End, scan = lease.GetHaltKey(query.FirstTerm), lease.GetHaltKey(current.Term), n.guardedStore.Scan
	}
	scan(int(query.Shard), request, func(page kv.ScanResult, err error) {
		if err == nil && len(page.Entries) < len(answer.Recorded) { // Its own record may not be stored yet.
			answer.Recorded[len(page.Entries)] = current
		}
		for index, entry := range page.Entries {
			answer.Recorded[index], _ = continuity.DecodeValue[continuity.Leader](entry.Value)
		}
		if n.guardedStore == nil {
			sendAnswer(continuity.EncodeValue(answer))
			return
		}
		go func() { // The callback of a store must not block.
			answer.Recorded = n.guardedStore.AddEndedTerm(int(query.Shard), query.FirstTerm, answer.Recorded)
			sendAnswer(continuity.EncodeValue(answer))
		}()
	})
	return nil
}
