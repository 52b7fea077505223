package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/jubileetest"
)

func TestOnlyTheCommitOfAKilledCommandBecomesUnknown(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	client := jubileetest.NewCluster(t, jubileetest.Options{}).Client
	loadUnknownCommits := func(store *sessionStore) []jubilee.TransactionID {
		session := client.NewSession()
		require.NoError(t, store.loadSession("cluster", session))
		return session.GetUnknownCommits()
	}
	var finished, killed sessionStore
	killedID := uuid.Must(uuid.NewV7())
	for _, store := range []*sessionStore{&finished, &killed} {
		require.Empty(t, loadUnknownCommits(store))
		store.running.recordID(store.directory, uuid.Must(uuid.NewV7()))
	}
	killed.running.recordID(killed.directory, killedID)
	require.NoError(t, finished.running.removeFile())
	require.Empty(t, loadUnknownCommits(&sessionStore{}))
	require.NoError(t, killed.running.file.Close())
	require.Equal(t, []jubilee.TransactionID{killedID}, loadUnknownCommits(&sessionStore{}))
}

func TestPostFailsAfterARemovalThatWasKilledOrTimedOutElsewhere(t *testing.T) {
	t.Parallel()
	directory, binaryPath := t.TempDir(), testbinary.GetPath(t)
	up := startUp(t, directory, "--shards=3", "--coordinators=0")
	for _, node := range up.StorageNodes {
		killUpNode(t, node)
	}
	timedOutID := newUUIDv7()
	failure := runBinary(t, exitOutcomeUnknown, "", "delete", "acl", "--config", up.Config, "--timeout=200ms", "--transaction-id", timedOutID, "--json")
	sessionToken, _ := decodeObject(t, failure.stderr)["session_token"].(string)
	up.runClient(t, exitSuccess, "", "settle", "--waive", timedOutID)

	process := exec.Command(binaryPath, "delete", "acl", "--config", up.Config, "--timeout=10m")
	process.Env = append(process.Environ(), "XDG_CACHE_HOME="+directory+"/cache")
	startProcessGroup(t, process)
	var paths []string
	require.Eventually(t, func() bool {
		paths, _ = filepath.Glob(directory + "/cache/jubilee/*/*@" + runningCommitFilePrefix + "*")
		return len(paths) > 0
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, process.Process.Kill())
	require.Error(t, process.Wait())
	up.killCluster(t)
	up = startUp(t, directory)

	require.Contains(t, up.runClient(t, exitFailure, "", "put", "card", "confidential", "--session-token", sessionToken).stderr, timedOutID)
	post := exec.Command(binaryPath, "put", "card", "confidential", "--config", up.Config)
	post.Env = process.Env
	output, err := post.CombinedOutput()
	require.Error(t, err)
	_, killedID, _ := strings.Cut(paths[0], runningCommitFilePrefix)
	require.Contains(t, string(output), killedID)
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card").stdout, "absent")
}
