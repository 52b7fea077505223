package simulation

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// networkFaults holds the probabilities of the faults of one message.
type networkFaults struct {
	dropRate, duplicateRate, delayRate float64
	// resolveDropRate is an additional probability of losing a Resolve notification.
	resolveDropRate float64
	// slowKeyRequestRate: a Read or Prepare takes up to maxDelay, so that whole transactions fit between two of one round.
	slowKeyRequestRate float64
	// slowReadAtRate: the same for a ReadAt alone.
	slowReadAtRate float64
	// staleRouteRate: a request goes to an agent that is not the newest of its shard.
	staleRouteRate float64
	staleRequests  requestClass
	// encodeRate: a message is marshaled and unmarshaled, not passed by reference.
	encodeRate float64
	// clockLossRate: a message loses its clock. That cannot happen in production, but only a
	// restore (S7) depends on these clocks, and they hide the mistakes of the other rules.
	clockLossRate float64
}

// requestClass limits the requests that reach older agents. Most requests would move such an
// agent's clock above its ceiling, after which it answers nothing.
type requestClass int

const (
	allRequests requestClass = iota
	firstReads
	prepares
	statusRequests
	beginsAndCommits
	requestClassCount
)

func (c requestClass) contains(request *message.Message) bool {
	switch c {
	case firstReads:
		return request.GetRead() != nil && request.GetRead().SnapshotTs == 0
	case prepares:
		return request.GetPrepare() != nil
	case statusRequests:
		return request.GetStatus() != nil
	case beginsAndCommits:
		return request.GetBegin() != nil || request.GetCommit() != nil
	default:
		return true
	}
}

const (
	maxShardCount   = 4
	writerZoneCount = 2
)

// partition holds the links that lose every message, by the zones of sender and receiver.
type partition [maxShardCount + writerZoneCount][maxShardCount + writerZoneCount]bool

// envelope is a message in transit. A request has no receiver until it is routed.
type envelope struct {
	sender, receiver *process
	message          *message.Message
}

// sendMessage delivers a message zero, one or two times.
func (s *simulation) sendMessage(e envelope) {
	if s.drawChance(s.encodeRate) {
		e.message = s.encodeAndDecode(e.message)
	}
	if m := e.message; s.drawFault(s.clockLossRate) {
		e.message = &message.Message{Shard: m.Shard, RequestId: m.RequestId, Owner: m.Owner, Body: m.Body}
		e.message.WatermarkTs = m.WatermarkTs
	}
	if s.interceptMessage != nil && s.interceptMessage(e) {
		return
	}
	if e.message.GetResolve() != nil && s.drawFault(s.resolveDropRate) || s.injectTicketFault(e) {
		return
	}
	isKeyRequest := e.message.GetRead() != nil || e.message.GetPrepare() != nil
	isReadAt := e.message.GetRead().GetSnapshotTs() != 0
	switch {
	case isKeyRequest && s.drawFault(s.slowKeyRequestRate), isReadAt && s.drawFault(s.slowReadAtRate):
		s.transmitMessage(e, s.drawDuration(0, s.maxDelay))
	case s.drawFault(s.delayRate):
		s.transmitMessage(e, s.drawLongDelay(s.maxDelay))
	default:
		s.transmitMessage(e, s.drawLatency())
	}
	if s.drawFault(s.duplicateRate) {
		s.countPath("network: message duplicated")
		s.transmitMessage(e, s.drawLongDelay(s.maxDelay))
	}
}

func (s *simulation) encodeAndDecode(original *message.Message) *message.Message {
	decoded := &message.Message{}
	encoded, err := original.MarshalVT()
	if err == nil {
		err = decoded.UnmarshalVT(encoded)
	}
	if err != nil {
		s.reportViolation("encoding", "message %d does not survive encoding: %v", original.RequestId, err)
	}
	return decoded
}

// transmitMessage sends one copy. A request is routed when it arrives, so a delayed one may reach
// an agent that did not exist when it was sent.
func (s *simulation) transmitMessage(e envelope, delay time.Duration) {
	receiverZone := int(e.message.Shard)
	if e.receiver != nil {
		receiverZone = e.receiver.zone
	}
	if s.partition[e.sender.zone][receiverZone] || s.drawFault(s.dropRate) {
		s.countPath("network: message dropped")
		if s.isTracing() {
			s.logEvent("%s LOST %s", e.sender.name, formatMessage(e.message))
		}
		return
	}
	s.schedule(delay, func() { s.deliverMessage(e) })
}

func (s *simulation) deliverMessage(e envelope) {
	receiver := e.receiver
	if receiver == nil {
		receiver = s.routeRequest(e.message).process
	}
	receiver.runStep(func() {
		if s.isTracing() {
			s.logEvent("%s <- %s %s", receiver.name, e.sender.name, formatMessage(e.message))
		}
		receiver.machine.Receive(e.sender.address, e.message)
	})
}

func (s *simulation) routeRequest(request *message.Message) *agentHost {
	hosts := s.hosts[request.Shard]
	if len(hosts) > 1 && s.drawFault(s.staleRouteRate) && s.staleRequests.contains(request) {
		// Prefer an agent that has not noticed its successor.
		index := len(hosts) - 2
		for index > 0 && (!hosts[index].isRunning() || s.drawChance(0.2)) {
			index--
		}
		if hosts[index].isRunning() || s.drawChance(0.1) {
			s.countPath("network: request routed to an older agent")
			return hosts[index]
		}
	}
	return hosts[len(hosts)-1]
}

// cutKind selects how a shard is cut off.
type cutKind int

const (
	cutBothWays cutKind = iota
	cutIncoming
	cutOutgoing
	cutStore
	cutKindCount
)

// cutShard separates the agents of shard from every other zone, or from their store.
func (s *simulation) cutShard(shard int, kind cutKind) {
	s.logEvent("PARTITION cuts shard %d, kind %d", shard, kind)
	s.isCut[shard] = true
	s.store.shards[shard].isDown = kind == cutStore
	for zone := range s.partition {
		if zone != shard {
			s.partition[zone][shard] = s.partition[zone][shard] || kind == cutBothWays || kind == cutIncoming
			s.partition[shard][zone] = s.partition[shard][zone] || kind == cutBothWays || kind == cutOutgoing
		}
	}
}

// cutRandomShards cuts off at least one shard and leaves at least one.
func (s *simulation) cutRandomShards() {
	count := choose(s.scheduler, 1, 1, 1+s.random.IntN(s.shardCount-1))
	if count > 1 {
		s.countPath("partition: several shards cut off")
	}
	for _, shard := range s.random.Perm(s.shardCount)[:count] {
		s.cutShard(shard, cutKind(s.random.IntN(int(cutKindCount))))
	}
}

// cutRandomLinks cuts arbitrary links in one direction each.
func (s *simulation) cutRandomLinks() {
	s.countPath("partition: one-way links cut")
	for sender := range s.shardCount + writerZoneCount {
		for receiver := range s.shardCount + writerZoneCount {
			s.partition[sender][receiver] = sender != receiver && s.drawChance(0.25)
		}
	}
	s.logEvent("PARTITION cuts the links %v", s.partition)
}

func (s *simulation) healPartition() {
	s.logEvent("PARTITION heals")
	s.partition, s.isCut = partition{}, [maxShardCount]bool{}
	for shard := range s.store.shards {
		s.store.shards[shard].isDown = false
	}
}

// schedulePartitions schedules a partition that heals during the fault phase and one that
// outlasts it, as far as the parameters ask for them.
func (s *simulation) schedulePartitions() {
	start := s.drawDuration(10*time.Millisecond, s.faultDuration/3)
	if s.hasTemporaryPartition {
		s.schedule(start, choose(s.scheduler, s.cutRandomShards, s.cutRandomLinks))
		start += s.drawDuration(10*time.Millisecond, s.faultDuration/2)
		s.schedule(start, s.healPartition)
	}
	if s.hasLastingPartition {
		s.schedule(s.drawDuration(start+1, s.faultDuration-1), s.cutRandomShards)
	}
}
