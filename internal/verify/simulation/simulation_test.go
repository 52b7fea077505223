package simulation

import (
	"bytes"
	"flag"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

var (
	traceFlag   = flag.Bool("simulation.trace", false, "print the events of scripted scenarios")
	profileFlag = flag.String("simulation.profile", AllProfiles, "profile of TestSelectedSeeds")
	seedFlag    = flag.Uint64("simulation.seed", 1, "first seed of TestSelectedSeeds")
	seedsFlag   = flag.Uint64("simulation.seeds", 0, "seed count of TestSelectedSeeds")
)

// TestSelectedSeeds is how the mutation checks search a mutated build.
func TestSelectedSeeds(t *testing.T) {
	if *seedsFlag == 0 {
		t.Skip("-simulation.seeds is not set")
	}
	report, err := Run(t.Context(), Options{FirstSeed: *seedFlag, SeedCount: *seedsFlag, Profile: *profileFlag, MaxViolations: 1})
	require.NoError(t, err)
	if len(report.Violations) > 0 {
		t.Fatal(report.Violations[0])
	}
}

// TestQuickSeeds is the fixed set that every test run checks. No test of many seeds is parallel: each Run has
// a worker for every processor, and would report one that other tests starve as a hang.
func TestQuickSeeds(t *testing.T) {
	report, err := Run(t.Context(), Options{FirstSeed: 1, SeedCount: 900, Profile: AllProfiles})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.EqualValues(t, 900, report.SeedCount)

	// The agent lists all its paths. A chunk can be missing only at a deposed agent, which stops first.
	const unreachablePath = "agent: L2 chunk missing at load"
	require.Contains(t, report.PathCounts, "agent: G2 late duplicate dropped")
	for name, count := range report.PathCounts {
		isOfOtherProfile := strings.HasPrefix(name, "agent: L4 ") // TestQuickSeedsWithPartialItems requires these.
		assert.True(t, count > 0 || name == unreachablePath || isOfOtherProfile, "the path %q never ran", name)
	}
	for _, name := range expectedPaths {
		assert.Positive(t, report.PathCounts[name], "the path %q never ran", name)
	}
	for _, prefix := range []string{"liveness: read", "liveness: read-only closure"} {
		assert.Greater(t, report.PathCounts[prefix+" succeeded"], 5*report.PathCounts[prefix+" refused"], prefix)
	}
}

// runQuickProfile requires the first seeds of profileName to pass, and to run each of pathNames.
func runQuickProfile(t *testing.T, profileName string, pathNames ...string) {
	report, err := Run(t.Context(), Options{FirstSeed: 1, SeedCount: 200, Profile: profileName})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	for _, name := range pathNames {
		require.Positive(t, report.PathCounts[name], name)
	}
}

func TestQuickSeedsWithEarlyCopies(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "early-copies", "writer: Q9 hedged request sent")
}

func TestQuickSeedsWithForwarding(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "forwarding", "agent: G12 outcome forwarded", "writer: G12 Resolve repeated")
}

func TestQuickSeedsWithTickets(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "tickets", "writer: N5 ReadAt for tickets", "oracle: ordered commit reported", "fault: tickets lost")
}

func TestQuickSeedsWithRestores(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "restores", "restore: shards opened", "restore: items refused")
}

// expectedPaths holds the paths that are absent from the counts unless they run.
var expectedPaths = []string{
	"client: ID retried after an unknown outcome", "client: ID reused with different writes",
	"client: after-transaction not committed", "client: closure restarted by a read", "client: closure restarted by its commit",
	"client: commit aborted", "client: commit held back by an unknown commit", "client: commit outcome unknown",
	"client: commit succeeded", "client: condition failed", "client: outcome query returned ABORTED",
	"client: outcome query returned COMMITTED", "client: outcome query returned EXPIRED",
	"client: outcome query returned UNDECIDED", "client: read completed", "client: read needed several rounds",
	"client: second writer of one ID", "client: token handed off", "client: write refused as a possible overflow",
	"client: one-shot read reserved its keys", "fault: agent paused during a query",
	"fault: clock jumped", "fault: clock stopped", "fault: deposed agent took the shard back", "fault: process crashed",
	"fault: process paused", "fault: store requests stalled", "fault: takeover from a running agent",
	"client: counter bound failed", "writer: Q2 attempt yielded", "writer: C11 delegation revoked",
	"liveness: contended-progress", "liveness: partition-progress", "liveness: progress", "liveness: stored chunk compared",
	"network: message dropped", "network: message duplicated", "network: request routed to an older agent",
	"oracle: transaction committed",
	"partition: healthy shards collected", "partition: one-way links cut", "partition: several shards cut off",
	"store: CAS executed twice", "store: CAS of a failed batch applied", "store: GetRelaxed returned an old state",
	"store: late CAS recreated a deleted key", "store: request failed",
	"writer: C1 retry found COMMITTED", "writer: C5 min above max", "writer: C8 attempt retracted", "writer: C9 outcome unknown",
	"writer: R4 ReadAt", "writer: R4 restart: snapshot too old", "writer: R5 restart: key changed", "writer: R6 conflict",
	"client: commit failed after an aborted predecessor",
	"writer: T2 unknown commit settled", "writer: T3 generated ID replaced", "writer: T4 attempt superseded",
	"writer: attempt retried", "writer: attempt waited for a down shard", "writer: request timed out",
	"writer: shard marked down", "writer: shard probed",
	"agent: C12 Begin inside a Prepare", "writer: C12 Begin sent after its Prepare", "fault: tickets lost",
	"writer: V2 read validated", "writer: V4 conditions validated",
}

func TestSeedsAreReproducible(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	runTraced := func(seed uint64) (string, Report) {
		var trace bytes.Buffer
		report, err := Run(t.Context(), Options{FirstSeed: seed, SeedCount: 1, Profile: AllProfiles, Trace: &trace})
		require.NoError(t, err)
		return trace.String(), report
	}
	first, _ := runTraced(1)
	repeated, tracedReport := runTraced(1)
	other, _ := runTraced(2)
	require.Equal(t, first, repeated)
	require.NotEqual(t, first, other)
	report, err := Run(t.Context(), Options{FirstSeed: 1, SeedCount: 1, Profile: AllProfiles})
	require.NoError(t, err)
	require.Equal(t, tracedReport, report, "tracing changes the execution")

	// Any divergence changes the later random choices, and therefore the path counts.
	options := Options{FirstSeed: 1, SeedCount: 80, Profile: AllProfiles}
	expected, err := Run(t.Context(), options)
	require.NoError(t, err)
	actual, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestPanicIsViolationWithSeed(t *testing.T) {
	broken := profile{"broken", func(*scheduler, *parameters) { panic("injected") }}
	violation := new(worker).runSeed(7, &broken, nil)
	require.Equal(t, "panic", violation.Kind)
	require.Contains(t, violation.String(), "seed 7, profile broken: panic: injected")
}

func TestEndlessEventIsViolation(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	stuck := profile{"stuck", func(*scheduler, *parameters) { select {} }}
	r := &runner{options: Options{FirstSeed: 7, SeedCount: 1}, profiles: []profile{stuck}}
	report := r.runSeeds(t.Context())
	require.Len(t, report.Violations, 1)
	require.Contains(t, report.Violations[0].String(), "seed 7, profile stuck: hang")
}

// Not parallel, since it changes the heap of the process.
func TestLargeHeapOfOtherCodeIsNoHang(t *testing.T) {
	ballast := make([]byte, hangHeapBytes)
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		delayed := profile{"delayed", func(*scheduler, *parameters) {
			time.Sleep(hangCheckCount / 2 * hangCheckInterval)
			panic("ended")
		}}
		report := (&runner{options: Options{SeedCount: 1}, profiles: []profile{delayed}}).runSeeds(t.Context())
		time.Sleep(hangCheckCount * hangCheckInterval) // A worker that was taken for hanging ends meanwhile.
		require.Equal(t, "panic", report.Violations[0].Kind)
	})
	runtime.KeepAlive(ballast)
}

func TestGrowingHeapIsAnEarlyHang(t *testing.T) {
	require.True(t, isHanging(hangCheckCount/10, hangHeapBytes+1))
	require.False(t, isHanging(hangCheckCount-1, hangHeapBytes))
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	_, err := Run(t.Context(), Options{SeedCount: 1, Profile: "misspelled"})
	require.ErrorContains(t, err, `profile "misspelled" is not one of`)
	_, err = Run(t.Context(), Options{Profile: AllProfiles})
	require.ErrorContains(t, err, "seed count is 0")
}
