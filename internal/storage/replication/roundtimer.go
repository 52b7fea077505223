package replication

import (
	"cmp"
	"time"
)

const (
	minHedgeDelay = 2 * time.Millisecond
	maxHedgeCount = 4
)

// RoundTimer follows the oldest proposal, or the oldest read round, of a leader.
type RoundTimer struct {
	// startTime is zero if no round is in progress.
	startTime time.Time
	// hedgeTime is when the next hedged request is due, or zero if none is.
	hedgeTime  time.Time
	hedgeCount int
	// medianDuration moves by a fixed ratio toward the duration of each round, so lost messages have little effect on it.
	medianDuration time.Duration
	// totalDuration and roundCount cover the rounds since the last TakeRounds.
	totalDuration time.Duration
	roundCount    int
}

// TakeRounds returns the total duration and the number of the rounds that have ended since its last call.
func (t *RoundTimer) TakeRounds() (totalDuration time.Duration, roundCount int) {
	totalDuration, roundCount, t.totalDuration, t.roundCount = t.totalDuration, t.roundCount, 0, 0
	return totalDuration, roundCount
}

// SetOldestRound treats a change of startTime as the end of the previous round.
func (t *RoundTimer) SetOldestRound(startTime, now time.Time) {
	if startTime.Equal(t.startTime) {
		return
	}
	if !t.startTime.IsZero() {
		duration := now.Sub(t.startTime)
		median := cmp.Or(t.medianDuration, duration)
		t.medianDuration = min(max(duration, median-median/8), median+median/8+1)
		t.totalDuration, t.roundCount = t.totalDuration+duration, t.roundCount+1
	}
	t.startTime, t.hedgeCount = startTime, 0
	t.scheduleHedge(startTime)
}

func (t *RoundTimer) scheduleHedge(lastSendTime time.Time) {
	if t.hedgeTime = (time.Time{}); !t.startTime.IsZero() && t.hedgeCount < maxHedgeCount {
		t.hedgeTime = lastSendTime.Add(max(minHedgeDelay, 2*t.medianDuration) << (t.hedgeCount / 2))
	}
}

// TakeDueHedge reports whether a hedged request is due, and counts it.
func (t *RoundTimer) TakeDueHedge(now time.Time) bool {
	if t.hedgeTime.IsZero() || now.Before(t.hedgeTime) {
		return false
	}
	t.hedgeCount++
	t.scheduleHedge(now)
	return true
}

// GetHedgeTime returns when the next hedged request is due, or zero if none is.
func (t *RoundTimer) GetHedgeTime() time.Time { return t.hedgeTime }
