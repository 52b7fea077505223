package relay

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
)

const (
	// pingInterval separates the rounds of pings to a node. A direct ping that is unanswered for so long has timed out.
	pingInterval = 200 * time.Millisecond
	// maxMissedRounds is the number of rounds without a relayed answer after which a detour is abandoned.
	maxMissedRounds = 3
	// Up to maxTransferRounds in succession are skipped while the pings wait behind large frames.
	maxTransferRounds = 25
	// Without a request for a node, the search for a relay stops after maxSearchRounds, and all pings after maxIdleRounds.
	maxSearchRounds = 15
	maxIdleRounds   = 150
	// In a large cluster, the search needs a request after largeClusterDelayRounds, which exceeds a failover. Otherwise
	// every process would dial the peers of a dead node while those take over its shards.
	largeClusterDelayRounds = 8
	// relayCandidateCount is the number of nodes that one round tries as the relay.
	relayCandidateCount = 2
)

// pathState exists from a timeout or a connection failure of a node until the node answers a direct ping.
type pathState struct {
	// relay is the node through which requests reach this one, or zero.
	relay      atomic.Uint32
	idleRounds atomic.Int32
	// The remaining fields are guarded by detourTable.mutex. The first two are the result of the direct pings.
	isDirect, hasTimedOut                    bool
	roundCount, missedRounds, transferRounds int
}

// detourTable routes around a partial partition. It pings a node that may be unreachable: directly, and after
// a timeout also through other nodes. While only a relayed ping is answered, requests follow it. A ping and its
// answer are envelopes with no body. Its methods are safe for concurrent use.
type detourTable struct {
	self topology.NodeID
	// sendPing asks relay, which may be destination itself, for an answer of destination. It must not block.
	sendPing       func(relay, destination topology.NodeID)
	isClosed       func() bool
	isTransferring func(topology.NodeID) bool
	placement      atomic.Pointer[topology.Placement]
	isLargeCluster atomic.Bool

	// pathCount is the size of paths, which maps a topology.NodeID to its *pathState. Both change under mutex.
	pathCount atomic.Int32
	paths     sync.Map
	mutex     sync.Mutex
}

func (d *detourTable) findPath(node topology.NodeID) *pathState {
	if d.pathCount.Load() == 0 {
		return nil
	}
	value, _ := d.paths.Load(node)
	path, _ := value.(*pathState)
	return path
}

// getRelay returns the node through which a request must go to reach node, or zero. It counts as a request.
func (d *detourTable) getRelay(node topology.NodeID) topology.NodeID {
	path := d.findPath(node)
	if path == nil {
		return 0
	}
	path.idleRounds.Store(0)
	return path.relay.Load()
}

// checkPath starts to ping node, unless that is in progress.
func (d *detourTable) checkPath(node topology.NodeID) {
	if d.findPath(node) == nil {
		d.mutex.Lock()
		d.startPings(node)
		d.mutex.Unlock()
	}
	d.getRelay(node)
}

// startPings reports whether a direct ping to node has timed out. The caller holds the mutex.
func (d *detourTable) startPings(node topology.NodeID) (hasTimedOut bool) {
	if path := d.findPath(node); path != nil {
		return path.hasTimedOut
	}
	if node != d.self && node != 0 {
		path := &pathState{}
		path.idleRounds.Store(maxSearchRounds)
		d.paths.Store(node, path)
		d.pathCount.Add(1)
		d.sendPing(node, node)
		time.AfterFunc(pingInterval, func() { d.runRound(node, path) })
	}
	return false
}

func (d *detourTable) runRound(node topology.NodeID, path *pathState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if path.isDirect || d.isClosed() || path.idleRounds.Add(1) > maxIdleRounds {
		d.paths.Delete(node)
		d.pathCount.Add(-1)
		return
	}
	time.AfterFunc(pingInterval, func() { d.runRound(node, path) })
	if path.transferRounds < maxTransferRounds && d.isTransferring(cmp.Or(path.relay.Load(), node)) {
		path.transferRounds++
		d.sendPing(node, node)
		if relay := path.relay.Load(); relay != 0 {
			d.sendPing(relay, node)
		}
		return
	}
	path.hasTimedOut, path.roundCount = true, path.roundCount+1
	d.sendPing(node, node)
	if path.missedRounds++; path.missedRounds > maxMissedRounds {
		path.relay.Store(0)
	}
	relay := path.relay.Load()
	if relay != 0 {
		d.sendPing(relay, node)
	}
	// A search starts the pings of other nodes. Those that no request needs do not search in turn.
	idleRounds := int(path.idleRounds.Load())
	isNeeded := idleRounds <= maxSearchRounds && (!d.isLargeCluster.Load() || path.roundCount-idleRounds >= largeClusterDelayRounds)
	if (relay == 0 || path.missedRounds > 1) && isNeeded {
		for _, candidate := range d.drawRelayCandidates(node) {
			d.sendPing(candidate, node)
		}
	}
}

// drawRelayCandidates prefers the Raft peers of node, which are connected to it. Otherwise a dead node would
// make every process connect to all others.
func (d *detourTable) drawRelayCandidates(node topology.NodeID) (candidates []topology.NodeID) {
	placement := d.placement.Load()
	tryCandidate := func(candidate topology.NodeID) {
		if len(candidates) < relayCandidateCount && candidate != d.self && !d.startPings(candidate) {
			candidates = append(candidates, candidate)
		}
	}
	peers := placement.GetPeers(node)
	for _, index := range rand.Perm(len(peers)) {
		tryCandidate(peers[index])
	}
	if nodes := placement.GetNodes(); len(candidates) == 0 {
		for _, index := range rand.Perm(len(nodes)) {
			tryCandidate(nodes[index].ID)
		}
	}
	return candidates
}

// handleAnswer records that node has answered a ping through relay.
func (d *detourTable) handleAnswer(relay, node topology.NodeID) (isNewDetour bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch path := d.findPath(node); {
	case path == nil || path.isDirect:
	case relay == node:
		path.isDirect, path.hasTimedOut = true, false
		path.relay.Store(0)
	case relay == path.relay.Load() || path.relay.Load() == 0 && path.missedRounds > 0 || path.missedRounds > 1:
		path.missedRounds, path.transferRounds = 0, 0
		return path.relay.Swap(relay) != relay
	}
	return false
}

// CheckPath makes the Sender look for a detour to node, unless that answers directly. It does not block.
// In a large cluster, a relayed node is checked only after destinationTimeout, or every origin would dial a node that has stalled.
func (s *Sender) CheckPath(node topology.NodeID) {
	g := s.grid.Load()
	if m := g.members[node]; m == nil || g.isOnlyForCrowds || m.isDialled.Load() && !s.isActive.Load() {
		s.detours.checkPath(node)
	}
}

func (s *Sender) sendPing(relay, destination topology.NodeID) {
	s.config.Transport.Send(relay, transport.ChannelRelay, &envelope{hop: hopRequest, address: destination}, 0)
}

func (e *envelope) isPing() bool { return len(e.encoded) == 0 }

// answerPing handles a ping that has reached its destination.
func answerPing(connection *transport.Connection, ping *envelope) {
	answer := &envelope{hop: hopReturn, address: ping.address}
	if ping.hop == hopRequest {
		answer.hop = hopReply
	}
	connection.Send(transport.ChannelRelay, answer, 0)
}
