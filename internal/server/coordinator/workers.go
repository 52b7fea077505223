package coordinator

import "sync/atomic"

// maxIdleWorkerCount bounds the stacks that every garbage collection scans.
const maxIdleWorkerCount = 1024

// workerPool runs tasks on reused goroutines, whose stacks have already grown. A task never waits for a worker.
type workerPool struct {
	// tasks is unbuffered, so a send succeeds only if a worker is idle.
	tasks     chan func()
	idleCount atomic.Int64
	// shutdown ends the idle workers when it is closed.
	shutdown <-chan struct{}
}

func (p *workerPool) startTask(task func()) {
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
func (p *workerPool) waitForTask() (task func()) {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) <= maxIdleWorkerCount {
		select {
		case task = <-p.tasks:
		case <-p.shutdown:
		}
	}
	return task
}
