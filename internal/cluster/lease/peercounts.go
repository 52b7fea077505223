package lease

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

// countReplyTimeout bounds the wait of a batch for another candidate. Later batches do not wait for it until it replies in time.
const countReplyTimeout = pollInterval

// batchCount is a value that the store has had in the batchCounter with Index.
type batchCount struct {
	Shard uint32
	Index uint8
	Count uint64
}

// countMessage has the sender's batchCount, or returns the receiver's. It is in big-endian order, and shorter than a shardReport.
type countMessage struct {
	batchCount
	IsReply bool
}

func (p *Peers) sendCountMessage(to topology.NodeID, message countMessage) {
	encoded, _ := binary.Append(nil, binary.BigEndian, message) // Every field has a fixed size.
	p.sendReport(to, encoded)
}

// publishCount calls done once the StateFile and the responsive candidates have count. It does not block.
func (g *GuardedStore) publishCount(count batchCount, done func(error)) {
	var syncErr error
	var pendingCount atomic.Int32
	finishStep := func() {
		if pendingCount.Add(-1) == 0 {
			done(markUnavailable(syncErr))
		}
	}
	pendingCount.Store(1)
	if g.peers != nil {
		for node, receiver := range g.peers.peers {
			if _, isShared := receiver.thirdCandidates[int(count.Shard)]; isShared {
				pendingCount.Add(1)
				g.peers.sendCount(node, count, finishStep)
			}
		}
	}
	g.stateFile.syncShard(int(count.Shard), func(err error) {
		syncErr = err
		finishStep()
	})
}

// sendCount calls done after the reply of node or countReplyTimeout, or at once if node is late or silent.
func (p *Peers) sendCount(node topology.NodeID, count batchCount, done func()) {
	receiver := p.peers[node]
	p.mutex.Lock()
	isSent := receiver.flags&acceptsCountsFlag != 0 && !receiver.isSilent()
	isAwaited := isSent && !receiver.isLate
	if isSent {
		timer := time.AfterFunc(countReplyTimeout, func() { p.completeCount(receiver, count, true) })
		receiver.pendingCounts[count] = func() {
			if timer.Stop(); isAwaited {
				done()
			}
		}
	}
	p.mutex.Unlock()
	if isSent {
		p.sendCountMessage(node, countMessage{batchCount: count})
	}
	if !isAwaited {
		done()
	}
}

func (p *Peers) completeCount(receiver *peer, count batchCount, isLate bool) {
	p.mutex.Lock()
	complete, isPending := receiver.pendingCounts[count]
	if isPending {
		delete(receiver.pendingCounts, count)
		receiver.isLate = isLate
	}
	p.mutex.Unlock()
	if isPending {
		complete()
	}
}

func (p *Peers) receiveCountMessage(from topology.NodeID, encoded []byte) error {
	var message countMessage
	_, err := binary.Decode(encoded, binary.BigEndian, &message)
	if _, isShared := p.peers[from].thirdCandidates[int(message.Shard)]; err != nil || !isShared || message.Index >= batchCounterCount {
		return fmt.Errorf("unexpected batch counter %d of shard %d from node %d", message.Index, message.Shard, from)
	}
	if message.IsReply {
		p.completeCount(p.peers[from], message.batchCount, false)
		return nil
	}
	history, key := &p.guard.histories[message.Shard], getCounterKey(from, int(message.Index))
	history.mutex.Lock()
	if history.peerCounts == nil {
		history.peerCounts = map[string]uint64{}
	}
	history.peerCounts[key] = max(history.peerCounts[key], message.Count)
	history.mutex.Unlock()
	p.sendCountMessage(from, countMessage{message.batchCount, true})
	return nil
}

func (g *GuardedStore) getPeerCounts(shard int) map[string]uint64 {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return maps.Clone(history.peerCounts)
}

// verifyPeerCounts compares the store, after a write of the lease, with the counts that were known before that write.
// It then discards them, since a store that loses their batches later also loses that write.
func (g *GuardedStore) verifyPeerCounts(ctx context.Context, shard int, counts map[string]uint64) error {
	if len(counts) == 0 {
		return nil
	}
	var counters []*batchCounter
	for key, count := range counts {
		counters = append(counters, &batchCounter{key: key, count: count})
	}
	ctx, cancel := renewTimeout(ctx)
	defer cancel()
	if err := g.loadCounters(ctx, shard, counters); err != nil {
		return err
	}
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	maps.DeleteFunc(history.peerCounts, func(key string, count uint64) bool { return count == counts[key] })
	return nil
}
