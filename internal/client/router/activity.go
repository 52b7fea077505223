package router

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// minReplyTimeout is how long a node with dense traffic must leave a request unanswered, and send no
	// other reply, for a timeout to count against it.
	minReplyTimeout = 50 * time.Millisecond
	// With sparse traffic, one slow request delays all replies. The timeout therefore grows by replyGapCount mean
	// gaps between replies, up to maxExpectedReplyInterval.
	replyGapCount            = 4
	maxExpectedReplyInterval = 450 * time.Millisecond
	// initialExpectedReplyInterval applies until the first replies, and covers the handshake.
	initialExpectedReplyInterval = 200 * time.Millisecond
	maxProbeInterval             = time.Second
	// gapSmoothing is the number of replies over which the gap is averaged.
	gapSmoothing = 8
	// A zone is silent once minSilentNodeCount of its nodes have timed out since the last reply of any.
	minSilentNodeCount = 2
	// For timeoutLifetime after a timeout, a node or zone is tried only if no other replica is left.
	timeoutLifetime = 10 * time.Second
)

// zoneActivity is shared by the nodes of one zone.
type zoneActivity struct {
	// silentNodeCount and timedOutAt cover the time since the last reply. timedOutAt is 0 unless the zone is silent.
	silentNodeCount, timedOutAt atomic.Int64
}

// activity describes the traffic with one node. Its times are time.Durations. An update that is lost to a
// concurrent one only costs a sample.
type activity struct {
	node      topology.NodeID
	repliedAt atomic.Int64
	// heardAt is the time of the latest reply or answer to a ping.
	heardAt atomic.Int64
	// unansweredAt is the time of the first request after heardAt, or 0.
	unansweredAt          atomic.Int64
	expectedReplyInterval atomic.Int64
	// probedAt is the time of the latest copy that the node got as a suspect.
	probedAt atomic.Int64
	// timedOutAt is the time of the latest timeout after heardAt, or 0.
	timedOutAt atomic.Int64
	zone       *zoneActivity
}

func newActivity(node topology.NodeID, zone *zoneActivity) *activity {
	created := &activity{node: node, zone: zone}
	created.expectedReplyInterval.Store(int64(initialExpectedReplyInterval))
	return created
}

func (a *activity) recordReply(now time.Duration) {
	gap, mean := now-time.Duration(a.repliedAt.Swap(int64(now))), a.getExpectedReplyInterval()
	a.expectedReplyInterval.Store(int64(mean + (min(replyGapCount*max(gap, 0), maxExpectedReplyInterval)-mean)/gapSmoothing))
	a.recordLiveness(now)
}

// recordLiveness ends the silence of the node and its zone.
func (a *activity) recordLiveness(now time.Duration) {
	a.heardAt.Store(int64(now))
	a.unansweredAt.Store(0)
	a.timedOutAt.Store(0)
	if a.zone.silentNodeCount.Load() != 0 { // A store for each reply would be contended.
		a.zone.silentNodeCount.Store(0)
		a.zone.timedOutAt.Store(0)
	}
}

func (a *activity) recordTimeout(now time.Duration) {
	if a.timedOutAt.Swap(int64(now)) == 0 {
		a.zone.silentNodeCount.Add(1)
	}
	if a.zone.silentNodeCount.Load() >= minSilentNodeCount {
		a.zone.timedOutAt.Store(int64(now))
	}
}

// hasTimedOutAfter reports whether the node or its zone has timed out after start, and has not replied since.
func (a *activity) hasTimedOutAfter(start time.Duration) bool {
	return max(a.timedOutAt.Load(), a.zone.timedOutAt.Load()) > int64(start)
}

func (a *activity) getExpectedReplyInterval() time.Duration {
	return time.Duration(a.expectedReplyInterval.Load())
}

func (a *activity) getReplyTimeout() time.Duration {
	return minReplyTimeout + a.getExpectedReplyInterval()
}

// takeProbe reports whether a suspect may get a copy of a request. The interval grows with the time since its last reply.
func (a *activity) takeProbe(now time.Duration) bool {
	probedAt, interval := a.probedAt.Load(), a.getReplyTimeout()
	if unansweredAt := time.Duration(a.unansweredAt.Load()); unansweredAt != 0 {
		interval = max(interval, min((now-unansweredAt)/2, maxProbeInterval))
	}
	return now-time.Duration(probedAt) >= interval && a.probedAt.CompareAndSwap(probedAt, int64(now))
}
