package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"jubilee.example/jubilee/internal/verify/bench"
)

// row holds the main figures of one successful run.
type row struct {
	Workload string `json:"workload"`
	System   string `json:"system"`
	// The peak is the highest throughput of any loop, whatever its latency. Its concurrency is 0 for the open loop.
	PeakRate        float64 `json:"peak_transactions_per_second"`
	PeakConcurrency int     `json:"peak_concurrency"`
	// PerCoreRate is the highest of any loop, and counts the load generator and all servers.
	PerCoreRate float64 `json:"transactions_per_core_second"`
	// The rest describes the open loop.
	OpenLoopRate float64 `json:"open_loop_transactions_per_second"`
	CommitP99Ms  float64 `json:"commit_p99_ms"`
	ReadP99Ms    float64 `json:"read_p99_ms"`
	MeetsLimits  bool    `json:"meets_limits"`
	// CheckedTransactionCount is 0 if the system gives no commit order.
	CheckedTransactionCount int `json:"checked_transactions"`
}

func newRow(current *run) row {
	result := current.Result
	loops := append([]bench.ClosedLoopResult{{Summary: result.Summary, TransactionsPerCoreSecond: result.TransactionsPerCoreSecond}}, result.ClosedLoops...)
	summary := row{
		Workload: current.Workload, System: strings.TrimSpace(current.System + " " + current.Version),
		OpenLoopRate: result.TransactionsPerSecond, CommitP99Ms: result.CommitP99Ms, ReadP99Ms: result.ReadP99Ms,
		MeetsLimits: result.MeetsLimits, CheckedTransactionCount: result.CheckedTransactionCount,
	}
	for _, loop := range loops {
		if loop.TransactionsPerSecond > summary.PeakRate {
			summary.PeakRate, summary.PeakConcurrency = loop.TransactionsPerSecond, loop.Concurrency
		}
		summary.PerCoreRate = max(summary.PerCoreRate, loop.TransactionsPerCoreSecond)
	}
	return summary
}

// summarizeRuns returns one row per successful run, with the repeats of a workload and system adjacent.
func summarizeRuns(runs []*run) (rows []row) {
	getFirstIndex := func(target *run) int {
		return slices.IndexFunc(runs, func(other *run) bool { return other.Workload == target.Workload && other.System == target.System })
	}
	for _, current := range slices.SortedStableFunc(slices.Values(runs), func(a, b *run) int { return cmp.Compare(getFirstIndex(a), getFirstIndex(b)) }) {
		if current.Result != nil {
			rows = append(rows, newRow(current))
		}
	}
	return rows
}

func writeTable(output io.Writer, rows []row) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "WORKLOAD\tSYSTEM\tPEAK/S\tAT\tPER CORE\tOPEN/S\tP99 MS\tIN LIMITS\tCHECKED")
	for _, current := range rows {
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%d\t%.0f\t%.0f\t%.0f/%.0f\t%t\t%d\n", current.Workload, current.System, current.PeakRate, current.PeakConcurrency,
			current.PerCoreRate, current.OpenLoopRate, current.CommitP99Ms, current.ReadP99Ms, current.MeetsLimits, current.CheckedTransactionCount)
	}
	return table.Flush()
}
