package agenthost

import (
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// maxIterations bounds how often one run of a supervisor continues with the events that it has caused, such as
	// the results of reads from the store's cache.
	maxIterations = 3
	// longEventBytes is the size of a message from which the agent runs beside the cycle.
	longEventBytes = 256 << 10
)

// event is a call to run in the task of a supervisor, or else a message for its agent.
type event struct {
	call    func()
	from    agent.Address
	message *message.Message
	// arrivedAt is the elapsed time at which a request reached the Host.
	arrivedAt time.Duration
}

// inbox holds the events of one supervisor until its task runs.
type inbox struct {
	mutex  sync.Mutex
	events []event
	// queued is the cost of events, and taken that of the earlier messages that are still charged to the budget.
	queued, taken agent.Backlog
	// isScheduled means that the task will check events again.
	isScheduled bool
	// expiredCount counts the requests that takeRequest has refused. Only the task uses it.
	expiredCount uint64
}

// postEvent requires the mutex of the inbox.
func (s *supervisor) postEvent(posted event) {
	if s.inbox.events = append(s.inbox.events, posted); !s.inbox.isScheduled {
		s.inbox.isScheduled = true
		s.task.Schedule()
	}
}

// postCall queues call regardless of the budget. The number of calls is bounded by
// the store requests in flight.
func (s *supervisor) postCall(call func()) {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	s.postEvent(event{call: call})
}

// postMessage queues posted if the budget allows it.
func (s *supervisor) postMessage(posted event, size int) bool {
	if size > longEventBytes {
		s.task.MarkLong()
	}
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	if !s.tryCharge(posted.message, size) {
		return false
	}
	s.postEvent(posted)
	return true
}

// takeEvents replaces s.events by the queued ones. If there are none or isLast is set, the next event schedules the task.
func (s *supervisor) takeEvents(isLast bool) {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	for class, costBytes := range s.inbox.queued {
		s.inbox.taken[class] += costBytes
	}
	s.events, s.inbox.events, s.inbox.queued = s.inbox.events, s.events[:0], agent.Backlog{}
	s.inbox.isScheduled = len(s.events) > 0 && !isLast
}

// handleEvents is the task of the supervisor. Each iteration handles all queued events, and flushes the agent once.
func (s *supervisor) handleEvents() {
	for iteration := range maxIterations {
		if s.takeEvents(iteration == maxIterations-1); len(s.events) == 0 && iteration > 0 {
			break
		}
		s.elapsed = time.Since(s.host.startTime)
		for index, event := range s.events {
			s.prefetchEvents(index)
			if event.call != nil {
				event.call()
			} else {
				s.takeRequest(&event)
			}
		}
		clear(s.events)
		s.flushAgent()
	}
	s.releaseBudget()
	if s.deadline != noDeadline {
		s.task.ScheduleWithin(s.deadline - s.elapsed)
	}
}
