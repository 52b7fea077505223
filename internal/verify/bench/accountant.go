package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/accounting"
)

// accountant keeps the time accounting of a job, in the process that has the result. A nil one does nothing.
type accountant struct {
	options    *Options
	logf       func(format string, arguments ...any)
	startTime  time.Time
	report     accounting.Report
	roundTrips map[topology.NodeID]time.Duration
}

// newAccountant saves an empty report, so that a wrong path fails before the preload.
func newAccountant(options *Options, logf func(string, ...any)) (*accountant, error) {
	if options.TimeAccountingPath == "" || options.Workload.ProcessIndex != 0 {
		return nil, nil
	}
	a := &accountant{options: options, logf: logf, startTime: time.Now()}
	a.report = accounting.Report{Status: "It has not ended, and its answers are unchecked.", NullSystem: options.NullSystem}
	return a, a.saveReport()
}

func (a *accountant) saveReport() error {
	a.report.ElapsedSeconds = time.Since(a.startTime).Seconds()
	content, err := json.Marshal(&a.report)
	path := a.options.TimeAccountingPath
	if err = errors.Join(err, os.WriteFile(path+".md", []byte(a.report.FormatMarkdown()), 0o644), os.WriteFile(path+".json", content, 0o644)); err != nil {
		return fmt.Errorf("save the time accounting: %w", err)
	}
	return nil
}

// saveOrLog does not fail the run, whose result has the same report.
func (a *accountant) saveOrLog() {
	if err := a.saveReport(); err != nil {
		a.logf("%v", err)
	}
}

func formatProcessName(index int) string { return fmt.Sprintf("process-%d", index) }

// addStep adds a step of processCount processes. durations has those that have finished, by index.
func (a *accountant) addStep(name string, processCount int, durations map[int]time.Duration) {
	if a == nil {
		return
	}
	byName := map[string]time.Duration{}
	for index, duration := range durations {
		byName[formatProcessName(index)] = duration
	}
	a.report.AddStep(name, processCount, byName)
	a.saveOrLog()
}

// addOwnStep adds a step that this process began at startTime, and has just finished.
func (a *accountant) addOwnStep(name string, startTime time.Time) {
	a.addStep(name, 1, map[int]time.Duration{0: time.Since(startTime)})
}

// runOwnStep calls run, and adds it as a step if it succeeds.
func (a *accountant) runOwnStep(name string, run func() error) error {
	startTime := time.Now()
	err := run()
	if err == nil {
		a.addOwnStep(name, startTime)
	}
	return err
}

// measureRoundTrips must precede any load.
func (a *accountant) measureRoundTrips(ctx context.Context, c *cluster) {
	if a != nil {
		a.roundTrips = c.measureRoundTrips(ctx)
	}
}

// getSampledFraction returns 0 without time accounting.
func (a *accountant) getSampledFraction(rate float64, duration time.Duration) float64 {
	if a == nil {
		return 0
	}
	return min(maxSampledFraction, maxSampledCalls/(rate*duration.Seconds()))
}

// addPhase accounts for a complete result. times lacks those of members that were lost.
func (a *accountant) addPhase(result *Result, members []int, times map[int]*ClientTimes) {
	if a == nil {
		return
	}
	name, duration := cmp.Or(result.Phase, "1"), time.Duration(result.DurationSeconds*float64(time.Second))
	for _, node := range result.CPU.machines {
		node.RoundTrip = a.roundTrips[node.NodeID]
	}
	var clients []*accounting.Machine
	warmups, loads, drains := map[int]time.Duration{}, map[int]time.Duration{}, map[int]time.Duration{}
	for _, index := range members {
		client := &accounting.Machine{}
		if own := times[index]; own != nil {
			client, warmups[index], loads[index], drains[index] = own.Machine, a.options.Warmup+own.WarmupEnd, own.LoadEnd, max(own.DrainEnd-duration, 0)
		}
		if client.Name, client.Host = formatProcessName(index), "127.0.0.1"; a.options.Distribution != nil {
			client.Host = getHost(a.options.Distribution.Addresses[index])
		}
		clients = append(clients, client)
	}
	load := accounting.Load{
		Name: name, Workload: result.Workload, Seconds: result.DurationSeconds, OfferedRate: result.OfferedRate,
		FailedFraction: result.FailedFraction, Failures: maps.Clone(result.Failures), SampledFraction: a.getSampledFraction(result.OfferedRate, duration),
		ReadP50Ms: result.ReadP50Ms, ReadP99Ms: result.ReadP99Ms, CommitP50Ms: result.CommitP50Ms, CommitP99Ms: result.CommitP99Ms,
	}
	for _, summary := range []*Summary{&result.Summary, cmp.Or(result.Affected, &Summary{})} {
		load.ReadRate += summary.TransactionsPerSecond - summary.CommitsPerSecond
		load.CommitRate += summary.CommitsPerSecond
	}
	a.report.Phases = append(a.report.Phases, accounting.AnalyzePhase(load, result.CPU.machines, clients))
	a.addStep("warm-up of phase "+name, len(members), warmups)
	a.addStep("load of phase "+name, len(members), loads)
	a.addStep("drain of phase "+name, len(members), drains)
}

// finishJob takes the results of Run, and adds the report to result.
func (a *accountant) finishJob(result *Result, err error) {
	switch {
	case a == nil:
		return
	case err != nil:
		firstLine, _, _ := strings.Cut(err.Error(), "\n")
		a.report.Status = "It failed, so it has no result: " + firstLine
	case result.Report == nil:
		a.report.Status = "Its answers are unchecked."
	default:
		a.report.Status = fmt.Sprintf("%d transactions were checked, with no violation.", result.CheckedTransactionCount)
	}
	if a.saveOrLog(); result != nil {
		result.TimeAccounting = &a.report
	}
}
