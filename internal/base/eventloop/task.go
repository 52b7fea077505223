package eventloop

import (
	"container/heap"
	"sync/atomic"
	"time"
)

const (
	// durationSmoothing is the number of runs over which the duration of a task is averaged.
	durationSmoothing = 4
	// longMarkDuration is how long MarkLong applies.
	longMarkDuration = time.Second
)

// Task is a function that a Loop runs once after each batch of calls of Schedule, never concurrently
// with itself or a sibling. Its methods are safe for concurrent use.
type Task struct {
	loop      *Loop
	stage     Stage
	run       func()
	hasHangUp atomic.Bool

	// The mutex of the loop guards the remaining fields.
	group *taskGroup
	// A pending task is not queued if its stage came while it could not run.
	isPending, isQueued bool
	scheduledAt         time.Duration
	meanDuration        time.Duration
	longUntil           time.Duration
	// timerIndex is the task's index in Loop.timers, or -1.
	timerIndex int
	deadline   time.Duration
}

// taskGroup is the state that siblings share.
type taskGroup struct {
	isRunning, isClosed bool
	tasks               []*Task
	// A group runs neither with its parent nor with any of its children.
	parent            *taskGroup
	children          []*taskGroup
	runningChildCount int
	// isAwaitingChildren keeps further children from starting.
	isAwaitingChildren bool
}

// NewTask returns a task that is not scheduled. run should not block.
func (l *Loop) NewTask(stage Stage, run func()) *Task {
	return l.addTask(&taskGroup{}, stage, run)
}

func (l *Loop) addTask(group *taskGroup, stage Stage, run func()) *Task {
	added := &Task{loop: l, stage: stage, run: run, group: group, timerIndex: -1}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	group.tasks = append(group.tasks, added)
	return added
}

// NewSibling returns a task that may share the state of t without a lock.
func (t *Task) NewSibling(stage Stage, run func()) *Task { return t.loop.addTask(t.group, stage, run) }

// NewChild returns a task that never runs concurrently with t, but may with other children. So it may read
// the state of t without a lock.
func (t *Task) NewChild(stage Stage, run func()) *Task {
	child := t.loop.addTask(&taskGroup{parent: t.group}, stage, run)
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.group.children = append(t.group.children, child.group)
	return child
}

// Schedule runs t at the next occurrence of its stage.
func (t *Task) Schedule() {
	l := t.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.enqueueTask(t)
	l.wakeBefore(0)
}

// ScheduleWithin calls Schedule after delay, unless t starts a run before that.
func (t *Task) ScheduleWithin(delay time.Duration) {
	if delay <= 0 {
		t.Schedule()
		return
	}
	l := t.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch deadline := l.getElapsed() + min(delay, maxWait); {
	case t.isPending || t.group.isClosed:
		return
	case t.timerIndex < 0:
		t.deadline = deadline
		heap.Push(&l.timers, t)
	case deadline < t.deadline:
		t.deadline = deadline
		heap.Fix(&l.timers, t.timerIndex)
	}
	l.wakeBefore(t.deadline)
}

// MarkLong announces that the next runs of t may take milliseconds, so the cycle does not wait for them.
func (t *Task) MarkLong() {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.longUntil = t.loop.getElapsed() + longMarkDuration
}

// HasHangUp reports whether the descriptor that schedules t has failed, or its peer has closed it.
func (t *Task) HasHangUp() bool { return t.hasHangUp.Load() }

// Close waits for the runs in progress, and prevents further runs of t, its siblings and its children. They must not call it.
func (t *Task) Close() {
	l := t.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	groups := append([]*taskGroup{t.group}, t.group.children...)
	for _, g := range groups {
		g.isClosed = true
	}
	for _, g := range groups {
		for g.isRunning {
			l.taskEnded.Wait()
		}
		for _, closed := range g.tasks {
			l.removeTimer(closed)
		}
	}
}

func (l *Loop) enqueueTask(t *Task) {
	if !t.isPending {
		t.isPending, t.scheduledAt = true, l.getElapsed()
	}
	if !t.isQueued && !t.group.isClosed {
		t.isQueued = true
		l.queues[t.stage].pushTask(t)
	}
}

func (t *Task) isRunnable() bool {
	g := t.group
	return t.isPending && !g.isRunning && !g.isClosed && g.runningChildCount == 0 && (g.parent == nil || !g.parent.isRunning && !g.parent.isAwaitingChildren)
}

// SmoothDuration adds duration to a moving mean. It is capped, so that one preemption does not take the mean above maxDuration.
func SmoothDuration(mean, duration, maxDuration time.Duration) time.Duration {
	return mean + (min(duration, 2*maxDuration)-mean)/durationSmoothing
}

// isLong reports whether t runs beside the cycle.
func (t *Task) isLong() bool {
	return t.meanDuration > t.loop.GetMaxDuration(t.stage) || t.longUntil > t.loop.pacing.cycleStartedAt
}

func (l *Loop) removeTimer(t *Task) {
	if t.timerIndex >= 0 {
		heap.Remove(&l.timers, t.timerIndex)
	}
}

// runTask releases the mutex while the pending task t runs, and returns the duration.
func (l *Loop) runTask(t *Task) time.Duration {
	g := t.group
	if !t.isRunnable() {
		g.isAwaitingChildren = g.isAwaitingChildren || t.isPending && g.runningChildCount > 0
		return 0
	}
	if g.parent != nil {
		g.parent.runningChildCount++
	}
	l.removeTimer(t)
	g.isRunning, g.isAwaitingChildren, t.isPending = true, false, false
	startedAt, statistics := l.getElapsed(), &l.statistics.Stages[t.stage]
	statistics.addWait(startedAt - t.scheduledAt)
	l.mutex.Unlock()
	t.run()
	duration := l.getElapsed() - startedAt
	l.mutex.Lock()
	statistics.RunTime += duration
	t.meanDuration = SmoothDuration(t.meanDuration, duration, l.GetMaxDuration(t.stage))
	if g.isRunning = false; g.isClosed {
		l.taskEnded.Broadcast()
	}
	l.requeueTasks(g)
	for _, child := range g.children {
		l.requeueTasks(child)
	}
	if g.parent != nil {
		if g.parent.runningChildCount--; g.parent.runningChildCount == 0 {
			l.requeueTasks(g.parent)
		}
	}
	return duration
}

// requeueTasks queues the tasks of g whose stage came while they could not run.
func (l *Loop) requeueTasks(g *taskGroup) {
	for _, t := range g.tasks {
		if t.isPending && !t.isQueued {
			l.enqueueTask(t)
			l.wakeBefore(0)
		}
	}
}

// timerHeap implements heap.Interface, ordered by deadline.
type timerHeap []*Task

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timerIndex, h[j].timerIndex = i, j
}

func (h *timerHeap) Push(task any) {
	task.(*Task).timerIndex = len(*h)
	*h = append(*h, task.(*Task))
}

func (h *timerHeap) Pop() any {
	last := &(*h)[len(*h)-1]
	task := *last
	*last, *h, task.timerIndex = nil, (*h)[:len(*h)-1], -1
	return task
}
