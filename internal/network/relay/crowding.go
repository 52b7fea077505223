package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/message"
)

// journal/packet-cost.md has the measurements behind these values.
const (
	// A node is crowded while its replies report at least message.ManyClientCount clients, and minCrowdQueueing.
	minCrowdQueueing = 10 * time.Millisecond
	// crowdDuration is how long one such reply keeps a client on relays.
	crowdDuration = 2 * time.Second
	// crowdCellSize is the least size of a cell in a cluster below tuning.Values.RelayMinNodes.
	crowdCellSize = 10
)

// crowdDetector decides when a client of a small cluster uses relays: while nodes queue the requests of many clients, and this one
// is too small to fill its packets. A round of requests then costs the cluster one packet in each direction, not one per node.
// Its times are time.Durations. It is safe for concurrent use. An update that is lost to a concurrent one only costs a sample.
type crowdDetector struct {
	crowdedUntil, largeUntil, lossyUntil atomic.Int64
	// replyCount covers the batches with a report of crowding since countedFrom.
	replyCount, countedFrom atomic.Int64
	// hasManyClients is set by such a report, even without a queue. In a large cluster, each of those clients would dial every node.
	hasManyClients atomic.Bool
}

func reportsCrowding(reply *message.Message) bool {
	return reply.HasManyClients() && time.Duration(reply.QueueingMs)*time.Millisecond >= minCrowdQueueing
}

// addReplies records a batch with a report of crowding. A client that gets largeRate such replies per second is large.
func (d *crowdDetector) addReplies(replyCount, largeRate int, now time.Duration) {
	if now-time.Duration(d.countedFrom.Load()) >= rateSamplePeriod {
		d.countedFrom.Store(int64(now))
		d.replyCount.Store(0)
	}
	if float64(d.replyCount.Add(int64(replyCount))) >= float64(largeRate)*rateSamplePeriod.Seconds() {
		d.largeUntil.Store(int64(now + crowdDuration))
	}
	d.crowdedUntil.Store(int64(now + crowdDuration))
}

func (d *crowdDetector) prefersRelays(now time.Duration) bool {
	return int64(now) < d.crowdedUntil.Load() && int64(now) >= max(d.largeUntil.Load(), d.lossyUntil.Load())
}

// ObserveLoss keeps a client of a small cluster off the relays for duration, since each further hop can lose a message.
func (s *Sender) ObserveLoss(duration time.Duration) {
	s.crowding.lossyUntil.Store(int64(s.getElapsed() + duration))
}

// ObserveReplies must see each batch of replies to a client, direct or relayed.
func (s *Sender) ObserveReplies(replies []*message.Message) {
	if !s.crowding.hasManyClients.Load() && slices.ContainsFunc(replies, (*message.Message).HasManyClients) {
		s.crowding.hasManyClients.Store(true)
	}
	if slices.ContainsFunc(replies, reportsCrowding) {
		s.crowding.addReplies(len(replies), s.tuning.RelayStartRate, s.getElapsed())
	}
}

// findMember returns nil if requests to node are not relayed at present.
func (s *Sender) findMember(g *grid, node topology.NodeID) *member {
	if g.isOnlyForCrowds && (s.crowding.crowdedUntil.Load() == 0 || !s.crowding.prefersRelays(s.getElapsed())) {
		return nil
	}
	return g.members[node]
}
