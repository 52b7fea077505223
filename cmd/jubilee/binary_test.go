package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

// processTimeout bounds every wait for a process. Only a failing test reaches it.
const processTimeout = 90 * time.Second

func TestMain(m *testing.M) { testbinary.RunTests(m) }

type processOutput struct{ stdout, stderr string }

// runBinary runs the executable until it exits, and checks its exit code.
func runBinary(t *testing.T, expectedExitCode int, stdin string, arguments ...string) processOutput {
	t.Helper()
	binaryPath := testbinary.GetPath(t)
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	process := exec.CommandContext(ctx, binaryPath, arguments...)
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	process.Env = append(process.Environ(), "XDG_CACHE_HOME="+binaryPath+"-cache") // For the session files.
	process.Stdin, process.Stdout, process.Stderr = strings.NewReader(stdin), &stdout, &stderr
	err := process.Run()
	require.Equal(t, expectedExitCode, process.ProcessState.ExitCode(), "%q: %v\n%s%s", arguments, err, &stdout, &stderr)
	return processOutput{stdout: stdout.String(), stderr: stderr.String()}
}

func decodeObject(t *testing.T, text string) (object map[string]any) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &object), text)
	return object
}

// startProcessGroup starts process in a new process group, which is killed when the test ends.
func startProcessGroup(t *testing.T, process *exec.Cmd) {
	t.Helper()
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		if process.ProcessState == nil {
			killProcessGroup(t, process)
		}
	})
}

func killProcessGroup(t *testing.T, process *exec.Cmd) {
	t.Helper()
	require.NoError(t, syscall.Kill(-process.Process.Pid, syscall.SIGKILL))
	_ = process.Wait()
}

// upProcess is a running `jubilee up --json`.
type upProcess struct {
	upResult
	process *exec.Cmd
	line    string
}

// maxUpNodeCount bounds the processes of a cluster that startUp creates.
const maxUpNodeCount = 10

func startUp(t *testing.T, directory string, flags ...string) *upProcess {
	t.Helper()
	// The test reserves the ports of a new cluster, so that they stay free between two runs of `up`.
	basePort := 0
	if _, err := os.Stat(filepath.Join(directory, topology.FileName)); err != nil {
		basePort, err = freeport.Reserve(t.Context(), maxUpNodeCount)
		require.NoError(t, err)
	}
	arguments := append([]string{"up", "--json", "--data-dir", directory, fmt.Sprint("--base-port=", basePort), "--start-timeout", processTimeout.String()}, flags...)
	up := &upProcess{process: exec.Command(testbinary.GetPath(t), arguments...)}
	up.process.Stderr = t.Output()
	stdout, err := up.process.StdoutPipe()
	require.NoError(t, err)
	startProcessGroup(t, up.process)
	up.line, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(up.line), &up.upResult))
	return up
}

// killCluster kills `up` and its children, and waits until the storage nodes have released their ports and directories.
// The kernel closes the files of a killed node only after it has destroyed the node's asynchronous I/O contexts.
func (u *upProcess) killCluster(t *testing.T) {
	t.Helper()
	config, err := topology.Load(u.Config)
	require.NoError(t, err)
	killProcessGroup(t, u.process)
	for _, node := range config.StorageNodes {
		require.Eventually(t, func() bool {
			connection, err := net.Dial("tcp", node.Address)
			if err == nil {
				_ = connection.Close()
			}
			return errors.Is(err, syscall.ECONNREFUSED)
		}, processTimeout, 10*time.Millisecond, "node %d still listens", node.ID)
	}
}

// runClient runs a client command against the cluster. Its timeout is long, unless arguments have one.
func (u *upProcess) runClient(t *testing.T, expectedExitCode int, stdin, command string, arguments ...string) processOutput {
	t.Helper()
	flags := []string{command, "--config", u.Config}
	if !slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--timeout") }) {
		flags = append(flags, fmt.Sprint("--timeout=", processTimeout/2))
	}
	return runBinary(t, expectedExitCode, stdin, slices.Concat(flags, arguments)...)
}

func isProcessRunning(pid int) bool { return syscall.Kill(pid, 0) == nil }

// killUpNode kills a child of `up`, and waits until `up` has collected it.
func killUpNode(t *testing.T, node upNode) {
	t.Helper()
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	require.Eventually(t, func() bool { return !isProcessRunning(node.PID) }, processTimeout, 10*time.Millisecond)
}
