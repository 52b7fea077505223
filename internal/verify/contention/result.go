package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee"
)

// result holds the measurements of one run.
type result struct {
	mutex                             sync.Mutex
	commitLatencies, failureLatencies []time.Duration
	failureCounts                     map[string]int
	unknownCount                      int64
	// runCount counts the runs of the committed closures.
	runCount, maxRunCount int
	// drainTime is the time from the end of duration until the last call returned.
	duration, drainTime time.Duration
}

var failureCauses = []error{
	jubilee.ErrShardUnavailable, jubilee.ErrOverloaded, jubilee.ErrConflict, jubilee.ErrConditionFailed, context.DeadlineExceeded,
}

func (r *result) recordCall(latency time.Duration, runCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.maxRunCount = max(r.maxRunCount, runCount)
	if err == nil {
		r.commitLatencies, r.runCount = append(r.commitLatencies, latency), r.runCount+runCount
		return
	}
	if errors.Is(err, jubilee.ErrOutcomeUnknown) {
		r.unknownCount++
	}
	if index := slices.IndexFunc(failureCauses, func(cause error) bool { return errors.Is(err, cause) }); index >= 0 {
		err = failureCauses[index]
	}
	if r.failureCounts == nil {
		r.failureCounts = map[string]int{}
	}
	r.failureCounts[err.Error()]++
	r.failureLatencies = append(r.failureLatencies, latency)
}

func (r *result) String() string {
	commitCount := float64(len(r.commitLatencies))
	text := fmt.Sprintf("%.0f commits/s, %s, %.2f runs per commit (max %d), drained in %.0f ms",
		commitCount/(r.duration+r.drainTime).Seconds(), formatLatencies(r.commitLatencies),
		float64(r.runCount)/max(commitCount, 1), r.maxRunCount, 1000*r.drainTime.Seconds())
	if len(r.failureLatencies) > 0 {
		text += fmt.Sprintf("; failures %v, %s", r.failureCounts, formatLatencies(r.failureLatencies))
	}
	return text
}

func formatLatencies(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "no latencies"
	}
	slices.Sort(latencies)
	getPercentileMs := func(percent int) float64 { return 1000 * latencies[(len(latencies)-1)*percent/100].Seconds() }
	return fmt.Sprintf("p50/p90/p99/max %.1f/%.1f/%.1f/%.0f ms", getPercentileMs(50), getPercentileMs(90), getPercentileMs(99), getPercentileMs(100))
}
