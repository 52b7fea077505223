package localcluster

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = time.Minute

func newShellNode(directory, script string) *Node {
	return &Node{
		Name: "test-1", Command: []string{"sh", "-c", script}, LogPath: filepath.Join(directory, "log"),
		killWithParent: true, logger: slog.New(slog.DiscardHandler),
	}
}

func TestRequestedExitIsNotAnError(t *testing.T) {
	node := newShellNode(t.TempDir(), "exec sleep 300")
	node.DataDirectory = t.TempDir()
	for _, endNode := range []func() error{node.Kill, node.Stop, node.Wipe} {
		require.NoError(t, node.Start())
		require.ErrorContains(t, node.Start(), "still running")
		require.NoError(t, node.Pause())
		require.True(t, node.IsRunning())
		require.NoError(t, endNode())
		require.False(t, node.IsRunning())
		require.NoError(t, node.GetExitError())
	}
	require.NoDirExists(t, node.DataDirectory)
}

func TestStartReportsTheLogOfANodeThatExits(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "failing")
	require.NoError(t, os.WriteFile(binaryPath, []byte("#!/bin/sh\necho \"$1 is broken\" >&2\nexit 7\n"), 0o700))
	temporaryRoot := t.TempDir()
	t.Setenv("TMPDIR", temporaryRoot)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := Start(ctx, Options{BinaryPath: binaryPath})
	require.ErrorContains(t, err, "exit status 7")
	require.ErrorContains(t, err, "storage is broken")
	remaining, err := os.ReadDir(temporaryRoot)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

// The test runs itself as the parent. The node writes to the parent's standard output, so that pipe
// reaches its end only when both have exited.
func TestNodeDiesWithItsParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	const parentVariable = "LOCALCLUSTER_TEST_PARENT"
	if os.Getenv(parentVariable) != "" {
		node := newShellNode("", "echo started; exec sleep 90")
		node.LogPath = "/dev/stdout"
		require.NoError(t, node.Start())
		time.Sleep(testTimeout)
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	parent := exec.Command(os.Args[0], fmt.Sprintf("-test.run=^%s$", t.Name()))
	parent.Env, parent.Stdout = append(os.Environ(), parentVariable+"=1"), writer
	require.NoError(t, parent.Start())
	require.NoError(t, writer.Close())
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(testTimeout)))
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "started\n", line)
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	_, err = io.ReadAll(reader)
	require.NoError(t, err, "the node outlived its parent")
}
