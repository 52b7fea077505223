package writer

import (
	"cmp"
	"sync/atomic"
	"time"
)

// maxPeerTimeouts, times MaxTimeout, bounds the timeout of a node whose own latency, or that of most nodes, is that high.
const maxPeerTimeouts = 4

// recentLatenciesPerTimeout allows for a queue that grows while a request is in it.
const recentLatenciesPerTimeout = 4

// Peer is what the Writers of one process know about one storage node. They may use it concurrently;
// an update that is lost to a concurrent one only costs a sample.
type Peer struct {
	Observer PeerObserver // May be nil.
	// NodeID identifies the node in a Trace.
	NodeID uint32

	latency latencyEstimator
	// agentWait is the time that requests have spent in its agents, if they waited there for other shards.
	agentWait decayingPeak
	// readMedian covers only the requests of reads.
	readMedian runningMedian
	// repliedAt is the time of the latest reply. answeredSentAt is the latest time at which a request
	// that has its result was first sent.
	repliedAt, answeredSentAt atomicDuration
}

// PeerObserver follows the requests to one node. It must not call back into a Writer.
type PeerObserver interface {
	IsCongested(now time.Duration) bool
	// AddRequest and RemoveRequest enclose the time in which the node works on a request. That ends with a reply, several
	// timeouts, or a wait for a down shard or a conflicting transaction.
	AddRequest(byteCount int)
	RemoveRequest(byteCount int)
	// ObserveReply reports a reply that ends the node's work on a request, even one that is no longer awaited.
	ObserveReply(sample LatencySample, now time.Duration)
}

// PeerFinder returns the Peer of the node that last served shard, and the longest expected interval
// between that node's replies.
type PeerFinder func(shard int) (peer *Peer, expectedReplyInterval time.Duration)

// newPeerPerShard returns a PeerFinder for shards that share no node.
func newPeerPerShard(shardCount int) PeerFinder {
	peers := make([]Peer, shardCount)
	return func(shard int) (*Peer, time.Duration) { return &peers[shard], 0 }
}

type atomicDuration struct{ nanoseconds atomic.Int64 }

func (d *atomicDuration) getValue() time.Duration { return time.Duration(d.nanoseconds.Load()) }

func (d *atomicDuration) setValue(value time.Duration) { d.nanoseconds.Store(int64(value)) }

// latencyEstimator keeps exponentially weighted averages of the time from the first copy of a
// request to its result, as in RFC 6298. Counting from the first copy errs toward longer timeouts.
type latencyEstimator struct {
	mean, deviation atomicDuration
	median          runningMedian
}

// runningMedian moves by a fixed ratio toward each sample, so lost and late messages have little effect on it.
type runningMedian struct{ atomicDuration }

func (e *latencyEstimator) addSample(sample time.Duration) {
	mean, deviation := e.mean.getValue(), e.deviation.getValue()
	e.median.addSample(sample)
	e.mean.setValue(mean + (sample-mean)/8)
	e.deviation.setValue(deviation + ((sample-mean).Abs()-deviation)/4)
}

func (m *runningMedian) addSample(sample time.Duration) {
	median := cmp.Or(m.getValue(), sample)
	m.setValue(min(max(sample, median-median/16), median+median/16+1))
}

// decayingPeak rises to each higher sample at once, since a small client has few samples of a node.
type decayingPeak struct{ atomicDuration }

func (p *decayingPeak) addSample(sample time.Duration) {
	if peak := p.getValue(); peak > 0 || sample > 0 {
		p.setValue(max(sample, peak-peak/32-1))
	}
}

func (e *latencyEstimator) getTimeout() time.Duration {
	return 2*e.mean.getValue() + 4*e.deviation.getValue()
}

// findPeer returns the Peer of shard, and the timeout of the first copy of a request to it. The latency
// of all peers is a lower bound, because it follows a slowdown of this process sooner than that of one.
func (w *Writer) findPeer(shard int) (*Peer, time.Duration) {
	peer, expectedReplyInterval := w.config.FindPeer(shard)
	//mutation:C13.generalSlowdown drop 2 of 2
	timeout := max(peer.latency.getTimeout(), recentLatenciesPerTimeout*w.recentLatency.getMedian(w.now))
	timeout = max(min(timeout, maxPeerTimeouts*w.config.MaxTimeout), min(w.latency.getTimeout(), w.config.MaxTimeout))
	// Most requests for a hot key wait for status queries. A copy would only add to the load of its node.
	//mutation:R1.agentWait skip
	timeout = max(timeout, peer.latency.median.getValue()+3*peer.agentWait.getValue()/2)
	return peer, max(timeout, w.config.MinTimeout) + expectedReplyInterval
}

func (w *Writer) getTimeout(shard int) time.Duration {
	_, timeout := w.findPeer(shard)
	return timeout
}

func (w *Writer) isCongested(shard int) bool {
	peer, _ := w.config.FindPeer(shard)
	return peer.Observer != nil && peer.Observer.IsCongested(w.now)
}
