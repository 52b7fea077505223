package eventloop

import "jubilee.example/jubilee/internal/base/prefetch"

// taskQueue holds the tasks of one stage in arrival order.
type taskQueue struct {
	// tasks[:poppedCount] are nil.
	tasks       []*Task
	poppedCount int
}

func (q *taskQueue) getLength() int { return len(q.tasks) - q.poppedCount }

func (q *taskQueue) pushTask(t *Task) { q.tasks = append(q.tasks, t) }

// popTask requires a task in q. It takes amortized constant time.
func (q *taskQueue) popTask() *Task {
	first := q.tasks[q.poppedCount]
	q.tasks[q.poppedCount] = nil
	if q.poppedCount++; q.poppedCount >= q.getLength() {
		length := copy(q.tasks, q.tasks[q.poppedCount:])
		clear(q.tasks[length:])
		q.tasks, q.poppedCount = q.tasks[:length], 0
	}
	if q.getLength() > 0 {
		prefetch.LoadObject(q.tasks[q.poppedCount])
	}
	return first
}
