package router

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// minSilenceThreshold is how long a node with dense traffic must leave a request unanswered, and send no
	// other reply, for a timeout to count against it.
	minSilenceThreshold = 50 * time.Millisecond
	// With sparse traffic, one slow request is silence. The threshold therefore grows by silentGapCount mean
	// gaps between replies, up to maxNormalSilence.
	silentGapCount   = 4
	maxNormalSilence = 450 * time.Millisecond
	// initialNormalSilence applies until the first replies, and covers the handshake.
	initialNormalSilence = 200 * time.Millisecond
	maxProbeInterval     = time.Second
	// gapSmoothing is the number of replies over which the gap is averaged.
	gapSmoothing = 8
)

// activity describes the traffic with one node. Its times are time.Durations. An update that is lost to a
// concurrent one only costs a sample.
type activity struct {
	node      topology.NodeID
	repliedAt atomic.Int64
	// unansweredAt is the time of the first request after repliedAt, or 0.
	unansweredAt  atomic.Int64
	normalSilence atomic.Int64
	// probedAt is the time of the latest copy that the node got as a suspect.
	probedAt atomic.Int64
}

func newActivity(node topology.NodeID) *activity {
	created := &activity{node: node}
	created.normalSilence.Store(int64(initialNormalSilence))
	return created
}

func (a *activity) recordReply(now time.Duration) {
	gap, mean := now-time.Duration(a.repliedAt.Swap(int64(now))), a.getNormalSilence()
	a.normalSilence.Store(int64(mean + (min(silentGapCount*max(gap, 0), maxNormalSilence)-mean)/gapSmoothing))
	a.unansweredAt.Store(0)
}

func (a *activity) getNormalSilence() time.Duration { return time.Duration(a.normalSilence.Load()) }

func (a *activity) getSilenceThreshold() time.Duration {
	return minSilenceThreshold + a.getNormalSilence()
}

// takeProbe reports whether a suspect may get a copy of a request. The interval grows with its silence.
func (a *activity) takeProbe(now time.Duration) bool {
	probedAt, interval := a.probedAt.Load(), a.getSilenceThreshold()
	if unansweredAt := time.Duration(a.unansweredAt.Load()); unansweredAt != 0 {
		interval = max(interval, min((now-unansweredAt)/2, maxProbeInterval))
	}
	return now-time.Duration(probedAt) >= interval && a.probedAt.CompareAndSwap(probedAt, int64(now))
}
