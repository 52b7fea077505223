package simulation

import (
	"bytes"
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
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

func TestSeedsAreReproducible(t *testing.T) {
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
	violation := runSeed(7, &broken, nil, map[string]uint64{})
	require.Equal(t, "panic", violation.Kind)
	require.Contains(t, violation.String(), "seed 7, profile broken: panic: injected")
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	_, err := Run(t.Context(), Options{SeedCount: 1, Profile: "misspelled"})
	require.ErrorContains(t, err, `profile "misspelled" is not one of`)
	_, err = Run(t.Context(), Options{Profile: AllProfiles})
	require.ErrorContains(t, err, "seed count is 0")
}
