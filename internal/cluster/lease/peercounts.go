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

const (
	// countReplyTimeout bounds the wait of a batch for another candidate. Later batches do not wait for it until it replies in time.
	countReplyTimeout = pollInterval
	// A candidate replies after it has synced a count, unless its last sync exceeded maxAwaitedSyncLatency.
	// Otherwise one slow disk would delay every batch of the other candidates.
	maxAwaitedSyncLatency = 25 * time.Millisecond
)

// countsByID holds values that the store has had in the batchCounters of one shard. mergeCounts keeps the highest of each generation.
type countsByID map[counterID]uint64

// mergeCounts raises c, which may be nil, to other, and returns it.
func (c countsByID) mergeCounts(other countsByID) countsByID {
	for id, count := range other {
		if c == nil {
			c = countsByID{}
		}
		//mutation:lease.keepGenerations replace count => 0
		id = id.addGeneration(count)
		c[id] = max(c[id], count)
	}
	return c
}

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
	//mutation:lease.sendCount false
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
	//mutation:lease.awaitReply false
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
	isAdded := p.addReceivedCounts(from, int(message.Shard), countsByID{newCounterID(from, int(message.Index)): message.Count})
	if !isAdded { // A reply would state that this node has the count.
		return nil
	}
	sendReply := func(error) { p.sendCountMessage(from, countMessage{message.batchCount, true}) }
	switch file := p.guard.stateFile; {
	case file == nil:
		sendReply(nil)
	case time.Duration(file.lastSyncLatency.Load()) > maxAwaitedSyncLatency:
		sendReply(nil)
		file.syncShard(int(message.Shard), func(error) {})
	default:
		//mutation:lease.syncCount replace file.syncShard(int(message.Shard), sendReply) => sendReply(nil)
		file.syncShard(int(message.Shard), sendReply)
	}
	return nil
}

// addReceivedCounts discards the counts of a node whose last report had a lower acceptance number.
func (p *Peers) addReceivedCounts(from topology.NodeID, shard int, counts countsByID) (isCurrent bool) {
	p.mutex.Lock()
	//mutation:lease.ignoreEarlierCounts true
	isCurrent = p.peers[from].acceptanceNumber >= p.guard.acceptanceNumber.Load()
	p.mutex.Unlock()
	if isCurrent {
		p.guard.addPeerCounts(shard, counts)
	}
	return isCurrent
}

func (g *GuardedStore) addPeerCounts(shard int, counts countsByID) {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.peerCounts = history.peerCounts.mergeCounts(counts)
}

// getPeerCounts returns the counts of other candidates that no write of the lease by this process covers.
func (g *GuardedStore) getPeerCounts(shard int) countsByID {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return history.getUncoveredCounts()
}

// getUncoveredCounts requires h.mutex.
func (h *shardHistory) getUncoveredCounts() countsByID {
	counts := maps.Clone(h.peerCounts)
	maps.DeleteFunc(counts, func(id counterID, count uint64) bool { return count <= h.coveredCounts[id] })
	return counts
}

// markCountsCovered takes counts that were known before a write of the lease, and verified after it.
// A store that loses their batches later also loses that write.
func (g *GuardedStore) markCountsCovered(shard int, counts countsByID) {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.coveredCounts = history.coveredCounts.mergeCounts(counts)
}

// verifyPeerCounts halts if a counter in the store has lost its element of counts.
func (g *GuardedStore) verifyPeerCounts(ctx context.Context, shard int, counts countsByID) error {
	if len(counts) == 0 {
		return nil
	}
	var counters []*batchCounter
	for id, count := range counts {
		counters = append(counters, &batchCounter{key: id.getKey(), count: count})
	}
	ctx, cancel := renewTimeout(ctx)
	defer cancel()
	err := g.loadCounters(ctx, shard, counters)
	if err == nil {
		//mutation:lease.discardGenerations skip
		g.discardSupersededCounts(shard, counts)
	}
	return err
}
