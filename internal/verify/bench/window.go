package bench

import "time"

// These are the lengths of the consecutive parts of a timed run that WorstWindow compares. The second applies to a
// phase that names the targets of a fault.
const windowDuration, faultWindowDuration = 10 * time.Second, 5 * time.Second

// WorstWindow holds the highest figures of any whole window of the timed run. They may be of different windows.
type WorstWindow struct {
	Seconds        float64 `json:"seconds"`
	FailedFraction float64 `json:"failed_fraction"`
	CommitP50Ms    float64 `json:"commit_p50_ms"`
	CommitP99Ms    float64 `json:"commit_p99_ms"`
	ReadP99Ms      float64 `json:"read_p99_ms"`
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
// duration is that of a window.
func (w *windowTracker) addInterval(interval *tally, elapsed, duration time.Duration) {
	if w.current == nil {
		w.current = newTally()
	}
	w.current.addDelta(new(interval.exportDelta()))
	if elapsed-w.startElapsed < duration {
		return
	}
	if w.worst == nil {
		w.worst = &WorstWindow{}
	}
	summary := w.current.summarize(duration)
	*w.worst = WorstWindow{
		Seconds:        duration.Seconds(),
		FailedFraction: max(w.worst.FailedFraction, summary.FailedFraction),
		CommitP50Ms:    max(w.worst.CommitP50Ms, summary.CommitP50Ms),
		CommitP99Ms:    max(w.worst.CommitP99Ms, summary.CommitP99Ms),
		ReadP99Ms:      max(w.worst.ReadP99Ms, summary.ReadP99Ms),
	}
	w.current, w.startElapsed = nil, elapsed
}
