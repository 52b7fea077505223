package writerhost

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// journal/node-admission.md has the measurements behind these values.
const (
	// The target delay is the queueing that a request may meet at one node, besides twice its least recent
	// latency. A mean of few replies is noisy, so it grows from its minimum by targetGapCount mean gaps between
	// replies. Its maximum is below the timeouts after which agents abort.
	minNodeTargetDelay, maxNodeTargetDelay = 50 * time.Millisecond, 150 * time.Millisecond
	targetGapCount                         = 200
	// gapSmoothing is the number of replies over which that gap is averaged. One gap counts up to maxReplyGap.
	gapSmoothing, maxReplyGap = 256, 10 * time.Millisecond
	// loadSmoothing is the time over which the load is averaged. With sparse traffic it is that of the latest reply.
	loadSmoothing = 100 * time.Millisecond
	// congestionDuration is how long credits are required after the load has exceeded 1.
	congestionDuration = 5 * time.Second
	// Once the load is below recoveryLoad, they are required only for recoveryDuration more.
	recoveryLoad, recoveryDuration = 0.5, 500 * time.Millisecond
	// A reply earns the inverse of the load, within these bounds.
	minReplyCredit, maxReplyCredit = 0.25, 1.5
	// Credits also accrue with time. That replaces lost replies, makes the shares of several clients converge,
	// and keeps a light load going while the latency has another cause. A cluster with more nodes has more
	// clients, each with less traffic per node. So the rate per second is divided by the square of the number
	// of nodes that the client uses, and by the load. Each bytesPerCredit of the mean request count as a further request.
	maxCreditRate, minCreditRate = 1152.0, 1.0
	bytesPerCredit               = 8 << 10
	// sizeSmoothing is the number of requests over which their size is averaged.
	sizeSmoothing = 16
)

// creditWindow is the capacity of one node. It is unlimited until the node's latency exceeds its target, or a key is full.
// Then each request costs a credit and each reply earns about one, so the node gets requests only as fast as
// it answers them, and slower while it is above its target. A share of less than one request in flight works too.
type creditWindow struct {
	// congestedUntil is a time.Duration. It may be read without the mutex of the admission.
	congestedUntil   atomic.Int64
	credits          float64
	creditedAt       time.Duration
	nodeCount        *atomic.Int64
	meanRequestBytes float64

	// latencyLoad is the mean ratio of latency to target. keyLoad is the latest report of a nearly full key,
	// which lasts for loadSmoothing.
	latencyLoad, keyLoad float64
	sampledAt, keyLoadAt time.Duration
	replyGap, repliedAt  time.Duration
	base                 baseLatency
}

func newCreditWindow(nodeCount *atomic.Int64) *creditWindow {
	return &creditWindow{nodeCount: nodeCount, replyGap: maxReplyGap}
}

func (w *creditWindow) isCongested(now time.Duration) bool {
	return int64(now) < w.congestedUntil.Load()
}

// tryAcquire implements capacity. The caller returns the credit once it has sent its requests.
func (w *creditWindow) tryAcquire(now time.Duration) (ticket int64, isAcquired bool) {
	if now > w.creditedAt {
		nodeCount := float64(w.nodeCount.Load())
		rate := max(maxCreditRate/(nodeCount*nodeCount)/max(w.getLoad(), 1)/(1+w.meanRequestBytes/bytesPerCredit), minCreditRate)
		w.credits, w.creditedAt = w.credits+rate*(now-w.creditedAt).Seconds(), now
	}
	if w.credits <= 0 && w.isCongested(now) {
		return 0, false
	}
	w.credits--
	return 0, true
}

func (w *creditWindow) addRequest(byteCount int) {
	w.credits--
	w.meanRequestBytes += (float64(byteCount) - w.meanRequestBytes) / sizeSmoothing
}

func (w *creditWindow) addReply(sample writer.LatencySample, now time.Duration) {
	w.replyGap += (min(max(now-w.repliedAt, 0), maxReplyGap) - w.replyGap) / gapSmoothing
	w.repliedAt = max(now, w.repliedAt)
	latencyLoad, isSampled := w.base.computeLoad(sample, min(minNodeTargetDelay+targetGapCount*w.replyGap, maxNodeTargetDelay), now)
	if isSampled {
		gap := max(now-w.sampledAt, time.Microsecond)
		w.latencyLoad += (latencyLoad - w.latencyLoad) * min(float64(gap)/float64(loadSmoothing), 1)
		w.sampledAt = max(now, w.sampledAt)
	}
	if keyLoad := min(float64(sample.KeyLoadPercent)/100, maxLoadSample); keyLoad > 0 || now-w.keyLoadAt > loadSmoothing {
		w.keyLoad, w.keyLoadAt = keyLoad, now
	}
	if (isSampled || sample.KeyLoadPercent > 0) && w.getLoad() > 1 {
		if !w.isCongested(now) || w.credits > 0 {
			w.credits, w.creditedAt = 0, now
		}
		w.congestedUntil.Store(int64(now + congestionDuration))
	} else if isSampled && w.getLoad() < recoveryLoad && w.isCongested(now+recoveryDuration) {
		w.congestedUntil.Store(int64(now + recoveryDuration))
	}
	w.credits += min(max(1/w.getLoad(), minReplyCredit), maxReplyCredit)
}

func (w *creditWindow) getLoad() float64 { return max(w.latencyLoad, w.keyLoad) }
