package eventloop

import (
	"math/bits"
	"time"
)

// MinWaitBound is the upper bound of the first bucket of StageStatistics.WaitCounts. Each further one doubles
// it, except that the last has none.
const MinWaitBound = 50 * time.Microsecond

// Statistics holds the counters of a Loop since its start.
type Statistics struct {
	// StallCount counts the cycles that blocked the driver until the watchdog replaced it.
	CycleCount, StallCount uint64
	BusyTime               time.Duration
	Stages                 [StageCount]StageStatistics
}

// StageStatistics describes the runs of the tasks of one stage. A wait lasts from Schedule to the run.
type StageStatistics struct {
	WaitCounts        [14]uint64
	WaitTime, RunTime time.Duration
	// DetachedCount counts the runs beside the cycle.
	DetachedCount uint64
}

func (s *StageStatistics) addWait(wait time.Duration) {
	s.WaitTime += wait
	s.WaitCounts[min(bits.Len64(uint64(wait/MinWaitBound)), len(s.WaitCounts)-1)]++
}

// GetStatistics returns the current counters.
func (l *Loop) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.statistics
}
