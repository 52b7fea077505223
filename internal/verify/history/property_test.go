package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func checkEvents(t testing.TB, events ...Event) *Report {
	t.Helper()
	report, err := Check(t.Context(), EncodeEvents(RecorderOptions{}, events))
	require.NoError(t, err)
	return report
}

func describeHistory(t *testing.T, events []Event) string {
	c, err := newChecker([]File{EncodeEvents(RecorderOptions{}, events)})
	require.NoError(t, err)
	require.NoError(t, c.loadEvents(t.Context()))
	var lines []string
	for index := range events {
		lines = append(lines, c.describeEvent(eventIndex(index)))
	}
	return strings.Join(lines, "\n")
}

func TestCorrectHistoriesPass(t *testing.T) {
	var unknownCount, skippedCount int
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 1))
		events := generateHistory(random, modelOptions{callCount: 40, keyCount: 1 + random.IntN(4), sessionCount: 3, hasFaults: true})
		random.Shuffle(len(events), func(a, b int) { events[a], events[b] = events[b], events[a] })
		report := checkEvents(t, events...)
		if report.ViolationCount > 0 {
			t.Fatalf("seed %d: %v\n%s", seed, report, describeHistory(t, events))
		}
		unknownCount, skippedCount = unknownCount+report.UnknownCount, skippedCount+report.SkippedCount
	}
	require.Greater(t, unknownCount, 100)
	require.Greater(t, skippedCount, 100)
}

// The history has several partitions and frames, and keys that are evaluated in parallel.
func TestLargeHistoryPassesUntilOneReadIsCorrupted(t *testing.T) {
	events := generateHistory(rand.New(rand.NewPCG(7, 2)), modelOptions{callCount: 40_000, keyCount: 3, sessionCount: 50})
	report := checkEvents(t, events...)
	require.Empty(t, report.Violations)
	require.Greater(t, report.TransactionCount, 35_000)
	require.Zero(t, report.SkippedCount)

	tail := events[len(events)-1000:]
	index := slices.IndexFunc(tail, func(e Event) bool {
		return e.Kind == KindRead && len(e.Reads) > 0 && e.Reads[0].Exists && e.Reads[0].Selection == SelectAll
	})
	tail[index].Reads[0].Digest++
	require.Equal(t, 1, checkEvents(t, events...).ViolationCount)
}

// corruptEvent makes one change, after which the history may or may not be valid.
func corruptEvent(random *rand.Rand, events []Event) {
	event := &events[random.IntN(len(events))]
	switch choice := random.IntN(5); {
	case event.Kind == KindHandOff:
	case choice == 0:
		event.Invoke = max(0, event.Invoke+time.Duration(random.IntN(120)-60))
		event.Return = event.Invoke + time.Duration(random.IntN(5))
	case choice == 1 && event.Version != 0:
		replaceVersion(events, event.Version, uint64(1+random.IntN(12))*modelVersionStep/2)
	case choice == 2 && event.Version != 0:
		event.Outcome, event.Version = OutcomeAborted, 0
	case choice == 3 && len(event.Writes) > 0:
		event.Writes = event.Writes[1:]
	case len(event.Reads) > 0:
		corruptRead(random, &event.Reads[0])
	}
}

// replaceVersion moves a commit in the order, and makes every report of its version agree.
func replaceVersion(events []Event, before, after uint64) {
	replace := func(version *uint64) {
		if *version == before {
			*version = after
		}
	}
	for index := range events {
		event := &events[index]
		replace(&event.Version)
		for element := range event.Reads {
			replace(&event.Reads[element].Version)
		}
		for element := range event.Conditions {
			replace(&event.Conditions[element].Version)
		}
	}
}

func corruptRead(random *rand.Rand, read *Read) {
	switch choice := random.IntN(5); {
	case choice == 0:
		read.Version = uint64(random.IntN(4)) * modelVersionStep
	case choice == 1:
		read.Exists, read.Version = !read.Exists, 0
	case read.Selection == SelectAll:
		read.Value = HashValue([]byte{byte(random.IntN(3))})
	case choice == 2 && read.Selection == SelectRange:
		read.HasMore = !read.HasMore
	case len(read.Entries) == 0:
	case choice == 3:
		read.Entries = read.Entries[1:]
	default:
		read.Entries[0].Field = HashValue([]byte{byte(random.IntN(3))})
	}
}

func TestVerdictEqualsBruteForce(t *testing.T) {
	const seedCount = 15_000
	validCount, guaranteeCounts := 0, map[Guarantee]int{}
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 3))
		events := generateHistory(random, modelOptions{callCount: 9, keyCount: 1 + random.IntN(3), sessionCount: 2, staleFraction: 0.3})
		for range random.IntN(3) {
			corruptEvent(random, events)
		}
		report := checkEvents(t, events...)
		// P7 is decided only from the writes that an observation certainly sees or misses, so the checker may pass a history that violates only P7.
		if expected := isValidByBruteForce(events, report.ViolationCount > 0); expected != (report.ViolationCount == 0) {
			t.Fatalf("seed %d: expected validity %t, actual report:\n%v\n%s", seed, expected, report, describeHistory(t, events))
		} else if expected {
			validCount++
		}
		for _, violation := range report.Violations {
			guaranteeCounts[violation.Guarantee]++
			require.NotEmpty(t, violation.Evidence)
			require.NotContains(t, violation.Summary, "nil")
		}
	}
	t.Logf("%d of %d histories are valid; violations: %v", validCount, seedCount, guaranteeCounts)
	require.Greater(t, validCount, seedCount/5)
	for _, guarantee := range []Guarantee{Durability, Atomicity, Causality, NoWrongResult, Serializability} {
		require.Greater(t, guaranteeCounts[guarantee], 20, guarantee)
	}
}
