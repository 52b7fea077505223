package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/benchmarks/classic"
)

// TestMain lets the test executable serve as a storage node.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == classic.NodeCommand {
		main()
	} else {
		m.Run()
	}
}

func TestComparisonPrintsATableAndJSON(t *testing.T) {
	directory := t.TempDir()
	var c command
	_, err := newParser(&c).Parse([]string{
		"--workloads=boards", "--systems=jubilee,classic", "--server-cores=0", "--storage-nodes=3", "--keys=1000", "--rate=100", "--duration=1s", "--closed-loop-duration=500ms", "--concurrencies=4", "--data-dir", directory,
	})
	require.NoError(t, err)
	var output bytes.Buffer
	require.NoError(t, c.runComparison(t.Context(), &output, t.Output()))

	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	require.Len(t, lines, 4)
	var actual report
	require.NoError(t, json.Unmarshal([]byte(lines[3]), &actual))
	for index, system := range []string{systemJubilee, systemClassic} {
		assert.Equal(t, []string{"boards", system}, strings.Fields(lines[1+index])[:2])
		assert.Positive(t, actual.Rows[index].CheckedTransactionCount)
		assert.Positive(t, actual.Runs[index].Result.CPU.StorageNodes)
	}
	assert.Equal(t, actual.Runs[0].Result.Seed, actual.Runs[1].Result.Seed)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestInvalidArgumentsFailBeforeAnyRun(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"must be one of":     {"--workloads=churn"},
		"is compared on":     {"--workloads=boards-orphans", "--systems=etcd"},
		"must be positive":   {"--repeats=0"},
		"is outside 0 to":    {"--server-cores=100000"},
		"find PostgreSQL in": {"--server-cores=0", "--systems=postgres", "--postgres-dir", t.TempDir()},
	} {
		assert.ErrorContains(t, runCommandLine(arguments), expected)
	}
}

func TestChildrenInheritTheServerCores(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("the test needs 2 cores")
	}
	var original unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &original))
	defer func() { assert.NoError(t, pinProcess(&original)) }()
	split, err := splitCores(1)
	require.NoError(t, err)
	for _, cores := range []*unix.CPUSet{&split.servers, &split.clients} {
		require.NoError(t, pinProcess(cores))
		output, err := exec.Command("nproc").Output()
		require.NoError(t, err)
		assert.Equal(t, strconv.Itoa(cores.Count()), strings.TrimSpace(string(output)))
	}
	assert.Equal(t, original.Count(), split.servers.Count()+split.clients.Count())
}

func TestCPUTimeIncludesGrandchildren(t *testing.T) {
	parent := exec.Command("sh", "-c", "timeout --foreground 60 sh -c 'while :; do :; done'; true")
	parent.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, parent.Start())
	defer func() {
		assert.NoError(t, syscall.Kill(-parent.Process.Pid, syscall.SIGKILL))
		assert.Error(t, parent.Wait())
	}()
	assert.Eventually(t, func() bool {
		cpuTime, err := getDescendantCPUTime()
		return err == nil && cpuTime > 200*time.Millisecond
	}, time.Minute, 20*time.Millisecond)
}
