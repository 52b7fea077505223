package eventloop

import (
	"slices"
	"time"
)

// laneStages hold the work of the shards. The other stages belong to connections and the log, which all shards share.
var laneStages = []Stage{Apply, Execute, Propose}

// lane runs the tasks of laneStages for some groups, beside the cycle and on one thread at a time. A few threads
// that seldom wait keep the state of their shards in the processor's cache. journal/peak-throughput.md has the measurements.
type lane struct {
	queues [StageCount]taskQueue
	// mayPropose is set by each cycle that has the stage Propose.
	mayPropose bool
	// workerNumber identifies the worker that serves the lane, and is 0 if none does. A stalled worker is replaced.
	workerNumber uint64
	// progressAt is the start of that worker or of its current task.
	progressAt time.Duration
}

func (n *lane) hasTask(mayPropose bool) bool {
	return n.queues[Apply].getLength()+n.queues[Execute].getLength() > 0 || mayPropose && n.queues[Propose].getLength() > 0
}

func (n *lane) needsWorker(now time.Duration) bool {
	return (n.workerNumber == 0 || now-n.progressAt >= stallTimeout) && n.hasTask(n.mayPropose)
}

// needsCycle reports whether startLanes would let a task run.
func (n *lane) needsCycle(now time.Duration, mayPropose bool) bool {
	return n.needsWorker(now) || mayPropose && !n.mayPropose && n.queues[Propose].getLength() > 0
}

func (n *lane) hasWorker() bool { return n.workerNumber != 0 }

// startLanes is the part of a cycle that follows the input of the shards.
func (l *Loop) startLanes(mayPropose bool) {
	for _, n := range l.balancer.lanes {
		n.mayPropose = n.mayPropose || mayPropose
		now := l.getElapsed()
		if !n.needsWorker(now) {
			continue
		}
		if n.hasWorker() {
			l.statistics.StallCount++
		}
		l.laneWorkerCount++
		workerNumber := l.laneWorkerCount
		n.workerNumber, n.progressAt = workerNumber, now
		l.assignWork(func() { l.runLane(n, workerNumber) })
		l.wakeBefore(now + stallTimeout)
	}
}

// runLane returns when n has no task that may run, or another worker has taken over.
func (l *Loop) runLane(n *lane, workerNumber uint64) {
	if n.workerNumber != workerNumber { // This goroutine has waited stallTimeout for a thread.
		return
	}
	for n.hasTask(n.mayPropose) && !l.isClosed {
		for _, stage := range laneStages {
			queue := &n.queues[stage]
			count := queue.getLength()
			if stage == Propose {
				if !n.mayPropose || count == 0 {
					break
				}
				n.mayPropose = false
			}
			for ; count > 0 && !l.isClosed; count-- {
				n.progressAt = l.getElapsed()
				duration, _ := l.runNextTask(queue, nil)
				if l.statistics.BusyTime += duration; n.workerNumber != workerNumber {
					return
				}
			}
		}
	}
	n.workerNumber = 0
}

// selectQueue returns the queue in which t waits for its run.
func (l *Loop) selectQueue(t *Task) *taskQueue {
	if b := &l.balancer; b.activeCount > 0 && t.fitsLane() {
		return &b.lanes[t.group.laneIndex%b.activeCount].queues[t.stage]
	}
	return &l.queues[t.stage]
}

// fitsLane is false for a parent, whose wait behind other tasks would stop all its children.
func (t *Task) fitsLane() bool {
	return slices.Contains(laneStages, t.stage) && len(t.group.children) == 0
}
