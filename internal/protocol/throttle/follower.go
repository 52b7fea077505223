package throttle

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// A report is current for reportLifetime. After that, any other replaces it, since its node may have restarted.
	reportLifetime = forwardDuration
	// The share of an older report doubles in each doublingInterval, so the calls that it refuses cannot prevent the next report.
	doublingInterval = 200 * time.Millisecond
)

// Limit is what a Report demands of a new call.
type Limit struct {
	// Delay is the least age at which the call starts.
	Delay time.Duration
	// RefusedShare is the share of the calls that are refused.
	RefusedShare float64
}

// Follower holds the newest report of one Controller that a client has received. The zero value admits all calls.
// It is safe for concurrent use; an update that is lost to a concurrent one only costs a report.
type Follower struct {
	report     atomic.Uint64
	receivedAt atomic.Int64
}

// ObserveReport ignores a report that has been overtaken.
func (f *Follower) ObserveReport(report Report, now time.Duration) {
	previous := Report(f.report.Load())
	if previous == 0 || report.isNewerThan(previous) || report != previous && now-time.Duration(f.receivedAt.Load()) > reportLifetime {
		f.receivedAt.Store(int64(now))
		f.report.Store(uint64(report))
	}
}

// GetLimit returns the zero Limit unless the node is throttled.
func (f *Follower) GetLimit(now time.Duration) Limit {
	report := Report(f.report.Load())
	level, staleness := report.GetLevel(), max(now-time.Duration(f.receivedAt.Load())-reportLifetime, 0)
	switch {
	case level == 0:
		return Limit{}
	case report.IsShedding():
		return Limit{RefusedShare: 1 - math.Exp2(min(float64(staleness)/float64(doublingInterval)-level, 0))}
	default:
		return Limit{Delay: max(report.getDelay()-staleness, 0)}
	}
}
