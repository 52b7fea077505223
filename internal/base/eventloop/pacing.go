package eventloop

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/tuning"
)

const (
	// utilizationSmoothing is the time over which the utilization is averaged.
	utilizationSmoothing = 100 * time.Millisecond
	// cycleSmoothing is the number of cycles over which their duration is averaged.
	cycleSmoothing = 32
	// minInterval is about the cost of the timer that ends an interval.
	minInterval = 50 * time.Microsecond
)

// pacing derives the interval, the least time between the starts of two cycles, from the share of the time
// that cycles take. A cycle costs packets, a sync and a wake-up whatever it carries, so without an interval a
// process at a tenth of its peak rate would use most of the CPU of the peak.
type pacing struct {
	cycleStartedAt, cycleEndedAt time.Duration
	// syncTime is the part of the current cycle that has waited for the disk.
	syncTime         time.Duration
	utilization      float64
	meanDuration     time.Duration
	interval, period atomic.Int64
}

// endCycle returns the remainder of the interval.
func (p *pacing) endCycle(now time.Duration, values *tuning.Values) time.Duration {
	busy, elapsed := now-p.cycleStartedAt, now-p.cycleEndedAt
	p.utilization = (p.utilization*float64(utilizationSmoothing) + float64(busy-p.syncTime)) / float64(utilizationSmoothing+elapsed)
	slackUtilization := float64(values.SlackPercent) / 100
	excess := max(p.utilization-slackUtilization, 0) / (1 - slackUtilization)
	interval := time.Duration(excess * excess * float64(values.MaxCycleInterval))
	p.meanDuration += (busy - p.meanDuration) / cycleSmoothing
	period := max(interval, p.meanDuration)
	if interval < minInterval {
		interval, period = 0, 0
	}
	p.period.Store(int64(period))
	p.cycleEndedAt, p.syncTime = now, 0
	p.interval.Store(int64(interval))
	return interval - busy
}

// GetInterval returns the least time between the starts of two cycles. It is zero while the loop has slack.
func (l *Loop) GetInterval() time.Duration { return time.Duration(l.pacing.interval.Load()) }

// GetPeriod returns the usual time between the starts of two cycles. It is zero while the loop has slack.
func (l *Loop) GetPeriod() time.Duration { return time.Duration(l.pacing.period.Load()) }
