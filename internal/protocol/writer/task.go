package writer

import (
	"container/heap"
	"context"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// Operation is a *Read, *Commit, *OutcomeQuery or *TimeQuery. It is started at most once.
type Operation interface {
	getTask() *task
	startOperation()
	// handleReply receives the valid result of r, which is retired.
	handleReply(r *request, reply *message.Message)
	// handleFailure receives a failure that is not about routing. r is retransmitted after a backoff
	// unless the operation retires it.
	handleFailure(r *request, failure *message.Failure)
	// handleLockReport receives an IN_PROGRESS failure. r may be retired.
	handleLockReport(r *request, report *message.Failure)
	// handleShardDown is called on every operation. It must not finish any.
	handleShardDown(shard int)
	// wakeUp is called at the time that was passed to sleepUntil.
	wakeUp()
	// cancelOperation finishes the operation with an error that matches cause.
	cancelOperation(cause error)
}

// task is the part that all operations share: their requests and timers.
type task struct {
	writer    *Writer
	operation Operation
	session   *Session
	call      Call
	// requests holds those sent since the last retireRequests, of which liveCount await a reply.
	requests  []*request
	liveCount int
	wakeAt    time.Duration
	// timerAt is at or before the deadline, wakeAt and every retransmission.
	timerAt   time.Duration
	heapIndex int
	waitTracker
	// shardSilence is the argument of Admission.RequestAdmission.
	shardSilence time.Duration
	admission    admissionState
	// isBlocked means that the task polls a key that another shard blocks.
	isBlocked         bool
	isOverParkedLimit bool
	isDone            bool
	// hasLocks means that this is the commit of a closure with a reservation (Q9).
	hasLocks bool
}

func (t *task) getTask() *task      { return t }
func (t *task) handleShardDown(int) {}
func (t *task) wakeUp()             {}

func (t *task) handleLockReport(*request, *message.Failure) {}

func (t *task) sleepUntil(wakeAt time.Duration) {
	t.wakeAt = wakeAt
	t.scheduleTimer(wakeAt)
}

func (t *task) scheduleTimer(at time.Duration) {
	if at < t.timerAt {
		t.timerAt = at
		heap.Fix(&t.writer.tasks, t.heapIndex)
	}
}

func (t *task) runTimers() {
	w := t.writer
	switch {
	case t.call.Deadline <= w.now:
		t.operation.cancelOperation(t.explainCancellation(context.DeadlineExceeded))
		return
	case t.isOverParkedLimit:
		w.countPath("parked request limit reached")
		t.operation.cancelOperation(t.explainCancellation(ErrTooManyParked))
		return
	case t.wakeAt <= w.now:
		t.wakeAt = Never
		t.operation.wakeUp()
		return
	}
	timerAt := min(t.call.Deadline, t.wakeAt)
	for _, r := range t.requests {
		switch {
		case r.retransmitAt > w.now:
		case r.isResumed && r.needsAdmission() && !t.requestAdmission():
			r.retransmitAt = Never
		default:
			r.handleTimeout()
		}
		if r.hedgeAt <= w.now {
			r.sendHedge()
		}
		timerAt = min(timerAt, r.retransmitAt, r.hedgeAt)
	}
	t.timerAt = timerAt
	heap.Fix(&w.tasks, t.heapIndex)
}

// retireRequests stops all retransmissions and the sleep. Later replies are ignored.
func (t *task) retireRequests() {
	for _, r := range t.requests {
		r.retireRequest()
		t.writer.requests.removeRequest(r)
	}
	t.requests, t.wakeAt, t.isOverParkedLimit = t.requests[:0], Never, false
}

func (t *task) finishTask() {
	t.retireRequests()
	t.setBlocked(false)
	t.isDone = true
	heap.Remove(&t.writer.tasks, t.heapIndex)
	if t.call.Done != nil {
		t.call.Done()
	}
}

// raiseToken implements T2 for a reply that reveals the state at timestamp.
func (t *task) raiseToken(timestamp uint64) {
	t.session.RaiseToken(timestamp)
	t.writer.clock = max(t.writer.clock, timestamp)
}

func (t *task) sendMessage(m *message.Message, isRetry bool) {
	if t.call.SendRequest != nil {
		t.call.SendRequest(m, isRetry)
	} else {
		t.writer.config.ResolveLog.recordMessage(m)
		t.writer.environment.SendRequest(m, isRetry)
	}
}

// taskHeap orders tasks by timerAt.
type taskHeap []*task

func (h taskHeap) Len() int           { return len(h) }
func (h taskHeap) Less(i, j int) bool { return h[i].timerAt < h[j].timerAt }

func (h taskHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *taskHeap) Push(element any) {
	t := element.(*task)
	t.heapIndex = len(*h)
	*h = append(*h, t)
}

func (h *taskHeap) Pop() any {
	lastIndex := len(*h) - 1
	t := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return t
}
