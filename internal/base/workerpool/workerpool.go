// Package workerpool saves the growth of a new stack for each call.
package workerpool

import "sync/atomic"

// maxIdleWorkerCount bounds the stacks that every garbage collection scans.
const maxIdleWorkerCount = 1024

// Pool runs tasks on reused goroutines, whose stacks have already grown. A task never waits for a worker.
type Pool struct {
	// tasks is unbuffered, so a send succeeds only if a worker is idle.
	tasks     chan func()
	idleCount atomic.Int64
	shutdown  <-chan struct{}
}

// New returns a Pool whose idle workers end when shutdown is closed.
func New(shutdown <-chan struct{}) *Pool { return &Pool{tasks: make(chan func()), shutdown: shutdown} }

// StartTask runs task on an idle worker, or on a new one.
func (p *Pool) StartTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go func() {
			for ; task != nil; task = p.waitForTask() {
				task()
			}
		}()
	}
}

// waitForTask returns nil if the worker must end.
func (p *Pool) waitForTask() (task func()) {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) <= maxIdleWorkerCount {
		select {
		case task = <-p.tasks:
		case <-p.shutdown:
		}
	}
	return task
}
