package largecluster

import (
	"bytes"
	"encoding/json"
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/sourceedit"
)

var benchFlags = flag.String("bench-flags", "", "further flags of jubilee bench, such as --duration=5m --seed=7")

// buildExecutable returns the path of a jubilee that reports each mechanism that it reaches.
func buildExecutable(t *testing.T) string {
	directory, edits := filepath.Join(t.TempDir(), "build"), []sourceedit.Edit{}
	for _, m := range mechanisms {
		edits = append(edits, m.listEdits()...)
	}
	overlayPath, err := sourceedit.WriteOverlay("../../..", directory, edits)
	require.NoError(t, err)
	path := filepath.Join(directory, "jubilee")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", path, "jubilee.example/jubilee/cmd/jubilee").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func TestHistoryIsValidUnderAllFaults(t *testing.T) {
	var logs bytes.Buffer
	logDirectory := filepath.Join(t.TempDir(), "logs")
	command := exec.CommandContext(t.Context(), buildExecutable(t), append([]string{
		"bench", "--json", "--workload=boards", "--keys=2000", "--members=100", "--storage-nodes=6", "--shards=6", "--coordinators=1",
		"--rate=100", "--abandon-rate=5", "--warmup=1s", "--duration=15s", "--timeout=2s", "--faults=all", "--fault-interval=600ms",
		"--storage-flag=--cache-mib=1", "--tuning", lowThresholds, "--data-dir", t.TempDir(), "--log-dir", logDirectory,
	}, strings.Fields(*benchFlags)...)...)
	command.Stderr = io.MultiWriter(&logs, t.Output())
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
		logs.Write(content)
	}
	for _, m := range mechanisms {
		assert.True(t, strings.Contains(logs.String(), m.getReport()), "no process has reached %s", m.name)
	}
}
