package bench_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/accounting"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestCPUTimeOfNodesThatAnswerLateIsCounted(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	options := newShortOptions(t, "boards")
	options.ConfigPath, options.Duration = cluster.ConfigPath, 8*time.Second
	options.OnTimedRunStart = func() {
		for _, node := range cluster.StorageNodes {
			assert.NoError(t, node.Pause())
			time.AfterFunc(3*time.Second, func() { assert.NoError(t, node.Resume()) })
		}
	}
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	assert.Equal(t, []string{"coordinator-1"}, result.CPU.NotCounted)
	assert.Positive(t, result.CPU.StorageNodes)
	assert.Positive(t, result.TransactionsPerCoreSecond)
}

func TestDeadNodeLeavesNoRatePerCore(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	options := newShortOptions(t, "boards")
	options.ConfigPath, options.Duration = cluster.ConfigPath, 5*time.Second
	options.OnTimedRunStart = func() { assert.NoError(t, cluster.StorageNodes[0].Kill()) }
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	assert.Contains(t, result.CPU.NotCounted, "storage-1")
	assert.Zero(t, result.TransactionsPerCoreSecond)
	assert.Contains(t, result.String(), "unknown transactions/s per core")
}

func TestTimeAccountingShowsDelayedMessagesAsTransit(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{BinaryPath: testbinary.GetPath(t), ShardCount: 6, EnableFaultHooks: true})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	config, err := topology.Load(cluster.ConfigPath)
	require.NoError(t, err)
	administrator, err := admin.NewClient(config)
	require.NoError(t, err)
	defer administrator.Close()
	options := newShortOptions(t, "boards")
	options.ConfigPath, options.Rate, options.Duration = cluster.ConfigPath, 300, 5*time.Second
	options.TimeAccountingPath, options.NullSystem = filepath.Join(t.TempDir(), "accounting"), "commits=1/2/3"
	options.OnTimedRunStart = func() {
		for _, node := range cluster.StorageNodes { // A single delayed node may give up its shards before its requests are sampled.
			assert.NoError(t, administrator.SetFaults(t.Context(), node.ID, &adminpb.Faults{DelayProbability: 1, MaxDelayMs: 40}))
		}
	}
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	markdown, err := os.ReadFile(options.TimeAccountingPath + ".md")
	require.NoError(t, err)
	assert.Contains(t, result.String()+"\n", string(markdown))
	assert.Contains(t, string(markdown), "Null system on the same machines: commits=1/2/3")
	phase := result.TimeAccounting.Phases[0]
	require.NotEmpty(t, phase.Calls)
	typical := phase.Calls[0].PartsMs // The mean delay of a round trip is 40 ms.
	assert.Greater(t, typical["Transit: network, relays, receive queues"]+typical["Retransmission, or no reply"], 5.0)
	assert.True(t, slices.ContainsFunc(phase.Nodes, func(node *accounting.MachineReport) bool { return node.SlowMs > 0 }), "rounds belong to nodes")
	for _, group := range phase.Calls {
		assert.GreaterOrEqual(t, group.PartsMs["Unattributed"], 0.0, "the parts of %s overlap", group.Name)
	}
}

func TestTimeAccountingMergesProcesses(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster, path := startCluster(t), filepath.Join(t.TempDir(), "accounting")
	newProcessGroup(t, cluster.ConfigPath).runAll(0, nil, "bench", "--phase=name=a,rate=300,duration=3s", "--time-accounting", path)
	content, err := os.ReadFile(path + ".json")
	require.NoError(t, err)
	var report accounting.Report
	require.NoError(t, json.Unmarshal(content, &report))
	assert.Contains(t, report.Status, "no violation")
	finishedCounts := map[string]int{}
	for _, step := range report.Steps {
		finishedCounts[step.Name] = step.FinishedCount
	}
	assert.Equal(t, map[string]int{
		"start": 3, "preload": 3, "warm-up of phase a": 3, "load of phase a": 3, "drain of phase a": 3, "settlement": 3, "read-back": 3,
		"check, which all processes end together": 1,
	}, finishedCounts)
	require.Len(t, report.Phases, 1)
	phase := report.Phases[0]
	assert.NotEmpty(t, phase.Calls)
	assert.Positive(t, phase.Limit.RoundTripMs)
	assert.Positive(t, phase.Limit.SyncMs)
	require.Len(t, phase.Nodes, len(cluster.StorageNodes))
	require.Len(t, phase.Clients, processCount)
	for _, machine := range append(phase.Nodes, phase.Clients...) {
		assert.Positive(t, machine.Coverage, machine.Name)
	}
}

func TestTimeAccountingMeasuresThePauseOfANode(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	options := newShortOptions(t, "boards")
	options.ConfigPath, options.Duration, options.TimeAccountingPath = cluster.ConfigPath, 10*time.Second, filepath.Join(t.TempDir(), "accounting")
	options.OnTimedRunStart = func() {
		time.AfterFunc(3*time.Second, func() {
			assert.NoError(t, cluster.StorageNodes[1].Pause())
			time.AfterFunc(3*time.Second, func() { assert.NoError(t, cluster.StorageNodes[1].Resume()) })
		})
	}
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	assert.Greater(t, result.TimeAccounting.Phases[0].Nodes[1].Metrics["Stalls of 500 ms or more, s in all"], 2.0)
}
