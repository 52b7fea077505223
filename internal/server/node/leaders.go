package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/kv"
)

const (
	// leaderKeyPrefix begins the keys under which each leader of a shard stores its continuity.Leader.
	leaderKeyPrefix = kv.ControlKeyPrefix + "leaders/"
	// leaderRetryInterval is the longest delay after a failed write of such a key.
	leaderRetryInterval = time.Second
)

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
			store.Submit(shard, kv.Batch{Operations: []kv.Operation{write}}, func(_ []kv.Result, err error) {
				if err != nil {
					recordedTerms[shard].CompareAndSwap(leader.Term, 0)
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

// answerLeaderQuery answers with no leaders if it cannot read them. Agent nodes record none, since they check their leases themselves.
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
	request := kv.ScanRequest{Start: getLeaderKey(query.FirstTerm), End: getLeaderKey(current.Term), Limit: len(answer.Recorded)}
	n.store.Scan(int(query.Shard), request, func(page kv.ScanResult, err error) {
		if err == nil && len(page.Entries) < len(answer.Recorded) { // Its own record may not be stored yet.
			answer.Recorded[len(page.Entries)] = current
		}
		for index, entry := range page.Entries {
			answer.Recorded[index], _ = continuity.DecodeValue[continuity.Leader](entry.Value)
		}
		sendAnswer(continuity.EncodeValue(answer))
	})
	return nil
}
