// Package eventloop runs the request path of a process in cycles. One goroutine takes each request through all
// stages, so nothing is handed to another thread while one core suffices. docs/request-path.md describes the design.
package eventloop

import (
	"cmp"
	"container/heap"
	"runtime"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/tuning"
)

const (
	// maxWait bounds every wait, which keeps deadlines from overflowing.
	maxWait = time.Hour
	// The cycle continues without a task that has blocked it for one to two times stallTimeout.
	stallTimeout = 10 * time.Millisecond
	// minParallelDuration is the work of a stage that repays waking one more thread.
	minParallelDuration = 250 * time.Microsecond
)

// Loop runs tasks. Its methods are safe for concurrent use.
//
// No goroutine owns the cycle. Workers take the tasks of the current stage from batch, and the last one
// to finish starts the next stage. Usually there is only one.
type Loop struct {
	tuning         *tuning.Values
	origin         time.Time
	maxParallelism int
	// assignments passes a detached task to an idle worker, or nil to have it join the cycle.
	assignments chan *Task
	workers     sync.WaitGroup
	interrupts  chan struct{}

	mutex     sync.Mutex
	taskEnded sync.Cond
	isClosed  bool
	queues    [StageCount][]*Task
	timers    timerHeap
	// poller is nil until the first call of Watch.
	poller *poller

	remainingStages []Stage
	// batch holds the tasks of the current stage. Those before batchIndex have started, and runningCount have not ended.
	batch                    []*Task
	batchIndex, runningCount int
	// stageNumber changes whenever the cycle stops waiting for the tasks that have started.
	stageNumber uint64
	// isAdvancing means that a worker is between two stages. wakeAt is the end of its wait for work, or 0.
	isAdvancing bool
	wakeAt      time.Duration

	watchdog *time.Timer
	// watchedStageNumber is stageNumber as of the start of the watchdog, or 0 while that is stopped.
	watchedStageNumber uint64

	pacing     pacing
	statistics Statistics
}

// New starts a Loop.
func New(values tuning.Values) *Loop {
	l := &Loop{
		tuning: values.FillDefaults(), origin: time.Now(), maxParallelism: max(runtime.GOMAXPROCS(0)-1, 1),
		assignments: make(chan *Task), interrupts: make(chan struct{}, 1),
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.taskEnded.L, l.stageNumber = &l.mutex, 1
	l.watchdog = time.AfterFunc(stallTimeout, l.checkProgress)
	l.wakeWorker(nil)
	return l
}

// Close discards the pending tasks, and waits for those that are running.
func (l *Loop) Close() {
	l.mutex.Lock()
	if !l.isClosed {
		l.isClosed = true
		close(l.assignments)
	}
	l.wakeBefore(0)
	l.watchdog.Stop()
	l.mutex.Unlock()
	l.workers.Wait()
	if l.poller != nil {
		l.poller.closeFiles()
	}
}

func (l *Loop) getElapsed() time.Duration { return time.Since(l.origin) }

func (l *Loop) getMaxDuration(stage Stage) time.Duration {
	if stage == Sync {
		return l.tuning.MaxSyncDuration
	}
	return l.tuning.MaxTaskDuration
}

func (l *Loop) wakeWorker(detached *Task) {
	if l.isClosed {
		return
	}
	select {
	case l.assignments <- detached:
	default:
		l.workers.Go(func() { l.runWorker(detached) })
	}
}

func (l *Loop) runWorker(detached *Task) {
	for isOpen := true; isOpen; detached, isOpen = <-l.assignments {
		l.mutex.Lock()
		if detached != nil {
			l.runDetached(detached)
		} else {
			l.runCycles()
		}
		l.mutex.Unlock()
	}
}

// runCycles returns once another worker is certain to continue the cycle.
func (l *Loop) runCycles() {
	for !l.isClosed && !l.isAdvancing {
		switch {
		case l.batchIndex < len(l.batch):
			task, stageNumber := l.batch[l.batchIndex], l.stageNumber
			l.batchIndex, l.runningCount = l.batchIndex+1, l.runningCount+1
			duration := l.runTask(task)
			if stageNumber != l.stageNumber {
				return
			}
			if l.runningCount--; task.stage == Sync {
				l.pacing.syncTime += duration
			}
		case l.runningCount > 0:
			return
		case len(l.remainingStages) > 0:
			l.startStage(l.remainingStages[0])
			l.remainingStages = l.remainingStages[1:]
		default:
			l.isAdvancing = true
			l.startCycle()
			l.isAdvancing = false
		}
	}
}

// startStage detaches the long tasks of stage, and wakes as many workers as the others need.
func (l *Loop) startStage(stage Stage) {
	if len(l.queues[stage]) == 0 {
		return
	}
	clear(l.batch)
	l.batch, l.queues[stage], l.batchIndex = l.queues[stage], l.batch[:0], 0
	l.stageNumber++
	var totalDuration, longestDuration time.Duration
	l.batch = slices.DeleteFunc(l.batch, func(t *Task) bool {
		switch t.isQueued = false; {
		case t.group.isRunning || !t.isPending:
			return true
		case t.meanDuration > l.getMaxDuration(stage) || t.longUntil > l.pacing.cycleStartedAt:
			l.statistics.Stages[stage].DetachedCount++
			l.wakeWorker(t)
			return true
		default:
			totalDuration, longestDuration = totalDuration+t.meanDuration, max(longestDuration, t.meanDuration)
		}
		return false
	})
	share := max(longestDuration, minParallelDuration)
	if extraCount := min(int((totalDuration-share/2)/share), l.maxParallelism-1); extraCount > 0 {
		slices.SortFunc(l.batch, func(a, b *Task) int { return cmp.Compare(b.meanDuration, a.meanDuration) })
		for range extraCount {
			l.wakeWorker(nil)
		}
	}
}

// startCycle waits for the end of the interval, and then for work.
func (l *Loop) startCycle() {
	now := l.getElapsed()
	l.statistics.CycleCount++
	l.statistics.BusyTime += now - l.pacing.cycleStartedAt
	if remaining := l.pacing.endCycle(now, l.tuning); remaining > 0 {
		l.waitForEvent(remaining, false)
	}
	for now = l.getElapsed(); !l.collectTasks(now) && !l.isClosed; now = l.getElapsed() {
		if l.wakeAt = now + maxWait; len(l.timers) > 0 {
			l.wakeAt = l.timers[0].deadline
		}
		l.waitForEvent(l.wakeAt-now, true)
		l.wakeAt = 0
	}
	l.pacing.cycleStartedAt, l.remainingStages = now, cycleStages
	if l.watchedStageNumber == 0 {
		l.startWatchdog()
	}
}

// collectTasks queues the tasks of due timers and readable descriptors, and reports whether any task is queued.
func (l *Loop) collectTasks(now time.Duration) bool {
	for len(l.timers) > 0 && l.timers[0].deadline <= now {
		l.enqueueTask(heap.Pop(&l.timers).(*Task))
	}
	if l.poller != nil {
		l.poller.visitReadable(l.enqueueTask)
	}
	return slices.ContainsFunc(l.queues[:], func(queue []*Task) bool { return len(queue) > 0 })
}

// waitForEvent releases the mutex for at most timeout. It may return early.
func (l *Loop) waitForEvent(timeout time.Duration, endsOnInput bool) {
	p := l.poller
	l.mutex.Unlock()
	if p != nil {
		p.waitForEvent(timeout, endsOnInput)
	} else {
		select {
		case <-l.interrupts:
		case <-time.After(timeout):
		}
	}
	l.mutex.Lock()
	if p != nil && endsOnInput && l.wakeAt == 0 {
		p.setInterrupted(false)
	}
}

// wakeBefore interrupts a wait for work that would outlast deadline. It does not shorten the interval.
func (l *Loop) wakeBefore(deadline time.Duration) {
	if deadline >= l.wakeAt {
		return
	}
	if l.wakeAt = 0; l.poller != nil {
		l.poller.setInterrupted(true)
		return
	}
	select {
	case l.interrupts <- struct{}{}:
	default:
	}
}

func (l *Loop) startWatchdog() {
	l.watchedStageNumber = l.stageNumber
	l.watchdog.Reset(stallTimeout)
}

// checkProgress detaches the running tasks of a stalled stage, so that a hung disk or a long step of one
// agent stops neither heartbeats nor other shards.
func (l *Loop) checkProgress() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isUnchanged := l.stageNumber == l.watchedStageNumber
	if isUnchanged && l.runningCount > 0 {
		l.stageNumber, l.runningCount = l.stageNumber+1, 0
		l.statistics.StallCount++
		l.wakeWorker(nil)
	}
	if l.watchedStageNumber = 0; !l.isAdvancing && !l.isClosed {
		l.startWatchdog()
	}
}
