package agenthost

import (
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
)

// maxQueueing is above the report at which clients start the least share of their calls.
const maxQueueing = 350 * time.Millisecond

// queueingMeter measures the standing queueing of one shard, which each reply reports to its client. It times the agent's store requests:
// they pass the node's event loop, sockets and disks, and unlike a client's request they never wait for a transaction.
type queueingMeter [kindCount]kindMeter

type kindMeter struct {
	base delay.Base
	delay.Meter
	// serviceTime is the part of the latency that the store has measured to be no queueing, or 0.
	serviceTime time.Duration
}

// addTaskWait takes the result of GetTaskWait. Store results do not wait behind those tasks, so they do not show a saturated agent.
func (q *queueingMeter) addTaskWait(taskWait, now time.Duration) {
	const waitsPerRequest = 3
	q[taskKind].AddSample(waitsPerRequest*taskWait, now)
}

// setSyncTime counts a write's own sync, and half of the one that is in progress at its arrival.
func (q *queueingMeter) setSyncTime(syncTime time.Duration) {
	q[writeKind].serviceTime = syncTime + syncTime/2
}

// findMeter returns nil for a batch that is slow because of its size.
func (q *queueingMeter) findMeter(batch kv.Batch) *kindMeter {
	if !batch.HasFinalGet {
		return &q[loadKind]
	}
	kind := checkKind
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; len(operation.Value) > agent.MaxSmallItemBytes {
			return nil
		} else if operation.Kind >= kv.CompareAndSwap {
			kind = writeKind
		}
	}
	return &q[kind]
}

func (m *kindMeter) addLatency(latency time.Duration, requestCount int, now time.Duration) {
	excess := m.base.MeasureDelay(latency, requestCount, maxQueueing, now)
	// Like the normal latency of base, serviceTime counts twice.
	m.AddSample(min(excess, max(latency-2*m.serviceTime, 0)), now)
}

func (q *queueingMeter) getQueueing(now time.Duration) time.Duration {
	return max(q[loadKind].GetDelay(now), q[checkKind].GetDelay(now), q[writeKind].GetDelay(now), q[taskKind].GetDelay(now))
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
