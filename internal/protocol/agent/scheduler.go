package agent

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/prefetch"
)

const never = time.Duration(math.MaxInt64)

// task is a resumable piece of work, such as a request. A task may be woken spuriously: makeProgress
// examines the current state, makes what progress it can, and registers for the next wake-up.
type task struct {
	runner               runner
	isRunnable, isEnded  bool
	isChecking, isPassed bool          // The progress of the task's ownership check (O3).
	timerAt              time.Duration // The time of a scheduled wake-up, if above now.
	wokenAt              time.Duration
}

type runner interface {
	makeProgress()
	// prefetchState is called when the task is woken. Its memory has usually left the processor's cache by then.
	prefetchState()
}

type timer struct {
	dueAt    time.Duration
	callback func()
}

// timerHeap implements heap.Interface.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(value any)    { *h = append(*h, value.(timer)) }
func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1] = timer{}
	*h = (*h)[:len(*h)-1]
	return last
}

type scheduler struct {
	runnableTasks []*task
	// deferredTasks are the first steps of new calls that arrived during a backlog. They are runnable too.
	deferredTasks []*task
	timers        timerHeap
}

func (c *executionContext) wakeTask(t *task) {
	if !t.isRunnable && !t.isEnded {
		t.isRunnable, t.wokenAt = true, c.now
		t.runner.prefetchState()
		c.runnableTasks = append(c.runnableTasks, t)
	}
}

// startNewWork wakes t, which has not run yet. In a backlog, the steps of the calls in progress pass it: each of their
// later steps and rounds would otherwise wait for the whole backlog again, while their versions and locks delay others.
func (c *executionContext) startNewWork(t *task) {
	if len(c.deferredTasks) == 0 && 2*len(c.runnableTasks) < c.config.MaxTasksPerFlush {
		c.wakeTask(t)
	} else if !t.isRunnable {
		t.isRunnable, t.wokenAt = true, c.now
		c.deferredTasks = append(c.deferredTasks, t)
	}
}

// admitDeferredTasks fills the steps of this Flush that the runnable tasks leave. New calls always get an eighth.
func (c *executionContext) admitDeferredTasks() {
	count := min(len(c.deferredTasks), max(c.config.MaxTasksPerFlush-len(c.runnableTasks), c.config.MaxTasksPerFlush/8, 1))
	if count > 0 {
		c.runnableTasks = append(c.runnableTasks, c.deferredTasks[:count]...)
		c.deferredTasks = slices.Delete(c.deferredTasks, 0, count)
	}
}

// wakeTasks wakes the tasks of a wait list, and empties it.
func (c *executionContext) wakeTasks(tasks *[]*task) {
	for _, t := range *tasks {
		c.wakeTask(t)
	}
	*tasks = resetSlice(*tasks)
}

// wakeTaskAt wakes t at dueAt or earlier.
func (c *executionContext) wakeTaskAt(t *task, dueAt time.Duration) {
	if t.timerAt <= c.now || dueAt < t.timerAt {
		t.timerAt = dueAt
		c.scheduleAfter(dueAt-c.now, func() { c.wakeTask(t) })
	}
}

// GetTaskWait returns how long the oldest runnable task has waited. It is 0 after a Flush that has run all.
func (s *scheduler) GetTaskWait(now time.Duration) (wait time.Duration) {
	for _, tasks := range [...][]*task{s.runnableTasks, s.deferredTasks} {
		if len(tasks) > 0 {
			wait = max(wait, now-tasks[0].wokenAt)
		}
	}
	return wait
}

// runTasks runs until no task is runnable and no key has an unprocessed change, or for MaxTasksPerFlush tasks.
func (a *Agent) runTasks() {
	a.admitDeferredTasks()
	for remainingCount := a.config.MaxTasksPerFlush; remainingCount > 0 && len(a.runnableTasks)+len(a.changedKeys) > 0; {
		a.processChangedKeys()
		runCount := 0
		for ; runCount < min(len(a.runnableTasks), remainingCount); runCount++ {
			t := a.runnableTasks[runCount]
			t.isRunnable = false
			if !t.isEnded && a.err == nil {
				t.runner.makeProgress()
			}
		}
		a.runnableTasks, remainingCount = slices.Delete(a.runnableTasks, 0, runCount), remainingCount-runCount
	}
}

func (c *executionContext) scheduleAfter(delay time.Duration, callback func()) {
	heap.Push(&c.timers, timer{c.now + delay, callback})
}

func (c *executionContext) runTimers() {
	for c.getTimerDeadline() <= c.now {
		heap.Pop(&c.timers).(timer).callback()
	}
}

func (c *executionContext) getTimerDeadline() time.Duration {
	if len(c.timers) == 0 {
		return never
	}
	return c.timers[0].dueAt
}

// delayQueue holds values for one constant delay, at less cost than a timer for each.
type delayQueue[T any] struct {
	// entries has a nil value for each one that was removed early.
	entries     []delayEntry[T]
	poppedCount int
}

type delayEntry[T any] struct {
	pushedAt time.Duration
	value    *T
}

// pushValue returns the serial number of the entry.
func (q *delayQueue[T]) pushValue(value *T, now time.Duration) int {
	q.entries = append(q.entries, delayEntry[T]{now, value})
	return q.poppedCount + len(q.entries) - 1
}

// removeValue releases a value that needs no visit, so that the garbage collector does not traverse it. It has no effect after the visit.
func (q *delayQueue[T]) removeValue(serialNumber int) {
	if serialNumber >= q.poppedCount {
		q.entries[serialNumber-q.poppedCount].value = nil
	}
}

// popDue removes and visits the values that have waited for delay. visit may push. popDue returns
// the queue's next deadline.
func (q *delayQueue[T]) popDue(now, delay time.Duration, visit func(*T)) time.Duration {
	for remaining := len(q.entries); remaining > 0 && q.entries[0].pushedAt+delay <= now; remaining-- {
		value := q.entries[0].value
		q.entries[0] = delayEntry[T]{}
		q.entries = q.entries[1:]
		if len(q.entries) > prefetchDistance {
			prefetch.LoadObject(q.entries[prefetchDistance].value)
		}
		q.poppedCount++
		if value != nil {
			visit(value)
		}
	}
	return q.getDeadline(delay)
}

// getDeadline returns the latest time at which the oldest value should be visited. It is an eighth
// of delay late, so that one wake-up serves many values.
func (q *delayQueue[T]) getDeadline(delay time.Duration) time.Duration {
	if len(q.entries) == 0 {
		return never
	}
	return q.entries[0].pushedAt + delay + delay/8
}

// makeSlice returns a slice of length count, which uses inline if it fits. Most requests have one key.
func makeSlice[T any](inline *[1]T, count int) []T {
	if count == 1 {
		return inline[:]
	}
	return make([]T, count)
}

// resetSlice empties values for reuse, and releases what it referred to.
func resetSlice[T any](values []T) []T {
	clear(values)
	return values[:0]
}
