package history

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// generateInvertedHistory returns a serializable history whose order is independent of real time. Half of
// its calls span the whole history. Every read reports a version, so it identifies the writes that it sees.
func generateInvertedHistory(random *rand.Rand) []Event {
	const keyCount, callCount = 4, 6
	initial := Event{Kind: KindCommit, Outcome: OutcomeOK, Version: 1}
	for index := range keyCount {
		initial.Writes = append(initial.Writes, putValue(fmt.Sprint(index), "initial"))
	}
	events, state := []Event{initial}, modelStore{}.applyWrites(1, initial.Writes)
	for number := range uint64(callCount) {
		event := makeRead(0, 1, 100)
		for range random.IntN(3) {
			event.Reads = append(event.Reads, state.answerRead(Read{Key: fmt.Sprint(random.IntN(keyCount))}))
		}
		if len(event.Reads) == 0 || random.IntN(4) == 0 {
			event.Invoke = time.Duration(2 + random.IntN(90))
			event.Return = event.Invoke + 5
		}
		if len(event.Reads) < 2 || random.IntN(2) == 0 {
			event = makeCommit(0, event.Invoke, event.Return, 10*(number+1), putValue(fmt.Sprint(random.IntN(keyCount)), "new")).withReads(event.Reads...)
			state = state.applyWrites(event.Version, event.Writes)
		}
		events = append(events, event)
	}
	return events
}

func TestRealTimeVerdictEqualsBruteForce(t *testing.T) {
	var validCount, directCount, chainCount int
	for seed := range uint64(8000) {
		events := generateInvertedHistory(rand.New(rand.NewPCG(seed, 6)))
		if !isValidByBruteForce(events, false) {
			continue
		}
		report := checkEvents(t, events...)
		if expected := isValidByBruteForce(events, true); expected != (report.ViolationCount == 0) {
			t.Fatalf("seed %d: expected validity %t, actual report:\n%v\n%s", seed, expected, report, describeHistory(t, events))
		} else if expected {
			validCount++
			continue
		}
		distributed, err := checkOnPeers(t, 100, spreadEvents(events, 4))
		require.NoError(t, err)
		require.Equal(t, report.ViolationCount, distributed.ViolationCount, "seed %d", seed)
		require.Equal(t, RealTimeOrder, distributed.Violations[0].Guarantee)
		require.Contains(t, distributed.Violations[0].Summary, ", but ")
		if strings.Contains(report.Violations[0].Summary, "dependency") {
			chainCount++
		} else {
			directCount++
		}
	}
	t.Logf("%d valid histories, %d with a direct violation, %d with a chain", validCount, directCount, chainCount)
	require.Greater(t, min(validCount, directCount), 50)
	require.Greater(t, chainCount, 5)
}
