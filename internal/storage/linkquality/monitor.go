package linkquality

import (
	"math"
	"time"
)

// degradedTicks is how long a node stays degraded after the last evidence, so that rare losses cause no flapping.
const degradedTicks = 2 * recentTicks

// Monitor compares the links of one node. It counts ticks instead of time, so that a pause of the node ages nothing.
type Monitor struct {
	TickInterval time.Duration
	// SilenceTicks exceeds the interval between two frames of a healthy peer.
	SilenceTicks uint64

	links     []*Link
	tickCount uint64
	// tickDueUs is zero, or the timestamp at which the next tick is due. pauseEndUs is that of the last late tick.
	tickDueUs, pauseEndUs uint64
	pauses                stallHistory
	// recoveryTick is the first tick at which the node is not degraded.
	recoveryTick uint64
}

// AddLink adds the Link of a new peer, before that observes anything.
func (m *Monitor) AddLink(l *Link) { m.links, l.monitor = append(m.links, l), m }

// ExpectTick states that the next HandleTick is due at dueUs. If it is later, this node has paused.
func (m *Monitor) ExpectTick(dueUs uint64) { m.tickDueUs = dueUs }

// hasPaused reports whether a tick has been late by a tick interval between the timestamps startUs and nowUs.
func (m *Monitor) hasPaused(startUs, nowUs uint64) bool {
	return startUs < m.pauseEndUs || m.tickDueUs != 0 && nowUs > m.tickDueUs+uint64(m.TickInterval.Microseconds())
}

// HandleTick updates the results of IsDegraded and Link.IsUnstable.
func (m *Monitor) HandleTick(nowUs uint64) {
	if m.hasPaused(nowUs, nowUs) {
		m.pauseEndUs = nowUs
		m.pauses.addStall(m.tickCount)
	}
	m.tickCount, m.tickDueUs = m.tickCount+1, 0
	m.pauses.removeOldStalls(m.tickCount)
	liveCount, confirmedCount, pauseCount := 0, 0, m.pauses.countStalls(m.tickCount, recentTicks)
	for _, l := range m.links {
		l.stalls.removeOldStalls(m.tickCount)
		if l.floor != 0 {
			l.floor += m.TickInterval / floorDriftDivisor
		}
		stallCount := l.countRecentStalls()
		l.isUnstable = stallCount > 0 && m.exceedsOtherLinks(l, float64(stallCount))
		if l.isSilent() {
			continue
		}
		liveCount++
		// A peer also sees the pauses of this node, and this node those of the peer. Both see a stall of the network.
		//mutation:linkQuality.peerReport true 1 of 2
		//mutation:linkQuality.ownStalls true 2 of 2
		if l.isReportedUnstable && stallCount >= max(minStallCount, pauseCount) {
			confirmedCount++
		}
	}
	//mutation:linkQuality.majority replace liveCount/2 => 0
	if confirmedCount > liveCount/2 {
		m.recoveryTick = m.tickCount + degradedTicks
	}
}

func (m *Monitor) exceedsOtherLinks(l *Link, stallCount float64) bool {
	bestRate := math.Inf(1)
	for _, other := range m.links {
		if other != l && !other.isSilent() {
			bestRate = min(bestRate, other.stalls.getRate(m.tickCount))
		}
	}
	return stallCount >= minStallCount+onsetRatio*bestRate || l.isUnstable && stallCount > releaseRatio*bestRate
}

// IsDegraded reports whether most peers have recently found their link to this node unstable, for another cause
// than its pauses. Its links to clients are then probably unstable too.
func (m *Monitor) IsDegraded() bool { return m.tickCount < m.recoveryTick }
