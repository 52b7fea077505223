package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	maxSearchDuration = 3 * time.Minute
	firstProbeRate    = 1000
	minProbeRate      = 10
	probeWarmup       = time.Second
	// Short probes locate the rate. Only a long one meets full caches, flushes and compactions.
	bracketProbeDuration = 2 * time.Second
	refineProbeDuration  = 5 * time.Second
	confirmProbeDuration = 30 * time.Second
	// searchPrecision is the ratio between a failing and a passing rate at which bisection ends.
	searchPrecision = 1.05
	// confirmStep multiplies the rate after a failed confirmation.
	confirmStep = 0.9
	// searchMargin multiplies the result, since a rate that has only just passed fails half the time.
	searchMargin = 0.96

	maxFailedFraction = 0.001
	maxLateFraction   = 0.01
)

var errNoRate = errors.New("no rate meets the latency and failure limits")

// rateSearch finds the highest rate that meets the limits: it doubles, bisects and then confirms.
type rateSearch struct {
	// firstRate defaults to firstProbeRate.
	firstRate float64
	// runProbe offers rate for probeWarmup plus duration, and reports whether the limits were met.
	runProbe func(rate float64, duration time.Duration) (bool, error)
	// hasTimeFor reports whether a probe of duration is certain to end within maxSearchDuration.
	hasTimeFor func(duration time.Duration) bool
}

func (s rateSearch) findRate() (float64, error) {
	passing, failing, err := s.bracketRate()
	for err == nil && passing > 0 && failing/passing > searchPrecision && s.hasTimeFor(refineProbeDuration+confirmProbeDuration) {
		rate, isMet := math.Sqrt(passing*failing), false
		if isMet, err = s.runProbe(rate, refineProbeDuration); isMet {
			passing = rate
		} else {
			failing = rate
		}
	}
	for duration, isMet := confirmProbeDuration, false; err == nil && !isMet && passing >= minProbeRate && duration >= refineProbeDuration; {
		if !s.hasTimeFor(duration) {
			duration -= refineProbeDuration
		} else if isMet, err = s.runProbe(passing, duration); !isMet {
			passing *= confirmStep
		}
	}
	if err == nil && passing < minProbeRate {
		err = errNoRate
	}
	return math.Round(passing * searchMargin), err
}

// bracketRate returns a rate that passed and one that failed. Either is 0 if none was found.
func (s rateSearch) bracketRate() (passing, failing float64, err error) {
	for rate := cmp.Or(s.firstRate, firstProbeRate); (passing == 0 || failing == 0) && rate >= minProbeRate && rate <= maxRate; {
		// Bisection never looks above a failing rate, so one stall must not decide it. The second try is
		// longer, so that a stall counts for less.
		isMet := false
		for _, duration := range []time.Duration{bracketProbeDuration, refineProbeDuration} {
			if !s.hasTimeFor(duration) {
				return passing, failing, nil
			}
			if isMet, err = s.runProbe(rate, duration); err != nil {
				return 0, 0, err
			} else if isMet {
				break
			}
		}
		if isMet {
			passing, rate = rate, rate*2
		} else {
			failing, rate = rate, math.Round(rate/2)
		}
	}
	return passing, failing, nil
}

func (r *runner) searchRate(ctx context.Context) (float64, error) {
	return r.searchRateWith(firstProbeRate, func(rate float64, warmup, duration time.Duration) (bool, error) {
		meter := newMeter(time.Now().Add(warmup), duration)
		return r.runProbe(ctx, rate, meter, func(ctx context.Context) error { return r.offerLoad(ctx, rate, 1, meter) })
	})
}

func (r *runner) searchRateWith(firstRate float64, runProbe func(rate float64, warmup, duration time.Duration) (bool, error)) (float64, error) {
	startTime := time.Now()
	scaleDuration := func(duration time.Duration) time.Duration {
		return time.Duration(float64(duration) * r.options.SearchDuration.Seconds() / maxSearchDuration.Seconds())
	}
	return rateSearch{
		firstRate: firstRate,
		hasTimeFor: func(duration time.Duration) bool {
			longestDrain := maxResubmissionDelay + r.options.SlowWriterDelay + r.options.Timeout
			return time.Since(startTime)+scaleDuration(probeWarmup+duration+longestDrain) <= r.options.SearchDuration
		},
		runProbe: func(rate float64, duration time.Duration) (bool, error) {
			return runProbe(rate, scaleDuration(probeWarmup), scaleDuration(duration))
		},
	}.findRate()
}

// runProbe stops early once it cannot pass, which saves time and spares the next probe a backlog.
func (r *runner) runProbe(ctx context.Context, rate float64, meter *meter, offerLoad func(context.Context) error) (isMet bool, err error) {
	const checkInterval = 250 * time.Millisecond
	probeContext, stopProbe := context.WithCancel(ctx)
	defer stopProbe()
	duration := meter.end.Sub(meter.start)
	stopTime := make(chan time.Time, 1)
	go func() {
		defer func() { stopTime <- time.Now() }()
		for wait.ForDuration(probeContext, checkInterval) == nil {
			if meter.hasExceededLimits(&r.options, rate*duration.Seconds()) {
				stopProbe()
			}
		}
	}()
	isStopped := offerLoad(probeContext) != nil
	if ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	summary := meter.summarize()
	isMet = !isStopped && r.options.meetsLimits(summary)
	stopProbe()
	elapsed := min((<-stopTime).Sub(meter.start), duration)
	summary.TransactionsPerSecond *= duration.Seconds() / elapsed.Seconds()
	r.logf("probe %7.0f/s for %4.1f s  %s  within the limits: %t", rate, elapsed.Seconds(), summary.formatLine(), isMet)
	return isMet, nil
}

// hasExceededLimits reports whether a window of expectedCount transactions fails the limits even if
// all remaining ones succeed in time.
func (m *meter) hasExceededLimits(options *Options, expectedCount float64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var failedCount int64
	for _, count := range m.scheduled.failureCounts {
		failedCount += count
	}
	lateCount := countLatenciesAbove(m.scheduled.commitLatencies, options.CommitLimit) + countLatenciesAbove(m.scheduled.readLatencies, options.ReadLimit)
	return float64(failedCount) > maxFailedFraction*expectedCount || float64(lateCount) > maxLateFraction*expectedCount
}

func countLatenciesAbove(latencies *hdrhistogram.Histogram, limit time.Duration) (count int64) {
	if latencies.ValueAtPercentile(100*(1-maxLateFraction)) <= limit.Microseconds() {
		return 0 // Too few to matter, and Distribution is costly.
	}
	for _, bar := range latencies.Distribution() {
		if bar.From > limit.Microseconds() {
			count += bar.Count
		}
	}
	return count
}

func (o *Options) meetsLimits(summary Summary) bool {
	return summary.SucceededCount > 0 && summary.FailedFraction <= maxFailedFraction &&
		summary.CommitP99Ms <= o.CommitLimit.Seconds()*1000 && summary.ReadP99Ms <= o.ReadLimit.Seconds()*1000
}
