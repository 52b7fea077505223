package bench_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

const processCount = 3

// processGroup runs the commands of a distributed run, each process with its own directory.
type processGroup struct {
	t           *testing.T
	configPath  string
	addresses   []string
	directories []string
}

func newProcessGroup(t *testing.T, configPath string) *processGroup {
	g := &processGroup{t: t, configPath: configPath}
	for range processCount {
		g.addresses, g.directories = append(g.addresses, transporttest.ReserveAddress(t)), append(g.directories, t.TempDir())
	}
	return g
}

func (g *processGroup) newCommand(index int, arguments ...string) *exec.Cmd {
	if arguments[0] == "bench" {
		arguments = append(arguments, "--workload=boards", "--keys=600", "--warmup=0s", "--timeout=1m", "--history-dir", g.directories[index],
			"--via", []string{"library", "grpc"}[index%2])
	} else {
		paths, err := filepath.Glob(filepath.Join(g.directories[index], "*.history"))
		require.NoError(g.t, err)
		arguments = append(arguments, paths...)
	}
	command := exec.CommandContext(g.t.Context(), testbinary.GetPath(g.t), append(arguments, "--json", "--config", g.configPath, "--peers", strings.Join(g.addresses, ","),
		"--process-index", fmt.Sprint(index), "--process-count", fmt.Sprint(processCount))...)
	command.Stdout = &bytes.Buffer{}
	return command
}

// runAll returns the output of process 0. It passes each line that process 0 logs to onLine.
func (g *processGroup) runAll(expectedExitCode int, onLine func(string, []*exec.Cmd), arguments ...string) []byte {
	var commands []*exec.Cmd
	for index := range processCount {
		commands = append(commands, g.newCommand(index, arguments...))
	}
	log, err := commands[0].StderrPipe()
	require.NoError(g.t, err)
	for _, command := range commands {
		require.NoError(g.t, command.Start())
	}
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if g.t.Log(lines.Text()); onLine != nil {
			onLine(lines.Text(), commands)
		}
	}
	for index, command := range commands {
		_ = command.Wait()
		require.Equal(g.t, expectedExitCode, command.ProcessState.ExitCode(), "process %d: %s", index, command.Stdout)
	}
	return commands[0].Stdout.(*bytes.Buffer).Bytes()
}

func TestProcessesSurviveACrashAndCheckTogether(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := startCluster(t)
	group := newProcessGroup(t, cluster.ConfigPath)
	hasCrashed := false
	var first bench.Result
	require.NoError(t, json.Unmarshal(group.runAll(0, func(line string, commands []*exec.Cmd) {
		if strings.HasPrefix(line, "affected") && !hasCrashed {
			hasCrashed = true
			require.NoError(t, commands[1].Process.Kill())
			_ = commands[1].Wait()
			commands[1] = group.newCommand(1, "bench")
			require.NoError(t, commands[1].Start())
		}
	}, "bench", "--phase=rate=300,duration=1s", "--phase=rate=300,duration=8s,write-ahead,shards=1"), &first))
	require.Len(t, first.Phases, 2)
	assert.InDelta(t, 300, first.Phases[0].SucceededCount, 100, "the counts of the processes add up")
	assert.Equal(t, []int{1}, first.LostProcesses)
	assert.Positive(t, first.Affected.SucceededCount)
	assert.Equal(t, 1, first.Report.CrashedProcessCount)
	assert.Zero(t, first.Report.UnknownCount)
	assert.Equal(t, first.Report.WrittenKeyCount, first.Report.ReadBackKeyCount)
	assert.Positive(t, first.Report.MaxClockErrorMs)
	lines, err := os.ReadFile(filepath.Join(group.directories[0], "results.jsonl"))
	require.NoError(t, err)
	assert.Equal(t, 2, bytes.Count(lines, []byte(`"result":`)))

	// A write that no process recorded is a violation, which a later run on the same data must find.
	client, err := jubilee.Open(cluster.ConfigPath, jubilee.Options{})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(first.KeyPrefix + "acl/5")}})
	require.NoError(t, err)
	var second bench.Result
	require.NoError(t, json.Unmarshal(group.runAll(0, nil, "bench", "--finish=read-back", "--phase=workload=commits,rate=100,duration=1s"), &second))
	assert.Equal(t, first.KeyPrefix, second.KeyPrefix)
	assert.Nil(t, second.Report)
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Kill())
	}
	var report history.Report
	require.NoError(t, json.NewDecoder(bytes.NewReader(group.runAll(4, nil, "check"))).Decode(&report))
	assert.Greater(t, report.TransactionCount, first.CheckedTransactionCount)
	for _, violation := range report.Violations {
		assert.Contains(t, violation.Summary, "acl/5")
	}
}

func TestSessionsContinueOnRestartedClients(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	var lines []string
	var result bench.Result
	output := newProcessGroup(t, startCluster(t).ConfigPath).runAll(0, func(line string, _ []*exec.Cmd) { lines = append(lines, line) },
		"bench", "--clients=3", "--phase=rate=300,duration=2s,restart-clients=1s")
	require.NoError(t, json.Unmarshal(output, &result))
	assert.Contains(t, lines, "restarted 3 clients")
	assert.Positive(t, result.SucceededCount)
	assert.Zero(t, result.FailedCount)
	assert.Positive(t, result.CheckedTransactionCount)
}

func TestPhaseSettings(t *testing.T) {
	phase, err := bench.ParsePhase("name=a,workload=commits,rate=2.5,duration=1ns,search,write-ahead,nodes=3+7,shards=0")
	require.NoError(t, err)
	assert.Equal(t, bench.Phase{Name: "a", Workload: "commits", Rate: 2.5, Duration: 1, ShouldSearch: true, IsWriteAhead: true,
		FaultedNodes: []int{3, 7}, FaultedShards: []int{0}}, phase)
	for _, text := range []string{"trial", "rate=1,capped,search", "", "rate=NaN", "rate=0", "duration=5", "restart-clients=0s", "nodes=3,7", "shards=-1", "workload=x", "write-ahead=false"} {
		_, err := bench.ParsePhase(text)
		assert.ErrorContains(t, err, fmt.Sprintf("phase %q", text))
	}
}

func FuzzParsePhase(f *testing.F) {
	f.Add("rate=5000,duration=1m,write-ahead,nodes=3+7")
	f.Fuzz(func(t *testing.T, text string) {
		if phase, err := bench.ParsePhase(text); err == nil {
			require.True(t, phase.Rate >= 0 && phase.Duration >= 0)
		}
	})
}
