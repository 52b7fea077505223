package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// MaxExplainedViolations bounds Report.Violations.
const MaxExplainedViolations = 20

// Guarantee names one guarantee of Jubilee.
type Guarantee string

// The guarantees that the checker decides.
const (
	Durability      Guarantee = "P1 durability and recency"
	Atomicity       Guarantee = "P2 atomicity"
	Causality       Guarantee = "P3 causality"
	AtMostOnce      Guarantee = "P4 at most once"
	NoWrongResult   Guarantee = "P5 no wrong result"
	Serializability Guarantee = "P6 serializability"
	RealTimeOrder   Guarantee = "P7 real-time order"
)

// Violation is a counterexample to one guarantee. It names keys and fields, and shows values as hashes.
type Violation struct {
	Guarantee Guarantee `json:"promise"`
	Summary   string    `json:"summary"`
	// Evidence has one line per event involved.
	Evidence []string `json:"evidence"`
}

func (v Violation) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%s: %s", v.Guarantee, v.Summary)}, v.Evidence...), "\n  ")
}

// Report is the result of a check.
type Report struct {
	// TransactionCount is ReadCount + CommitCount + FailedConditionCount.
	TransactionCount int `json:"checked_transactions"`
	// ReadCount counts the reads that returned items.
	ReadCount int `json:"reads"`
	// CommitCount counts the committed transactions, except the preload.
	CommitCount int `json:"commits"`
	// FailedConditionCount counts the reads and submissions that reported a false condition.
	FailedConditionCount int `json:"failed_conditions"`
	// UnknownCount counts the transactions whose outcome, version or writes stayed unknown.
	UnknownCount int `json:"unknown_transactions"`
	// SkippedCount counts the items and conditions that were checked only in part, because such a
	// transaction may explain them or because the false condition was not named.
	SkippedCount int `json:"skipped_observations"`
	// WrittenKeyCount counts the keys with a committed write.
	WrittenKeyCount int `json:"written_keys"`
	// ReadBackKeyCount counts those that were read whole after all their writes were acknowledged.
	ReadBackKeyCount int `json:"read_back_keys"`
	// CrashedProcessCount counts the files that end early, in write-ahead mode. They lack the last reads
	// of their process. RecoveredCount counts the transactions of which they hold only the request, so
	// that the reads of a closure and the order within the session are not checked.
	CrashedProcessCount int `json:"crashed_processes"`
	RecoveredCount      int `json:"recovered_transactions"`
	// MovedSessionCount counts the hand-offs of a session from one process to another.
	MovedSessionCount int `json:"moved_sessions"`
	// The clock errors bound how far a recorded time may be from true time. They are 0 for one file.
	MedianClockErrorMs float64 `json:"clock_error_median_ms"`
	MaxClockErrorMs    float64 `json:"clock_error_max_ms"`
	// ViolationCount counts the events that break a guarantee.
	ViolationCount int `json:"violations"`
	// Violations explains the earliest of them.
	Violations []Violation `json:"counterexamples"`
}

func (r *Report) addCounts(other *Report) {
	r.ReadCount += other.ReadCount
	r.CommitCount += other.CommitCount
	r.FailedConditionCount += other.FailedConditionCount
	r.UnknownCount += other.UnknownCount
	r.SkippedCount += other.SkippedCount
	r.WrittenKeyCount += other.WrittenKeyCount
	r.ReadBackKeyCount += other.ReadBackKeyCount
	r.CrashedProcessCount += other.CrashedProcessCount
	r.MovedSessionCount += other.MovedSessionCount
	r.RecoveredCount += other.RecoveredCount
	r.ViolationCount += other.ViolationCount
}

// partialReport is what one checker found. Its fields are exported for encoding/gob.
type partialReport struct {
	Counts        Report
	ClockErrorsMs []float64
	Violations    []timedViolation
}

type timedViolation struct {
	Start     time.Duration
	Violation Violation
}

func mergeReports(parts []partialReport) *Report {
	report := &Report{Violations: []Violation{}}
	var clockErrors []float64
	var violations []timedViolation
	for _, part := range parts {
		report.addCounts(&part.Counts)
		clockErrors, violations = append(clockErrors, part.ClockErrorsMs...), append(violations, part.Violations...)
	}
	report.TransactionCount = report.ReadCount + report.CommitCount + report.FailedConditionCount
	slices.Sort(clockErrors)
	report.MedianClockErrorMs, report.MaxClockErrorMs = clockErrors[len(clockErrors)/2], clockErrors[len(clockErrors)-1]
	slices.SortStableFunc(violations, func(a, b timedViolation) int { return cmp.Compare(a.Start, b.Start) })
	for _, timed := range violations[:min(len(violations), MaxExplainedViolations)] {
		report.Violations = append(report.Violations, timed.Violation)
	}
	return report
}

func (r *Report) String() string {
	var text strings.Builder
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "%s\n\n", violation)
	}
	fmt.Fprintf(&text, "checked %d transactions (%d reads, %d commits, %d failed conditions): %d violations\n",
		r.TransactionCount, r.ReadCount, r.CommitCount, r.FailedConditionCount, r.ViolationCount)
	fmt.Fprintf(&text, "%d of %d written keys read back; %d unknown transactions; %d observations checked in part",
		r.ReadBackKeyCount, r.WrittenKeyCount, r.UnknownCount, r.SkippedCount)
	if r.MaxClockErrorMs > 0 {
		fmt.Fprintf(&text, "\nclock error bound: median %.2f ms, max %.2f ms; %d sessions moved between processes",
			r.MedianClockErrorMs, r.MaxClockErrorMs, r.MovedSessionCount)
	}
	if r.CrashedProcessCount > 0 {
		fmt.Fprintf(&text, "\n%d processes crashed; %d transactions recovered from their requests", r.CrashedProcessCount, r.RecoveredCount)
	}
	return text.String()
}
