// Package linkquality measures the round trips between a node and its peers, from timestamps that each frame carries
// and echoes. Their root mean square is a link's queueing delay. Their tail shows stalls, as of TCP under packet loss.
// No result affects safety. docs/internals/storage.md lists the decisions that use them.
package linkquality

import "time"

// floorDriftDivisor limits the rise of a link's shortest round trip to this fraction of the elapsed time.
const floorDriftDivisor = 100

// Header is what a frame carries for the recipient's Link. Timestamps are microseconds of the node that took them.
type Header struct {
	SendTimeUs uint64
	// EchoTimeUs is zero, or the recipient's last SendTimeUs plus the time for which the sender has held it.
	EchoTimeUs uint64
	// IsUnstable is the sender's Link.IsUnstable.
	IsUnstable bool
}

// Link is one node's record of its link to one peer. Different Links may be used concurrently, but not with their Monitor.
type Link struct {
	monitor *Monitor
	// peerTimeUs is the timestamp of the peer's last frame, or zero. Every frame echoes it, so the peer also
	// measures a stall that begins while none of its frames is unanswered.
	peerTimeUs, receiveTimeUs uint64
	isEchoed                  bool
	receiveTick               uint64
	delays                    delayMeter
	lossWindowStart           segmentCounts
	stallState
}

// stallState is the part of a Link that belongs to one process of the peer.
type stallState struct {
	// floor is the shortest recent round trip, or zero.
	floor  time.Duration
	stalls stallHistory
	// stallEndUs is the arrival of the first frame after the latest stall. Round trips that began earlier belong to that stall.
	stallEndUs                     uint64
	isUnstable, isReportedUnstable bool
}

// NewHeader returns the header of a frame that leaves at nowUs.
func (l *Link) NewHeader(nowUs uint64) Header {
	header := Header{SendTimeUs: nowUs, IsUnstable: l.isUnstable}
	if l.peerTimeUs != 0 {
		header.EchoTimeUs, l.isEchoed = l.peerTimeUs+nowUs-l.receiveTimeUs, true
	}
	return header
}

// ObserveHeader records a frame that has arrived at nowUs.
func (l *Link) ObserveHeader(header Header, nowUs uint64) {
	if l.peerTimeUs == 0 || l.isEchoed { // Of several frames, the first has waited longest.
		l.peerTimeUs, l.receiveTimeUs, l.isEchoed = header.SendTimeUs, nowUs, false
	}
	if l.receiveTick != 0 && l.isSilent() {
		l.recordStall(nowUs)
	}
	l.receiveTick, l.isReportedUnstable = l.monitor.tickCount, header.IsUnstable
	if header.EchoTimeUs == 0 || header.EchoTimeUs > nowUs {
		return
	}
	roundTrip := time.Duration(nowUs-header.EchoTimeUs) * time.Microsecond
	l.delays.addSample(roundTrip)
	if l.floor == 0 || roundTrip < l.floor {
		l.floor = max(roundTrip, time.Microsecond)
	}
	isLate := roundTrip > l.floor+stallTicks*l.monitor.TickInterval && header.EchoTimeUs > l.stallEndUs
	//mutation:linkQuality.ownPause false 2 of 2
	if isLate && !l.monitor.hasPaused(header.EchoTimeUs, nowUs) {
		l.recordStall(nowUs)
	}
}

func (l *Link) recordStall(nowUs uint64) {
	if isAdded := l.stalls.addStall(l.monitor.tickCount); isAdded {
		l.stallEndUs = nowUs
	}
}

// ForgetStalls follows a restart of the peer, whose downtime is no stall.
func (l *Link) ForgetStalls() { l.stallState, l.receiveTick = stallState{}, 0 }

// TakeDelay returns the root mean square of the round trips' excess over the shortest, which ignores distance, and
// discards them. With too few, it repeats its last result, and then returns zero.
func (l *Link) TakeDelay() time.Duration { return l.delays.takeDelay() }

// GetShortestRoundTrip returns the shortest recent round trip, or zero.
func (l *Link) GetShortestRoundTrip() time.Duration { return l.floor }

// IsUnstable reports whether the link stalls repeatedly, and much more often than another link of this node. If all
// stall alike, the fault may be this node's, and none is unstable.
func (l *Link) IsUnstable() bool { return l.isUnstable }

// HasRepeatedStalls is IsUnstable without the comparison to other links.
func (l *Link) HasRepeatedStalls() bool { return l.countRecentStalls() >= minStallCount }

func (l *Link) isSilent() bool {
	return l.receiveTick == 0 || l.monitor.tickCount > l.receiveTick+l.monitor.SilenceTicks
}

func (l *Link) countRecentStalls() int { return l.stalls.countStalls(l.monitor.tickCount, recentTicks) }
