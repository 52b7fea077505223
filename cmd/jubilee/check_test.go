package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/history"
)

func TestCheckReportsVerdictInExitCode(t *testing.T) {
	value := history.HashValue([]byte("text"))
	writeHistory := func(isValueRead bool, removedBytes int) string {
		file := history.EncodeEvents(history.RecorderOptions{}, []history.Event{
			{Kind: history.KindCommit, Outcome: history.OutcomeOK, Invoke: 1, Return: 2, Version: 7,
				Writes: []history.Write{{Kind: history.Put, Key: "card", Value: value}}},
			{Kind: history.KindRead, Outcome: history.OutcomeOK, Invoke: 3, Return: 4,
				Reads: []history.Read{{Key: "card", Exists: isValueRead, Value: value}}},
		})
		path := filepath.Join(t.TempDir(), "run.history")
		require.NoError(t, os.WriteFile(path, file.Data[:len(file.Data)-removedBytes], 0o600))
		return path
	}
	require.Contains(t, runInProcess(t, exitSuccess, "check", writeHistory(true, 0)).stdout, "checked 2 transactions")
	require.Contains(t, runInProcess(t, exitViolation, "check", writeHistory(false, 0)).stdout, "P1 durability and recency")

	output := runInProcess(t, exitViolation, "check", "--json", writeHistory(false, 0))
	require.EqualValues(t, 1, decodeObject(t, output.stdout)["violations"])
	require.Equal(t, "consistency_violation", decodeObject(t, output.stderr)["code"])

	output = runInProcess(t, exitFailure, "check", writeHistory(true, 1))
	require.Contains(t, output.stderr, "history is truncated")
	require.Empty(t, output.stdout)
	runInProcess(t, exitUsage, "check")
}
