package largecluster

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/testtier"
)

var benchFlags = flag.String("bench-flags", "", "further flags of jubilee bench, such as --duration=5m --seed=7")

func TestHistoryIsValidUnderAllFaults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	logDirectory, counterDirectory := filepath.Join(t.TempDir(), "logs"), t.TempDir()
	arguments := slices.DeleteFunc([]string{
		"bench", "--json", "--workload=boards", "--keys=2000", "--members=100", "--storage-nodes=6", "--shards=6", "--coordinators=1",
		"--rate=100", "--abandon-rate=5", "--warmup=1s", "--duration=15s", "--timeout=2s", "--faults=all", "--fault-interval=600ms",
		"--storage-flag=--cache-mib=1", "--tuning=" + lowThresholds, "--data-dir=" + t.TempDir(), "--log-dir=" + logDirectory,
	}, func(argument string) bool { // A flag cannot be repeated.
		name, _, _ := strings.Cut(argument, "=")
		return name != "--storage-flag" && strings.Contains(*benchFlags, name+"=")
	})
	command := exec.CommandContext(t.Context(), buildExecutable(t), append(arguments, strings.Fields(*benchFlags)...)...)
	command.Env, command.Stderr = append(os.Environ(), "GOCOVERDIR="+counterDirectory), t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s", output)

	var result bench.Result
	require.NoError(t, json.Unmarshal(output, &result))
	t.Logf("%d faults, %d transactions succeeded, failures %v", len(result.Faults), result.SucceededCount, result.Failures)
	assert.Zero(t, result.ViolationCount)
	assert.Zero(t, result.Report.UnknownCount)
	assert.Equal(t, result.Report.WrittenKeyCount, result.Report.ReadBackKeyCount)
	assert.GreaterOrEqual(t, len(result.Faults), 2)

	paths, err := filepath.Glob(filepath.Join(logDirectory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NotContains(t, string(content), "DATA RACE") // With GOFLAGS=-race.
	}
	assertMechanismsAreCovered(t, counterDirectory)
}
