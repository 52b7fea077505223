package storage

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
)

// raftTasks run an incarnation in the cycle of the node's event loop. The first three are siblings, and
// together they are the Raft loop. A cycle yields one log write for all shards, and one frame for each peer.
type raftTasks struct {
	apply, propose, acknowledge, sync *eventloop.Task
	// isStarted is false while events may arrive, but the incarnation does not run yet.
	isStarted atomic.Bool
	// isProposing lets leaders start their waiting requests. They do so after the agents have added theirs.
	isProposing bool
	// isBusy means that the event loop has an interval.
	isBusy bool
	// canShareRounds lets an entry confirm the reads that wait, which saves their heartbeats. They then wait
	// for a sync, so the disk must be fast.
	canShareRounds bool
}

func (inc *incarnation) createTasks(loop *eventloop.Loop) {
	t := &inc.tasks
	t.apply = loop.NewTask(eventloop.Apply, func() { inc.runRaft(eventloop.Apply) })
	t.propose = t.apply.NewSibling(eventloop.Propose, func() { inc.runRaft(eventloop.Propose) })
	t.acknowledge = t.apply.NewSibling(eventloop.Acknowledge, func() { inc.runRaft(eventloop.Acknowledge) })
	t.sync = loop.NewTask(eventloop.Sync, func() {
		if batches := inc.logWrites.takeAll(); len(batches) > 0 && inc.lifetime.Err() == nil {
			if err := inc.writeLog(batches); err != nil {
				inc.stop(err)
			}
		}
	})
	inc.events.wakeConsumer, inc.logWrites.wakeConsumer = t.apply.Schedule, t.sync.Schedule
}

// runLoop runs the Raft loop until the incarnation ends.
func (inc *incarnation) runLoop() {
	inc.startWorker(func() error {
		<-inc.lifetime.Done()
		inc.tasks.sync.Close()
		return nil
	})
	inc.tasks.isStarted.Store(true)
	inc.tasks.apply.Schedule()
	select {
	case <-inc.node.closing:
		inc.events.pushItem(inc.startClosing)
		<-inc.lifetime.Done()
	case <-inc.lifetime.Done():
	}
	inc.tasks.apply.Close()
}

// runRaft handles all queued events and due ticks, and then does the work of stage.
func (inc *incarnation) runRaft(stage eventloop.Stage) {
	t := &inc.tasks
	if !t.isStarted.Load() || inc.lifetime.Err() != nil {
		return
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case logReadError:
			inc.stop(cause.error)
		default:
			panic(cause)
		}
	}()
	if inc.tickCount == 0 {
		inc.startReplicas()
	}
	for _, event := range inc.events.takeAll() {
		event()
	}
	if time.Until(inc.ticks.dueTime) <= 0 {
		inc.handleDueTicks()
	}
	t.isProposing, t.isBusy = stage == eventloop.Propose, inc.config.Loop.GetInterval() > 0
	t.canShareRounds = t.isBusy && !t.sync.IsLong()
	if inc.processReplicas(); len(inc.dirty) > 0 {
		t.propose.Schedule()
	}
	if len(inc.queuedWrites) > 0 {
		inc.logWrites.pushItem(inc.queuedWrites)
		inc.queuedWrites = nil
	}
	switch {
	case inc.isReadyToClose():
		inc.flushFrames()
		inc.stop(nil)
	case stage == eventloop.Acknowledge:
		t.apply.ScheduleWithin(min(inc.flushFrames(), time.Until(inc.ticks.dueTime)))
	default:
		t.acknowledge.Schedule()
	}
}

func (inc *incarnation) startReplicas() {
	inc.balancer.startTime = time.Now()
	for _, r := range inc.replicas {
		inc.reconcileReplica(r.hosted)
	}
	inc.handleTick()
	inc.scheduleTicks(1)
}

// processReplicas leaves those replicas dirty whose requests wait for the stage Propose.
func (inc *incarnation) processReplicas() {
	waiting := inc.dirty[:0]
	for _, r := range inc.dirty {
		r.processReady()
		if r.isDirty = !inc.tasks.isProposing && r.canStartRequests(); r.isDirty {
			waiting = append(waiting, r)
		}
	}
	inc.dirty = waiting
}

// flushFrames returns the time until it must be called again.
func (inc *incarnation) flushFrames() time.Duration {
	delay := noFrameDue
	for _, s := range inc.sessions {
		delay = min(delay, s.flushDueFrame())
	}
	if cap(inc.frameBuffer) > frameTargetBytes {
		inc.frameBuffer = nil
	}
	return delay
}
