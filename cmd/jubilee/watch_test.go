package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestWatchPrintsEachChangeAcrossALeaderChange(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	keys := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	require.Equal(t, "\"a\" is absent\n", up.runClient(t, exitSuccess, "", "watch", "a", "--count=1").stdout)
	require.Contains(t, up.runClient(t, exitUsage, "", "watch", "").stderr, "key")

	ctx, cancel := context.WithTimeout(t.Context(), 4*processTimeout)
	defer cancel()
	flags := []string{"watch", "--json", "--config", up.Config, fmt.Sprint("--timeout=", processTimeout)}
	process := exec.CommandContext(ctx, testbinary.GetPath(t), append(flags, keys...)...)
	process.Env, process.Stderr = append(process.Environ(), "XDG_CACHE_HOME="+t.TempDir()), t.Output()
	stdout, err := process.StdoutPipe()
	require.NoError(t, err)
	startProcessGroup(t, process)
	var snapshot getResult
	decoder := json.NewDecoder(stdout)
	require.NoError(t, decoder.Decode(&snapshot))
	requireUpdates := func(value string) {
		for index, key := range keys {
			up.runClient(t, exitSuccess, "", "put", key, value)
			for string(snapshot.Items[index].Value) != value {
				require.NoError(t, decoder.Decode(&snapshot))
			}
		}
	}
	requireUpdates("before")
	killUpNode(t, up.StorageNodes[0])
	requireUpdates("after")
	require.NoError(t, process.Process.Signal(syscall.SIGINT))
	require.NoError(t, process.Wait())
}
