package storage

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/cores"
	"jubilee.example/jubilee/internal/base/eventloop"
)

// nodeTasks run an incarnation in the cycle of the node's event loop, together with the tasks of its partitions.
// A cycle yields one log write for all shards, and one frame for each peer.
type nodeTasks struct {
	// control handles ticks and everything rare, while no partition runs. flush sends the frames.
	control, flush *eventloop.Task
	// isStarted is false while events may arrive, but the incarnation does not run yet.
	isStarted atomic.Bool
}

func (inc *incarnation) createTasks(loop *eventloop.Loop) {
	loop.AllowBlockingWaits()
	t := &inc.tasks
	t.control = loop.NewTask(eventloop.Apply, inc.guardTask(inc.runControl))
	t.flush = t.control.NewChild(eventloop.Acknowledge, inc.guardTask(inc.flushFrames))
	inc.events.wakeConsumer, inc.logWriter = t.control.Schedule, newLogWriter(inc, loop)
	for index := range getPartitionCount(cores.GetCount()) {
		inc.partitions = append(inc.partitions, newPartition(inc, index))
	}
}

// runLoop runs the tasks until the incarnation ends.
func (inc *incarnation) runLoop() {
	inc.startWorker(inc.logWriter.watchCompletions)
	inc.tasks.isStarted.Store(true)
	inc.tasks.control.Schedule()
	select {
	case <-inc.node.closing:
		inc.events.pushItem(inc.startClosing)
		<-inc.lifetime.Done()
	case <-inc.lifetime.Done():
	}
	inc.tasks.control.Close()
}

// guardTask returns a function that runs work, unless the incarnation has not started or has ended.
func (inc *incarnation) guardTask(work func()) func() {
	return func() {
		defer func() {
			switch cause := recover().(type) {
			case nil:
			case logReadError:
				inc.stop(cause.error)
			default:
				panic(cause)
			}
		}()
		if inc.tasks.isStarted.Load() && inc.lifetime.Err() == nil {
			work()
		}
	}
}

// runExclusively runs work on the control task, and at once if that is the caller.
func (inc *incarnation) runExclusively(work func()) {
	if inc.isExclusive {
		work()
	} else {
		inc.events.pushItem(work)
	}
}

// runControl handles the queued events and due ticks, and then does the work of all partitions.
func (inc *incarnation) runControl() {
	inc.isExclusive = true
	defer func() { inc.isExclusive = false }()
	if inc.tickCount == 0 {
		inc.startReplicas()
	}
	for _, event := range inc.events.takeAll() {
		event()
	}
	for _, p := range inc.partitions {
		p.handleInput()
	}
	if time.Until(inc.ticks.dueTime) <= 0 {
		inc.handleDueTicks()
	}
	for _, p := range inc.partitions {
		p.processReplicas()
		p.finishRun()
	}
	if inc.isReadyToClose() {
		inc.flushFrames()
		inc.stop(nil)
	}
	inc.tasks.flush.Schedule()
	inc.tasks.control.ScheduleWithin(time.Until(inc.ticks.dueTime))
}

func (inc *incarnation) startReplicas() {
	for _, r := range inc.replicas {
		inc.reconcileReplica(r.hosted)
	}
	inc.handleTick()
	inc.scheduleTicks(1)
}

func (inc *incarnation) flushFrames() {
	for _, s := range inc.sessions {
		s.mutex.Lock()
		s.flushFrame()
		s.mutex.Unlock()
	}
}
