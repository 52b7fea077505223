package eventloop

import (
	"slices"
	"time"
)

// admission batches new work at its source. While it has an interval, the loop reads the descriptors of WatchRequests and runs the
// stage Propose once per interval. Everything that follows, such as appends, syncs and acknowledgments, arrives in
// batches already and runs at once. A round of a request thus waits for one interval, not for one at each hop.
//
// The intervals start at multiples of their length on the wall clock. The leaders of all nodes then propose together, as far as
// their clocks agree, so the requests of one transaction share their wait. journal/paced-admission.md has the measurements.
type admission struct {
	// interval is zero if every cycle admits new work.
	interval time.Duration
	// dueAt is the start of the next interval.
	dueAt time.Duration
	// isSuspended means that latencyMode overrides the interval.
	isSuspended bool
	// isOpen describes the latest poll.
	isOpen bool
}

// followUpStages form a cycle within an interval.
var followUpStages = slices.DeleteFunc(slices.Clone(cycleStages), func(stage Stage) bool { return stage == Propose })

// SetAdmissionInterval replaces the interval between all cycles by one between those that admit new work. 0 restores the former.
func (l *Loop) SetAdmissionInterval(interval time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if interval == l.admission.interval {
		return
	}
	l.admission.interval, l.admission.dueAt = interval, 0
	l.wakeBefore(0)
}

func (a *admission) getInterval() time.Duration {
	if a.isSuspended {
		return 0
	}
	return a.interval
}

// updateState precedes each poll. now is the time since origin.
func (a *admission) updateState(now time.Duration) {
	interval := a.getInterval()
	if a.isOpen = interval == 0 || now >= a.dueAt; !a.isOpen || interval == 0 {
		return
	}
	a.dueAt = now + interval - time.Duration(time.Now().UnixNano())%interval
}
