package lease

import (
	"encoding/binary"
	"fmt"

	"jubilee.example/jubilee/internal/config/topology"
)

// relayPrefix precedes a sequence of relayedCount. No other message begins with it, since it is no shard number.
const relayPrefix = "\xff\xff\xff\xff"

// relayedCount is a count of the sender or of the third candidate, in big-endian order.
// It informs a successor that was down or unreachable when the countMessage was sent.
type relayedCount struct {
	Shard   uint32
	Counter counterID
	Count   uint64
}

// leaseProgress counts the polls for which the floor of a lease has had writeCount.
type leaseProgress struct {
	writeCount     uint64
	unchangedPolls int
}

// collectOverdueCounts runs once in each poll. It returns, by shard, the counts of the leases that may be about to expire.
func (p *Peers) collectOverdueCounts() map[int]countsByID {
	countsByShard := map[int]countsByID{}
	for shard, progress := range p.progress {
		if _, floor := p.guard.getPositions(shard); floor.WriteCount != progress.writeCount {
			*progress = leaseProgress{writeCount: floor.WriteCount}
		} else if progress.unchangedPolls++; progress.unchangedPolls >= overduePolls {
			//mutation:lease.relayThird replace p.guard.getPeerCounts(shard) => nil
			//mutation:lease.relayOwn replace p.guard.getOwnCounts(shard) => countsByID{}
			countsByShard[shard] = p.guard.getOwnCounts(shard).mergeCounts(p.guard.getPeerCounts(shard))
		}
	}
	return countsByShard
}

func (g *GuardedStore) getOwnCounts(shard int) countsByID {
	history, counts := &g.histories[shard], countsByID{}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	for _, counter := range history.counters {
		counts[newCounterID(g.stateFile.nodeID, counter.index)] = counter.count
	}
	return counts
}

// buildRelayMessage returns nil if there is nothing to send to node.
func (p *Peers) buildRelayMessage(node topology.NodeID, countsByShard map[int]countsByID) []byte {
	p.mutex.Lock()
	isAccepted := p.peers[node].flags&acceptsRelayFlag != 0
	p.mutex.Unlock()
	var elements []relayedCount
	for shard := range p.peers[node].thirdCandidates {
		for id, count := range countsByShard[shard] {
			if isAccepted && id.getNode() != node {
				elements = append(elements, relayedCount{uint32(shard), id, count})
			}
		}
	}
	if len(elements) == 0 {
		return nil
	}
	encoded, _ := binary.Append([]byte(relayPrefix), binary.BigEndian, elements) // Every field has a fixed size.
	return encoded
}

func (p *Peers) receiveRelayedCounts(from topology.NodeID, encoded []byte) error {
	elements := make([]relayedCount, len(encoded)/binary.Size(relayedCount{}))
	if byteCount, err := binary.Decode(encoded, binary.BigEndian, elements); err != nil || byteCount != len(encoded) {
		return fmt.Errorf("unexpected relayed counts of %d bytes from node %d", len(encoded), from)
	}
	for _, element := range elements {
		third, isShared := p.peers[from].thirdCandidates[int(element.Shard)]
		if owner := element.Counter.getNode(); !isShared || owner != from && owner != third {
			return fmt.Errorf("unexpected batch counter of node %d and shard %d from node %d", owner, element.Shard, from)
		}
		p.addReceivedCounts(from, int(element.Shard), countsByID{element.Counter: element.Count})
	}
	return nil
}
