package throttle

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// After reportLifetime without a newer report, the level falls by one in each further reportLifetime. So the
	// calls that a report keeps from starting cannot prevent the next one.
	reportLifetime = 500 * time.Millisecond
	// A report that is older than maxCurrentAge only delays calls. Any other replaces it, since its node may have restarted.
	maxCurrentAge = time.Second
)

// Follower holds the newest report of one Controller that a client has received. The zero value admits all calls.
// It is safe for concurrent use; an update that is lost to a concurrent one only costs a report.
type Follower struct {
	report     atomic.Uint64
	receivedAt atomic.Int64
}

// ObserveReport ignores a report that has been overtaken.
func (f *Follower) ObserveReport(report Report, now time.Duration) {
	previous := Report(f.report.Load())
	if previous == 0 || report.isNewerThan(previous) || report != previous && now-time.Duration(f.receivedAt.Load()) > maxCurrentAge {
		f.receivedAt.Store(int64(now))
		f.report.Store(uint64(report))
	}
}

// GetShare returns the share of the calls that may start, and whether the others are refused.
func (f *Follower) GetShare(now time.Duration) (share float64, isShedding bool) {
	report := Report(f.report.Load())
	age := now - time.Duration(f.receivedAt.Load())
	level := report.GetLevel() - max(float64(age)/float64(reportLifetime)-1, 0)
	if level <= 0 {
		return 1, false
	}
	return math.Exp2(-level), report.IsShedding() && age <= maxCurrentAge
}
