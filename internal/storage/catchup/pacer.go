// Package catchup decides how fast a storage node sends and receives the backlog of replicas that are behind.
// journal/catch-up-rate.md has the measurements.
package catchup

import (
	"cmp"
	"sync"
	"time"
)

// Rates are in bytes per second.
const (
	// A node with requests starts a catch-up at initialRate, and never falls below minRate.
	minRate, initialRate = 4 << 20, 6 << 20
	// ratePerTransfer is about what one transfer achieves, since it waits for the acknowledgment of each chunk.
	ratePerTransfer = 24 << 20
	// maxLogRate bounds the entries that a node reads from its log for followers, beyond what it appends.
	maxLogRate = 32 << 20
	// A byte of the log costs logCostFactor times as much as one of a snapshot, because the Raft loop handles each entry.
	// The log gets only the part above minRate, since a follower that is sent twice the appends catches up anyway.
	logCostFactor = 4

	// The rate is halved by a latency above maxLatencyRatio times the baseline plus latencyMargin, and otherwise grows by growthFactor.
	maxLatencyRatio, latencyMargin = 1.25, 500 * time.Microsecond
	growthFactor                   = 1.25
	// The baseline is averaged over baselineSampleCount samples.
	baselineSampleCount = 16
	// idleTimeout is the time without traffic after which a catch-up has ended.
	idleTimeout = time.Second
)

// Direction selects the snapshot chunks that a node sends, or those that it receives.
type Direction int

// The directions have separate allowances.
const (
	Outgoing Direction = iota
	Incoming
)

// Pacer holds the catch-up rate of one node, which follows the latency of its own commits. It is safe for concurrent use.
type Pacer struct {
	maxSnapshotRate, maxRate int64

	mutex sync.Mutex
	rate  int64
	// baseline is the latency without a catch-up, or at minRate.
	baseline time.Duration
	// endTimes holds the end of the last reservation of each Direction. logReadTime is the last call of TakeLogRate.
	endTimes    [Incoming + 1]time.Time
	logReadTime time.Time
}

// NewPacer returns the Pacer of an idle node, whose snapshots are limited to maxSnapshotRate.
func NewPacer(maxSnapshotRate int64) *Pacer {
	maxRate := max(maxSnapshotRate, minRate+logCostFactor*maxLogRate)
	return &Pacer{maxSnapshotRate: maxSnapshotRate, maxRate: maxRate, rate: maxRate}
}

// AddSample takes the mean latency of the node's commits since the last call, or zero if it has had too few.
func (p *Pacer) AddSample(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isActive := p.hasRecentTraffic()
	p.baseline = cmp.Or(p.baseline, latency)
	if latency != 0 && (!isActive || p.rate == minRate) {
		p.baseline += (latency - p.baseline) / baselineSampleCount
	}
	switch {
	case latency == 0:
		p.rate = p.maxRate
	case !isActive:
		p.rate = initialRate
	case latency > time.Duration(maxLatencyRatio*float64(p.baseline))+latencyMargin:
		p.rate = max(p.rate/2, minRate)
	default:
		p.rate = min(int64(growthFactor*float64(p.rate)), p.maxRate)
	}
}

func (p *Pacer) hasRecentTraffic() bool {
	return min(time.Since(p.endTimes[Outgoing]), time.Since(p.endTimes[Incoming]), time.Since(p.logReadTime)) < idleTimeout
}

// IsActive reports whether a catch-up is in progress.
func (p *Pacer) IsActive() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.hasRecentTraffic()
}

// ReserveBytes returns the delays until the start and the end of the interval that a snapshot chunk of sizeBytes
// occupies. There is no burst allowance, and a chunk of any size is admitted.
func (p *Pacer) ReserveBytes(direction Direction, sizeBytes int) (startDelay, endDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	startDelay = max(p.endTimes[direction].Sub(now), 0)
	endDelay = startDelay + time.Duration(float64(sizeBytes)/float64(min(p.rate, p.maxSnapshotRate))*float64(time.Second))
	p.endTimes[direction] = now.Add(endDelay)
	return startDelay, endDelay
}

// IsLimiting reports whether the node's requests keep the rate below its maximum.
func (p *Pacer) IsLimiting() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.rate < p.maxRate
}

// GetTransferCount returns the number of concurrent transfers that the present rate needs. Each starts with a flush, which has no limit.
func (p *Pacer) GetTransferCount() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return uint64(1 + p.rate/ratePerTransfer)
}

// TakeLogRate records that followers catch up from the log, and returns their total rate.
func (p *Pacer) TakeLogRate() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.logReadTime = time.Now()
	return min((p.rate-minRate)/logCostFactor, maxLogRate)
}
