package largecluster

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

// lowThresholds start every mechanism in a cluster of six nodes under a light load.
const lowThresholds = "relay_min_nodes: 1, relay_start_rate: 1, relay_cell_size: 3, slack_percent: 1, max_cycle_interval: 20ms, " +
	"max_task_duration: 60us, max_sync_duration: 50ms, deferred_apply_rate: 100, catch_up_limit_rate: 1"

const (
	nodeCount      = 6
	smallCacheFlag = "--cache-mib=1"
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

// runBench runs a checked load, and requires a complete history without a violation.
func runBench(t *testing.T, binaryPath string, flags ...string) (result bench.Result) {
	command := exec.CommandContext(t.Context(), binaryPath, append([]string{
		"bench", "--json", "--workload=boards", "--keys=2000", "--members=100",
		"--rate=100", "--abandon-rate=5", "--warmup=1s", "--timeout=2s", "--data-dir", t.TempDir(),
	}, flags...)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s", output)

	require.NoError(t, json.Unmarshal(output, &result))
	t.Logf("%d faults, %d transactions succeeded, failures %v", len(result.Faults), result.SucceededCount, result.Failures)
	assert.Zero(t, result.ViolationCount)
	assert.Zero(t, result.Report.UnknownCount)
	assert.Equal(t, result.Report.WrittenKeyCount, result.Report.ReadBackKeyCount)
	return result
}
