// Package accounting turns the measurements of a benchmark into tables of where its time went. It does no I/O of its own.
// docs/benchmarks.md defines the figures, and journal/time-accounting.md has the design and its validation.
package accounting

import (
	"math"
	"slices"
	"time"
)

// Report describes one job.
type Report struct {
	// Status says whether the answers were checked.
	Status         string  `json:"status"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// NullSystem is free text: the figures of a system with the same messages and no protocol, on the same machines.
	NullSystem string   `json:"null_system"`
	Steps      []Step   `json:"steps"`
	Phases     []*Phase `json:"phases"`
}

// Step says when the load processes had finished one step of the job, in seconds from its start.
type Step struct {
	Name          string       `json:"name"`
	ProcessCount  int          `json:"processes"`
	FinishedCount int          `json:"finished"`
	Seconds       Distribution `json:"seconds"`
	Last          string       `json:"last"`
}

// AddStep adds a step of processCount processes, of which those named in durations have finished.
func (r *Report) AddStep(name string, processCount int, durations map[string]time.Duration) {
	step, seconds := Step{Name: name, ProcessCount: processCount, FinishedCount: len(durations)}, []float64{}
	for process, duration := range durations {
		if seconds = append(seconds, duration.Seconds()); step.Last == "" || duration > durations[step.Last] {
			step.Last = process
		}
	}
	step.Seconds = newDistribution(seconds)
	r.Steps = append(r.Steps, step)
}

// Load holds the benchmark's own figures of a timed run, which cover all transactions.
type Load struct {
	Name            string           `json:"name"`
	Workload        string           `json:"workload"`
	Seconds         float64          `json:"seconds"`
	OfferedRate     float64          `json:"offered_rate"`
	ReadRate        float64          `json:"read_rate"`
	CommitRate      float64          `json:"commit_rate"`
	FailedFraction  float64          `json:"failed_fraction"`
	Failures        map[string]int64 `json:"failures"`
	ReadP50Ms       float64          `json:"read_p50_ms"`
	ReadP99Ms       float64          `json:"read_p99_ms"`
	CommitP50Ms     float64          `json:"commit_p50_ms"`
	CommitP99Ms     float64          `json:"commit_p99_ms"`
	SampledFraction float64          `json:"sampled_fraction"`
}

// Phase describes one timed run.
type Phase struct {
	Load
	Limit   Limit            `json:"limit"`
	Calls   []CallGroup      `json:"calls"`
	Nodes   []*MachineReport `json:"nodes"`
	Clients []*MachineReport `json:"clients"`
}

// AnalyzePhase accounts for one timed run. A machine without samples is reported as such.
func AnalyzePhase(load Load, nodes, clients []*Machine) *Phase {
	calls := splitCalls(clients)
	phase := &Phase{Load: load, Calls: groupCalls(calls), Limit: computeLimit(nodes, clients)}
	byNode, byClient := attributeCalls(calls)
	for _, node := range nodes {
		phase.Nodes = append(phase.Nodes, describeMachine(node, byNode[node.NodeID], load.Seconds))
	}
	for index, client := range clients {
		phase.Clients = append(phase.Clients, describeMachine(client, byClient[index], load.Seconds))
	}
	addFindings(phase.Nodes)
	addFindings(phase.Clients)
	return phase
}

// Distribution summarizes one value of each machine. It is zero without values.
type Distribution struct {
	Mean float64 `json:"mean"`
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	Max  float64 `json:"max"`
}

// newDistribution sorts values.
func newDistribution(values []float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	getPercentile := func(fraction float64) float64 { return values[getRankIndex(len(values), fraction)] }
	return Distribution{sumValues(values) / float64(len(values)), getPercentile(0.5), getPercentile(0.9), getPercentile(1)}
}

// getRankIndex returns the index of the first of count sorted values that fraction of them do not exceed.
func getRankIndex(count int, fraction float64) int {
	return max(int(math.Ceil(fraction*float64(count)))-1, 0)
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// divideOrZero keeps NaN and infinity, which JSON lacks, out of a report.
func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
