package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
)

// runDemo runs the demo, and sends SIGINT to its process group at the first line that starts with linePrefix,
// unless that is empty. It requires that the demo leaves no file, and returns its output.
func runDemo(t *testing.T, expectedExitCode int, linePrefix string) string {
	directory := t.TempDir()
	process := exec.Command(testbinary.GetPath(t), "demo")
	process.Env, process.Stderr = append(os.Environ(), "TMPDIR="+directory), t.Output()
	stdout, err := process.StdoutPipe()
	require.NoError(t, err)
	startProcessGroup(t, process)
	var output strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(stdout, &output)); lines.Scan(); {
		if linePrefix != "" && strings.HasPrefix(lines.Text(), linePrefix) {
			require.NoError(t, syscall.Kill(-process.Process.Pid, syscall.SIGINT))
		}
	}
	err = process.Wait()
	require.Equal(t, expectedExitCode, process.ProcessState.ExitCode(), "%v\n%s", err, &output)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return output.String()
}

func TestDemoPasses(t *testing.T) {
	output := runDemo(t, exitSuccess, "")
	require.Contains(t, output, "Killing storage-1")
	require.Regexp(t, `Passed: \d{3,} transactions checked with 0 violations`, output)
}

func TestInterruptedDemoFailsAndDeletesItsFiles(t *testing.T) {
	for _, linePrefix := range []string{"1. Starting", "offering"} {
		require.NotContains(t, runDemo(t, exitFailure, linePrefix), "Passed")
	}
}
