package relay

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

// journal/small-clients.md has the measurements behind these values.
const (
	// A relay is replaced when requests get no reply for minRelayTimeout plus relayWaitCount mean waits, at most
	// maxRelayTimeout. The mean covers waitSmoothing waits.
	minRelayTimeout, maxRelayTimeout = 40 * time.Millisecond, 250 * time.Millisecond
	relayWaitCount, waitSmoothing    = 4, 16
	// If a replaced relay answers after all, it was only slow, and the timeout doubles up to maxBackoffCount times. One doubling
	// is undone per backoffInterval.
	maxBackoffCount, backoffInterval = 3, 10 * time.Second
	// An origin dials standbyDialBurst new standbys of one cell in succession, and then one per standbyDialInterval.
	standbyDialBurst, standbyDialInterval = 3, 4 * time.Second
	// directDialInterval separates an origin's first direct dials to the members of one cell.
	directDialInterval = time.Second
	// An origin compares its relay, its standby and another member about once per meanReviewInterval, and
	// prefers the later one if its cost is lower by minCostGain.
	meanReviewInterval = 2 * time.Second
	minCostGain        = 5
	// While the relay has many clients, a review draws another member only once per crowdedDrawInterval, since that can
	// cost each of them a handshake.
	crowdedDrawInterval = 20 * time.Second
	// loadLifetime is how long a reported load is used.
	loadLifetime = 10 * time.Second
)

// divideNodes returns cells of about cellSize nodes, by default sqrt(len(nodes))/2. Larger cells save packets in the
// clients, and cost packets between the nodes. A zone of that size has its own cells, so that its failure or its
// packet loss affects no request for another zone.
func divideNodes(nodes []topology.Node, cellSize int) (cells [][]topology.NodeID) {
	cellSize = cmp.Or(cellSize, int(math.Sqrt(float64(len(nodes)))/2), 1)
	zones := map[string][]topology.NodeID{}
	for _, node := range nodes {
		zones[node.Zone] = append(zones[node.Zone], node.ID)
	}
	var smallZoneNodes []topology.NodeID
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		if members := slices.Sorted(slices.Values(zones[zone])); len(members) >= cellSize {
			cells = appendCells(cells, members, cellSize)
		} else {
			smallZoneNodes = append(smallZoneNodes, members...)
		}
	}
	return appendCells(cells, smallZoneNodes, cellSize)
}

// appendCells divides nodes evenly. Fewer than cellSize form one cell.
func appendCells(cells [][]topology.NodeID, nodes []topology.NodeID, cellSize int) [][]topology.NodeID {
	for remainingCount := max(len(nodes)/cellSize, 1); len(nodes) > 0; remainingCount-- {
		size := len(nodes) / remainingCount
		cells, nodes = append(cells, nodes[:size:size]), nodes[size:]
	}
	return cells
}

// links is the part of transport.Transport that the choice of a relay depends on.
type links interface {
	GetFailure(node topology.NodeID) error
	Connect(node topology.NodeID) (isConnected bool)
	IsConnected(node topology.NodeID) bool
}

// cell is an origin's record of the nodes for which it uses one relay. Times are those of Sender.getElapsed.
type cell struct {
	members []*member
	// isSticky keeps the relay unless it is slow or silent, so that a storage node needs few connections.
	isSticky bool

	// mutex also guards the members.
	mutex sync.Mutex
	relay *member
	// standby is nil, or the next relay. It is dialled in advance.
	standby *member
	// replacedRelay is nil, or the relay that was replaced at replacedAt for its silence, and has sent nothing since.
	replacedRelay *member
	replacedAt    time.Duration
	// hasSilentStandby lasts from the failure of a relay, which becomes the standby, until it or its successor answers.
	hasSilentStandby bool
	// waitingSince is the time of the first request since the last envelope from relay, or zero. requestedAt is that
	// of the latest request.
	waitingSince, requestedAt time.Duration
	// hasPingedRelay means that a ping has followed waitingSince.
	hasPingedRelay bool
	// meanWait is the mean time from waitingSince to an envelope.
	meanWait                       time.Duration
	reviewAt, drawAt, directDialAt time.Duration
	standbyDials                   rateLimit
	// backoffCount is the number of doublings of the timeout, which has last changed at backoffAt.
	backoffCount int
	backoffAt    time.Duration
}

// member is an origin's record of one storage node.
type member struct {
	id   topology.NodeID
	cell *cell
	load load
	// loadExpiresAt is zero if the node has reported no load.
	loadExpiresAt time.Duration
	// isDialled means that requests go directly while the origin prefers that.
	isDialled atomic.Bool
}

// path is the route of one request.
type path struct {
	// relay is zero if the request goes directly.
	relay     topology.NodeID
	relayLoad load
	// failedRelay is zero, or the relay that has just been replaced, and has probably lost the requests in flight.
	failedRelay topology.NodeID
	// needsRelayPing means that the relay has been silent for half of its timeout. Its destinations may merely be slow.
	needsRelayPing bool
}

// newCell returns a cell with a random relay, or with the members that belong to selfIndex, which is the index of
// a storage node in its own cell or -1. Two nodes then are each other's relay or standby, and share one connection.
func newCell(nodes []topology.NodeID, selfIndex int) *cell {
	c := &cell{isSticky: selfIndex >= 0, meanWait: maxRelayTimeout / relayWaitCount}
	for _, node := range nodes {
		c.members = append(c.members, &member{id: node, cell: c})
	}
	if c.relay = c.members[rand.IntN(len(nodes))]; c.isSticky {
		c.relay = c.members[selfIndex%len(nodes)]
		if other := c.members[(selfIndex^1)%len(nodes)]; other != c.relay {
			c.standby = other
		}
	}
	return c
}

// reuseConnections makes connected members the relay and the standby of a new cell. Otherwise a new node would make all
// clients dial all cells at once.
func (c *cell) reuseConnections(network links) {
	connected := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return !network.IsConnected(m.id) })
	rand.Shuffle(len(connected), func(i, j int) { connected[i], connected[j] = connected[j], connected[i] })
	if len(connected) > 0 {
		c.relay = connected[0]
	}
	if len(connected) > 1 {
		c.standby = connected[1]
	}
}

// choosePath returns the path for a request to m. It is direct only over an established connection.
func (m *member) choosePath(now time.Duration, prefersDirect, expectsReply bool, network links) (chosen path) {
	c := m.cell
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if prefersDirect && !m.isDialled.Load() && now >= c.directDialAt {
		m.isDialled.Store(true)
		c.directDialAt = now + directDialInterval
	}
	if prefersDirect && m.isDialled.Load() && network.Connect(m.id) {
		return chosen
	}
	chosen.failedRelay = c.updateRelay(now, network)
	if c.waitingSince == 0 && expectsReply {
		c.waitingSince, c.hasPingedRelay = now, false
	}
	if halfTimeout := c.getRelayTimeout() / 2; !c.hasPingedRelay && isSilent(c.waitingSince, now, halfTimeout) {
		c.waitingSince, c.hasPingedRelay, chosen.needsRelayPing = now-halfTimeout, true, true
	}
	chosen.relay, chosen.relayLoad = c.relay.id, c.relay.load
	return chosen
}

func isSilent(waitingSince, now, timeout time.Duration) bool {
	return waitingSince != 0 && now-waitingSince >= timeout
}

func (c *cell) getRelayTimeout() time.Duration {
	return min(minRelayTimeout+relayWaitCount*c.meanWait, maxRelayTimeout) << c.backoffCount
}

// checkRelaySilence counts at most half of the timeout between two requests. After a stall of this process, the
// replies are still in its sockets.
func (c *cell) checkRelaySilence(now time.Duration) bool {
	if c.backoffCount > 0 && now >= c.backoffAt+backoffInterval {
		c.backoffCount, c.backoffAt = c.backoffCount-1, now
	}
	timeout := c.getRelayTimeout()
	if c.waitingSince != 0 {
		c.waitingSince += max(now-c.requestedAt-timeout/2, 0)
	}
	c.requestedAt = now
	return isSilent(c.waitingSince, now, timeout)
}

// updateRelay runs before each relayed request. It returns the ID of a relay that it has replaced after a failure, or zero.
func (c *cell) updateRelay(now time.Duration, network links) (failedRelay topology.NodeID) {
	if c.reviewAt == 0 {
		c.reviewAt, c.drawAt = addJitteredInterval(now, meanReviewInterval), addJitteredInterval(now, crowdedDrawInterval)
	}
	hasFailed, isReviewDue := c.checkRelaySilence(now) || network.GetFailure(c.relay.id) != nil, now >= c.reviewAt
	if !hasFailed && !isReviewDue && !c.relay.load.isSlow() {
		return 0
	}
	if c.standby != nil && (hasFailed && c.hasSilentStandby || network.GetFailure(c.standby.id) != nil) {
		c.standby, c.hasSilentStandby = nil, false
	}
	if c.standby != nil && network.Connect(c.standby.id) && (hasFailed || c.shouldReplace(c.relay, c.standby, now)) {
		c.relay, c.standby, c.waitingSince = c.standby, c.relay, 0
		if hasFailed {
			failedRelay, c.meanWait, c.hasSilentStandby = c.standby.id, maxRelayTimeout/relayWaitCount, true
			c.standby.load, c.standby.loadExpiresAt = worstLoad, now+loadLifetime
			c.replacedRelay, c.replacedAt = c.standby, now
		}
	} else if c.standby == nil || isReviewDue && (hasFailed || now >= c.drawAt || c.relay.load.getBatchDelay() == 0) {
		c.drawAt = addJitteredInterval(now, crowdedDrawInterval)
		other := c.drawMember(now)
		isBetter := other != c.relay && (c.standby == nil || hasFailed || c.shouldReplace(c.standby, other, now))
		if isBetter && (network.IsConnected(other.id) || c.standbyDials.takeToken(now, standbyDialBurst, standbyDialInterval)) {
			c.standby, c.hasSilentStandby = other, false
			network.Connect(other.id)
		}
	}
	if isReviewDue && failedRelay == 0 { // Otherwise the next request looks for a better standby.
		c.reviewAt = addJitteredInterval(now, meanReviewInterval)
	}
	return failedRelay
}

func addJitteredInterval(now, mean time.Duration) time.Duration { return now + mean/2 + rand.N(mean) }

func (c *cell) shouldReplace(current, other *member, now time.Duration) bool {
	return other.getCost(now)+minCostGain <= current.getCost(now) && (!c.isSticky || current.load.isSlow())
}

// getFailure returns the failure of the relay, unless the standby can replace it at once on the path to destination.
func (c *cell) getFailure(destination topology.NodeID, network links) error {
	relay := c.getRelay()
	err := network.GetFailure(relay)
	if err != nil && relay != destination && network.IsConnected(c.getStandby()) {
		return nil
	}
	return err
}

// getRelay returns the ID of the relay.
func (c *cell) getRelay() topology.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.relay.id
}

// getStandby returns the ID of the standby, or zero.
func (c *cell) getStandby() topology.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standby == nil {
		return 0
	}
	return c.standby.id
}

func (c *cell) listOtherNodes(excluded topology.NodeID) (nodes []topology.NodeID) {
	for _, m := range c.members {
		if m.id != excluded {
			nodes = append(nodes, m.id)
		}
	}
	return nodes
}

// drawMember returns the better of two results of drawOtherMember.
func (c *cell) drawMember(now time.Duration) *member {
	return slices.MinFunc([]*member{c.drawOtherMember(), c.drawOtherMember()}, func(a, b *member) int { return a.getCost(now) - b.getCost(now) })
}

// drawOtherMember returns a random member other than the relay, unless there is none.
func (c *cell) drawOtherMember() *member {
	return c.members[(slices.Index(c.members, c.relay)+1+rand.IntN(max(len(c.members)-1, 1)))%len(c.members)]
}

// getCost takes a node of which nothing is known for a slow one: it may have given up its leaders. Such a node does not
// count as better than a relay that is merely crowded.
func (m *member) getCost(now time.Duration) int {
	if now < m.loadExpiresAt {
		return m.load.getCost()
	}
	if relayLoad := m.cell.relay.load; m != m.cell.relay && !relayLoad.isSlow() {
		return max(slowFlag.getCost(), relayLoad.getCost())
	}
	return slowFlag.getCost()
}

// observeEnvelope learns from a reply or a refusal concerning m, which the node relay has sent. The answer to a ping has no loads.
func (m *member) observeEnvelope(now time.Duration, relay topology.NodeID, received *envelope) {
	c := m.cell
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.replacedRelay != nil && c.replacedRelay.id == relay {
		if c.replacedRelay = nil; now-c.replacedAt < maxRelayTimeout<<maxBackoffCount {
			c.backoffCount, c.backoffAt = min(c.backoffCount+1, maxBackoffCount), now
		}
	}
	sender := c.relay
	if sender.id != relay {
		sender = c.standby
	} else if c.waitingSince != 0 {
		c.meanWait += (min(now-c.waitingSince, maxRelayTimeout) - c.meanWait) / waitSmoothing
		c.waitingSince = 0
	}
	isKnownSender := sender != nil && sender.id == relay
	c.hasSilentStandby = c.hasSilentStandby && !isKnownSender
	if received.isPing() {
		return
	}
	if isKnownSender {
		sender.load, sender.loadExpiresAt = received.relayLoad, now+loadLifetime
	}
	if received.hop == hopReply {
		m.load, m.loadExpiresAt = received.destinationLoad, now+loadLifetime
	}
}
