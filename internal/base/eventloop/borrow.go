package eventloop

import (
	"sync/atomic"
	"time"
)

// This file lets a caller run the cycles of an idle Loop, which saves the wake-up of the driver and, if it polls, its own.
// journal/callers-run-cycles.md has the measurements.

// isPolling lets one borrower in the process poll, since each keeps a scheduler permit from the application.
var isPolling atomic.Bool

// TryBorrow succeeds if the driver is waiting for work, and no cycle is due to wait for an interval. Tasks that are scheduled
// afterwards do not wake the driver, so the caller must not block until it has called Return.
func (l *Loop) TryBorrow() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.wakeAt == 0 || l.poller == nil || l.isThreadBlocked || l.isBorrowed || l.isClosed || l.GetInterval() > 0 {
		return false
	}
	l.isBorrowed = true
	l.workers.Add(1)
	return true
}

// Return follows a successful TryBorrow. It runs one cycle. If the process has spare cores and no other borrower polls, it then
// polls for input and runs further cycles, until isDone returns true or pollTimeout has passed. isDone must not use the Loop.
func (l *Loop) Return(pollTimeout time.Duration, isDone func() bool) {
	defer l.workers.Done()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasInput := false
	if pollTimeout > 0 && l.spareCoreCount > 0 && isPolling.CompareAndSwap(false, true) {
		l.poller.disableWakeOnInput()
		l.pollUntil(l.getElapsed()+pollTimeout, isDone)
		hasInput = l.poller.enableWakeOnInput()
		isPolling.Store(false)
	} else if l.hasQueuedTask() {
		l.runBorrowedCycle(l.getElapsed())
	}
	l.isBorrowed = false
	if hasInput || l.hasQueuedTask() {
		l.wakeBefore(0)
	} else if len(l.timers) > 0 {
		l.wakeBefore(l.timers[0].deadline)
	}
}

func (l *Loop) pollUntil(deadline time.Duration, isDone func() bool) {
	for now := l.getElapsed(); now < deadline && !l.isClosed && !isDone(); now = l.getElapsed() {
		if l.collectTasks(now) {
			l.runBorrowedCycle(now)
			continue
		}
		l.mutex.Unlock()
		yieldThread()
		l.mutex.Lock()
	}
}

func (l *Loop) runBorrowedCycle(now time.Duration) {
	l.startCycle(now)
	l.runStages(cycleStages, 0)
}
