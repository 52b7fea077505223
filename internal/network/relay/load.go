package relay

import (
	"sync"
	"sync/atomic"
	"time"
)

// load is a node's rate of work, in units of workPerLoadUnit per second, and the flag slowFlag.
type load uint8

const (
	slowFlag load = 1 << 7
	// Forwarding a request is one unit of work, and executing one is executionWork.
	executionWork   = 2
	workPerLoadUnit = 500
	// slowPenalty is about the load of a two-core node at its peak.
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
	work       int
}

func (m *loadMeter) getLoad() load { return load(m.latest.Load()) }

func (m *loadMeter) addWork(now time.Time, work int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.work += work
	if elapsed := now.Sub(m.sampleTime); elapsed >= loadSamplePeriod {
		sample := load(min(float64(m.work)/elapsed.Seconds()/workPerLoadUnit, float64(slowFlag-1)))
		if m.isSlow() {
			sample |= slowFlag
		}
		m.latest.Store(uint32(sample))
		m.sampleTime, m.work = now, 0
	}
}
