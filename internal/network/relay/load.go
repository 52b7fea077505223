package relay

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// load is the period of a node's event loop on a logarithmic scale, and the flag slowFlag. The period shows both
// the work of a node and the speed of its machine. journal/relays.md has the measurements.
type load uint8

const (
	slowFlag load = 1 << 7
	// A period above referencePeriod adds about loadPerDoubling each time that it doubles.
	referencePeriod  = 500 * time.Microsecond
	loadPerDoubling  = 8
	slowPenalty      = 40
	loadSamplePeriod = 250 * time.Millisecond
)

func (l load) isSlow() bool { return l&slowFlag != 0 }

// getCost orders the nodes of a cell: the lower, the better as a relay.
func (l load) getCost() int {
	if l.isSlow() {
		return int(l&^slowFlag) + slowPenalty
	}
	return int(l)
}

// loadMeter measures the load of this node. Its methods are safe for concurrent use.
type loadMeter struct {
	isSlow func() bool
	latest atomic.Uint32

	mutex      sync.Mutex
	sampleTime time.Time
	// periodSum and periodCount cover the time since sampleTime, and meanPeriod about two earlier samples.
	periodSum, meanPeriod time.Duration
	periodCount           int
}

func (m *loadMeter) getLoad() load { return load(m.latest.Load()) }

func (m *loadMeter) addPeriod(now time.Time, period time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.periodSum, m.periodCount = m.periodSum+period, m.periodCount+1; now.Sub(m.sampleTime) < loadSamplePeriod {
		return
	}
	m.meanPeriod = (m.meanPeriod + m.periodSum/time.Duration(m.periodCount)) / 2
	sample := load(min(loadPerDoubling*math.Log2(1+float64(m.meanPeriod)/float64(referencePeriod)), float64(slowFlag-1)))
	if m.isSlow() {
		sample |= slowFlag
	}
	m.latest.Store(uint32(sample))
	m.sampleTime, m.periodSum, m.periodCount = now, 0, 0
}
