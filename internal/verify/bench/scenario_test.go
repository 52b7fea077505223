package bench_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

func runScenario(t *testing.T, name string, configure func(*bench.Options)) *bench.ScenarioResult {
	options := newShortOptions(t, "boards")
	options.Cluster = localcluster.Options{BinaryPath: testbinary.GetPath(t), Directory: t.TempDir(), StorageNodeCount: 3, ShardCount: 12}
	options.Scenario, options.Duration, options.Workload.Seed = name, 6*time.Second, 1
	configure(&options)
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	return result.Scenario
}

// runCutShardScenario uses the phases without the fault as a control. If calls that the fault cannot affect fail
// there, the host is too slow for the timeout, and the same transactions run again on a larger time scale.
func runCutShardScenario(t *testing.T) (result *bench.ScenarioResult) {
	for _, timeout := range []time.Duration{time.Second, 4 * time.Second, 16 * time.Second} {
		result = runScenario(t, bench.ScenarioCutShard, func(options *bench.Options) {
			options.Timeout, options.Duration, options.Rate = timeout, 6*timeout, options.Rate/timeout.Seconds()
		})
		before, after := result.Phases[0], result.Phases[2]
		failedCount := before.Affected.FailedCount + before.Unaffected.FailedCount + after.Unaffected.FailedCount
		if failedCount == 0 {
			break
		}
		t.Logf("%d calls of the control phases failed with timeout %v", failedCount, timeout)
	}
	return result
}

func TestCutShardScenarioSeparatesAffectedTransactions(t *testing.T) {
	t.Parallel()
	result := runCutShardScenario(t)
	during := result.Phases[1]
	assert.Equal(t, []int{1}, result.AffectedShards)
	assert.Positive(t, during.Affected.FailedCount)
	assert.Positive(t, during.Unaffected.SucceededCount)
	assert.Less(t, during.Unaffected.FailedFraction, during.Affected.FailedFraction)
	assert.Less(t, int64(result.UnnamedErrorCount), during.Affected.FailedCount)
	assert.Positive(t, result.OutageSeconds)
}

func TestOrphanScenariosAbandonOnlyInTheMiddlePhase(t *testing.T) {
	t.Parallel()
	for _, name := range []string{bench.ScenarioOrphans, bench.ScenarioClientCrash} {
		result := runScenario(t, name, func(options *bench.Options) { options.AbandonRate, options.Duration = new(20.0), 3*time.Second })
		assert.Zero(t, result.Phases[0].Unaffected.AbandonedCount, name)
		assert.Positive(t, result.Phases[1].Unaffected.AbandonedCount, name)
		assert.Zero(t, result.Phases[2].Unaffected.AbandonedCount, name)
		assert.Equal(t, name == bench.ScenarioClientCrash, len(result.CommitsInFlightAtKills) > 0, name)
	}
}
