package accounting

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// A table of the slowest machines has the slowestCount with the most time of slow calls, and others with findings up to maxListedCount.
const slowestCount, maxListedCount = 5, 15

type document struct{ strings.Builder }

func (d *document) addParagraph(format string, arguments ...any) {
	fmt.Fprintf(d, "\n"+format+"\n", arguments...)
}

func (d *document) startTable(headers ...string) {
	d.addParagraph("| %s |\n%s|", strings.Join(headers, " | "), strings.Repeat("|---", len(headers)))
}

func (d *document) addRow(cells ...string) { fmt.Fprintf(d, "| %s |\n", strings.Join(cells, " | ")) }

func formatNumber(value float64) string {
	switch magnitude := math.Abs(value); {
	case magnitude < 0.005:
		return "0"
	case magnitude < 1:
		return fmt.Sprintf("%.2f", value)
	case magnitude < 100:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.0f", value)
}

func formatRatio(dividend, divisor float64) string {
	if dividend == 0 || divisor == 0 {
		return "not measured"
	}
	return formatNumber(dividend / divisor)
}

// FormatMarkdown returns the tables of r. Their length does not depend on the number of machines.
func (r *Report) FormatMarkdown() string {
	d := &document{}
	d.WriteString("## Time accounting\n")
	d.addParagraph("The job took %s s. %s", formatNumber(r.ElapsedSeconds), r.Status)
	d.startTable("Step: seconds from its start until the load processes had finished", "Finished", "50%", "90%", "Last", "Long tail", "Last process")
	for _, step := range r.Steps {
		seconds := step.Seconds
		d.addRow(step.Name, fmt.Sprintf("%d of %d", step.FinishedCount, step.ProcessCount), formatNumber(seconds.P50), formatNumber(seconds.P90),
			formatNumber(seconds.Max), formatNumber(seconds.Max-seconds.P90), step.Last)
	}
	for _, phase := range r.Phases {
		d.addParagraph("### Phase %s: `%s` on %d storage nodes, from %d load processes", phase.Name, phase.Workload, len(phase.Nodes), len(phase.Clients))
		d.addLimits(phase, cmp.Or(r.NullSystem, "not measured"))
		d.addCalls(phase)
		d.addMachines("Storage nodes", "a round on a critical path", phase.Nodes)
		d.addMachines("Load processes", "a call", phase.Clients)
	}
	return d.String()
}

func (d *document) addLimits(phase *Phase, nullSystem string) {
	rate, limit, failures := phase.ReadRate+phase.CommitRate, &phase.Limit, ""
	for _, class := range slices.Sorted(maps.Keys(phase.Failures)) {
		failures += fmt.Sprintf(", %d %s", phase.Failures[class], class)
	}
	d.addParagraph("Offered %.0f/s for %s s, and done %.0f/s. Failed: %.3f%%%s.", phase.OfferedRate, formatNumber(phase.Seconds), rate, 100*phase.FailedFraction, failures)
	d.addParagraph("The measured machines have %d cores, of which the hosts withheld %s. The processes used %s, or %s µs per transaction.",
		limit.CoreCount, formatNumber(limit.StolenCores), formatNumber(limit.UsedCores), formatRatio(1e6*limit.UsedCores, rate))
	if limit.IncompleteCount > 0 {
		d.addParagraph("**The limits are incomplete: they lack the cores, the CPU time or the syncs of %d machines.**", limit.IncompleteCount)
	}
	d.startTable("CPU roofline of `boards`, for", "µs per transaction", "Highest rate: cores / cost", "Without stolen cores", "Least time for this work, s",
		"Time / least time", "Used CPU / cost")
	for _, model := range cpuModels {
		cost, cores := model.getCost(&phase.Load), float64(limit.CoreCount)
		d.addRow(model.name, formatNumber(1e6*cost), formatRatio(cores, cost), formatRatio(cores-limit.StolenCores, cost),
			formatRatio(rate*phase.Seconds*cost, cores), formatRatio(cores, rate*cost), formatRatio(limit.UsedCores, rate*cost))
	}
	d.startTable("Latency, ms", "p50", "p99", "Floor", "p50 / floor", "How the floor is counted")
	d.addRow("Read", formatNumber(phase.ReadP50Ms), formatNumber(phase.ReadP99Ms), formatNumber(limit.getReadFloorMs()),
		formatRatio(phase.ReadP50Ms, limit.getReadFloorMs()), fmt.Sprintf("2 round trips of %.3f", limit.RoundTripMs))
	d.addRow("Commit", formatNumber(phase.CommitP50Ms), formatNumber(phase.CommitP99Ms), formatNumber(limit.getCommitFloorMs()),
		formatRatio(phase.CommitP50Ms, limit.getCommitFloorMs()), fmt.Sprintf("4 round trips, and 2 syncs of %.3f", limit.SyncMs))
	d.addParagraph("Null system on the same machines: %s", nullSystem)
}

func (d *document) addCalls(phase *Phase) {
	if len(phase.Calls) == 0 {
		d.addParagraph("No call through the library was sampled.")
		return
	}
	formatCells := func(name string, formatCell func(CallGroup) string) []string {
		cells := []string{name}
		for _, group := range phase.Calls {
			cells = append(cells, formatCell(group))
		}
		return cells
	}
	d.startTable(formatCells(fmt.Sprintf("Critical path of %.2g%% of the calls, mean ms", 100*phase.SampledFraction), func(group CallGroup) string { return group.Name })...)
	for _, part := range partNames {
		d.addRow(formatCells(part, func(group CallGroup) string { return formatNumber(group.PartsMs[part]) })...)
	}
	d.addRow(formatCells("**Latency**", func(group CallGroup) string { return formatNumber(group.LatencyMs) })...)
	d.addRow(formatCells("Rounds", func(group CallGroup) string { return formatNumber(group.RoundCount) })...)
	d.addRow(formatCells("Sampled calls", func(group CallGroup) string { return fmt.Sprint(group.CallCount) })...)
}

func (d *document) addMachines(title, unitOfParts string, machines []*MachineReport) {
	measuredCount, partialCount := 0, 0
	for _, machine := range machines {
		if machine.Coverage > 0 {
			if measuredCount++; machine.Coverage < 0.8 {
				partialCount++
			}
		}
	}
	d.addParagraph("#### %s\n\n%d of %d were measured, %d of them for less than 80%% of the time.", title, measuredCount, len(machines), partialCount)
	d.startTable("", "Mean", "p50", "p90", "Max", "Highest")
	addSection := func(heading string, selectValues valueSelector, names []string) {
		d.addRow("**"+heading+"**", "", "", "", "", "")
		for _, name := range names {
			values := collectValues(machines, selectValues, name)
			if len(values) == 0 {
				continue
			}
			summary, highest := newDistribution(values), ""
			if summary.Max > summary.P50 {
				highest = machines[slices.IndexFunc(machines, func(m *MachineReport) bool { return selectValues(m)[name] == summary.Max })].Name
			}
			d.addRow(name, formatNumber(summary.Mean), formatNumber(summary.P50), formatNumber(summary.P90), formatNumber(summary.Max), highest)
		}
	}
	var metricNames []string
	for _, c := range metricCriteria {
		metricNames = append(metricNames, c.name)
	}
	addSection("Percent of the time of its cores; the means add up to 100", selectShares, shareNames)
	addSection("What "+unitOfParts+" waits for, ms", selectParts, partNames[:])
	addSection("Other waits, work and faults", selectMetrics, metricNames)
	d.addSlowest(machines)
}

func (d *document) addSlowest(machines []*MachineReport) {
	var totalMs float64
	for _, machine := range machines {
		totalMs += machine.SlowMs
	}
	d.startTable("Slowest", "Percent of the time of slow and failed calls", "Mostly", "Differences from the median")
	listedCount, omittedCount := 0, 0
	for rank, machine := range slices.SortedStableFunc(slices.Values(machines), func(a, b *MachineReport) int { return cmp.Compare(b.SlowMs, a.SlowMs) }) {
		switch {
		case len(machine.Findings) == 0 && (rank >= slowestCount || machine.SlowMs == 0):
		case listedCount == maxListedCount:
			omittedCount++
		default:
			listedCount++
			d.addRow(machine.Name, formatNumber(divideOrZero(100*machine.SlowMs, totalMs)), machine.SlowPart, formatFindings(machine.Findings))
		}
	}
	if omittedCount > 0 {
		d.addParagraph("%d more have differences, which the JSON lists.", omittedCount)
	}
}

func formatFindings(findings []Finding) string {
	var sentences []string
	for _, cause := range []string{CauseFault, CauseSlowerMachine, CauseMoreWork, CauseSaturation, CauseRemoteFault, CauseWaiting} {
		var evidence []string
		for _, finding := range findings {
			if finding.Cause == cause {
				evidence = append(evidence, finding.Evidence)
			}
		}
		if len(evidence) > 0 {
			sentences = append(sentences, fmt.Sprintf("**%s**: %s.", cause, strings.Join(evidence, "; ")))
		}
	}
	return cmp.Or(strings.Join(sentences, " "), "none")
}
