package main

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/simulation"
)

func runSimulate(t *testing.T, arguments ...string) (exitCode int, stdout, stderr string) {
	var output, errorOutput bytes.Buffer
	exitCode = runCommandLine(t.Context(), append([]string{"simulate"}, arguments...), nil, &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

func TestSimulatePrintsJSON(t *testing.T) {
	exitCode, stdout, stderr := runSimulate(t, "--seed", "5", "--seeds", "3", "--json")
	require.Equal(t, exitSuccess, exitCode, stderr)
	var result map[string]any
	require.NoError(t, json.Unmarshal([]byte(stdout), &result))
	require.EqualValues(t, 3, result["seeds"])
	require.EqualValues(t, 0, result["violations"])
	require.Contains(t, result["path_counts"], "agent: C5 commit CAS")
}

func TestSimulateTracesToStandardError(t *testing.T) {
	exitCode, stdout, stderr := runSimulate(t, "--profile", "partition", "--trace")
	require.Equal(t, exitSuccess, exitCode)
	require.Equal(t, "seeds: 1, violations: 0\n", stdout)
	require.Contains(t, stderr, "PARTITION cuts shard")
}

func TestSimulateRefusesUnknownProfile(t *testing.T) {
	exitCode, _, stderr := runSimulate(t, "--profile", "misspelled")
	require.Equal(t, exitUsage, exitCode)
	require.Contains(t, stderr, `profile "misspelled" is not one of`)

	help := runBinary(t, 0, "", "simulate", "--help").stdout
	for _, name := range simulation.GetProfileNames() {
		require.Contains(t, help, name)
	}
}

func TestSimulateReportsViolation(t *testing.T) {
	var stdout, stderr bytes.Buffer
	env := newEnvironment(globalFlags{}, nil, &stdout, &stderr)
	report := simulation.Report{SeedCount: 9, Violations: []simulation.Violation{{Seed: 7, Profile: "chunks", Kind: "snapshot", Detail: "detail"}}}
	require.Equal(t, exitViolation, env.reportError(new(simulateCommand).printReport(env, report)))
	require.Equal(t, "seed 7, profile chunks: snapshot: detail\nseeds: 9, violations: 1\n", stdout.String())
	require.Contains(t, stderr.String(), "--seed 7 --profile chunks --trace")
}
