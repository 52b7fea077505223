package relay

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

// load is the service period of a node on a logarithmic scale, and the flag slowFlag. The service period is the time
// in which the node can exchange one packet with each client that relays through it: the period of its event loop for
// every clientsPerCycle of them. It shows both the work of a node and the speed of its machine. journal/relays.md
// and journal/small-clients.md have the measurements.
type load uint8

const (
	slowFlag, worstLoad load = 1 << 7, math.MaxUint8
	// A period above referencePeriod adds about loadPerDoubling each time that it doubles.
	referencePeriod = 500 * time.Microsecond
	loadPerDoubling = 8
	// slowPenalty is finite, so that a slow node still relays when the others are overloaded by its clients.
	slowPenalty      = 40
	loadSamplePeriod = 250 * time.Millisecond

	clientsPerCycle = 8
	// Frames from a client to its relay wait for the part of the service period that exceeds
	// undelayedPeriod, at most maxBatchDelay.
	undelayedPeriod, maxBatchDelay = 4 * time.Millisecond, 20 * time.Millisecond
	// The replies to one packet arrive close together, and a late one no longer carries the TCP acknowledgment. So a
	// longer wait than replyDelayPercent of that saves few packets.
	replyDelayPercent = 35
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

// getBatchDelay returns about how long a client's frame to a relay with this load waits to share a packet.
func (l load) getBatchDelay() time.Duration { return batchDelays[l&^slowFlag] }

// getReplyDelay returns how long a frame to a client waits in a relay with this load. Without other cells, all replies
// of a round pass this relay, so the full wait pays.
func (l load) getReplyDelay(hasOtherCells bool) time.Duration {
	if hasOtherCells {
		return l.getBatchDelay() * replyDelayPercent / 100
	}
	return l.getBatchDelay()
}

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

// encodeRatio returns ratio on the scale of a load.
func encodeRatio(ratio float64) load {
	return load(min(loadPerDoubling*math.Log2(1+ratio), float64(slowFlag-1)))
}

// loadMeter measures the load of this node. Its methods are safe for concurrent use.
type loadMeter struct {
	isSlow func() bool
	// latest is a load.
	latest       atomic.Uint32
	latestReport atomic.Pointer[workReport]

	mutex      sync.Mutex
	sampleTime time.Time
	// The sums and counts cover the time since sampleTime, and the means about two earlier samples.
	periodSum, meanPeriod                     time.Duration
	meanUtilization                           float64
	periodCount, requestCount, utilizationSum int
	// clients holds the IDs of the clients' connections that have relayed since sampleTime.
	clients map[uint64]struct{}
	cell    cellComparison
}

// requestBatch describes the requests of one read.
type requestBatch struct {
	// clientID is zero if a storage node has sent them.
	clientID uint64
	// ownCount is the number of those for this node.
	ownCount int
	// relay is zero, or the node that has forwarded them and has sent relayReport.
	relay       topology.NodeID
	relayReport workReport
	// period and utilizationPercent are those of the loop at the time of the read.
	period             time.Duration
	utilizationPercent int
}

func (m *loadMeter) getLoad() load { return load(m.latest.Load()) }

func (m *loadMeter) getReport() workReport {
	if report := m.latestReport.Load(); report != nil {
		return *report
	}
	return workReport{}
}

func (m *loadMeter) addRequests(now time.Time, batch requestBatch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if batch.clientID != 0 {
		m.clients[batch.clientID] = struct{}{}
	}
	m.cell.addReport(batch.relay, batch.relayReport)
	m.periodSum, m.periodCount = m.periodSum+batch.period, m.periodCount+1
	m.requestCount, m.utilizationSum = m.requestCount+batch.ownCount, m.utilizationSum+min(batch.utilizationPercent, 100)
	if now.Sub(m.sampleTime) >= loadSamplePeriod {
		m.takeSample(now)
	}
}

func (m *loadMeter) takeSample(now time.Time) {
	servicePeriod := m.periodSum / time.Duration(m.periodCount) * time.Duration(max(len(m.clients), clientsPerCycle)) / clientsPerCycle
	m.meanPeriod = (m.meanPeriod + servicePeriod) / 2
	m.meanUtilization = (m.meanUtilization + float64(m.utilizationSum)/float64(m.periodCount)) / 2
	report := workReport{encodeRate(float64(m.requestCount) / now.Sub(m.sampleTime).Seconds()), uint8(m.meanUtilization)}
	isHot, penalty := m.cell.updateState(report, servicePeriod > 0)
	sample := min(encodeRatio(float64(m.meanPeriod)/float64(referencePeriod))+penalty, slowFlag-1)
	if isHot || m.isSlow() {
		sample |= slowFlag
	}
	m.latest.Store(uint32(sample))
	m.latestReport.Store(&report)
	clear(m.clients)
	m.sampleTime, m.periodSum, m.periodCount, m.requestCount, m.utilizationSum = now, 0, 0, 0, 0
}
