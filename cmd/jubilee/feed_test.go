package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func (u *upProcess) runFeed(t *testing.T, expectedExitCode int, arguments ...string) processOutput {
	t.Helper()
	flags := []string{"--config", u.Config, fmt.Sprint("--timeout=", processTimeout/2)}
	return runBinary(t, expectedExitCode, "", slices.Concat([]string{"feed"}, arguments, flags)...)
}

func (u *upProcess) readFeed(t *testing.T, arguments ...string) (transactions []transactionResult) {
	t.Helper()
	for line := range strings.Lines(u.runFeed(t, exitSuccess, append([]string{"read", "cards", "--json"}, arguments...)...).stdout) {
		var transaction transactionResult
		require.NoError(t, json.Unmarshal([]byte(line), &transaction))
		transactions = append(transactions, transaction)
	}
	return transactions
}

func TestFeedIsFollowedAcrossALeaderChange(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	require.Equal(t, "not_found", decodeObject(t, up.runFeed(t, exitFailure, "read", "cards", "--json").stderr)["code"])
	up.runClient(t, exitSuccess, "", "put", "card/old", "x")
	up.runFeed(t, exitSuccess, "create", "cards", "--prefix=card/")
	up.runFeed(t, exitUsage, "create", "cards")
	require.Regexp(t, `cards +"card/" +24h0m0s .* readable`, up.runFeed(t, exitSuccess, "list").stdout)
	require.Regexp(t, `(?s)"card/old".*snapshot is complete\n$`, up.runFeed(t, exitSuccess, "read", "cards", "--start=snapshot").stdout)
	for _, flag := range []string{"--cursor=", "--cursor=x", "--partition=1", "--partition=0/4", "--start=x"} {
		up.runFeed(t, exitUsage, "read", "cards", flag)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 4*processTimeout)
	defer cancel()
	process := exec.CommandContext(ctx, testbinary.GetPath(t), "feed", "read", "cards", "--follow", "--json", "--config", up.Config)
	process.Stderr = t.Output()
	stdout, err := process.StdoutPipe()
	require.NoError(t, err)
	startProcessGroup(t, process)
	followed, decoder := make([]transactionResult, 12), json.NewDecoder(stdout)
	for index := range followed {
		if index == len(followed)/2 {
			killUpNode(t, up.StorageNodes[0])
		}
		key := fmt.Sprint("card/", index)
		up.runClient(t, exitSuccess, "", "put", key, "v", "--field=f")
		require.NoError(t, decoder.Decode(&followed[index]))
		require.Equal(t, []changeResult{{Kind: "set_field", Key: key, Name: "f", Value: []byte("v")}}, followed[index].Writes)
	}
	require.NoError(t, process.Process.Signal(syscall.SIGINT))
	require.NoError(t, process.Wait())

	// A later reader gets the same transactions as one atomic unit. Its cursors can name other agents.
	requireUnit := func(expected, actual []transactionResult) {
		require.Len(t, actual, len(expected))
		for index, transaction := range expected {
			transaction.Cursor, transaction.IsPartial = actual[index].Cursor, index < len(expected)-1
			require.Equal(t, transaction, actual[index])
		}
	}
	repeated := up.readFeed(t)
	requireUnit(followed, repeated)
	for _, cursor := range []jubilee.Cursor{followed[3].Cursor, repeated[3].Cursor} {
		requireUnit(followed[4:], up.readFeed(t, "--cursor", string(cursor)))
	}
	require.Regexp(t, `^\S+ transaction \S+: set_field "card/11" "f" = "v"\n$`, up.runFeed(t, exitSuccess, "read", "cards", "--cursor", string(followed[10].Cursor)).stdout)
	up.runFeed(t, exitSuccess, "delete", "cards")
	up.runFeed(t, exitFailure, "list", "cards")
}

func countFilesWithText(t *testing.T, directory, text string) (fileCount int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // A node may have deleted it meanwhile.
			fileCount += min(bytes.Count(content, []byte(text)), 1)
		}
		return nil
	}))
	return fileCount
}

func TestPurgeAndRestoreExpireFeedCursors(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const secret = "Zq3xT9vK1mW7pL5s"
	directory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	up := startUp(t, directory, "--shards=2", "--coordinators=0")
	up.runFeed(t, exitSuccess, "create", "cards")
	up.runClient(t, exitSuccess, "", "put", "card", secret)
	up.runClient(t, exitSuccess, "", "put", "card", "erased")
	transactions := up.readFeed(t)
	require.Positive(t, countFilesWithText(t, directory, secret))

	runBinary(t, exitSuccess, "", "node", "purge", "--config", up.Config)
	require.Zero(t, countFilesWithText(t, directory, secret))
	failure := decodeObject(t, up.runFeed(t, exitFailure, "read", "cards", "--json", "--cursor", string(transactions[0].Cursor)).stderr)
	require.Equal(t, "out_of_range", failure["code"])
	require.Contains(t, failure["message"], "purge")
	current := string(transactions[1].Cursor)
	require.Empty(t, up.readFeed(t, "--cursor", current))

	up.runClient(t, exitSuccess, "", "backup", backupPath)
	restored := startUp(t, t.TempDir(), "--shards=2", "--coordinators=0")
	restored.runClient(t, exitSuccess, "", "restore", backupPath)
	require.Contains(t, restored.runFeed(t, exitFailure, "read", "cards", "--cursor", current).stderr, "before a restore")
	restored.runFeed(t, exitSuccess, "create", "cards")
	require.Contains(t, restored.runFeed(t, exitFailure, "read", "cards", "--cursor", current).stderr, "before a restore")
}
