package writerhost

import (
	"context"
	"math/rand/v2"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/throttle"
)

const (
	// A call outside the share of a node draws again after a random time of up to maxRedrawInterval, plus a quarter of its wait so far.
	maxRedrawInterval = 200 * time.Millisecond
	// throttledReplyInterval extends the timeouts of the requests to a throttled node. Its reports show that it is alive, and copies would lengthen its queue.
	throttledReplyInterval = time.Second
)

// observeThrottleReports ignores a report whose shard this client expects on another node.
func (h *Host) observeThrottleReports(reports []uint64) {
	now := h.getElapsed()
	for _, encoded := range reports {
		if report := throttle.Report(encoded); report.GetShard() < h.cluster.ShardCount {
			if found, _ := h.findNode(report.GetShard()); found.id == report.GetNodeID() {
				found.throttle.ObserveReport(report, now)
			}
		}
	}
}

// passThrottles returns when a call is within the share of each node of shards.
func (h *Host) passThrottles(ctx context.Context, shards []int, arrivedAt, timeout time.Duration) (passedAt time.Duration, err error) {
	for {
		now := h.getElapsed()
		limiting, shard, isShedding := h.drawLimitingNode(shards, now)
		if limiting == nil || h.isClosed.Load() {
			return now, nil
		}
		waited := now - arrivedAt
		// If many nodes are throttled, a call can wait long although no single one sheds.
		if h.nodes.summarizeLoad(now).hasManyThrottled && (h.shedder.isShedding(timeout, now) || waited > getSheddingThreshold(timeout)) {
			isShedding = true
			h.shedder.extendShedding(timeout, now)
		}
		// Latency-bound callers start no further calls while they wait.
		if isShedding && !h.concurrency.isLatencyBound.Load() || h.shedder.waitingCount.Load() >= h.shedder.waitingBound {
			limiting.recordRefusal(now)
			return now, limiting.wrapError(shard, errShed)
		}
		remaining := bulk.GetQueueTimeout(timeout) - waited
		h.shedder.waitingCount.Add(1)
		err = wait.ForDuration(ctx, min(rand.N(maxRedrawInterval+waited/4), remaining))
		if h.shedder.waitingCount.Add(-1); err != nil || remaining <= 0 {
			return now, limiting.wrapError(shard, getWaitError(ctx))
		}
	}
}

// drawLimitingNode returns a node of shards whose share excludes a call, or nil. It prefers one that sheds.
// One rank serves all nodes, so they exclude the same calls.
func (h *Host) drawLimitingNode(shards []int, now time.Duration) (limiting *node, limitingShard int, isShedding bool) {
	rank := rand.Float64()
	for _, shard := range shards {
		found, _ := h.findNode(shard)
		if share, isNodeShedding := found.throttle.GetShare(now); rank >= share && !isShedding {
			limiting, limitingShard, isShedding = found, shard, isNodeShedding
		}
	}
	return limiting, limitingShard, isShedding
}

// DrawRetryDelay is on average the wait of a new call in passThrottles.
func (n *nodeGate) DrawRetryDelay(now time.Duration) time.Duration {
	share, _ := n.throttle.GetShare(now)
	return time.Duration(rand.Float64() * float64(maxRedrawInterval) * (1/share - 1))
}
