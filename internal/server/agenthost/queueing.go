package agenthost

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/kv"
)

// The kinds of store requests, each with its own normal latency.
const (
	loadKind = iota
	checkKind
	writeKind
	// taskKind is no store request, but the wait of the agent's runnable tasks.
	taskKind
	kindCount
	unmeasuredKind = -1
)

// maxQueueing is above the report at which clients start the least share of their calls.
const maxQueueing = 350 * time.Millisecond

// A slower link or server keeps its latency, but that of a saturated one grows. Once its times account for an excess of maxHiddenQueueing,
// they are ignored, until that has stayed below minRemainingQueueing for saturationTimeout.
const maxHiddenQueueing, minRemainingQueueing, saturationTimeout = 350 * time.Millisecond, 20 * time.Millisecond, 10 * time.Second

// queueingMeter measures the standing queueing of one shard, which each reply reports to its client. It times the agent's store requests:
// they pass the node's event loop, sockets and disks, and unlike a client's request they never wait for a transaction.
type queueingMeter [kindCount]kindMeter

type kindMeter struct {
	base delay.Base
	delay.Meter
	// remoteMeter has the part of the excess that the remote service time accounts for.
	remoteMeter delay.Meter
}

// remoteState is shared by the shards of one server of the store, so that a new leader knows it. It is safe for concurrent use.
type remoteState struct{ saturatedUntil atomic.Int64 }

func (r *remoteState) isSaturated(now time.Duration) bool {
	return int64(now) < r.saturatedUntil.Load()
}

func (r *remoteState) observeExcess(remoteExcess, now time.Duration) {
	if remoteExcess >= maxHiddenQueueing || remoteExcess >= minRemainingQueueing && r.isSaturated(now) {
		r.saturatedUntil.Store(int64(now + saturationTimeout))
	}
}

// addTaskWait takes the result of GetTaskWait. Store results do not wait behind those tasks, so they do not show a saturated agent.
func (q *queueingMeter) addTaskWait(taskWait, now time.Duration) {
	const waitsPerRequest = 3
	q[taskKind].AddSample(waitsPerRequest*taskWait, now)
}

// getKind returns unmeasuredKind for a batch that is slow because of its size.
func getKind(batch kv.Batch) int {
	if !batch.HasFinalGet {
		return loadKind
	}
	kind := checkKind
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; len(operation.Value) > agent.MaxSmallItemBytes {
			return unmeasuredKind
		} else if operation.Kind >= kv.CompareAndSwap {
			kind = writeKind
		}
	}
	return kind
}

// addLatency counts what exceeds both twice the latency without a queue and twice the service time. A lasting latency becomes
// normal only if the store cannot measure all of that, or its remote times are ignored.
func (q *queueingMeter) addLatency(kind int, latency time.Duration, times delay.ServiceTimes, remote *remoteState, requestCount int, now time.Duration) {
	m := &q[kind]
	var excess time.Duration
	if times.IsComplete && !remote.isSaturated(now) {
		excess = m.base.MeasureExcess(latency, requestCount)
	} else {
		excess = m.base.MeasureDelay(latency, requestCount, maxQueueing, now)
	}
	localTime := [...]time.Duration{loadKind: times.Load, checkKind: times.Check, writeKind: times.Write}[kind]
	remoteTime := [...]time.Duration{loadKind: times.RemoteLoad, checkKind: times.RemoteCheck, writeKind: times.RemoteWrite}[kind]
	excess = min(excess, max(latency-2*localTime, 0))
	m.remoteMeter.AddSample(min(excess, 2*remoteTime), now)
	if remote.observeExcess(m.remoteMeter.GetDelay(now), now); !remote.isSaturated(now) {
		excess = min(excess, max(latency-2*(localTime+remoteTime), 0))
	}
	m.AddSample(excess, now)
}

func (q *queueingMeter) getQueueing(now time.Duration) time.Duration {
	return max(q[loadKind].GetDelay(now), q[checkKind].GetDelay(now), q[writeKind].GetDelay(now), q[taskKind].GetDelay(now))
}

// getRecentQueueing is getQueueing for the throttle, which takes the maximum over all shards and kinds. The more it refuses,
// the more of those would keep an estimate from before the queue has drained.
func (q *queueingMeter) getRecentQueueing(now time.Duration) (queueing time.Duration) {
	const maxAge = 200 * time.Millisecond
	for kind := range q {
		queueing = max(queueing, q[kind].GetRecentDelay(now, maxAge))
	}
	return queueing
}

// GetQueueing returns the highest queueing that a shard of h reports.
func (h *Host) GetQueueing() time.Duration {
	var highestMs uint32
	for shard := range h.supervisors {
		if started := h.supervisors[shard].Load(); started != nil {
			highestMs = max(highestMs, started.queueingMs.Load())
		}
	}
	return time.Duration(highestMs) * time.Millisecond
}
