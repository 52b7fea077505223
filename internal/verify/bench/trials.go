package bench

// rateTrials remembers, for each workload, the rates at which the phases with IsTrial passed or failed.
type rateTrials map[string][]rateTrial

type rateTrial struct {
	rate      float64
	hasPassed bool
}

// addResult judges a trial by its failures alone, since the latency limits are those of a search.
func (t rateTrials) addResult(phase Phase, summary Summary) {
	if phase.IsTrial {
		t[phase.Workload] = append(t[phase.Workload], rateTrial{phase.Rate, summary.FailedFraction <= maxFailedFraction})
	}
}

func (t rateTrials) hasFailedUpTo(workloadName string, rate float64) bool {
	for _, trial := range t[workloadName] {
		if !trial.hasPassed && trial.rate <= rate {
			return true
		}
	}
	return false
}

// getHighestRate returns the highest rate at which a trial passed below every failure, or 0.
func (t rateTrials) getHighestRate(workloadName string) (rate float64) {
	for _, trial := range t[workloadName] {
		if !t.hasFailedUpTo(workloadName, trial.rate) {
			rate = max(rate, trial.rate)
		}
	}
	return rate
}

// selectRate returns the rate at which to run phase, or 0 to skip it. A capped phase falls back from a rate
// that has failed. Any other trial is skipped if earlier ones imply its result.
func (t rateTrials) selectRate(phase Phase) float64 {
	hasFailed, highestRate := t.hasFailedUpTo(phase.Workload, phase.Rate), t.getHighestRate(phase.Workload)
	switch {
	case phase.IsCapped && hasFailed:
		return highestRate
	case phase.IsTrial && !phase.IsCapped && (hasFailed || phase.Rate <= highestRate):
		return 0
	default:
		return phase.Rate
	}
}
