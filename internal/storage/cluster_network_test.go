package storage

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// messageFaults applies to each message independently. Random delays also reorder messages.
type messageFaults struct {
	dropProbability, duplicateProbability float64
	maxDelay                              time.Duration
	// lateProbability selects the messages that are delayed by up to maxLateDelay instead.
	lateProbability float64
}

// maxLateDelay is long enough for an election or a restart to overtake a message.
const maxLateDelay = 10 * electionTimeout

var lossyMessages = messageFaults{dropProbability: 0.1, duplicateProbability: 0.2, maxDelay: testTick, lateProbability: 0.02}

type link struct{ from, to NodeID }

type sentMessage struct {
	link
	data  []byte
	frame *storagepb.Frame
}

// hasRaftMessage reports whether the frame carries a Raft message of this type that is not a rejection.
func (m sentMessage) hasRaftMessage(messageType raftpb.MessageType) bool {
	for _, raftMessage := range m.frame.RaftMessages {
		if raftpb.MessageType(raftMessage.Type) == messageType && !raftMessage.Reject {
			return true
		}
	}
	return false
}

type shardTerm struct {
	shard uint32
	term  uint64
}

// network connects the nodes of a cluster. It also checks that no term has two leaders.
type network struct {
	receive      func(sentMessage)
	reportErrorf func(format string, arguments ...any)
	// frameCount counts the frames of a benchmark.
	frameCount atomic.Int64

	mutex    sync.Mutex
	random   *rand.Rand
	faults   messageFaults
	blocked  map[link]bool
	isolated map[NodeID]bool
	// filter, if set, sees every message between nodes that are not isolated, and returns false to drop it.
	filter  func(sentMessage) bool
	leaders map[shardTerm]NodeID
}

func (n *network) setFaults(faults messageFaults) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faults = faults
}

// setFilter replaces the filter. The previous one has returned from its last call when setFilter returns.
func (n *network) setFilter(filter func(sentMessage) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filter = filter
}

// blockLinks drops the messages from each of sources to each of targets.
func (n *network) blockLinks(sources, targets []NodeID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, from := range sources {
		for _, to := range targets {
			n.blocked[link{from, to}] = true
		}
	}
}

func (n *network) setIsolated(id NodeID, isIsolated bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolated[id] = isIsolated
}

func (n *network) isIsolated(id NodeID) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isolated[id]
}

// unblockLinks also reconnects the isolated nodes.
func (n *network) unblockLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
	clear(n.isolated)
}

func (n *network) sendMessage(route link, data []byte) {
	sent := sentMessage{link: route, data: bytes.Clone(data), frame: &storagepb.Frame{}}
	err := sent.frame.UnmarshalVT(data[frameHeaderBytes:])
	if err != nil || len(data) > MaxMessageBytes {
		n.reportErrorf("node %d sent an invalid message of %d bytes: %v", route.from, len(data), err)
	}
	for _, delay := range n.drawDelays(sent) {
		if delay == 0 {
			n.receive(sent)
		} else {
			time.AfterFunc(delay, func() { n.receive(sent) })
		}
	}
}

// drawDelays returns the delay of each copy of the message that will arrive.
func (n *network) drawDelays(sent sentMessage) (delays []time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.checkSingleLeader(sent)
	if n.isolated[sent.from] || n.isolated[sent.to] {
		return nil
	}
	if (n.filter != nil && !n.filter(sent)) || n.blocked[sent.link] || n.random.Float64() < n.faults.dropProbability {
		return nil
	}
	for len(delays) == 0 || n.random.Float64() < n.faults.duplicateProbability {
		limit := n.faults.maxDelay
		if n.random.Float64() < n.faults.lateProbability {
			limit = maxLateDelay
		}
		delays = append(delays, time.Duration(n.random.Int64N(int64(limit)+1)))
	}
	return delays
}

func (n *network) checkSingleLeader(sent sentMessage) {
	for _, raftMessage := range sent.frame.RaftMessages {
		if messageType := raftpb.MessageType(raftMessage.Type); messageType != raftpb.MsgApp && messageType != raftpb.MsgHeartbeat {
			continue
		}
		key := shardTerm{raftMessage.Shard, raftMessage.Term}
		if leader := n.leaders[key]; leader != 0 && leader != sent.from {
			n.reportErrorf("nodes %d and %d both lead shard %d in term %d", leader, sent.from, key.shard, key.term)
		}
		n.leaders[key] = sent.from
	}
}

func (n *network) forgetLeaders() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.leaders)
}
