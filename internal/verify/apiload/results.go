package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// results holds the latencies of the calls that were due in one phase. It is safe for concurrent use.
type results struct {
	mutex              sync.Mutex
	succeeded, refused []time.Duration
	failedCount        int
	// firstDueTime and lastSuccessTime span more than the phase if a backlog outlasts it.
	firstDueTime, lastSuccessTime time.Time
}

func (r *results) addCall(dueTime time.Time, err error) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.firstDueTime.IsZero() || dueTime.Before(r.firstDueTime) {
		r.firstDueTime = dueTime
	}
	switch {
	case err == nil:
		r.succeeded, r.lastSuccessTime = append(r.succeeded, now.Sub(dueTime)), now
	case connect.CodeOf(err) == connect.CodeResourceExhausted:
		r.refused = append(r.refused, now.Sub(dueTime))
	default:
		r.failedCount++
	}
}

func (r *results) formatSummary(duration time.Duration) string {
	goodput := float64(len(r.succeeded)) / max(duration, r.lastSuccessTime.Sub(r.firstDueTime)).Seconds()
	return fmt.Sprintf("goodput %.1f/s (%s), %d refused (%s), %d failed", goodput, formatLatencies(r.succeeded), len(r.refused), formatLatencies(r.refused), r.failedCount)
}

func formatLatencies(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "-"
	}
	slices.Sort(latencies)
	return fmt.Sprintf("p50 %d ms, p99 %d ms", latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds())
}
