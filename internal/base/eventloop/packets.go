package eventloop

import (
	"sync/atomic"
	"time"
)

// journal/packet-pacing.md has the measurements behind these values.
const (
	// With fewer descriptors, the packets of one cycle are too few to be worth a wait.
	minPacedDescriptorCount = 48
	// The write period grows from zero to maxWritePeriod while the share of the time in the stage Send grows through this range.
	minSendShare, maxSendShare = 0.04, 0.09
	maxWritePeriod             = 10 * time.Millisecond
	sendShareSmoothing         = 500 * time.Millisecond
	// It also needs a utilization in this range. Below it, the machine has the time for the packets, and a wait would only add latency.
	minBusyShare, maxBusyShare = 0.55, 0.85
	// The write period grows further, to maxSaturationFactor times that, while the utilization grows through this range.
	// A saturated loop delays requests far more than the packets that it then saves.
	minSaturation, maxSaturation = 0.75, 0.95
	maxSaturationFactor          = 2.5
	// cyclesPerWritePeriod keeps replication, which the write period does not delay, from taking the time that it saves.
	cyclesPerWritePeriod = 4
)

// packetPacing limits the packets of a small machine with many connections. The kernel spends several times the
// duration of a write on its packet, on the same cores, so the stage Send shows a cost that the utilization understates.
type packetPacing struct {
	// isSmallMachine is constant.
	isSmallMachine  bool
	descriptorCount int
	// sendTime is the duration of the tasks of Send in the current cycle.
	sendTime  time.Duration
	sendShare float64
	// busyShare is the utilization over sendShareSmoothing.
	busyShare float64
	period    atomic.Int64
}

// endCycle returns the least time between the starts of two cycles. elapsed is the time since the start of the last one.
func (p *packetPacing) endCycle(elapsed, busyTime time.Duration) time.Duration {
	p.sendShare = (p.sendShare*float64(sendShareSmoothing) + float64(p.sendTime)) / float64(sendShareSmoothing+elapsed)
	p.busyShare = (p.busyShare*float64(sendShareSmoothing) + float64(busyTime)) / float64(sendShareSmoothing+elapsed)
	p.sendTime = 0
	var period time.Duration
	if p.isSmallMachine && p.descriptorCount >= minPacedDescriptorCount {
		period = time.Duration(normalizeShare(p.sendShare, minSendShare, maxSendShare) * normalizeShare(p.busyShare, minBusyShare, maxBusyShare) * float64(maxWritePeriod))
	}
	saturation := normalizeShare(p.busyShare, minSaturation, maxSaturation)
	p.period.Store(int64(float64(period) * (1 + (maxSaturationFactor-1)*saturation)))
	return period / cyclesPerWritePeriod
}

// normalizeShare returns 0 up to low, and grows linearly to 1 at high.
func normalizeShare(share, low, high float64) float64 { return min(max(share-low, 0)/(high-low), 1) }

// GetWritePeriod returns the time that should pass between two packets on one connection, in either direction.
// It is zero unless a small machine is busy, and packets take much of its time.
func (l *Loop) GetWritePeriod() time.Duration { return time.Duration(l.pacing.packets.period.Load()) }
