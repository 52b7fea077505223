package bench_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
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

// measureSlowdown returns the ratio of elapsed time to CPU time of a busy thread. It is 1 on an idle host.
func measureSlowdown(t *testing.T) int {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getCPUTime := func() time.Duration {
		var value unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value))
		return time.Duration(value.Nano())
	}
	startTime, initialCPUTime := time.Now(), getCPUTime()
	for {
		if cpuTime := getCPUTime() - initialCPUTime; cpuTime >= 100*time.Millisecond {
			return int(time.Since(startTime) / cpuTime)
		}
	}
}

// The test is not parallel, because the clusters of the other tests would start after measureSlowdown.
func TestCutShardScenarioSeparatesAffectedTransactions(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	testbinary.GetPath(t) // The build can take long enough for the load of the host to change.
	// The scenario runs once, and no behavior of the cluster affects its time scale.
	timeout := time.Duration(min(max(measureSlowdown(t)/4, 1), 16)) * time.Second
	t.Logf("the timeout is %v", timeout)
	result := runScenario(t, bench.ScenarioCutShard, func(options *bench.Options) {
		options.Timeout, options.Duration, options.Rate = timeout, 6*timeout, options.Rate/timeout.Seconds()
	})
	during := result.Phases[1]
	assert.Equal(t, []int{1}, result.AffectedShards)
	assert.Positive(t, during.Affected.FailedCount)
	assert.Positive(t, during.Unaffected.SucceededCount)
	assert.Less(t, during.Unaffected.FailedFraction, during.Affected.FailedFraction)
	assert.Less(t, int64(result.UnnamedErrorCount), during.Affected.FailedCount)
	assert.Positive(t, result.OutageSeconds)
}

func TestOrphanScenariosAbandonOnlyInTheMiddlePhase(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for _, name := range []string{bench.ScenarioOrphans, bench.ScenarioClientCrash} {
		result := runScenario(t, name, func(options *bench.Options) { options.AbandonRate, options.Duration = new(20.0), 3*time.Second })
		assert.Zero(t, result.Phases[0].Unaffected.AbandonedCount, name)
		assert.Positive(t, result.Phases[1].Unaffected.AbandonedCount, name)
		assert.Zero(t, result.Phases[2].Unaffected.AbandonedCount, name)
		assert.Equal(t, name == bench.ScenarioClientCrash, len(result.CommitsInFlightAtKills) > 0, name)
	}
}
