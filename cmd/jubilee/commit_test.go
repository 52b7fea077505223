package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
)

func newUUIDv7() string { return uuid.Must(uuid.NewV7()).String() }

func TestClientCommands(t *testing.T) {
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	t.Run("put get delete", func(t *testing.T) { checkPutGetDelete(t, up) })
	t.Run("item full", func(t *testing.T) { checkItemFull(t, up) })
	t.Run("commit settle", func(t *testing.T) { checkCommitAndSettle(t, up) })
	t.Run("one session", func(t *testing.T) { checkCommandsShareASession(t, up) })
}

func checkPutGetDelete(t *testing.T, up *upProcess) {
	const key, binaryValue = "card/a,b é", "\x00\xff\x1b\n"
	up.runClient(t, exitSuccess, binaryValue, "put", key, "--value-file", "-")
	put := decodeObject(t, up.runClient(t, exitSuccess, "", "put", key, "admin", "--field=ana", "--json").stdout)
	require.Equal(t, binaryValue, up.runClient(t, exitSuccess, "", "get", key, "--raw").stdout)
	require.Equal(t, "admin", up.runClient(t, exitSuccess, "", "get", key, "--raw", "--field=ana").stdout)
	require.Equal(t, fmt.Sprintf("%q version %s\n  value %q\n  field \"ana\" = \"admin\"\n\"none\" is absent\n", key, put["version"], binaryValue),
		up.runClient(t, exitSuccess, "", "get", key, "none").stdout)

	deletion := decodeObject(t, up.runClient(t, exitSuccess, "", "delete", key, "--field=ana", "--json").stdout)
	get := decodeObject(t, up.runClient(t, exitSuccess, "", "get", key, "--json", "--session-token", deletion["session_token"].(string)).stdout)
	require.Equal(t, []any{map[string]any{
		"key": key, "exists": true, "version": deletion["version"], "value": "AP8bCg==", "fields": map[string]any{}, "counters": map[string]any{},
	}}, get["items"])

	up.runClient(t, exitSuccess, "", "put", "empty", "")
	require.Empty(t, up.runClient(t, exitSuccess, "", "get", "empty", "--raw").stdout)
	up.runClient(t, exitSuccess, "", "delete", key, "empty")
	require.Contains(t, up.runClient(t, exitFailure, "", "get", key, "--raw").stderr, "does not exist")

	require.Contains(t, up.runClient(t, exitUsage, "", "get", key, "--session-token=forged").stderr, "--session-token")
	require.Contains(t, up.runClient(t, exitUsage, "", "put", strings.Repeat("k", record.MaxNameBytes+1), "v").stderr, "1024")
	require.Contains(t, up.runClient(t, exitUsage, strings.Repeat("v", record.MaxValueBytes+1), "put", key, "--value-file=-").stderr, "1048576")
	up.runClient(t, exitUsage, "", "delete", key, "--field=")
}

func checkItemFull(t *testing.T, up *upProcess) {
	value := strings.Repeat("v", record.MaxValueBytes)
	for index := range 7 {
		up.runClient(t, exitSuccess, value, "put", "list", "--value-file=-", fmt.Sprintf("--field=%d", index))
	}
	report := decodeObject(t, up.runClient(t, exitUsage, value, "put", "list", "--value-file=-", "--field=7", "--json").stderr)
	require.Equal(t, "invalid_argument", report["code"])
	require.Equal(t, map[string]any{"key": "list", "limit": float64(record.MaxItemBytes), "unit": "bytes"}, report["item_full"])
}

func checkCommitAndSettle(t *testing.T, up *upProcess) {
	formatRequest := func(id, conditions string) string {
		return fmt.Sprintf(`{"transactionId": %q, "conditions": [%s],
			"writes": [{"key": "count", "addCounter": {"counter": "n", "delta": "1"}}]}`, id, conditions)
	}
	committedID, failedID, unsentID := newUUIDv7(), newUUIDv7(), newUUIDv7()
	oldID := record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 2).String()
	path := filepath.Join(t.TempDir(), "request.json")
	require.NoError(t, os.WriteFile(path, []byte(formatRequest(committedID, "")), 0o600))
	first := decodeObject(t, up.runClient(t, exitSuccess, "", "commit", path, "--json").stdout)
	retry := decodeObject(t, up.runClient(t, exitSuccess, formatRequest(committedID, ""), "commit", "--json").stdout)
	require.Equal(t, first["version"], retry["version"])
	up.runClient(t, exitSuccess, formatRequest("", ""), "commit", "-", "--generate-id")

	require.Equal(t, "undecided\n", up.runClient(t, exitOutcomeUnknown, "", "settle", unsentID, "--no-abort").stdout)
	require.Equal(t, "aborted\n", up.runClient(t, exitSuccess, "", "settle", unsentID).stdout)
	require.Equal(t, "expired\n", up.runClient(t, exitOutcomeUnknown, "", "settle", oldID).stdout)
	settled := decodeObject(t, up.runClient(t, exitSuccess, "", "settle", committedID, "--json").stdout)
	require.Equal(t, []any{"committed", first["version"]}, []any{settled["outcome"], settled["version"]})

	for _, test := range []struct {
		request, errorCode string
		exitCode           int
	}{
		{formatRequest(failedID, `{"key": "count", "exists": false}`), "failed_precondition", exitFailure},
		{formatRequest(unsentID, ""), "aborted", exitFailure},
		{formatRequest(committedID, `{"key": "count", "exists": true}`), "already_exists", exitFailure},
		{formatRequest(oldID, ""), "out_of_range", exitOutcomeUnknown},
		{formatRequest("", ""), "invalid_argument", exitUsage},
		{formatRequest(newUUIDv7(), `{"key": "count", "exist": false}`), "invalid_argument", exitUsage},
		{`{"sessionToken": "forged", ` + formatRequest(newUUIDv7(), "")[1:], "invalid_argument", exitUsage},
	} {
		output := up.runClient(t, test.exitCode, test.request, "commit", "--json")
		require.Equal(t, test.errorCode, decodeObject(t, output.stderr)["code"], test.request)
		require.Empty(t, output.stdout)
	}
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "count").stdout, `counter "n" = 2`)
	require.Contains(t, up.runClient(t, exitFailure, "", "put", "card", "").stderr, oldID)
	up.runClient(t, exitSuccess, "", "settle", oldID, "--waive")
}

// checkCommandsShareASession advances the clock of one shard by many hours. A later command on another shard must commit above it.
func checkCommandsShareASession(t *testing.T, up *upProcess) {
	config, err := topology.Load(up.Config)
	require.NoError(t, err)
	secrets, err := credentials.LoadSessionTokenKeys(config)
	require.NoError(t, err)
	futureToken := token.NewCodec((*secrets.GetCurrent())[0], config.ClusterID).Format(1 << 50)
	previous := decodeObject(t, up.runClient(t, exitSuccess, "", "put", "acl", "revoked", "--json", "--session-token", futureToken).stdout)
	for index := range 6 {
		next := decodeObject(t, up.runClient(t, exitSuccess, "", "put", fmt.Sprint("post/", index), "confidential", "--json").stdout)
		require.Greater(t, next["version"], previous["version"])
		previous = next
	}
}
