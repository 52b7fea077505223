package bench_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/faults"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/internal/verify/workload"
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

func startCluster(t *testing.T) *localcluster.Cluster {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{BinaryPath: testbinary.GetPath(t), CoordinatorCount: 1, ShardCount: 6})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	return cluster
}

// newShortOptions has a long timeout, so that a busy machine causes no failure.
func newShortOptions(t *testing.T, name string) bench.Options {
	return bench.Options{
		Workload: workload.Config{Name: name, KeyCount: 500, MemberCount: 100}, AbandonRate: new(0.0),
		Rate: 100, Duration: time.Second, Timeout: time.Minute, Log: t.Output(),
	}
}

func assertDirectoryIsEmpty(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestEveryWorkloadThroughEveryInterface(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	for index, name := range workload.ListNames() {
		t.Run(name, func(t *testing.T) {
			for offset, via := range []string{bench.ViaLibrary, bench.ViaGRPC, bench.ViaUnaryGRPC, bench.ViaJSON} {
				options := newShortOptions(t, name)
				options.ConfigPath, options.Via, options.Duration = cluster.ConfigPath, via, 300*time.Millisecond
				options.IDs = []string{bench.IDsHome, bench.IDsRandom}[(index+offset)%2]
				options.Workload.Seed = 1 // Runs with one seed must not share keys.
				result, err := bench.Run(t.Context(), options)
				require.NoError(t, err, via)
				assert.Empty(t, result.FailureExamples, via)
				assert.Positive(t, result.SucceededCount, via)
				assert.Greater(t, result.CheckedTransactionCount, int(result.SucceededCount), via)
				assert.Equal(t, result.Report.WrittenKeyCount, result.Report.ReadBackKeyCount, via)
				assert.Contains(t, result.CPU.NotCounted, "coordinator-1", via)
			}
		})
	}
}

func TestAbandonedAndSlowCommitsAreSettled(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	options := newShortOptions(t, "hot-list")
	options.ConfigPath, options.Via, options.HistoryPath = startCluster(t).ConfigPath, bench.ViaGRPC, filepath.Join(t.TempDir(), "history")
	options.AbandonRate, options.SlowWriterDelay = new(30.0), time.Second
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	assert.Positive(t, result.AbandonedCount)
	assert.Empty(t, result.FailureExamples)
	assert.Zero(t, result.Report.UnknownCount)

	report, err := history.CheckFiles(t.Context(), options.HistoryPath)
	require.NoError(t, err)
	assert.Equal(t, result.Report, report)
}

func TestAllFaults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	options := newShortOptions(t, "boards")
	options.Cluster = localcluster.Options{BinaryPath: testbinary.GetPath(t), Directory: t.TempDir(), StorageNodeCount: 3, CoordinatorCount: 1, ShardCount: 6}
	options.Faults, options.FaultInterval, options.Duration = faults.ListKinds(), 600*time.Millisecond, 15*time.Second
	options.Workload.KeyCount, options.AbandonRate, options.Timeout = 2000, new(5.0), 2*time.Second
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, len(result.Faults), 2)
	assert.NotEmpty(t, result.Timeline)
	assert.Zero(t, result.Report.UnknownCount)
	assert.Equal(t, result.Report.WrittenKeyCount, result.Report.ReadBackKeyCount)
	assertDirectoryIsEmpty(t, options.Cluster.Directory)
}

func TestLoadSurvivesAnOutageOfTheWholeCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	options := newShortOptions(t, "boards")
	options.ConfigPath, options.Via, options.ShowProgress = cluster.ConfigPath, bench.ViaJSON, true
	options.Duration, options.Timeout = 2*time.Second, 500*time.Millisecond
	restarted := make(chan struct{})
	options.OnTimedRunStart = func() {
		for _, node := range cluster.GetNodes() {
			assert.NoError(t, node.Kill())
		}
		time.AfterFunc(3*time.Second, func() {
			defer close(restarted)
			for _, node := range cluster.GetNodes() {
				assert.NoError(t, node.Start())
			}
		})
	}
	result, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	<-restarted
	assert.Positive(t, result.FailedCount)
	assert.False(t, result.MeetsLimits)
	assert.Zero(t, result.Report.UnknownCount)
	assert.Contains(t, result.CPU.NotCounted, "storage-1")
}

func TestRunFailsIfTheClusterStaysDown(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	options := newShortOptions(t, "peer-uniform")
	options.ConfigPath, options.Timeout, options.RecoveryTimeout = cluster.ConfigPath, 200*time.Millisecond, 10*time.Second
	options.OnTimedRunStart = func() {
		assert.NoError(t, cluster.StorageNodes[0].Kill())
		assert.NoError(t, cluster.StorageNodes[1].Kill())
	}
	result, err := bench.Run(t.Context(), options)
	assert.ErrorContains(t, err, "within the recovery timeout 10s")
	assert.NotErrorIs(t, err, bench.ErrViolation)
	assert.Nil(t, result)
}

func TestCancellationDeletesTheCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := newShortOptions(t, "boards")
	options.Cluster = localcluster.Options{BinaryPath: testbinary.GetPath(t), Directory: t.TempDir(), StorageNodeCount: 3}
	options.Duration, options.OnTimedRunStart = time.Hour, cancel
	_, err := bench.Run(ctx, options)
	assert.ErrorIs(t, err, context.Canceled)
	assertDirectoryIsEmpty(t, options.Cluster.Directory)
}

func TestCommandPrintsTheResultAsJSON(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	dataDirectory, profilePath := t.TempDir(), filepath.Join(t.TempDir(), "profile")
	command := exec.CommandContext(t.Context(), testbinary.GetPath(t), "bench", "--workload=boards", "--json", "--via=grpc", "--seed=7", "--keys=500",
		"--storage-nodes=3", "--rate=100", "--duration=2s", "--warmup=0", "--timeout=1m", "--data-dir", dataDirectory, "--cpu-profile", profilePath)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(output, &fields))
	for _, name := range []string{
		"transactions_per_second", "commits_per_second", "transactions_per_core_second", "commit_p50_ms", "commit_p99_ms",
		"read_p50_ms", "read_p99_ms", "failed_fraction", "one_round_read_fraction", "checked_transactions", "violations",
	} {
		assert.IsType(t, 0.0, fields[name], name)
	}
	var result bench.Result
	require.NoError(t, json.Unmarshal(output, &result))
	assert.Equal(t, uint64(7), result.Seed)
	assert.Equal(t, 15, result.ShardCount)
	assert.Positive(t, result.CPU.Bench)
	if runtime.GOOS == "linux" {
		assert.Empty(t, result.CPU.NotCounted)
		assert.Positive(t, result.CPU.StorageNodes)
	}
	assert.FileExists(t, profilePath)
	assertDirectoryIsEmpty(t, dataDirectory)
}

// The test writes to a key of the run, so the run reads a value that none of its transactions wrote.
func TestCommandExitsWithCode4OnAViolation(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	client, err := jubilee.Open(cluster.ConfigPath, jubilee.Options{})
	require.NoError(t, err)
	defer client.Close()
	dataDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), testbinary.GetPath(t), "bench", "--workload=peer-uniform", "--config", cluster.ConfigPath,
		"--keys=1000", "--rate=5", "--duration=2s", "--warmup=0", "--data-dir", dataDirectory)
	var stdout bytes.Buffer
	command.Stdout = &stdout
	pipe, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())

	stderr := bufio.NewReader(pipe)
	firstLine, err := stderr.ReadString('\n')
	require.NoError(t, err)
	_, keyPrefix, _ := strings.Cut(strings.TrimSpace(firstLine), "key prefix ")
	remainder := make(chan []byte)
	go func() {
		text, _ := io.ReadAll(stderr)
		remainder <- text
	}()
	var text []byte
	for text == nil {
		_, err := client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(keyPrefix+"card/3", nil)}})
		require.NoError(t, err)
		select {
		case text = <-remainder:
		case <-time.After(50 * time.Millisecond):
		}
	}
	require.Error(t, command.Wait())
	assert.Equal(t, 4, command.ProcessState.ExitCode(), "%s", text)
	assert.Empty(t, stdout.String())
	assert.Contains(t, string(text), keyPrefix+"card/3")
	histories, err := filepath.Glob(filepath.Join(dataDirectory, "*.history"))
	require.NoError(t, err)
	require.Len(t, histories, 1)
	assert.Contains(t, string(text), histories[0])
}

func TestCommandRefusesInvalidFlags(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	existingPath := filepath.Join(t.TempDir(), "existing")
	require.NoError(t, os.WriteFile(existingPath, []byte("content"), 0o600))
	for flags, expected := range map[string]string{
		"--workload=board":                     `workload "board" is not one of`,
		"--rate=-1":                            "rate -1 is outside",
		"--rate=NaN":                           "rate NaN is outside",
		"--duration=0":                         "--duration 0s is not positive",
		"--storage-nodes=0":                    "--storage-nodes 0 is not positive",
		"--storage-nodes=2":                    "below the minimum 3",
		"--ids=hot":                            `ids "hot" is not home or random`,
		"--faults=kill,fire":                   `fault "fire" is not all or one of`,
		"--faults=all --config=cluster.yaml":   "only into a temporary cluster",
		"--via=grpc --coordinators=0":          "needs a coordinator",
		"--history=" + existingPath:            "file exists",
		"--cpu-profile=" + existingPath + "/p": "not a directory",
		"--log-dir=" + existingPath:            "file exists",
	} {
		dataDirectory := t.TempDir()
		command := exec.Command(testbinary.GetPath(t), append([]string{"bench", "--data-dir", dataDirectory}, strings.Fields(flags)...)...)
		command.Env = append(command.Environ(), "JUBILEE_WORKLOAD=boards")
		output, _ := command.CombinedOutput()
		assert.Equal(t, 2, command.ProcessState.ExitCode(), flags)
		assert.Contains(t, string(output), expected, flags)
		assertDirectoryIsEmpty(t, dataDirectory)
	}
	content, err := os.ReadFile(existingPath)
	require.NoError(t, err)
	assert.Equal(t, "content", string(content))
}
