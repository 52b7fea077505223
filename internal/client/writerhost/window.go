package writerhost

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// journal/flow-control.md has the measurements behind these values.
const (
	// requestCost is the cost of a request, in addition to its bytes.
	requestCost = 8 << 10
	// initialLimit also separates sparse from dense traffic.
	initialLimit = 1024 * requestCost
	// A target delay is the queueing that a request may meet, besides twice the least recent latency. That of sparse traffic
	// keeps a commit within the agents' OrphanTimeout. Dense traffic keeps a node busy with a much shorter queue.
	sparseTargetDelay, denseTargetDelay = 200 * time.Millisecond, 50 * time.Millisecond
	// maxLoad bounds the decrease in one round trip.
	maxLoad = 1.9
	// keyLoadDuration is how long the report of a nearly full key applies to all replies, which would otherwise outvote it.
	keyLoadDuration = 100 * time.Millisecond
	// congestionDuration is how long a node counts as congested after a late reply.
	congestionDuration = 5 * time.Second
)

// window limits the cost of the requests that one client has in flight to one node. Each reply changes the limit by
// its cost times 1 minus its load, which is the ratio of its latency to the target. So the limit doubles in a round trip
// while the node is fast, and settles where the latency equals the target.
//
// Only addReply needs a lock.
type window struct {
	usedCost, limit atomic.Int64
	// congestedUntil is a time.Duration.
	congestedUntil atomic.Int64

	base      baseLatency
	keyLoad   float64
	keyLoadAt time.Duration
}

// getCost does not count the bytes that acquireBulkBytes limits.
func getCost(byteCount int) int64 { return requestCost + int64(min(byteCount, minBulkBytes)) }

func (w *window) IsCongested(now time.Duration) bool { return int64(now) < w.congestedUntil.Load() }

func (w *window) hasRoom() bool { return w.usedCost.Load() < w.limit.Load() }

// addReply precedes the release of the request's cost.
func (w *window) addReply(sample writer.LatencySample, now time.Duration) {
	usedCost, limit := w.usedCost.Load(), w.limit.Load()
	load := w.computeLoad(sample, usedCost > initialLimit, now)
	change := int64(float64(getCost(sample.RequestBytes)) * (1 - min(load, maxLoad)))
	// The unused part of a limit says nothing about the node. It only lets a burst start at once.
	maxLimit := 2*usedCost + initialLimit
	if w.IsCongested(now) {
		maxLimit = 2*usedCost + requestCost
	} else if load > 1 {
		maxLimit = usedCost
	}
	if load > 1 {
		w.limit.Store(max(min(limit, maxLimit)+change, 1))
		w.congestedUntil.Store(int64(now + congestionDuration))
	} else if limit < maxLimit {
		w.limit.Store(limit + change)
	}
}

// computeLoad returns 1 for a reply that says nothing about the load.
func (w *window) computeLoad(sample writer.LatencySample, isDense bool, now time.Duration) float64 {
	if sample.KeyLoadPercent > 0 || now-w.keyLoadAt > keyLoadDuration {
		w.keyLoad, w.keyLoadAt = float64(sample.KeyLoadPercent)/100, now
	}
	if sample.IsRefused {
		return maxLoad
	} else if sample.Latency <= 0 {
		return max(w.keyLoad, 1)
	}
	targetDelay := denseTargetDelay
	if !isDense {
		targetDelay = min(max(sample.Timeout/4, denseTargetDelay), sparseTargetDelay)
	}
	return max(w.keyLoad, float64(sample.Latency)/float64(targetDelay+2*w.base.addSample(sample, now)))
}
