package storage

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/linkquality"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	loadSampleTicks = 5
	// A shard can move after its leader has taken minRateSamples.
	minRateSamples = 8
	// returnMeasurementTicks is the time in which a peer that has caught up takes back its shards and measures them.
	returnMeasurementTicks = 12 * loadSampleTicks
	// For returnDurationTicks after a peer has caught up, it gets leaders in spaced steps.
	returnDurationTicks = 6 * returnIntervalSamples * loadSampleTicks
)

var unstableLinkFeature = version.Feature{Name: "the report of an unstable link in frames", Version: 5}

// loadBalancer measures the load of a node, and performs the handovers that its loadPolicy or the table selects.
type loadBalancer struct {
	loadPolicy
	incarnation           *incarnation
	startTime, sampleTime time.Time
	sampleTick            uint64
	// isDegraded is linkquality.Monitor.IsDegraded at the last sample.
	isDegraded bool
	readHealth readHealth
	// isLeaving is set by Node.HandOverLeaders.
	isLeaving bool
	// isSlow is safe for concurrent use.
	isSlow atomic.Bool
}

// IsSlow reports whether the node has recently answered much more slowly than its peers, is much busier, or is unfit to lead, as while it catches up.
func (n *Node) IsSlow() bool {
	current := n.current.Load()
	return current != nil && current.balancer.isSlow.Load()
}

func (b *loadBalancer) getTimestamp() uint64 { return uint64(time.Since(b.startTime).Microseconds()) }

func (s *peerSession) reportLoad(frame *storagepb.Frame) {
	b := &s.incarnation.balancer
	frame.RequestRate, frame.DelayUs = uint32(b.requestRate), uint32(b.delay.Microseconds())
	frame.SlowRequestRate, frame.SlowDelayUs = uint32(b.slowPoint.requestRate), uint32(b.slowPoint.delay.Microseconds())
	frame.IsEligible, frame.AcceptsLeaders = b.isEligible, b.acceptsLeaders
	if s.incarnation.config.VersionGate.PermitsFeature(serviceTimeFeature) {
		frame.SyncTimeUs = uint32(s.incarnation.getSyncServiceTime().Microseconds())
		frame.ProcessorWaitUs = max(uint32(s.incarnation.processorTimer.getWait().Microseconds()), 1)
	}
	frame.HasReadBacklog, frame.HasSlowReads = b.readHealth.hasBacklog, b.readHealth.hasSlowReads
	frame.RevocationVersion = s.incarnation.config.RevocationVersion.GetVersion()
	header := s.link.NewHeader(b.getTimestamp())
	frame.SendTimeUs, frame.EchoTimeUs = header.SendTimeUs, header.EchoTimeUs
	frame.IsLinkUnstable = header.IsUnstable && s.incarnation.config.VersionGate.PermitsFeature(unstableLinkFeature)
}

func (s *peerSession) observeLoad(frame *storagepb.Frame) {
	s.peerLoad = nodeLoad{
		loadPoint:  loadPoint{float64(frame.RequestRate), time.Duration(frame.DelayUs) * time.Microsecond},
		slowPoint:  loadPoint{float64(frame.SlowRequestRate), time.Duration(frame.SlowDelayUs) * time.Microsecond},
		isEligible: frame.IsEligible, acceptsLeaders: frame.AcceptsLeaders,
	}
	s.serviceTimes.syncTime.Store(int64(frame.SyncTimeUs) * int64(time.Microsecond))
	s.serviceTimes.processorWait.Store(int64(frame.ProcessorWaitUs) * int64(time.Microsecond))
	//mutation:slowReads.peerProbes false
	if s.peerHasSlowReads = frame.HasSlowReads; frame.HasReadBacklog {
		s.incarnation.readProber.requestProbes()
	}
	if !frame.IsEligible {
		s.refusalTick = s.incarnation.tickCount
	}
	// A refusal within contactTicks is from a node that has started together with this one.
	s.peerLoad.hasJustReturned = s.refusalTick > contactTicks && s.incarnation.tickCount < s.refusalTick+returnDurationTicks
	header := linkquality.Header{SendTimeUs: frame.SendTimeUs, EchoTimeUs: frame.EchoTimeUs, IsUnstable: frame.IsLinkUnstable}
	nowUs := s.incarnation.balancer.getTimestamp()
	if s.link.ObserveHeader(header, nowUs); frame.EchoTimeUs != 0 && frame.EchoTimeUs <= nowUs {
		s.serviceTimes.roundTrip.AddSample(time.Duration(nowUs-frame.EchoTimeUs)*time.Microsecond, time.Duration(nowUs)*time.Microsecond)
	}
}

func (s *peerSession) isLive() bool { return s.incarnation.tickCount <= s.receiveTick+electionTicks }

// acceptsMovedLeaders waits until a peer that has just returned has taken back its own shards and measured
// them. Until then it reports no load.
func (s *peerSession) acceptsMovedLeaders() bool {
	return s.peerLoad.isEligible && s.incarnation.tickCount >= s.refusalTick+returnMeasurementTicks
}

// returnLeader plans a handover of r to peer, which is the preferred replica, if the link and the load permit it.
func (b *loadBalancer) returnLeader(r *replica, peer *replicaPeer) {
	self := b.incarnation.config.NodeID
	isPermitted := !slices.Contains(r.getAssignedNodes(), self)
	if !isPermitted && !peer.session.link.IsUnstable() {
		isPermitted = r.preference.isAvoided(self) || b.takeReturn(leaderMove{r.leadership.requestRate.average, &peer.session.peerLoad, true})
	}
	if isPermitted {
		r.handovers.planHandover(peer.session.peer)
	}
}

func (b *loadBalancer) handleTick() {
	inc := b.incarnation
	// A saturated node takes fewer ticks.
	isDue := inc.tickCount >= b.sampleTick+loadSampleTicks || time.Since(b.sampleTime) >= loadSampleTicks*inc.config.TickInterval
	if inc.config.TakeRequestCount == nil || !isDue {
		return
	}
	b.sampleTick = inc.tickCount
	b.minRate, b.jitter = inc.config.MinBalancedRate, inc.id
	b.followLinkQuality()
	b.readHealth.takeSample(inc)
	b.isEligible = !b.isUnfit() && inc.closeDeadlineTick == 0 && inc.tickCount >= inc.catchUpTick+stableTicks
	for _, r := range inc.replicas {
		b.isEligible = b.isEligible && r.handovers.stableSinceTick <= inc.tickCount // Otherwise its disk has stalled.
	}
	delay, peers := b.sampleDelay()
	isCatchingUp := inc.node.catchUpPacer.IsActive()
	b.hasReturnedPeer = slices.ContainsFunc(peers, func(peer *nodeLoad) bool { return peer.hasJustReturned && (peer.isEligible || isCatchingUp) })
	sample := b.sampleRequestRate(time.Now())
	//mutation:leaders.singleLink skip
	sample.hasSingleLink = len(peers) == 1
	if sample.delay = delay; inc.config.GetQueueing != nil {
		sample.queueing = inc.config.GetQueueing()
	}
	b.addSample(sample, peers)
	b.isSlow.Store(!b.acceptsLeaders)
	hasPlannedHandover := b.hasPlannedHandover()
	//mutation:leaders.evacuation skip
	b.evacuateAvoidedLeaders()
	for !hasPlannedHandover && b.requestRate > 0 && b.moveLeader() { //nolint:revive // The condition does the work.
	}
}

// isUnfit reports whether the node gives up all its shards, and asks for none.
func (b *loadBalancer) isUnfit() bool { return b.isDegraded || b.readHealth.isUnfit || b.isLeaving }

// hasPlannedHandover reports whether the samples do not yet show the effect of the previous moves.
func (b *loadBalancer) hasPlannedHandover() bool {
	isPlanned := func(r *replica) bool { return r.leadership != nil && r.leadership.plannedSuccessor != 0 }
	return slices.ContainsFunc(b.incarnation.checkpointOrder, isPlanned)
}

func (b *loadBalancer) followLinkQuality() {
	if countSegments := b.incarnation.config.CountSegments; countSegments != nil {
		for _, s := range b.incarnation.sessions {
			s.link.ObserveSegments(countSegments(s.peer))
		}
	}
	switch isDegraded, logger := b.incarnation.links.IsDegraded(), b.incarnation.config.Logger; {
	case isDegraded && !b.isDegraded:
		logger.Warn("the links of this node stall repeatedly, as under packet loss; its leaders move to other nodes")
	case !isDegraded && b.isDegraded:
		logger.Info("the links of this node are stable again")
	}
	b.isDegraded = b.incarnation.links.IsDegraded()
}

// sampleDelay returns the least delay of the node's links, or zero, and the loads of the live peers.
// A slow node raises the delay of all its links, and a healthy one has a link to another healthy one.
func (b *loadBalancer) sampleDelay() (minDelay time.Duration, peers []*nodeLoad) {
	for _, s := range b.incarnation.sessions {
		delay := s.link.TakeDelay()
		switch {
		case b.incarnation.tickCount > s.receiveTick+heartbeatTicks: // The timeout of a silence is constant.
		case b.isIdleWith(&s.peerLoad):
			s.grace = electionGrace{}
		default:
			s.grace.addDelay(delay, b.incarnation.config.TickInterval)
		}
		if delay == 0 {
			s.peerLoad.delay = 0 // The peer may be down.
		} else if minDelay == 0 || delay < minDelay {
			minDelay = delay
		}
		if delay != 0 || s.isLive() {
			peers = append(peers, &s.peerLoad)
		}
	}
	return minDelay, peers
}

func (b *loadBalancer) sampleRequestRate(now time.Time) (sample loadSample) {
	inc := b.incarnation
	elapsed := max(now.Sub(b.sampleTime), loadSampleTicks*inc.config.TickInterval)
	b.sampleTime = now
	for _, r := range inc.replicas {
		if l := r.leadership; l != nil {
			l.requestRate.addSample(float64(inc.config.TakeRequestCount(int(r.shard))) / elapsed.Seconds())
			sample.addShard(l.requestRate)
		}
	}
	return sample
}

// evacuateAvoidedLeaders plans a handover of each shard that avoids this node, or of all if it is unfit, whatever the load.
func (b *loadBalancer) evacuateAvoidedLeaders() {
	for _, r := range b.incarnation.checkpointOrder {
		//mutation:leaders.degradedNode true 2 of 2
		if !r.preference.isAvoided(b.incarnation.config.NodeID) && !b.isUnfit() {
			continue
		}
		// A node that is leaving may have given up the leadership to unblock its move.
		isUnassigned := func(s *peerSession) bool { return !slices.Contains(r.getAssignedNodes(), s.peer) }
		recipients := slices.DeleteFunc(listLeaderRecipients(r), isUnassigned)
		if b.readHealth.isUnfit {
			recipients = slices.DeleteFunc(recipients, func(s *peerSession) bool { return s.peerHasSlowReads })
		}
		if len(recipients) > 0 {
			recipient := chooseRecipient(recipients, r.preference.preferred)
			recipient.peerLoad.addedRate += r.leadership.requestRate.average + 1 // Idle shards are spread too.
			if b.readHealth.isUnfit {
				r.handovers.startHandover(recipient.peer)
			} else {
				r.handovers.planHandover(recipient.peer)
			}
		}
	}
}

// chooseRecipient returns the session of preferred, or else that of the least busy peer.
func chooseRecipient(recipients []*peerSession, preferred NodeID) *peerSession {
	if index := slices.IndexFunc(recipients, func(s *peerSession) bool { return s.peer == preferred }); index >= 0 {
		return recipients[index]
	}
	return slices.MinFunc(recipients, func(a, b *peerSession) int {
		return cmp.Compare(a.peerLoad.requestRate+a.peerLoad.addedRate, b.peerLoad.requestRate+b.peerLoad.addedRate)
	})
}

// moveLeader plans the handover that the policy selects, and reports whether there is one.
func (b *loadBalancer) moveLeader() bool {
	var moves []leaderMove
	var replicas []*replica
	var recipients []NodeID
	for _, r := range b.incarnation.replicas {
		if r.leadership == nil || r.leadership.requestRate.sampleCount < minRateSamples || !r.description.IsStable {
			continue
		}
		for _, s := range listLeaderRecipients(r) {
			moves = append(moves, leaderMove{r.leadership.requestRate.average, &s.peerLoad, !r.isPreferred})
			replicas, recipients = append(replicas, r), append(recipients, s.peer)
		}
	}
	index := b.takeMove(moves)
	if index < 0 {
		return false
	}
	move := moves[index]
	b.incarnation.config.Logger.Info("moving a leader away from this busy or slow node",
		"shard_id", replicas[index].shard, "peer_node_id", recipients[index], "shard_request_rate", int(move.shardRate),
		"request_rate", int(b.requestRate), "peer_request_rate", int(move.recipient.requestRate+move.recipient.addedRate),
		"delay", b.delay, "peer_delay", move.recipient.delay)
	replicas[index].handovers.planHandover(recipients[index])
	return true
}

// listLeaderRecipients returns the peers to which r can now hand over although it is still fit to lead.
func listLeaderRecipients(r *replica) (recipients []*peerSession) {
	if !r.isReadyLeader() || !r.handovers.isHandoverAllowed() || r.handovers.isSendingSnapshot() {
		return nil
	}
	for _, peer := range r.peers {
		s := peer.session
		//mutation:leaders.avoidedRecipient false
		if r.preference.isAvoided(s.peer) {
			continue
		}
		if s.acceptsMovedLeaders() && !s.link.IsUnstable() && r.getSuccessorMatch(peer) > 0 && slices.Contains(r.configuration.Voters, s.peer) {
			recipients = append(recipients, s)
		}
	}
	return recipients
}
