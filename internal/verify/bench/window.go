package bench

import "time"

// windowDuration is the length of the consecutive parts of a timed run that WorstWindow compares.
const windowDuration = 10 * time.Second

// WorstWindow holds the highest percentiles of any whole 10 s of the timed run. They may be of different windows.
type WorstWindow struct {
	CommitP50Ms float64 `json:"commit_p50_ms"`
	CommitP99Ms float64 `json:"commit_p99_ms"`
	ReadP99Ms   float64 `json:"read_p99_ms"`
}

// windowTracker combines the seconds of a timed run into windows.
type windowTracker struct {
	current *tally
	// startElapsed is the time from the start of the run to that of current.
	startElapsed time.Duration
	// worst is nil until the first window has ended.
	worst *WorstWindow
}

// addInterval adds the transactions that ended since its previous call, until elapsed after the start of the run.
func (w *windowTracker) addInterval(interval *tally, elapsed time.Duration) {
	if w.current == nil {
		w.current = newTally()
	}
	w.current.commitLatencies.Merge(interval.commitLatencies)
	w.current.readLatencies.Merge(interval.readLatencies)
	if elapsed-w.startElapsed < windowDuration {
		return
	}
	if w.worst == nil {
		w.worst = &WorstWindow{}
	}
	summary := w.current.summarize(windowDuration)
	*w.worst = WorstWindow{
		CommitP50Ms: max(w.worst.CommitP50Ms, summary.CommitP50Ms),
		CommitP99Ms: max(w.worst.CommitP99Ms, summary.CommitP99Ms),
		ReadP99Ms:   max(w.worst.ReadP99Ms, summary.ReadP99Ms),
	}
	w.current, w.startElapsed = nil, elapsed
}
