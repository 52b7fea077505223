package bench

import (
	"errors"
	"math"
	"time"
)

const (
	maxSearchDuration = 3 * time.Minute
	firstProbeRate    = 1000
	minProbeRate      = 10
	// A short probe suffices to bracket the rate. Near the limit, a probe must be long enough for a
	// queue to build up and for compactions to run.
	bracketProbeDuration = 3 * time.Second
	refineProbeDuration  = 10 * time.Second
	probeWarmup          = time.Second
	// searchPrecision is the ratio between a failing and a passing rate at which the search ends.
	searchPrecision   = 1.05
	maxFailedFraction = 0.001
)

var errNoRate = errors.New("no rate meets the latency and failure limits")

// rateSearch finds the highest rate that meets the limits, by doubling and then by bisection.
type rateSearch struct {
	// runProbe offers rate for probeWarmup plus duration, and reports whether the limits were met.
	runProbe func(rate float64, duration time.Duration) (bool, error)
	// hasTimeFor reports whether a probe of duration is certain to end within maxSearchDuration.
	hasTimeFor func(duration time.Duration) bool
}

func (s rateSearch) findRate() (float64, error) {
	passing, failing, err := s.bracketRate()
	// A rate that passed only a short probe is confirmed by a long one. If that fails, the bracket moves down.
	isConfirmed := false
	for err == nil && passing > 0 && s.hasTimeFor(refineProbeDuration) {
		rate := passing
		if isConfirmed {
			if rate = math.Round(math.Sqrt(passing * failing)); failing/passing <= searchPrecision || rate == passing || rate == failing {
				break
			}
		}
		var isMet bool
		switch isMet, err = s.runProbe(rate, refineProbeDuration); {
		case isMet:
			passing, isConfirmed = rate, true
		case isConfirmed:
			failing = rate
		case rate/2 >= minProbeRate:
			passing, failing = math.Round(rate/2), rate
		default:
			passing = 0
		}
	}
	if err == nil && passing == 0 {
		err = errNoRate
	}
	return passing, err
}

// bracketRate returns a rate that passed and one that failed. Either is 0 if none was found.
func (s rateSearch) bracketRate() (passing, failing float64, err error) {
	for rate := float64(firstProbeRate); (passing == 0 || failing == 0) && rate >= minProbeRate && rate <= maxRate; {
		// Bisection never looks above a failing rate, so one stall must not decide it.
		isMet := false
		for try := 0; try < 2 && !isMet; try++ {
			if !s.hasTimeFor(bracketProbeDuration) {
				return passing, failing, nil
			}
			if isMet, err = s.runProbe(rate, bracketProbeDuration); err != nil {
				return 0, 0, err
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

func (o *Options) meetsLimits(summary Summary) bool {
	return summary.SucceededCount > 0 && summary.FailedFraction <= maxFailedFraction &&
		summary.CommitP99Ms <= o.CommitLimit.Seconds()*1000 && summary.ReadP99Ms <= o.ReadLimit.Seconds()*1000
}
