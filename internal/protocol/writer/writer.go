// Package writer implements the writer's and reader's side of docs/internals/protocol.md as a deterministic
// state machine. It has no goroutines, I/O, clock or random source: an Environment supplies them.
//
// The host builds an Operation with NewRead, NewCommit, NewOutcomeQuery or a Transaction's methods,
// passes it to Writer.Start, and reads its Result and Err after Call.Done. It passes every reply to
// Receive, and calls RunTimers no later than GetNextTimer, which any call may change. Calls of one
// Writer must be serialized; building an Operation needs no Writer. To crash a writer, discard it.
package writer

import (
	"cmp"
	"container/heap"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/watch"
)

const maxAbandonedRequests = 256

// Writer runs any number of concurrent operations.
type Writer struct {
	config      Config
	environment Environment
	// now is the elapsed time at which the current call began.
	now time.Duration
	// clock is the highest timestamp received (T1).
	clock         hlc.Timestamp
	nextRequestID uint64
	// requests holds the requests of all tasks, also the answered ones (Q2), by request ID.
	requests *requestTable
	// abandonedRequests holds some requests that were retired without a reply, by request ID. Their
	// late replies are the only samples of a node that is too slow for any call to finish.
	abandonedRequests *simplelru.LRU[uint64, transmission]
	// tasks holds every running operation.
	tasks  taskHeap
	shards []shardHealth
	// parkedCount includes the blockedCount tasks that poll a blocked key.
	parkedCount, blockedCount int
	latency                   latencyEstimator
	recentLatency             recentLatency
	// busyIndexes has the keys of the indexes whose latest wide read met a recent write of a referenced item (R8).
	busyIndexes *simplelru.LRU[string, struct{}]
	// clockSamples is the last result of sampleAllClocks.
	clockSamples []clockSample
	// watermarkRefresh is the one in progress, or nil. The next sends nothing before nextRefreshAt.
	watermarkRefresh *watermarkRefresh
	nextRefreshAt    time.Duration
	// hasLateShardsUntil ends the time in which locks replace the synchronized rounds of all shards (R9).
	hasLateShardsUntil time.Duration
	// expectsOrderingUntil is shortly after the latest reply of a shard that orders commits (N5).
	expectsOrderingUntil time.Duration
	pathCounts           map[string]uint64
	// capacityShortageUntil ends the time in which large commits reserve capacity (C14).
	capacityShortageUntil time.Duration
	// subscriptions holds those of the shards with a watch, by shard.
	subscriptions map[int]*subscription
}

// New returns an idle Writer.
func New(config Config, environment Environment) *Writer {
	w := &Writer{
		config:        config,
		environment:   environment,
		nextRequestID: config.FirstRequestID,
		requests:      newRequestTable(config.RequestIDStride),
		shards:        make([]shardHealth, config.ShardCount),
		pathCounts:    make(map[string]uint64),
		subscriptions: map[int]*subscription{},
	}
	w.abandonedRequests, _ = simplelru.NewLRU[uint64, transmission](maxAbandonedRequests, nil) // Fails only for a capacity below 1.
	w.busyIndexes, _ = simplelru.NewLRU[string, struct{}](maxBusyIndexes, nil)
	w.latency.mean.setValue(config.MinTimeout / 16)
	return w
}

// Start begins operation.
func (w *Writer) Start(operation Operation, call Call) {
	if checksInvariants {
		defer w.assertInvariants()
	}
	w.now = w.environment.GetElapsed()
	w.startTask(operation, call)
}

func (w *Writer) startTask(operation Operation, call Call) {
	t := operation.getTask()
	t.writer, t.operation, t.call = w, operation, call
	t.wakeAt, t.timerAt = Never, call.Deadline
	if t.longestWait = cmp.Or(t.longestWait, &t.ownLongestWait); !t.longestWait.hasCallStarted {
		t.longestWait.callStartedAt, t.longestWait.hasCallStarted = w.now, true
	}
	heap.Push(&w.tasks, t)
	if t.session != nil {
		w.clock = max(w.clock, t.session.GetToken())
	}
	switch {
	case call.CancelCause != nil:
		operation.cancelOperation(t.explainCancellation(call.CancelCause))
	case call.Deadline <= w.now:
		operation.cancelOperation(t.explainCancellation(context.DeadlineExceeded))
	case call.Refusal != nil:
		operation.(admittedOperation).refuseOperation(call.Refusal)
	default:
		operation.startOperation()
		t.releaseIfParked()
	}
}

// Cancel ends a started operation as its deadline would, with cause in its error, unless it has ended.
func (w *Writer) Cancel(operation Operation, cause error) {
	w.now = w.environment.GetElapsed()
	if t := operation.getTask(); !t.isDone {
		operation.cancelOperation(t.explainCancellation(cause))
	}
}

// CancelRequest cancels the operation that awaits the reply to requestID, if there is one.
func (w *Writer) CancelRequest(requestID uint64, cause error) {
	if r := w.requests.findRequest(requestID); r != nil {
		w.Cancel(r.task.operation, cause)
	}
}

// CancelAll cancels every running operation.
func (w *Writer) CancelAll(cause error) {
	for _, t := range slices.Clone(w.tasks) {
		w.Cancel(t.operation, cause)
	}
}

// Receive handles a reply, which it retains. It ignores one that is late, repeated or malformed.
func (w *Writer) Receive(reply *message.Message) {
	if checksInvariants {
		defer w.assertInvariants()
	}
	if batch := reply.GetInvalidation(); batch != nil {
		w.now = w.environment.GetElapsed()
		w.updateSubscription(int(reply.Shard), func(state *watch.Subscription) { state.HandleInvalidation(batch) })
		return
	}
	r := w.requests.findRequest(reply.GetRequestId())
	if int(reply.Shard) >= w.config.ShardCount || r != nil && !isValidReply(&r.message, reply) {
		w.countPath("malformed reply ignored")
		return
	}
	w.now = w.environment.GetElapsed()
	if r == nil || !r.isLive {
		w.observeReply(nil, reply)
		//mutation:Q2.answeredPrepare false 2 of 3
		if report := reply.GetFailure(); r != nil && (report.GetBlocksOlder() || report.GetInheritedStartTimeUs() != 0) {
			r.task.operation.handleLockReport(r, report)
		}
		return
	}
	if reply.GetFailure() == nil && r.timeoutCount > 0 {
		w.config.LossDetector.observeResult(r, reply, w.now)
		r.discardSampleAfterLoss()
	}
	if trace := r.task.call.Trace; trace != nil {
		trace.recordReply(r, reply)
	}
	w.observeReply(&r.transmission, reply)
	w.clock = max(w.clock, reply.Clock)
	w.config.ShardClocks.RecordWatermark(int(reply.Shard), reply.Owner, reply.WatermarkTs)
	defer r.task.releaseIfParked()
	if failure := reply.GetFailure(); failure != nil {
		if r.handleFailure(failure); r.isLive && r.isBlockedByShard(failure) { // Its retransmissions poll the key.
			r.task.setBlocked(true)
		}
		return
	}
	if r.task.blockedShard == r.getShard() && getOutcome(reply) == nil {
		r.task.endBlockage()
	}
	if session := r.task.session; session != nil {
		session.Evidence.recordReply(reply)
	}
	r.peer = nil // It is not abandoned.
	r.retireRequest()
	w.markShardUp(r.getShard(), r.task)
	r.task.operation.handleReply(r, reply)
}

// RunTimers runs the timers that are due.
func (w *Writer) RunTimers() {
	if checksInvariants {
		defer w.assertInvariants()
	}
	w.now = w.environment.GetElapsed()
	for w.GetNextTimer() <= w.now {
		t := w.tasks[0]
		t.runTimers()
		t.releaseIfParked()
	}
}

// GetNextTimer returns the elapsed time at which RunTimers must be called, or Never.
func (w *Writer) GetNextTimer() time.Duration {
	if len(w.tasks) == 0 {
		return Never
	}
	return w.tasks[0].timerAt
}

// GetPathCounts returns, by name, how often each path other than the fastest has run.
func (w *Writer) GetPathCounts() map[string]uint64 { return maps.Clone(w.pathCounts) }

func (w *Writer) countPath(name string) { w.pathCounts[name]++ }

// drawDuration returns a random duration in [0, limit].
func (w *Writer) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.environment.GetRandom() % uint64(limit+1))
}

// drawBackoff returns the delay after failureCount consecutive failures. The first costs none.
func (w *Writer) drawBackoff(failureCount int) time.Duration {
	if failureCount <= 1 {
		return 0
	}
	return w.drawDuration(doubleDuration(w.latency.mean.getValue(), failureCount-2, w.config.MinTimeout))
}

// doubleDuration doubles duration count times, up to limit. The result is positive.
func doubleDuration(duration time.Duration, count int, limit time.Duration) time.Duration {
	return max(1, min(max(duration, 1)<<min(count, 20), limit))
}
