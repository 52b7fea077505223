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

// selectRate returns the rate at which to run phase, or 0 to skip it. Once a trial has failed at the phase's rate or a
// lower one, a capped phase gets the highest rate that passed below every failure, and any other trial is skipped.
func (t rateTrials) selectRate(phase Phase) (rate float64) {
	if !phase.IsTrial && !phase.IsCapped || !t.hasFailedUpTo(phase.Workload, phase.Rate) {
		return phase.Rate
	}
	for _, trial := range t[phase.Workload] {
		if phase.IsCapped && !t.hasFailedUpTo(phase.Workload, trial.rate) {
			rate = max(rate, trial.rate)
		}
	}
	return rate
}
