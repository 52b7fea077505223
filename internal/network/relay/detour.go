package relay

import (
	"cmp"
	"math/rand/v2"
	"slices"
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
	// In a large cluster, a search beyond the cell needs a call of markNeeded after largeClusterDelayRounds, which exceeds a
	// failover, and lasts for neededRounds. Otherwise every process would dial the peers of a dead node while those take over its shards.
	largeClusterDelayRounds, neededRounds = 8, 5
	// Such searches try searchBurst candidates in succession, and then one per searchInterval. All nodes seem
	// silent to a process that lacks CPU time.
	searchBurst, searchInterval = 10, 200 * time.Millisecond
	// The same limit for the candidates that need a new connection.
	searchDialBurst, searchDialInterval = 3, 5 * time.Second
	// standbyDelayRounds precede the first ping through the standby, which shares no packet.
	standbyDelayRounds = 3
	// relayCandidateCount is the number of nodes that one round tries as the relay.
	relayCandidateCount = 2
	// A candidate replaces a path that has been silent for roundTripsPerDetour of the candidate's round trips, or for maxDetourDelay.
	// In an overload all paths are slow, and any may answer first. A detour would repeat the requests in flight, and add a hop to the others.
	roundTripsPerDetour, maxDetourDelay = 4, 5 * time.Second
)

// pathState exists from a timeout or a connection failure of a node until the node answers a ping on its usual path.
type pathState struct {
	// relay is the node through which requests reach this one, or zero.
	relay      atomic.Uint32
	idleRounds atomic.Int32
	// isRefused means that the relay of the usual path has returned a request or a ping.
	isRefused atomic.Bool
	// isNeeded is set by markNeeded, until the next round.
	isNeeded atomic.Bool
	// The remaining fields are guarded by detourTable.mutex. The first two are the result of the pings on the usual path.
	hasAnswered, hasTimedOut                               bool
	roundCount, missedRounds, transferRounds, searchRounds int
	// silentSince is the time of the first ping, or of the latest answer through relay.
	silentSince time.Duration
}

// detourTable routes around a partial partition. It pings a node that may be unreachable: on the usual path of its requests,
// which is direct or through the relay of its cell, and after a timeout also on others. While only one of those is answered, requests
// follow it. A node answers as it reads, so one with a long queue of requests causes no detour and no dial. A ping and its
// answer are envelopes with no body. Its methods are safe for concurrent use.
type detourTable struct {
	self topology.NodeID
	// sendPing asks relay, which may be destination itself, for an answer of destination. relay 0 selects the usual path. It must not block.
	sendPing       func(relay, destination topology.NodeID)
	getCellRelays  func(topology.NodeID) (usual, standby topology.NodeID)
	drawRelay      func() topology.NodeID
	getElapsed     func() time.Duration
	isClosed       func() bool
	isTransferring func(topology.NodeID) bool
	placement      atomic.Pointer[topology.Placement]
	// hasManyOrigins reports whether hundreds of processes may be pinging the node in the same way.
	hasManyOrigins        func(topology.NodeID) bool
	isConnected           func(topology.NodeID) bool
	searches, searchDials rateLimit

	// pathCount is the size of paths, which maps a topology.NodeID to its *pathState. Both change under mutex.
	pathCount atomic.Int32
	paths     sync.Map
	mutex     sync.Mutex
	// latestRelay is that of the latest detour, and guarded by mutex. A cut often separates this process from a whole zone.
	latestRelay topology.NodeID
	// relayedPings has the pings outside the usual paths. It is guarded by mutex.
	relayedPings pingLog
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

// markNeeded is checkPath for a node that, as far as the caller knows, no other can replace.
func (d *detourTable) markNeeded(node topology.NodeID) {
	d.checkPath(node)
	if path := d.findPath(node); path != nil {
		path.isNeeded.Store(true)
	}
}

func (d *detourTable) isRefused(node topology.NodeID) bool {
	path := d.findPath(node)
	return path != nil && path.isRefused.Load()
}

// startPings reports whether a ping on the usual path to node has timed out. The caller holds the mutex.
func (d *detourTable) startPings(node topology.NodeID) (hasTimedOut bool) {
	if path := d.findPath(node); path != nil {
		return path.hasTimedOut
	}
	if node != d.self && node != 0 {
		path := &pathState{silentSince: d.getElapsed()}
		path.idleRounds.Store(maxSearchRounds)
		d.paths.Store(node, path)
		d.pathCount.Add(1)
		d.sendPing(0, node)
		time.AfterFunc(pingInterval, func() { d.runRound(node, path) })
	}
	return false
}

func (d *detourTable) runRound(node topology.NodeID, path *pathState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	idleRounds, hasManyOrigins := int(path.idleRounds.Add(1)), d.hasManyOrigins(node)
	isDormant := hasManyOrigins && path.relay.Load() == 0
	if path.hasAnswered || d.isClosed() || idleRounds > maxIdleRounds || isDormant && idleRounds > maxSearchRounds {
		d.paths.Delete(node)
		d.pathCount.Add(-1)
		return
	}
	time.AfterFunc(pingInterval, func() { d.runRound(node, path) })
	usual, standby := d.getCellRelays(node)
	if path.transferRounds < maxTransferRounds && d.isTransferring(cmp.Or(path.relay.Load(), usual)) {
		path.transferRounds++
		d.pingCurrentPaths(node, path)
		return
	}
	path.hasTimedOut, path.roundCount, path.searchRounds = true, path.roundCount+1, path.searchRounds-1
	if path.isNeeded.Swap(false) && path.roundCount > largeClusterDelayRounds {
		path.searchRounds = neededRounds
	}
	if path.missedRounds++; path.missedRounds > maxMissedRounds {
		path.relay.Store(0)
	}
	if isDormant && idleRounds > 1 && path.searchRounds <= 0 { // The pings of 1,000 clients must not exceed their requests.
		return
	}
	d.pingCurrentPaths(node, path)
	// A search starts the pings of other nodes. Those that no request needs do not search in turn.
	if path.relay.Load() != 0 && path.missedRounds <= 1 || idleRounds > maxSearchRounds {
		return
	}
	var candidates []topology.NodeID
	if !hasManyOrigins {
		candidates = append(d.drawRelayCandidates(node), node, standby)
	} else if path.roundCount >= standbyDelayRounds {
		candidates = append(candidates, standby, d.chooseDistantCandidate(node, path, usual, standby))
		if path.searchRounds > 0 && d.latestRelay != 0 && !slices.Contains(candidates, d.latestRelay) && d.isConnected(d.latestRelay) {
			candidates = append(candidates, d.latestRelay)
		}
	}
	for _, candidate := range candidates {
		if candidate != 0 && candidate != usual && candidate != d.self {
			d.sendRelayedPing(candidate, node)
		}
	}
}

// chooseDistantCandidate returns zero, node itself, one of its Raft peers, or the relay of a random cell.
func (d *detourTable) chooseDistantCandidate(node topology.NodeID, path *pathState, usual, standby topology.NodeID) topology.NodeID {
	now := d.getElapsed()
	if path.searchRounds <= 0 || !d.searches.takeToken(now, searchBurst, searchInterval) {
		return 0
	}
	otherRelay := d.drawRelay()
	candidates := slices.DeleteFunc(append(slices.Clone(d.placement.Load().GetPeers(node)), node), func(other topology.NodeID) bool {
		return other == usual || other == standby || other == d.self
	})
	chosen := append(candidates, otherRelay)[path.roundCount%(len(candidates)+1)]
	if d.isConnected(chosen) || d.searchDials.takeToken(now, searchDialBurst, searchDialInterval) {
		return chosen
	}
	return otherRelay
}

func (d *detourTable) pingCurrentPaths(node topology.NodeID, path *pathState) {
	d.sendPing(0, node)
	if relay := path.relay.Load(); relay != 0 {
		d.sendRelayedPing(relay, node)
	}
}

func (d *detourTable) sendRelayedPing(relay, node topology.NodeID) {
	d.relayedPings.recordPing(pingPath{relay, node}, d.getElapsed())
	d.sendPing(relay, node)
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
func (d *detourTable) handleAnswer(relay, node topology.NodeID) (isUsualPath, isNewDetour bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	usual, _ := d.getCellRelays(node)
	now := d.getElapsed()
	minSilence := min(roundTripsPerDetour*d.relayedPings.recordAnswer(pingPath{relay, node}, now), maxDetourDelay)
	switch path := d.findPath(node); {
	case path == nil || path.hasAnswered:
	case relay == usual:
		path.hasAnswered, path.hasTimedOut = true, false
		path.relay.Store(0)
		path.isRefused.Store(false)
		return true, false
	case relay != path.relay.Load() && now-path.silentSince < minSilence:
	case relay == path.relay.Load() || path.relay.Load() == 0 && path.missedRounds > 0 || path.missedRounds > 1:
		d.relayedPings.forgetOtherPaths(pingPath{relay, node})
		if path.missedRounds, path.transferRounds, path.silentSince = 0, 0, now; relay != node {
			d.latestRelay = relay
		}
		return false, path.relay.Swap(relay) != relay
	}
	return false, false
}

// handleRefusal records that relay cannot reach node, and reports whether node has become unreachable by that.
func (d *detourTable) handleRefusal(relay, node topology.NodeID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if usual, _ := d.getCellRelays(node); relay != usual {
		return false
	}
	isNew := d.findPath(node) == nil
	d.startPings(node)
	path := d.findPath(node)
	if path == nil {
		return false
	}
	if path.hasAnswered = false; isNew {
		path.idleRounds.Store(0)
	}
	return !path.isRefused.Swap(true) && path.relay.Load() == 0
}

// CheckPath makes the Sender look for a detour to node, unless that answers on its usual path. It does not block.
// The caller has found no other node that can serve its request.
func (s *Sender) CheckPath(node topology.NodeID) { s.detours.markNeeded(node) }

func (s *Sender) sendPing(relay, destination topology.NodeID) {
	var maxDelay time.Duration
	if g := s.grid.Load(); relay == 0 {
		if m := s.findRelayedMember(g, destination); m != nil {
			relay, maxDelay = s.choosePath(g, m, true, 0)
		}
	}
	s.config.Transport.Send(cmp.Or(relay, destination), transport.ChannelRelay, newPing(destination), maxDelay)
}

func (s *Sender) receivePingAnswer(relay, node topology.NodeID) {
	switch isUsualPath, isNewDetour := s.detours.handleAnswer(relay, node); {
	case isNewDetour && s.config.OnDetour != nil:
		s.config.OnDetour(node)
	case isUsualPath && s.config.OnPingAnswer != nil && s.hasManyOrigins(node):
		s.config.OnPingAnswer(node)
	}
}

// hasManyOrigins is false in a small cluster, and for a node of the own cell.
func (s *Sender) hasManyOrigins(node topology.NodeID) bool {
	g := s.grid.Load()
	return !g.isOnlyForCrowds && g.members[node] != nil
}

func newPing(destination topology.NodeID) *envelope {
	return &envelope{hop: hopRequest, address: destination}
}

func (e *envelope) isPing() bool { return len(e.encoded) == 0 && e.decoded == nil }

// answerPing handles a ping that has reached its destination.
func answerPing(connection *transport.Connection, ping *envelope) {
	answer := &envelope{hop: hopReturn, address: ping.address}
	if ping.hop == hopRequest {
		answer.hop = hopReply
	}
	connection.Send(transport.ChannelRelay, answer, 0)
}
