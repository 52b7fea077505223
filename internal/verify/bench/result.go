package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/base/diskstat"
	"jubilee.example/jubilee/internal/verify/accounting"
	"jubilee.example/jubilee/internal/verify/faults"
	"jubilee.example/jubilee/internal/verify/history"
)

// Summary holds the figures of a period. Rates and latencies cover successful transactions only.
type Summary struct {
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	CommitsPerSecond      float64 `json:"commits_per_second"`
	CommitP50Ms           float64 `json:"commit_p50_ms"`
	CommitP99Ms           float64 `json:"commit_p99_ms"`
	CommitMaxMs           float64 `json:"commit_max_ms"`
	ReadP50Ms             float64 `json:"read_p50_ms"`
	ReadP99Ms             float64 `json:"read_p99_ms"`
	ReadMaxMs             float64 `json:"read_max_ms"`
	// The refusal latencies cover the transactions that failed as overloaded.
	RefusalP50Ms         float64 `json:"refusal_p50_ms"`
	RefusalP99Ms         float64 `json:"refusal_p99_ms"`
	OneRoundReadFraction float64 `json:"one_round_read_fraction"`
	// FailedFraction is FailedCount over all transactions that were not abandoned on purpose.
	FailedFraction      float64 `json:"failed_fraction"`
	SucceededCount      int64   `json:"succeeded"`
	FailedCount         int64   `json:"failed"`
	FalseConditionCount int64   `json:"false_conditions"`
	AbandonedCount      int64   `json:"abandoned"`
	// Failures has the count of each class of failure, and FailureExamples its first error.
	Failures        map[string]int64  `json:"failures"`
	FailureExamples map[string]string `json:"failure_examples,omitempty"`
}

// formatLine returns the figures in one line.
func (s *Summary) formatLine() string {
	line := fmt.Sprintf("%7.0f txn/s  commit p50 %6.1f p99 %6.1f ms  read p50 %6.1f p99 %6.1f ms  failed %d",
		s.TransactionsPerSecond, s.CommitP50Ms, s.CommitP99Ms, s.ReadP50Ms, s.ReadP99Ms, s.FailedCount)
	for _, class := range slices.Sorted(maps.Keys(s.Failures)) {
		line += fmt.Sprintf(" %s=%d", class, s.Failures[class])
	}
	return line
}

// Second holds the transactions that ended in one second of the timed run.
type Second struct {
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	Summary
	// Affected is as in Result.
	Affected *Summary  `json:"affected,omitempty"`
	Nodes    *NodeLoad `json:"nodes,omitempty"`
	// ProcessCount and BusiestProcessCores describe the load processes of a distributed run.
	ProcessCount        int     `json:"processes,omitempty"`
	BusiestProcessCores float64 `json:"busiest_process_cores,omitempty"`
}

func (s *Second) formatLines() string {
	text := fmt.Sprintf("%6.1f s  %s", s.ElapsedSeconds, s.formatLine())
	if s.Nodes != nil {
		text += "  " + s.Nodes.formatLine()
	}
	if s.ProcessCount > 0 {
		text += fmt.Sprintf("  %d processes, busiest %.2f cores", s.ProcessCount, s.BusiestProcessCores)
	}
	if s.Affected != nil {
		text += "\naffected  " + s.Affected.formatLine()
	}
	return text
}

// NodeLoad compares the CPU use of the storage nodes that answered.
type NodeLoad struct {
	NodeCount    int     `json:"count"`
	MedianCores  float64 `json:"median_cores"`
	BusiestCores float64 `json:"busiest_cores"`
	BusiestName  string  `json:"busiest"`
}

func (l *NodeLoad) formatLine() string {
	return fmt.Sprintf("%d nodes, median %.2f cores, busiest %.2f (%s)", l.NodeCount, l.MedianCores, l.BusiestCores, l.BusiestName)
}

// CPUUsage is the user and system time of the timed run, in seconds.
type CPUUsage struct {
	// Bench covers load generation, history recording and, with the library, the writer protocol.
	Bench        float64 `json:"bench"`
	StorageNodes float64 `json:"storage_nodes"`
	Coordinators float64 `json:"coordinators"`
	// NotCounted names the processes whose time is missing in whole or in part.
	NotCounted []string  `json:"not_counted,omitempty"`
	Nodes      *NodeLoad `json:"nodes,omitempty"`

	disks diskstat.Counters
	// machines has the storage nodes, if they were polled.
	machines []*accounting.Machine
}

// StorageCost is what all storage nodes together spent on one transaction. The disk figures need Linux, and
// include the other users of their devices.
type StorageCost struct {
	CPUMicrosecondsPerTransaction float64 `json:"cpu_microseconds_per_transaction"`
	DiskReadsPerTransaction       float64 `json:"disk_reads_per_transaction"`
	DiskReadBytesPerTransaction   float64 `json:"disk_read_bytes_per_transaction"`
	DiskWrittenBytesPerCommit     float64 `json:"disk_written_bytes_per_commit"`
}

func (u CPUUsage) getStorageCost(transactionCount, commitCount int64) StorageCost {
	return StorageCost{
		CPUMicrosecondsPerTransaction: 1e6 * u.StorageNodes / float64(max(transactionCount, 1)),
		DiskReadsPerTransaction:       float64(u.disks.ReadCount) / float64(max(transactionCount, 1)),
		DiskReadBytesPerTransaction:   float64(u.disks.ReadBytes) / float64(max(transactionCount, 1)),
		DiskWrittenBytesPerCommit:     float64(u.disks.WrittenBytes) / float64(max(commitCount, 1)),
	}
}

func (u CPUUsage) getTotal() float64 { return u.Bench + u.StorageNodes + u.Coordinators }

// lacksServerTime reports whether the time of a process other than a coordinator is missing.
func (u CPUUsage) lacksServerTime() bool {
	return slices.ContainsFunc(u.NotCounted, func(name string) bool { return !strings.HasPrefix(name, coordinatorPrefix) })
}

// getPerCoreRate returns the transactions per core-second, or 0 if that is unknown.
func (u CPUUsage) getPerCoreRate(rate float64, duration time.Duration) float64 {
	if u.getTotal() == 0 || u.lacksServerTime() {
		return 0
	}
	return rate * duration.Seconds() / u.getTotal()
}

// Result describes a run with no violation.
type Result struct {
	Workload         string  `json:"workload"`
	Via              string  `json:"via"`
	IDs              string  `json:"ids"`
	Seed             uint64  `json:"seed,string"`
	KeyPrefix        string  `json:"key_prefix"`
	KeyCount         int     `json:"keys"`
	StorageNodeCount int     `json:"storage_nodes"`
	ShardCount       int     `json:"shards"`
	OfferedRate      float64 `json:"offered_rate"`
	DurationSeconds  float64 `json:"duration_seconds"`

	Summary
	// WorstWindow is nil if the run was shorter than one window.
	WorstWindow *WorstWindow `json:"worst_window,omitempty"`
	// MeetsLimits reports whether the timed run stayed within the limits of the rate search.
	MeetsLimits               bool        `json:"meets_limits"`
	TransactionsPerCoreSecond float64     `json:"transactions_per_core_second"`
	CPU                       CPUUsage    `json:"cpu_seconds"`
	StorageCost               StorageCost `json:"storage_cost"`

	// CheckedTransactionCount covers the whole history except the preload. ViolationCount is 0.
	CheckedTransactionCount int             `json:"checked_transactions"`
	ViolationCount          int             `json:"violations"`
	Report                  *history.Report `json:"check"`

	// SessionTokenSizes lists the distinct lengths of the session tokens that moved between clients.
	SessionTokenSizes []int `json:"session_token_bytes,omitempty"`

	Scenario *ScenarioResult `json:"scenario,omitempty"`
	Faults   []faults.Event  `json:"faults,omitempty"`
	Timeline []Second        `json:"timeline,omitempty"`

	ClosedLoops []ClosedLoopResult `json:"closed_loops,omitempty"`
	Feed        *FeedResult        `json:"feed,omitempty"`

	TimeAccounting *accounting.Report `json:"time_accounting,omitempty"`

	// The rest describes a distributed run. Its Result repeats the last of Phases, and has a nil Report
	// if the check is left for later.
	Phases        []*Result `json:"phases,omitempty"`
	Phase         string    `json:"phase,omitempty"`
	ProcessCount  int       `json:"processes,omitempty"`
	LostProcesses []int     `json:"lost_processes,omitempty"`
	// Affected covers the transactions that touch AffectedShards. Summary then covers the others.
	Affected       *Summary `json:"affected,omitempty"`
	AffectedShards []int    `json:"affected_shards,omitempty"`
}

// String returns the result as a table.
func (r *Result) String() string {
	if r.TimeAccounting != nil {
		return r.formatFigures() + "\n\n" + strings.TrimSuffix(r.TimeAccounting.FormatMarkdown(), "\n")
	}
	return r.formatFigures()
}

func (r *Result) formatFigures() string {
	switch {
	case len(r.Phases) == 0:
		return fmt.Sprintf("%s\n%-12s%d transactions, %d violations, %d outcomes still unknown",
			r.formatPhase(), "checked", r.CheckedTransactionCount, r.ViolationCount, r.Report.UnknownCount)
	case r.Report == nil:
		return r.formatPhases() + "not checked yet: run jubilee check on the histories"
	default:
		return r.formatPhases() + r.Report.String()
	}
}

func (r *Result) formatPhases() string {
	return strings.Join(convertSlice(r.Phases, (*Result).formatPhase), "\n\n") + "\n\n"
}

// formatPhase returns the rows of one timed run.
func (r *Result) formatPhase() string {
	var text strings.Builder
	addRow := func(name, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-12s"+format+"\n", append([]any{name}, arguments...)...)
	}
	if r.Phase != "" {
		addRow("phase", "%s, by %d processes; lost: %v", r.Phase, r.ProcessCount, r.LostProcesses)
	}
	addRow("workload", "%s via %s, %s IDs, %d keys, seed %d", r.Workload, r.Via, r.IDs, r.KeyCount, r.Seed)
	addRow("cluster", "%d storage nodes, %d shards", r.StorageNodeCount, r.ShardCount)
	addRow("offered", "%.0f transactions/s for %.0f s; within the limits: %t", r.OfferedRate, r.DurationSeconds, r.MeetsLimits)
	perCoreRate := fmt.Sprintf("%.0f", r.TransactionsPerCoreSecond)
	if r.CPU.lacksServerTime() {
		perCoreRate = "unknown"
	}
	addRow("throughput", "%.0f transactions/s, %.0f commits/s, %s transactions/s per core", r.TransactionsPerSecond, r.CommitsPerSecond, perCoreRate)
	addRow("commits", "p50 %.1f ms, p99 %.1f ms, max %.1f ms", r.CommitP50Ms, r.CommitP99Ms, r.CommitMaxMs)
	addRow("reads", "p50 %.1f ms, p99 %.1f ms, max %.1f ms; %.1f%% in one round",
		r.ReadP50Ms, r.ReadP99Ms, r.ReadMaxMs, 100*r.OneRoundReadFraction)
	if worst := r.WorstWindow; worst != nil {
		addRow(fmt.Sprintf("worst %.0f s", worst.Seconds), "commits p50 %.1f ms, p99 %.1f ms; reads p99 %.1f ms; failed %.3f%%",
			worst.CommitP50Ms, worst.CommitP99Ms, worst.ReadP99Ms, 100*worst.FailedFraction)
	}
	if f := r.Feed; f != nil {
		addRow("feed", "%d consumers got %d transactions; lag p50 %.0f ms, p99 %.0f ms, max %.0f ms in %d probes",
			f.ConsumerCount, f.TransactionCount, f.LagP50Ms, f.LagP99Ms, f.LagMaxMs, f.ProbeCount)
	}
	addRow("failed", "%d (%.3f%%), besides %d false conditions and %d commits abandoned on purpose",
		r.FailedCount, 100*r.FailedFraction, r.FalseConditionCount, r.AbandonedCount)
	for _, class := range slices.Sorted(maps.Keys(r.Failures)) {
		addRow("", "%s", strings.TrimSpace(fmt.Sprintf("%d %s  %s", r.Failures[class], class, r.FailureExamples[class])))
	}
	if r.Affected != nil {
		addRow("affected", "%s; these touch %d shards, and are not in the rows above", strings.TrimSpace(r.Affected.formatLine()), len(r.AffectedShards))
	}
	addRow("cores", "%.2f: bench %.2f, storage nodes %.2f, coordinators %.2f", r.CPU.getTotal()/r.DurationSeconds,
		r.CPU.Bench/r.DurationSeconds, r.CPU.StorageNodes/r.DurationSeconds, r.CPU.Coordinators/r.DurationSeconds)
	if r.CPU.Nodes != nil {
		addRow("", "%s", r.CPU.Nodes.formatLine())
	}
	if len(r.CPU.NotCounted) > 0 {
		addRow("", "not fully counted: %s", strings.Join(r.CPU.NotCounted, ", "))
	}
	addRow("storage", "%.0f µs of CPU and %.2f disk reads (%.1f KB) per transaction, %.1f KB of disk writes per commit",
		r.StorageCost.CPUMicrosecondsPerTransaction, r.StorageCost.DiskReadsPerTransaction,
		r.StorageCost.DiskReadBytesPerTransaction/1000, r.StorageCost.DiskWrittenBytesPerCommit/1000)
	if r.Scenario != nil {
		r.Scenario.addRows(addRow)
	}
	return strings.TrimSuffix(text.String(), "\n")
}
