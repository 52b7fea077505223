package lease

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
)

// silencePolls is the number of polls without a report after which an agent node counts as unreachable.
const silencePolls = 15

// shardReport is one element of a report, in big-endian order.
type shardReport struct {
	Shard    uint32
	Observed position
	Flags    uint8
}

const (
	// thirdSilentFlag is set if the sender gets no reports from the candidate that is neither it nor the receiver.
	thirdSilentFlag = 1 << iota
	// fastDiskFlag is set if StateFile.isDiskFast holds for the sender, and its last poll of the lease has succeeded.
	fastDiskFlag
	// acceptsCountsFlag is missing from the reports of builds that close a connection after a countMessage.
	acceptsCountsFlag
	// acceptsRelayFlag is the same for the message of buildRelayMessage.
	acceptsRelayFlag
	// haltedFlag is set if the sender knows of errDiverged.
	haltedFlag
)

// peer is another candidate of some of this node's shards.
type peer struct {
	silentPolls int
	// thirdCandidates and flagsByShard are indexed by the shards that both nodes are candidates of.
	thirdCandidates map[int]topology.NodeID
	flagsByShard    map[int]uint8
	// flags and acceptanceNumber are from the last shardReport of any shard.
	flags            uint8
	acceptanceNumber uint64
	// hasReported is set by the first report. hasSharedHistory is set by one without haltedFlag, once this process has observed a lease.
	hasReported, hasSharedHistory bool
	// pendingCounts holds the completions of the counts without a reply. isLate is set if the last one ended by countReplyTimeout.
	pendingCounts map[batchCount]func()
	isLate        bool
}

// Peers exchanges reports with the other candidates of an agent node's shards. They reveal two copies
// of the store, and a holder that only the store can reach. Its methods are safe for concurrent use.
type Peers struct {
	guard      *GuardedStore
	sendReport func(to topology.NodeID, report []byte)
	mutex      sync.Mutex
	peers      map[topology.NodeID]*peer
	// progress is indexed by the shards of this node. Only Run uses it.
	progress map[int]*leaseProgress
}

// NewPeers returns the Peers of the node self. guard must not be in use yet. sendReport must not block, and may drop the report.
func NewPeers(guard *GuardedStore, self topology.NodeID, sendReport func(to topology.NodeID, report []byte)) *Peers {
	p := &Peers{guard: guard, sendReport: sendReport, peers: map[topology.NodeID]*peer{}, progress: map[int]*leaseProgress{}}
	placement := topology.NewPlacement(guard.cluster)
	for _, shard := range placement.GetShards(self) {
		p.progress[shard] = &leaseProgress{}
		var others []topology.NodeID
		for _, node := range placement.GetReplicas(shard) {
			if node != self {
				others = append(others, node)
			}
		}
		for index, node := range others {
			if p.peers[node] == nil {
				p.peers[node] = &peer{thirdCandidates: map[int]topology.NodeID{}, flagsByShard: map[int]uint8{}, pendingCounts: map[batchCount]func(){}}
			}
			p.peers[node].thirdCandidates[shard] = others[1-index]
		}
	}
	guard.peers = p
	return p
}

// Run sends a report to each peer in every poll, until ctx ends.
func (p *Peers) Run(ctx context.Context) {
	for wait.ForDuration(ctx, pollInterval) == nil {
		overdueCounts := p.collectOverdueCounts()
		for node := range p.peers {
			p.sendReport(node, p.buildReport(node))
			if message := p.buildRelayMessage(node, overdueCounts); message != nil {
				p.sendReport(node, message)
			}
		}
	}
}

func (p *Peers) buildReport(node topology.NodeID) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peers[node].silentPolls++
	var reports []shardReport
	firstHistoryID := getFirstHistoryID(p.guard.acceptanceNumber.Load())
	for shard, third := range p.peers[node].thirdCandidates {
		observed, _ := p.guard.getPositions(shard)
		observed.HistoryID = max(observed.HistoryID, firstHistoryID)
		report := shardReport{uint32(shard), observed, acceptsCountsFlag | acceptsRelayFlag}
		if p.peers[third].isSilent() {
			report.Flags |= thirdSilentFlag
		}
		if p.guard.stateFile.isDiskFast() && !p.guard.histories[shard].hasPollFailed.Load() {
			report.Flags |= fastDiskFlag
		}
		if p.guard.getHaltCause() != nil {
			//mutation:lease.reportHalt skip
			report.Flags |= haltedFlag
		}
		reports = append(reports, report)
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, reports) // Every field has a fixed size.
	return encoded
}

// ReceiveReport takes what the Peers of the node from has sent.
func (p *Peers) ReceiveReport(from topology.NodeID, encoded []byte) error {
	reports := make([]shardReport, len(encoded)/binary.Size(shardReport{}))
	sender := p.peers[from]
	if sender != nil && len(encoded) == binary.Size(countMessage{}) {
		return p.receiveCountMessage(from, encoded)
	}
	if elements, isRelayed := bytes.CutPrefix(encoded, []byte(relayPrefix)); isRelayed && sender != nil {
		return p.receiveRelayedCounts(from, elements)
	}
	if byteCount, err := binary.Decode(encoded, binary.BigEndian, reports); err != nil || byteCount != len(encoded) || sender == nil {
		return fmt.Errorf("unexpected lease report of %d bytes from node %d", len(encoded), from)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, report := range reports {
		shard := int(report.Shard)
		if _, isShared := sender.thirdCandidates[shard]; !isShared {
			return fmt.Errorf("the lease report of node %d names shard %d, of which the two nodes are not both candidates", from, shard)
		}
		sender.flagsByShard[shard], sender.flags = report.Flags, report.Flags
		sender.acceptanceNumber = getAcceptanceNumber(report.Observed.HistoryID)
		// A lower number describes a loss that was accepted.
		//mutation:lease.haltOnReportedNumber false
		if ownNumber := p.guard.acceptanceNumber.Load(); sender.acceptanceNumber > ownNumber {
			p.guard.haltService(fmt.Errorf("agent node %d has acceptance number %d, expected %d", from, sender.acceptanceNumber, ownNumber))
			//mutation:lease.ignoreEarlierReports true
		} else if sender.acceptanceNumber == ownNumber {
			p.guard.raiseFloor(shard, report.Observed)
			p.inheritHalt(from, report)
		}
	}
	sender.silentPolls, sender.hasReported = 0, true
	return nil
}

// inheritHalt passes a halt to a node whose StateFile lacks it, while no halted process can mark the store. A process that has used
// the store beside the sender needs no report: it has its own evidence, and the sender may be alone on another copy. It requires p.mutex.
func (p *Peers) inheritHalt(from topology.NodeID, report shardReport) {
	sender := p.peers[from]
	if report.Flags&haltedFlag == 0 {
		observed, _ := p.guard.getPositions(int(report.Shard))
		sender.hasSharedHistory = sender.hasSharedHistory || observed != position{}
		//mutation:lease.ignoreHalt true
	} else if !sender.hasSharedHistory {
		p.guard.haltService(fmt.Errorf("the running agent node %d has reported it", from))
	}
}

// isFirstReportPending reports whether a peer has neither reported nor become silent since the start of this process.
func (p *Peers) isFirstReportPending() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.peers {
		if !other.hasReported && !other.isSilent() {
			return true
		}
	}
	return false
}

// isSilent accepts nil, which stands for this node or for none.
func (p *peer) isSilent() bool { return p != nil && p.silentPolls >= silencePolls }

// isReporting accepts nil. It is false for a peer that stopped as long ago as its leases need to expire.
func (p *peer) isReporting() bool { return p != nil && p.silentPolls < expiryPolls-1 }

func (p *Peers) isReporting(node topology.NodeID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peers[node].isReporting()
}

// getReachability reports whether this node gets no reports from holder, and whether the third candidate of shard says the same.
func (p *Peers) getReachability(shard int, holder topology.NodeID) (isSilent, isIsolated bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.peers[holder].isSilent() {
		return false, false
	}
	third := p.peers[p.peers[holder].thirdCandidates[shard]]
	return true, third != nil && !third.isSilent() && third.flagsByShard[shard]&thirdSilentFlag != 0
}

// isTermConfirmed reports whether another candidate of shard has reported recently, and none has seen a term after term.
func (p *Peers) isTermConfirmed(shard int, term uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.peers {
		if _, isShared := other.thirdCandidates[shard]; isShared && other.isReporting() {
			_, floor := p.guard.getPositions(shard)
			return floor.Term == term
		}
	}
	return false
}

// hasFastCandidate reports whether another candidate of shard is reachable, and has reported a fast disk.
func (p *Peers) hasFastCandidate(shard int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.peers {
		if !other.isSilent() && other.flagsByShard[shard]&fastDiskFlag != 0 {
			return true
		}
	}
	return false
}
