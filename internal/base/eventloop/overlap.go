package eventloop

import "time"

// This file lets the cycles of a process with spare cores overlap. journal/overlapping-cycles.md has the measurements.

const (
	// maxDriverBusyTime bounds the work for which new input waits. Shorter cycles stay on one thread, because an overlap
	// moves the data of each request between cores.
	maxDriverBusyTime = 400 * time.Microsecond
	// Cycles overlap only above minOverlapUtilization. An admission interval makes them long at any
	// utilization, and little input arrives during them, so minPacedOverlapUtilization then applies.
	minOverlapUtilization, minPacedOverlapUtilization = 0.5, 0.9
)

// tryReplaceDriver precedes the run of next. If that would exceed maxDriverBusyTime, another worker becomes the driver, and shares
// the queued tasks. The caller finishes its cycle, and then decrements overlappingCycleCount.
func (l *Loop) tryReplaceDriver(cycle uint64, next *Task) bool {
	if cycle == 0 || cycle != l.driverCycle || l.overlappingCycleCount >= l.spareCoreCount || l.latency.hasSecondDriver {
		return false
	}
	minUtilization := minOverlapUtilization
	if l.admission.getInterval() > 0 {
		minUtilization = minPacedOverlapUtilization
	}
	if l.pacing.utilization <= minUtilization || l.pacing.busyTime+next.meanDuration <= maxDriverBusyTime {
		return false
	}
	l.driverCycle = 0
	l.overlappingCycleCount++
	l.assignWork(l.driveCycles)
	return true
}

// getStages returns the stages of the cycle that follows the latest poll. An overlapping cycle may run the agents of requests
// that another one has admitted, so it also proposes. They would otherwise wait for a second admission interval.
func (l *Loop) getStages() []Stage {
	if l.admission.isOpen || l.overlappingCycleCount > 0 {
		return cycleStages
	}
	return followUpStages
}
