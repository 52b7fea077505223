// Package clustertime estimates the wall time of a cluster, so that wrong system clocks do not
// expire transaction IDs that are in use.
//
// Each node has an own estimate: its system clock at start, plus monotonic time. It follows later
// changes of the system clock at a bounded rate, unless the peers' estimates confirm them. The
// cluster time is the median of the own estimate and the recent estimates of peers.
package clustertime

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// slewDivisor limits an unconfirmed correction to 1% of the elapsed time.
	slewDivisor = 100
	// toleranceMs is the largest difference between two estimates that agree.
	toleranceMs = 10_000
	// sampleLifetimeMs is how long the estimate of a peer counts.
	sampleLifetimeMs = 30_000
	// maxQuorumBase caps the node count of which a majority must have been heard.
	maxQuorumBase = 5
	// maxStepBackDelayMs is how long the extrapolated time can ignore an earlier cluster time.
	maxStepBackDelayMs = 600_000

	unknownOffset = math.MinInt64
)

// Clock is the pair of clocks of one machine.
type Clock struct {
	// GetElapsedMs returns monotonic time, and GetSystemMs the system clock in Unix milliseconds.
	GetElapsedMs, GetSystemMs func() int64
}

// NewSystemClock returns the clocks of this machine.
func NewSystemClock() Clock {
	origin := time.Now()
	return Clock{
		GetElapsedMs: func() int64 { return time.Since(origin).Milliseconds() },
		GetSystemMs:  func() int64 { return time.Now().UnixMilli() },
	}
}

// sample is the estimate of a peer. Every offset is an estimate minus this node's monotonic time.
type sample struct{ offsetMs, receivedAtMs int64 }

// Estimator holds one node's view of the cluster time. It is safe for concurrent use.
type Estimator struct {
	// MinIDTime is independent of the cluster time.
	MinIDTime MinIDTime

	clock Clock
	// offset is the result of the latest Update.
	offset atomic.Pointer[sample]
	// lastOffsetMs is that of the extrapolated time, and updates has an element after each Update with such a time.
	lastOffsetMs atomic.Int64
	updates      chan struct{}

	mutex       sync.Mutex
	quorum      int // Of estimates, the own one included.
	ownOffsetMs int64
	slewedAtMs  int64
	samples     map[topology.NodeID]sample
	// isBehind is set if each Update since behindSinceMs has found a cluster time below the extrapolated time.
	isBehind      bool
	behindSinceMs int64
	// savedOffsetMs is that of a time from before a reboot. It raises the first extrapolated time, but is none itself.
	savedOffsetMs int64
}

// New returns the Estimator of a node in a cluster of nodeCount nodes.
func New(nodeCount int, clock Clock) *Estimator {
	elapsedMs := clock.GetElapsedMs()
	estimator := &Estimator{
		clock: clock, ownOffsetMs: clock.GetSystemMs() - elapsedMs, slewedAtMs: elapsedMs, samples: map[topology.NodeID]sample{},
		MinIDTime: MinIDTime{GetElapsedMs: clock.GetElapsedMs}, updates: make(chan struct{}, 1), savedOffsetMs: unknownOffset,
	}
	estimator.lastOffsetMs.Store(unknownOffset)
	estimator.SetNodeCount(nodeCount)
	return estimator
}

// SetNodeCount follows a change of the cluster's size.
func (e *Estimator) SetNodeCount(nodeCount int) {
	e.mutex.Lock()
	e.quorum = min(nodeCount, maxQuorumBase)/2 + 1
	e.mutex.Unlock()
	e.Update()
}

// GetClusterTimeMs returns the cluster time in Unix milliseconds. It returns 0 if too few peers have
// been heard recently, or if the estimates divide into two equal halves that disagree. It takes no lock.
func (e *Estimator) GetClusterTimeMs() int64 {
	offset, elapsedMs := e.offset.Load(), e.clock.GetElapsedMs()
	// After a jump of the monotonic clock, the offset is wrong until the next Update.
	if offset.offsetMs == unknownOffset || elapsedMs-offset.receivedAtMs > sampleLifetimeMs {
		return 0
	}
	return elapsedMs + offset.offsetMs
}

// GetExtrapolatedTimeMs returns the latest known cluster time plus the monotonic time since, or 0 if there has been none.
// It follows a step back only after the delay of updateExtrapolatedTime.
func (e *Estimator) GetExtrapolatedTimeMs() int64 {
	if offsetMs := e.lastOffsetMs.Load(); offsetMs != unknownOffset {
		return e.clock.GetElapsedMs() + offsetMs
	}
	return 0
}

// GetOwnEstimateMs returns the value to pass to the Observe of peers. It is not the cluster time,
// because a node that repeated the estimates of others would count them twice.
func (e *Estimator) GetOwnEstimateMs() int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.clock.GetElapsedMs() + e.ownOffsetMs
}

// Observe records the own estimate that another node has just sent.
func (e *Estimator) Observe(peer topology.NodeID, estimateMs int64) {
	e.mutex.Lock()
	elapsedMs := e.clock.GetElapsedMs()
	e.samples[peer] = sample{offsetMs: estimateMs - elapsedMs, receivedAtMs: elapsedMs}
	e.mutex.Unlock()
	e.Update()
}

// Update follows the system clock and discards old samples. Call it about once a second.
func (e *Estimator) Update() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	elapsedMs := e.clock.GetElapsedMs()
	systemOffsetMs := e.clock.GetSystemMs() - elapsedMs
	offsets, confirmationCount := make([]int64, 0, len(e.samples)+1), 0
	for peer, sample := range e.samples {
		if elapsedMs-sample.receivedAtMs > sampleLifetimeMs {
			delete(e.samples, peer)
			continue
		}
		offsets = append(offsets, sample.offsetMs)
		if areClose(sample.offsetMs, systemOffsetMs) {
			confirmationCount++
		}
	}

	maxSlewMs := (elapsedMs - e.slewedAtMs) / slewDivisor
	e.slewedAtMs += maxSlewMs * slewDivisor
	// A step within the tolerance is slewed too: the peers agree with both sides of it.
	isStep := !areClose(e.ownOffsetMs, systemOffsetMs)
	if isStep && confirmationCount+1 >= e.quorum && 2*confirmationCount > len(offsets) {
		e.ownOffsetMs = systemOffsetMs
	} else {
		e.ownOffsetMs += min(max(systemOffsetMs-e.ownOffsetMs, -maxSlewMs), maxSlewMs)
	}

	offsets = append(offsets, e.ownOffsetMs)
	slices.Sort(offsets)
	medianMs := offsets[(len(offsets)-1)/2] // The earlier of two middle values expires fewer IDs.
	if len(offsets) < e.quorum || !areClose(medianMs, offsets[len(offsets)/2]) {
		medianMs, e.isBehind = unknownOffset, false
	} else {
		e.updateExtrapolatedTime(medianMs, elapsedMs)
	}
	e.offset.Store(&sample{offsetMs: medianMs, receivedAtMs: elapsedMs})
	if e.lastOffsetMs.Load() != unknownOffset {
		select {
		case e.updates <- struct{}{}:
		default:
		}
	}
}

// updateExtrapolatedTime follows a step back once the cluster time has passed the IDs from before that step (S14).
// A minority of slow clocks causes such a step when the other nodes fail.
func (e *Estimator) updateExtrapolatedTime(medianMs, elapsedMs int64) {
	if !e.isBehind {
		e.behindSinceMs = elapsedMs
	}
	//mutation:S14.savedTime replace e.savedOffsetMs => unknownOffset
	offsetMs := max(e.lastOffsetMs.Load(), e.savedOffsetMs, medianMs)
	stepMs := offsetMs - medianMs
	//mutation:S14.stepBack replace stepMs => 0*stepMs
	if e.isBehind = elapsedMs-e.behindSinceMs < min(stepMs, maxStepBackDelayMs); !e.isBehind {
		offsetMs = medianMs
	}
	e.lastOffsetMs.Store(offsetMs)
	e.savedOffsetMs = unknownOffset
}

func areClose(aMs, bMs int64) bool { return max(aMs-bMs, bMs-aMs) <= toleranceMs }
