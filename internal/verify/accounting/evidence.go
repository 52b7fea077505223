package accounting

import (
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/base/timecounters"
)

// The values of Finding.Cause.
const (
	CauseSlowerMachine = "slower machine"
	CauseMoreWork      = "more work"
	CauseFault         = "fault"
	// CauseSaturation marks a node because of which calls wait for admission. Its other findings say why.
	CauseSaturation = "saturation"
	// CauseRemoteFault replaces CauseFault for a machine that shows only its effects, as do the peers of a paused node.
	CauseRemoteFault = "fault of a peer or a link"
	CauseWaiting     = "waiting for others"
)

// minSampleCount is the number of sampled rounds or calls below which a machine has no mean of them.
const minSampleCount = 20

// The names in MachineReport.Metrics, apart from shares and parts.
const (
	metricRunnable      = "Threads runnable without a core, % of the cores"
	metricLoopBusy      = "Event loop busy, % of the time"
	metricLoopWait      = "Wait of a task for the event loop, ms"
	metricSyncShare     = "Log sync in progress, % of the time"
	metricSyncTime      = "Duration of a log sync, ms"
	metricRoundTrip     = "Shortest round trip before the load, ms"
	metricQueueing      = "Reported queueing, ms"
	metricThrottled     = "New calls that it throttles, %"
	metricPending       = "Requests in progress"
	metricCPUPerFrame   = "CPU time per frame, µs"
	metricCPUPerCall    = "CPU time per call, µs"
	metricRequests      = "Requests/s"
	metricCalls         = "Calls/s"
	metricFrames        = "Received frames/s"
	metricForwarded     = "Relayed requests/s"
	metricLeaders       = "Shards led"
	metricHottestWrites = "Writes/s of the hottest key"
	metricHottestReads  = "Reads/s of the hottest key"
	metricRestarts      = "Restarts"
	metricStalled       = "Stalls of 500 ms or more, s in all"
	metricFailedPolls   = "Unanswered polls"
	metricSlowestPoll   = "Slowest answer to a poll, ms"
	metricLeaderships   = "Leaderships ended by an election or a handover"
	metricRetransmitted = "Retransmitted TCP segments, %"
	metricDropped       = "Dropped frames/s"
)

// criterion makes a finding of a value that is at least minRatio times the median machine's, and at least minExcess above it.
// Without a cause, the value is only shown.
type criterion struct {
	name, cause         string
	minRatio, minExcess float64
	// divisorName, if set, names a rate that must be near the median, because a machine with less work pays more for each unit.
	divisorName string
}

var metricCriteria = []criterion{
	{metricRunnable, CauseSlowerMachine, 2, 20, ""},
	{name: metricLoopBusy},
	{name: metricLoopWait},
	{name: metricSyncShare},
	{metricSyncTime, CauseSlowerMachine, 3, 2, ""},
	{metricRoundTrip, CauseSlowerMachine, 3, 1, ""},
	{metricQueueing, CauseSaturation, 2, 40, ""},
	{metricThrottled, CauseSaturation, 2, 5, ""},
	{name: metricPending},
	{metricCPUPerFrame, CauseSlowerMachine, 1.5, 0, metricFrames},
	{metricCPUPerCall, CauseSlowerMachine, 1.5, 0, metricCalls},
	{metricRequests, CauseMoreWork, 1.5, 50, ""},
	{metricCalls, CauseMoreWork, 1.5, 50, ""},
	{metricFrames, CauseMoreWork, 1.5, 50, ""},
	{metricForwarded, CauseMoreWork, 2, 100, ""},
	{metricLeaders, CauseMoreWork, 1.5, 3, ""},
	{metricHottestWrites, CauseMoreWork, 3, 50, ""},
	{metricHottestReads, CauseMoreWork, 3, 50, ""},
	{metricRestarts, CauseFault, 1, 1, ""},
	{metricStalled, CauseFault, 3, 0.5, ""},
	{metricFailedPolls, CauseFault, 2, 1, ""},
	{metricSlowestPoll, CauseFault, 3, 1000, ""},
	{metricLeaderships, CauseRemoteFault, 3, 3, ""},
	{metricRetransmitted, CauseRemoteFault, 3, 1, ""},
	{name: metricDropped},
}

var shareCriteria = []criterion{{shareSteal, CauseSlowerMachine, 2, 10, ""}, {shareOthers, CauseSlowerMachine, 2, 20, ""}}

var partCriteria = []criterion{
	{partNames[partGenerator], CauseSlowerMachine, 2, 2, ""},
	{partNames[partAdmission], CauseWaiting, 2, 2, ""},
	{partNames[partRetransmission], CauseRemoteFault, 3, 2, ""},
	{partNames[partTransit], CauseSlowerMachine, 2, 2, ""},
	{partNames[partWaiting], CauseWaiting, 2, 2, ""},
	{partNames[partStore], CauseWaiting, 2, 2, ""},
}

// MachineReport describes one storage node or load process. A map lacks what was not measured.
type MachineReport struct {
	Name      string `json:"name"`
	CoreCount int    `json:"cores"`
	// Coverage is the measured time over that of the timed run.
	Coverage float64            `json:"coverage"`
	Shares   map[string]float64 `json:"shares_percent"`
	Metrics  map[string]float64 `json:"metrics"`
	// PartsMs has the mean parts of a node's rounds on critical paths, or of a client's calls.
	PartsMs map[string]float64 `json:"parts_ms"`
	// SlowMs is its part of the time of the slowest 1% and the failed calls, and SlowPart names the greatest part of that.
	SlowMs   float64   `json:"slow_ms"`
	SlowPart string    `json:"slow_part"`
	Findings []Finding `json:"findings"`
}

// Finding is one way in which a machine differs from the median one.
type Finding struct {
	Cause    string `json:"cause"`
	Evidence string `json:"evidence"`
}

func describeMachine(m *Machine, calls attribution, seconds float64) *MachineReport {
	report := &MachineReport{
		Name: m.Name, CoreCount: len(m.Cores), Coverage: divideOrZero(m.Deltas[timecounters.Elapsed], seconds),
		Shares: m.computeShares(), Metrics: computeMetrics(m), PartsMs: map[string]float64{}, SlowMs: sumValues(calls.slow[:]),
	}
	if report.SlowMs > 0 {
		report.SlowPart = partNames[slices.Index(calls.slow[:], slices.Max(calls.slow[:]))]
	}
	for part, value := range calls.all {
		if isOfNode := part >= partRetransmission && part <= partStore; calls.count >= minSampleCount && (isOfNode || m.NodeID == 0) {
			report.PartsMs[partNames[part]] = value / float64(calls.count)
		}
	}
	if !m.IsMeasured() {
		report.Findings = []Finding{{CauseFault, "no counters were received"}}
	}
	return report
}

func computeMetrics(m *Machine) map[string]float64 {
	metrics := map[string]float64{}
	addRatio := func(name string, dividend, divisor float64) {
		if divisor > 0 {
			metrics[name] = dividend / divisor
		}
	}
	deltas := m.Deltas
	elapsed, cpuMicroseconds := deltas[timecounters.Elapsed], 1e6*m.getCPUSeconds()
	addRatio(metricRunnable, 100*deltas[timecounters.Runnable], elapsed*float64(len(m.Cores)))
	addRatio(metricRetransmitted, 100*deltas[timecounters.RetransmittedSegments], deltas[timecounters.SentSegments])
	if m.NodeID == 0 {
		addRatio(metricCalls, deltas[Requests], elapsed)
		addRatio(metricCPUPerCall, cpuMicroseconds, deltas[Requests])
		return metrics
	}
	for name, counter := range map[string]string{
		metricRequests: Requests, metricFrames: Frames, metricForwarded: timecounters.ForwardedRequests, metricDropped: DroppedFrames,
	} {
		addRatio(name, deltas[counter], elapsed)
	}
	for name, gauge := range map[string]string{
		metricLeaders: Leaders, metricPending: PendingRequests, metricHottestWrites: HottestKeyWrites, metricHottestReads: HottestKeyReads,
	} {
		addRatio(name, sumValues(m.Gauges[gauge]), float64(len(m.Gauges[gauge])))
	}
	addRatio(metricQueueing, 1000*sumValues(m.Gauges[timecounters.Queueing]), float64(len(m.Gauges[timecounters.Queueing])))
	addRatio(metricThrottled, 100*sumValues(m.Gauges[timecounters.ThrottledShare]), float64(len(m.Gauges[timecounters.ThrottledShare])))
	addRatio(metricCPUPerFrame, cpuMicroseconds, deltas[Frames])
	addRatio(metricLoopBusy, 100*deltas[timecounters.LoopBusy], elapsed)
	addRatio(metricLoopWait, 1000*deltas[timecounters.LoopWait], deltas[timecounters.LoopTasks])
	addRatio(metricSyncShare, 100*deltas[timecounters.SyncTime], elapsed)
	addRatio(metricSyncTime, 1000*deltas[timecounters.SyncTime], deltas[timecounters.Syncs])
	if stalled, isMeasured := deltas[timecounters.Stalled]; isMeasured {
		metrics[metricStalled] = stalled
	}
	if m.RoundTrip > 0 {
		metrics[metricRoundTrip] = convertToMilliseconds(m.RoundTrip)
	}
	metrics[metricRestarts], metrics[metricFailedPolls] = float64(m.RestartCount), float64(m.FailedPollCount)
	metrics[metricLeaderships], metrics[metricSlowestPoll] = float64(m.EndedLeadershipCount), convertToMilliseconds(m.SlowestPoll)
	return metrics
}

// valueSelector returns one of the maps of a MachineReport.
type valueSelector func(*MachineReport) map[string]float64

func selectShares(m *MachineReport) map[string]float64  { return m.Shares }
func selectMetrics(m *MachineReport) map[string]float64 { return m.Metrics }
func selectParts(m *MachineReport) map[string]float64   { return m.PartsMs }

// collectValues returns the value of each machine that has one of that name.
func collectValues(machines []*MachineReport, selectValues valueSelector, name string) (values []float64) {
	for _, machine := range machines {
		if value, isMeasured := selectValues(machine)[name]; isMeasured {
			values = append(values, value)
		}
	}
	return values
}

// addFinding requires that the findings with CauseFault come first.
func (m *MachineReport) addFinding(cause, evidence string) {
	if cause == CauseRemoteFault && slices.ContainsFunc(m.Findings, func(finding Finding) bool { return finding.Cause == CauseFault }) {
		cause = CauseFault
	}
	m.Findings = append(m.Findings, Finding{cause, evidence})
}

// addFindings compares each of machines with their median.
func addFindings(machines []*MachineReport) {
	applyCriteria := func(criteria []criterion, selectValues valueSelector, unit string) {
		for _, c := range criteria {
			median := newDistribution(collectValues(machines, selectValues, c.name)).P50
			minDivisor := 0.8 * newDistribution(collectValues(machines, selectMetrics, c.divisorName)).P50
			for _, machine := range machines {
				value := selectValues(machine)[c.name]
				if c.cause != "" && value > 0 && value >= c.minRatio*median && value-median >= c.minExcess && machine.Metrics[c.divisorName] >= minDivisor {
					evidence := fmt.Sprintf("%s%s %s (median %s)", c.name, unit, formatNumber(value), formatNumber(median))
					machine.addFinding(c.cause, evidence)
				}
			}
		}
	}
	applyCriteria(shareCriteria, selectShares, ", %")
	applyCriteria(metricCriteria, selectMetrics, "")
	applyCriteria(partCriteria, selectParts, ", ms")
}
