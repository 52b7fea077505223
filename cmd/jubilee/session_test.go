package main

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
)

func TestCommandsRememberAnUnknownCommit(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--shards=3", "--coordinators=0")
	deleteWithUnknownOutcome := func() string {
		id := newUUIDv7()
		runBinary(t, exitOutcomeUnknown, "", "delete", "acl", "--field=carl", "--config", up.Config, "--timeout=200ms", "--transaction-id", id)
		return id
	}
	for _, node := range up.StorageNodes {
		killUpNode(t, node)
	}
	up.runClient(t, exitSuccess, "", "settle", "--waive", deleteWithUnknownOutcome())
	removalID := deleteWithUnknownOutcome()
	up.killCluster(t)
	up = startUp(t, directory)

	failure := decodeObject(t, up.runClient(t, exitFailure, "", "put", "card", "confidential", "--json").stderr)
	require.Equal(t, "failed_precondition", failure["code"])
	require.Contains(t, failure["message"], removalID)
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card").stdout, "absent")
	up.runClient(t, exitSuccess, "", "put", "other", "value")
}

func TestCommandThatWaitsForInputRemembersAnUnknownCommit(t *testing.T) {
	t.Parallel()
	directory, binaryPath := t.TempDir(), testbinary.GetPath(t)
	up := startUp(t, directory, "--shards=3", "--coordinators=0")
	for _, node := range up.StorageNodes {
		killUpNode(t, node)
	}
	removalID := newUUIDv7()
	runBinary(t, exitOutcomeUnknown, "", "delete", "acl", "--field=carl", "--config", up.Config, "--timeout=200ms", "--transaction-id", removalID)
	up.killCluster(t)
	up = startUp(t, directory)

	var finishCommands []func()
	for _, arguments := range [][]string{{"put", "card", "--value-file=-"}, {"commit", "--generate-id"}} {
		var stderr bytes.Buffer
		process := exec.Command(binaryPath, append(arguments, "--config", up.Config)...)
		process.Env, process.Stderr = append(process.Environ(), "XDG_CACHE_HOME="+binaryPath+"-cache"), &stderr
		stdin, err := process.StdinPipe()
		require.NoError(t, err)
		startProcessGroup(t, process)
		// The input exceeds the capacity of a pipe, so the command is reading it when Write returns.
		_, err = io.WriteString(stdin, `{"writes":[{"key":"card","put":{"value":""}}]}`+strings.Repeat(" ", 128<<10))
		require.NoError(t, err)
		finishCommands = append(finishCommands, func() {
			require.NoError(t, stdin.Close())
			require.Error(t, process.Wait(), arguments)
			require.Equal(t, exitFailure, process.ProcessState.ExitCode(), &stderr)
			require.Contains(t, stderr.String(), removalID)
		})
	}
	require.Contains(t, up.runClient(t, exitFailure, "", "put", "other", "value").stderr, removalID)
	for _, finishCommand := range finishCommands {
		finishCommand()
	}
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card").stdout, "absent")
	up.runClient(t, exitSuccess, "", "put", "other", "value")
}

func TestCommandsReportWhatTheyCommitted(t *testing.T) {
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	t.Setenv("XDG_CACHE_HOME", t.TempDir()) // After the build, whose cache is there too.
	t.Run("referenced keys", func(t *testing.T) {
		up.runClient(t, exitSuccess, "", "put", "members", "", "--field=ana")
		up.runClient(t, exitSuccess, "", "put", "user/ana", "Ana")
		output := up.runClient(t, exitSuccess, "", "get", "members", "--referenced-key-prefix=user/", "--json")
		require.Regexp(t, `"referenced_items":\s*\[\s*{\s*"key":\s*"user/ana"[^]]*"QW5h"`, output.stdout)
	})
	t.Run("descending page", func(t *testing.T) {
		for _, name := range []string{"a", "b", "c"} {
			up.runClient(t, exitSuccess, "", "put", "log", "", "--field", name)
		}
		output := up.runClient(t, exitSuccess, "", "get", "log", "--descending", "--start-after=c", "--limit=1")
		require.Regexp(t, `version \w+\n  field "b" = ""\n  more names follow after "b"\n$`, output.stdout)
	})
	t.Run("repeated flags", func(t *testing.T) {
		for _, name := range []string{"ana", "carl", "dave"} {
			up.runClient(t, exitSuccess, "", "put", "acl", "", "--field", name)
		}
		up.runClient(t, exitSuccess, "", "delete", "acl", "--field=carl", "--field=dave")
		for _, flags := range [][]string{
			{"--field=carl", "--field=dave"},
			{"--transaction-id", newUUIDv7(), "--transaction-id", newUUIDv7()},
			{"--session-token=forged", "--session-token="},
		} {
			up.runClient(t, exitUsage, "", "put", append(flags, "acl", "")...)
		}
		items := decodeObject(t, up.runClient(t, exitSuccess, "", "get", "acl", "--json").stdout)["items"].([]any)
		require.Equal(t, map[string]any{"ana": ""}, items[0].(map[string]any)["fields"])
		output := runInProcess(t, exitUsage, "node", "accept-loss", "1", "--config=absent", "--new-address=1=a", "--new-address=1=b")
		require.Contains(t, output.stderr, "--new-address")
	})
	t.Run("failed output", func(t *testing.T) {
		closedFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
		require.NoError(t, err)
		require.NoError(t, closedFile.Close())
		var stderr bytes.Buffer
		arguments := []string{"put", "key", "value", "--config", up.Config, "--timeout", processTimeout.String()}
		require.Equal(t, exitOutcomeUnknown, runCommandLine(t.Context(), arguments, nil, closedFile, &stderr))
		require.Regexp(t, "transaction [0-9a-f-]{36} is committed", stderr.String())
	})
}

func TestInvalidUTF8InAVariableIsRefused(t *testing.T) {
	t.Setenv("JUBILEE_FIELD", "carl\xff")
	require.Contains(t, runInProcess(t, exitUsage, "delete", "acl", "--config=absent").stderr, "JUBILEE_FIELD")
}
