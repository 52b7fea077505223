package accounting

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/timecounters"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const ms = time.Millisecond

// newSpan returns a request with one copy, which its reply ended.
func newSpan(nodeID uint32, start, end, service time.Duration) writer.Span {
	return writer.Span{StartedAt: start, LastSentAt: start, AnsweredAt: end, EndedAt: end, ServiceTime: service, FirstNodeID: nodeID, LastNodeID: nodeID}
}

func TestCriticalPathHasTheLastReplyOfEachRound(t *testing.T) {
	admission := writer.Span{IsAdmission: true, StartedAt: 1 * ms, EndedAt: 3 * ms}
	fast, slow, second := newSpan(1, 3*ms, 5*ms, 0), newSpan(2, 3*ms, 9*ms, 0), newSpan(3, 10*ms, 20*ms, 0)
	unnecessary := writer.Span{StartedAt: 4 * ms, EndedAt: 20 * ms}
	assert.Equal(t, []writer.Span{second, slow, admission}, FindCriticalPath([]writer.Span{admission, fast, slow, unnecessary, second}))
}

func TestPartsOfARequest(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*writer.Span)
		expected partTimes
	}{
		"plain":                        {func(*writer.Span) {}, partTimes{partTransit: 79.5, partStore: 20.5}},
		"queued":                       {func(s *writer.Span) { s.Queueing = 15 * ms }, partTimes{partTransit: 79.5, partQueueing: 15, partStore: 5.5}},
		"queueing of earlier requests": {func(s *writer.Span) { s.Queueing = time.Second }, partTimes{partTransit: 79.5, partQueueing: 20.5}},
		"waited":                       {func(s *writer.Span) { s.HasWaited = true }, partTimes{partTransit: 79.5, partWaiting: 17.5, partStore: 3}},
		"retransmitted":                {func(s *writer.Span) { s.LastSentAt = 70 * ms }, partTimes{partRetransmission: 70, partTransit: 9.5, partStore: 20.5}},
		"reply to the first copy":      {func(s *writer.Span) { s.LastSentAt = 90 * ms }, partTimes{partTransit: 79.5, partStore: 20.5}},
		"polled":                       {func(s *writer.Span) { s.LastSentAt, s.WasBlocked = 70*ms, true }, partTimes{partWaiting: 70, partTransit: 9.5, partStore: 20.5}},
		"refused until the deadline":   {func(s *writer.Span) { s.EndedAt = 150 * ms }, partTimes{partRetransmission: 50, partTransit: 79.5, partStore: 20.5}},
		"unanswered":                   {func(s *writer.Span) { s.AnsweredAt = 0 }, partTimes{partRetransmission: 100}},
	} {
		span := newSpan(1, 0, 100*ms, 20*ms)
		test.change(&span)
		actual := splitSpan(&span, 3*ms)
		assert.InDeltaSlice(t, test.expected[:], actual[:], 1e-9, name)
	}
}

func TestPartsOfRandomRequestsCoverThemExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func() time.Duration { return time.Duration(random.IntN(4)) * time.Duration(random.Int64N(int64(5*ms))) }
	for range 10_000 {
		span := writer.Span{StartedAt: ms, ServiceTime: drawDuration(), Queueing: drawDuration(), HasWaited: random.IntN(2) == 0, WasBlocked: random.IntN(2) == 0}
		span.LastSentAt = span.StartedAt + drawDuration()
		span.AnsweredAt = span.LastSentAt + drawDuration()
		span.EndedAt = span.AnsweredAt + drawDuration()
		parts := splitSpan(&span, drawDuration())
		require.InDelta(t, convertToMilliseconds(span.EndedAt-span.StartedAt), sumValues(parts[:]), 1e-6, "%+v", span)
		require.GreaterOrEqual(t, slices.Min(parts[:]), 0.0, "%+v", span)
	}
}

func TestGroupsSeparateTypicalSlowAndFailedCalls(t *testing.T) {
	client := NewMachine("client", "")
	for index := range time.Duration(200) {
		transit := (index + 1) * ms
		client.Calls = append(client.Calls, Call{Latency: transit + 20*ms, StartDelay: 2 * ms, Path: []writer.Span{
			newSpan(1, 10*ms, 10*ms+transit+5*ms, 5*ms), {IsAdmission: true, StartedAt: 0, EndedAt: 7 * ms},
		}})
	}
	client.Calls = append(client.Calls, Call{IsCommit: true, IsFailed: true, Latency: time.Second, Path: []writer.Span{{IsAdmission: true, EndedAt: time.Second}}})
	groups := AnalyzePhase(Load{}, nil, []*Machine{client}).Calls
	require.Len(t, groups, 3)
	for index, expected := range []CallGroup{{"Read, typical", 20, 1, 120.5, nil}, {"Read, slowest 1%", 2, 1, 219.5, nil}, {"Commit, failed", 1, 0, 1000, nil}} {
		assert.Equal(t, expected.Name, groups[index].Name)
		assert.Equal(t, expected.CallCount, groups[index].CallCount)
		assert.InDelta(t, expected.RoundCount, groups[index].RoundCount, 1e-9)
		assert.InDelta(t, expected.LatencyMs, groups[index].LatencyMs, 1e-9)
	}
	for part, expected := range (partTimes{partGenerator: 2, partAdmission: 7, partTransit: 100, partStore: 5.5, partBetweenRounds: 3, partUnattributed: 3}) {
		assert.InDelta(t, expected, groups[0].PartsMs[partNames[part]], 1e-9, partNames[part])
	}
}

// newNode returns a node with two cores and 10 s of counters, of which changes replaces some.
func newNode(id uint32, changes map[string]float64) *Machine {
	values := map[string]float64{
		timecounters.Elapsed: 10, timecounters.User: 6, timecounters.GC: 1, timecounters.System: 2, timecounters.CoreBusy: 12, timecounters.CoreInterrupts: 1,
		timecounters.CoreSteal: 2, timecounters.CoreIOWait: 1, timecounters.CoreIdle: 4.8, timecounters.Syncs: 1000, timecounters.SyncTime: 1,
		Requests: 50_000, Frames: 100_000, timecounters.Stalled: 0,
	}
	maps.Copy(values, changes)
	node := NewMachine(fmt.Sprint("storage-", id), fmt.Sprint("host-", id))
	node.NodeID, node.RoundTrip = id, ms
	node.AddSample(timecounters.Sample{Cores: []uint32{0, 1}, Values: map[string]float64{}}, 1)
	node.AddSample(timecounters.Sample{Cores: []uint32{0, 1}, Values: values}, 1)
	node.AddGauge(timecounters.ShortestSync, 0.0005)
	return node
}

func TestSharesOfCores(t *testing.T) {
	assert.InDeltaMapValues(t, map[string]float64{
		shareUser: 25, shareGC: 5, shareSystem: 10, shareInterrupts: 5, shareOthers: 15, shareSteal: 10, shareDisk: 5, shareIdle: 24, shareUnattributed: 1,
	}, newNode(1, nil).computeShares(), 1e-9)
	shares := newNode(1, map[string]float64{timecounters.CoreBusy: 7, timecounters.GC: 9}).computeShares()
	assert.InDelta(t, 100, sumValues(slices.Collect(maps.Values(shares))), 1e-9, "counters that contradict each other")
	assert.Zero(t, shares[shareUser]+shares[shareInterrupts]+shares[shareOthers])
}

func TestRestartAndChangeOfCoresSkipOneInterval(t *testing.T) {
	machine := NewMachine("", "")
	addSample := func(runID int64, core uint32, elapsed, user float64) {
		machine.AddSample(timecounters.Sample{Cores: []uint32{core}, Values: map[string]float64{timecounters.Elapsed: elapsed, timecounters.User: user}}, runID)
	}
	addSample(1, 0, 100, 70)
	assert.False(t, machine.IsMeasured())
	addSample(1, 0, 102, 71)
	addSample(2, 0, 200, 500)
	addSample(2, 1, 205, 600)
	addSample(2, 1, 207, 602)
	assert.Equal(t, 1, machine.RestartCount)
	assert.InDelta(t, 0.75, machine.GetRate(timecounters.User), 1e-9)
}

func TestLimitCountsASharedCoreOnce(t *testing.T) {
	nodes := []*Machine{newNode(1, nil), newNode(2, nil), newNode(3, nil), NewMachine("dead", "host-4")}
	nodes[2].Host = nodes[0].Host
	phase := AnalyzePhase(Load{Seconds: 10, ReadRate: 500, CommitRate: 500, ReadP50Ms: 6, CommitP50Ms: 10}, nodes, nil)
	markdown := (&Report{Phases: []*Phase{phase}}).FormatMarkdown()
	assert.Contains(t, markdown, "have 4 cores, of which the hosts withheld 0.40. The processes used 2.4, or 2400 µs per transaction")
	assert.Contains(t, markdown, "the syncs of 1 machines")
	assert.Contains(t, markdown, "nothing is shared | 1290 | 3101 | 2791 | 3.2 | 3.1 | 1.9 |")
	assert.Contains(t, markdown, "| Read | 6.0 | 0 | 2.0 | 3.0 |")
	assert.Contains(t, markdown, "| Commit | 10.0 | 0 | 5.0 | 2.0 |")
}

func TestStepHasItsPercentilesAndItsLastProcess(t *testing.T) {
	report, durations := &Report{}, map[string]time.Duration{}
	for index := range 20 {
		durations[fmt.Sprint("process-", index)] = time.Duration(index+1) * time.Second
	}
	report.AddStep("preload", 21, durations)
	report.AddStep("read-back", 21, nil)
	assert.Contains(t, report.FormatMarkdown(), "| preload | 20 of 21 | 10.0 | 18.0 | 20.0 | 2.0 | process-19 |\n| read-back | 0 of 21 |")
}

func listCauses(machine *MachineReport) (causes []string) {
	for _, finding := range machine.Findings {
		causes = append(causes, finding.Cause)
	}
	return slices.Compact(causes)
}

func TestFindingsAmong1400Machines(t *testing.T) {
	var nodes, clients []*Machine
	changes := map[uint32]map[string]float64{
		1: {timecounters.CoreSteal: 10}, 2: {timecounters.SyncTime: 9}, 3: {timecounters.User: 14},
		7: {timecounters.Stalled: 4},
		4: {Requests: 120_000}, 5: {Frames: 10_000}, // An idle node pays more for a frame, but is not slower.
	}
	for id := uint32(1); id <= 400; id++ {
		nodes = append(nodes, newNode(id, changes[id]))
	}
	for index, node := range nodes {
		node.AddGauge(timecounters.ThrottledShare, map[int]float64{10: 0.3}[index])
	}
	nodes[5] = &Machine{Name: "storage-6", NodeID: 6}
	for index := range 1000 {
		client := newNode(0, nil)
		client.Name, client.Host = fmt.Sprint("process-", index), fmt.Sprint("load-", index)
		for callIndex := range 10 {
			span := newSpan(uint32((10*index+callIndex)%400+1), 0, 20*ms, 10*ms)
			switch span.LastNodeID {
			case 7: // It was silent, and its successor answered.
				span.LastNodeID, span.LastSentAt, span.AnsweredAt, span.EndedAt = 9, 980*ms, time.Second, time.Second
			case 10:
				span.LastSentAt, span.AnsweredAt, span.EndedAt = 80*ms, 100*ms, 100*ms
			case 8:
				span.HasWaited, span.ServiceTime, span.AnsweredAt, span.EndedAt = true, 90*ms, 100*ms, 100*ms
			}
			client.Calls = append(client.Calls, Call{Latency: span.EndedAt, Path: []writer.Span{span}})
		}
		clients = append(clients, client)
	}
	clients[1] = &Machine{Name: "process-1"}
	phase := AnalyzePhase(Load{Seconds: 10}, nodes, clients)
	expected := map[int]string{1: CauseSlowerMachine, 2: CauseSlowerMachine, 3: CauseSlowerMachine, 4: CauseMoreWork, 6: CauseFault, 7: CauseFault, 8: CauseWaiting, 10: CauseRemoteFault, 11: CauseSaturation}
	for index, node := range phase.Nodes {
		assert.Equal(t, expected[index+1], strings.Join(listCauses(node), ", "), node.Name)
	}
	assert.Equal(t, []string{CauseFault}, listCauses(phase.Clients[1]))
	report := &Report{Phases: []*Phase{phase}}
	markdown := report.FormatMarkdown()
	assert.Regexp(t, `median \|\n.*\n\| storage-7 \| [89]\d\.\d \| Retransmission`, markdown)
	assert.Contains(t, markdown, "399 of 400 were measured")
	assert.Contains(t, markdown, "999 of 1000 were measured")
	assert.Less(t, strings.Count(markdown, "\n"), 160)
	_, err := json.Marshal(report)
	assert.NoError(t, err)
}

func TestPhaseWithoutMeasurementsHasOnlyFiniteFigures(t *testing.T) {
	report := &Report{Phases: []*Phase{AnalyzePhase(Load{}, []*Machine{{NodeID: 1}}, []*Machine{{}})}}
	_, err := json.Marshal(report)
	require.NoError(t, err)
	assert.NotRegexp(t, "NaN|Inf", report.FormatMarkdown())
}

func TestNodeOfAnEarlierReleaseCountsWithItsCPUTime(t *testing.T) {
	limit := computeLimit([]*Machine{{NodeID: 1, Deltas: map[string]float64{timecounters.Elapsed: 10, CPU: 5}}}, nil)
	assert.Equal(t, Limit{UsedCores: 0.5, IncompleteCount: 1}, limit)
}
