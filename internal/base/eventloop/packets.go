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
	period    atomic.Int64
}

// endCycle returns the least time between the starts of two cycles. elapsed is the time since the start of the last one.
func (p *packetPacing) endCycle(elapsed time.Duration) time.Duration {
	p.sendShare = (p.sendShare*float64(sendShareSmoothing) + float64(p.sendTime)) / float64(sendShareSmoothing+elapsed)
	p.sendTime = 0
	var period time.Duration
	if p.isSmallMachine && p.descriptorCount >= minPacedDescriptorCount {
		period = time.Duration(min(max(p.sendShare-minSendShare, 0)/(maxSendShare-minSendShare), 1) * float64(maxWritePeriod))
	}
	p.period.Store(int64(period))
	return period / cyclesPerWritePeriod
}

// GetWritePeriod returns the time that should pass between two packets on one connection, in either direction.
// It is zero unless packets take much of a small machine's time.
func (l *Loop) GetWritePeriod() time.Duration { return time.Duration(l.pacing.packets.period.Load()) }
