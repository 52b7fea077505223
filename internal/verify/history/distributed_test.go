package history

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// memoryPeer exchanges messages through links, which is indexed by sender and then by receiver.
type memoryPeer struct {
	index int
	links [][]chan []byte
}

func (p memoryPeer) GetIndex() int { return p.index }
func (p memoryPeer) GetCount() int { return len(p.links) }

func (p memoryPeer) Exchange(ctx context.Context, outgoing [][]byte) (incoming [][]byte, err error) {
	for peer, message := range outgoing {
		p.links[p.index][peer] <- message
	}
	for peer := range p.links {
		select {
		case message := <-p.links[peer][p.index]:
			incoming = append(incoming, message)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return incoming, nil
}

// checkOnPeers gives each file to its own peer.
func checkOnPeers(t testing.TB, accessesPerPass int, files []File) (*Report, error) {
	links, reports := make([][]chan []byte, len(files)), make([]*Report, len(files))
	for sender := range links {
		for range links {
			links[sender] = append(links[sender], make(chan []byte, 2))
		}
	}
	group, ctx := errgroup.WithContext(t.Context())
	for index, file := range files {
		group.Go(func() (err error) {
			reports[index], err = checkInPasses(ctx, memoryPeer{index, links}, accessesPerPass, []File{file})
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		require.Equal(t, reports[0], reports[len(reports)-1])
	}
	return reports[0], err
}

// spreadEvents puts the events in processCount files with exact clocks. Events share a file for
// certain only if a session or an ID connects them; the others go to different files in turn.
func spreadEvents(events []Event, processCount int) (files []File) {
	events = slices.Clone(events)
	parents := map[any]any{}
	var findRoot func(node any) any
	findRoot = func(node any) any {
		if parents[node] == nil {
			return node
		}
		parents[node] = findRoot(parents[node])
		return parents[node]
	}
	for index, event := range events {
		connect := func(node any) {
			if root, other := findRoot(index), findRoot(node); root != other && node != any(uint64(0)) && node != any(uuid.Nil) {
				parents[root] = other
			}
		}
		connect(event.Session)
		for _, id := range append(slices.Clone(event.After), event.ID) {
			connect(id)
		}
	}
	processes, eventsByProcess := map[any]int{}, make([][]Event, processCount)
	getProcess := func(node any) int {
		if _, isKnown := processes[findRoot(node)]; !isKnown {
			processes[findRoot(node)] = len(processes) % processCount
		}
		return processes[findRoot(node)]
	}
	for index, event := range events {
		if event.Kind == KindHandOff {
			event.Source.Process = uint32(getProcess(event.Source.Session))
		}
		eventsByProcess[getProcess(index)] = append(eventsByProcess[getProcess(index)], event)
	}
	for process, events := range eventsByProcess {
		files = append(files, encodeWithClock(uint32(process), events, ClockSample{Reference: testEpoch},
			ClockSample{time.Hour, time.Hour, testEpoch.Add(time.Hour)}))
	}
	return files
}

var testEpoch = time.Unix(1_800_000_000, 0)

// encodeWithClock gives each process a wrong start time, which the samples must replace.
func encodeWithClock(process uint32, events []Event, samples ...ClockSample) File {
	var output bytes.Buffer
	recorder := NewRecorder(&output, RecorderOptions{Process: process, StartTime: testEpoch.Add(time.Duration(process) * time.Minute)})
	recorder.buffers = recorder.buffers[:1]
	for _, sample := range samples {
		recorder.RecordClockSample(sample)
	}
	for index := range events {
		recorder.Record(&events[index])
	}
	_ = recorder.Close()
	return File{Name: "process", Data: output.Bytes()}
}

func TestPeersFindEveryPlantedViolation(t *testing.T) {
	guarantees := map[Guarantee]bool{}
	for _, test := range violatingHistories {
		for peerCount := 2; peerCount <= 5; peerCount++ {
			report, err := checkOnPeers(t, 2, spreadEvents(append(slices.Clone(test.events), preload), peerCount))
			require.NoError(t, err, test.name)
			require.Equal(t, 1, report.ViolationCount, "%s: %v", test.name, report)
			require.Equal(t, test.guarantee, report.Violations[0].Guarantee, "%s: %v", test.name, report)
			require.Contains(t, report.Violations[0].Summary, test.text, test.name)
			guarantees[test.guarantee] = true
		}
	}
	require.Len(t, guarantees, 7)
}

func countSharedVersions(report *Report) int {
	return strings.Count(report.String(), sharedVersionSummary)
}

func listGuarantees(report *Report) (guarantees []Guarantee) {
	for _, violation := range report.Violations {
		guarantees = append(guarantees, violation.Guarantee)
	}
	return guarantees
}

func TestPeersAgreeWithOneProcess(t *testing.T) {
	violatingCount, sharedVersionCount := 0, 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 4))
		options := modelOptions{callCount: 30, keyCount: 1 + random.IntN(5), sessionCount: 8, hasFaults: seed%2 == 0, staleFraction: float64(seed%3) / 10}
		if seed == 0 {
			options.callCount, options.hasFaults = 10_000, false
		}
		events := generateHistory(random, options)
		for range random.IntN(3) {
			corruptEvent(random, events)
		}
		expected := checkEvents(t, events...)
		actual, err := checkOnPeers(t, options.callCount/2, spreadEvents(events, 2+random.IntN(3)))
		require.NoError(t, err)
		require.Equal(t, countSharedVersions(expected), countSharedVersions(actual), "seed %d", seed)
		if countSharedVersions(expected) > 0 { // The order of the replay, and so what it finds, is then arbitrary.
			sharedVersionCount++
			actual.ViolationCount, actual.SkippedCount = expected.ViolationCount, expected.SkippedCount
		} else {
			require.ElementsMatch(t, listGuarantees(expected), listGuarantees(actual), "seed %d", seed)
			violatingCount += min(1, actual.ViolationCount)
		}
		actual.Violations, actual.MovedSessionCount = expected.Violations, 0
		require.Equal(t, expected, actual, "seed %d", seed)
	}
	require.Positive(t, sharedVersionCount)
	require.Less(t, sharedVersionCount, 30)
	require.Greater(t, violatingCount, 100)
	require.Less(t, violatingCount, 500)
}

func TestFloorFollowsASessionThroughEveryPeer(t *testing.T) {
	report, err := checkOnPeers(t, 100, spreadEvents([]Event{preload,
		makeCommit(1, 10, 1000, 10, putValue("x", "x1")), makeRead(2, 20, 30, makeValueRead("x", "x1")),
		makeHandOff(2, 3, 40), makeHandOff(3, 4, 50), makeHandOff(4, 5, 60), makeRead(5, 70, 80, makeValueRead("x", "x0"))}, 6))
	require.NoError(t, err)
	require.Equal(t, 1, report.ViolationCount)
	require.Equal(t, Causality, report.Violations[0].Guarantee)
	require.Equal(t, 3, report.MovedSessionCount)
}

func TestIDAtTwoPeersGivesNoVerdict(t *testing.T) {
	events, sample := []Event{makeCommit(1, 10, 20, 10, putValue("x", "x1"))}, ClockSample{Reference: testEpoch}
	_, err := checkOnPeers(t, 100, []File{encodeWithClock(0, events, sample), encodeWithClock(1, events, sample)})
	require.ErrorContains(t, err, "both have events of ID")
}

func TestStalenessBeyondTheMeasuredClockErrorIsFound(t *testing.T) {
	writer := encodeWithClock(0, []Event{makeCommit(1, 10, 20, 10, putValue("x", "x1"))}, ClockSample{Reference: testEpoch})
	for roundTrip, expected := range map[time.Duration]int{79: 1, 80: 0} {
		reader := encodeWithClock(1, []Event{makeRead(1, 100, 110, makeValueRead("x", ""))},
			ClockSample{0, 1, testEpoch}, ClockSample{200, 200 + roundTrip, testEpoch.Add(200)})
		report, err := checkOnPeers(t, 100, []File{writer, reader})
		require.NoError(t, err)
		require.Equal(t, expected, report.ViolationCount)
		require.InDelta(t, roundTrip.Seconds()*1000/2, report.MaxClockErrorMs, 1e-9)
	}
}
