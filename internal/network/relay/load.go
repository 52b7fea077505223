package relay

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// load is the service period of a node on a logarithmic scale, and the flag slowFlag. The service period is the time
// in which the node can exchange one packet with each client that relays through it: the period of its event loop for
// every clientsPerCycle of them. It shows both the work of a node and the speed of its machine. journal/relays.md
// and journal/small-clients.md have the measurements.
type load uint8

const (
	slowFlag, worstLoad load = 1 << 7, math.MaxUint8
	// A period above referencePeriod adds about loadPerDoubling each time that it doubles.
	referencePeriod  = 500 * time.Microsecond
	loadPerDoubling  = 8
	slowPenalty      = 40
	loadSamplePeriod = 250 * time.Millisecond

	clientsPerCycle = 8
	// Frames between a client and its relay wait for the part of the service period that exceeds
	// undelayedPeriod, at most maxBatchDelay.
	undelayedPeriod, maxBatchDelay = 4 * time.Millisecond, 20 * time.Millisecond
	// maxTickPeriod gives about as many packets as a wait of maxBatchDelay after the first frame.
	maxTickPeriod = 30 * time.Millisecond
)

// batchDelays is indexed by a load without slowFlag.
var batchDelays = func() (delays [slowFlag]time.Duration) {
	for index := range delays {
		period := time.Duration(float64(referencePeriod) * (math.Exp2(float64(index)/loadPerDoubling) - 1))
		delays[index] = min(max(period-undelayedPeriod, 0), maxBatchDelay)
	}
	return delays
}()

// getBatchDelay returns how long a frame between a client and a relay with this load waits to share a packet.
func (l load) getBatchDelay() time.Duration { return batchDelays[l&^slowFlag] }

// getTickDelay returns how long a client's frame to a relay with this load waits. maxDelay is what it may wait anyway.
// All links of a client write at common ticks, so the requests of a round share one wait and one wake-up. The periods
// are maxTickPeriod divided by a power of two, so that their ticks coincide. now is the client's elapsed time.
func (l load) getTickDelay(now, maxDelay time.Duration) time.Duration {
	batchDelay := l.getBatchDelay()
	if batchDelay <= maxDelay {
		return maxDelay
	}
	period := maxTickPeriod
	for period > 2*batchDelay {
		period /= 2
	}
	return period - now%period
}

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
	// clients holds the IDs of the clients' connections that have relayed since sampleTime.
	clients map[uint64]struct{}
}

func (m *loadMeter) getLoad() load { return load(m.latest.Load()) }

// addRequests records a batch of requests, and the period of the loop. clientID is zero if a storage node has sent it.
func (m *loadMeter) addRequests(now time.Time, period time.Duration, clientID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if clientID != 0 {
		m.clients[clientID] = struct{}{}
	}
	if m.periodSum, m.periodCount = m.periodSum+period, m.periodCount+1; now.Sub(m.sampleTime) < loadSamplePeriod {
		return
	}
	servicePeriod := m.periodSum / time.Duration(m.periodCount) * time.Duration(max(len(m.clients), clientsPerCycle)) / clientsPerCycle
	m.meanPeriod = (m.meanPeriod + servicePeriod) / 2
	clear(m.clients)
	sample := load(min(loadPerDoubling*math.Log2(1+float64(m.meanPeriod)/float64(referencePeriod)), float64(slowFlag-1)))
	if m.isSlow() {
		sample |= slowFlag
	}
	m.latest.Store(uint32(sample))
	m.sampleTime, m.periodSum, m.periodCount = now, 0, 0
}
