package main

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/server/remotestore"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// fixture is an extracted copy of the directory of a cluster that an earlier build wrote, and whose processes were killed.
type fixture struct {
	fixtureManifest
	directory, configPath string
	config                *topology.Config
}

// extractFixture adds new credentials, and moves the nodes to a random loopback address, where their ports are free.
func extractFixture(t *testing.T, path, idRetention string) *fixture {
	t.Helper()
	f := &fixture{directory: t.TempDir()}
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(f.directory, archive))
	require.NoError(t, json.Unmarshal([]byte(readTextFile(t, filepath.Join(f.directory, manifestName))), &f.fixtureManifest))

	f.configPath = filepath.Join(f.directory, topology.FileName)
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	content := strings.NewReplacer("127.0.0.1", host, fixtureIDRetention, idRetention).Replace(readTextFile(t, f.configPath))
	require.Contains(t, content, "id_retention: "+idRetention)
	require.NoError(t, os.WriteFile(f.configPath, []byte(content), 0o600))
	f.config, err = topology.Load(f.configPath)
	require.NoError(t, err)

	template, templateDirectory := *f.config, t.TempDir()
	template.CredentialsDirectory = "credentials"
	_, err = credentials.InitializeCluster(templateDirectory, &template)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(templateDirectory, "credentials"), filepath.Join(f.directory, "credentials")))
	return f
}

// scanRecords returns the stored records of all shards. It starts no agent, so nothing settles.
func (f *fixture) scanRecords(t *testing.T) (entries []kv.Entry) {
	t.Helper()
	for _, node := range f.config.StorageNodes {
		startProcessGroup(t, exec.Command(testbinary.GetPath(t), "storage", "--external-agents", "--config", f.configPath,
			"--node-id", fmt.Sprint(node.ID), "--data-dir", filepath.Join(f.directory, fmt.Sprint("storage-", node.ID))))
	}
	store, err := remotestore.NewClient(f.config, nil)
	require.NoError(t, err)
	defer store.Close()
	for shard := range f.config.ShardCount {
		for page := (kv.ScanResult{HasMore: true}); page.HasMore; {
			request := kv.ScanRequest{Limit: 10_000}
			if count := len(page.Entries); count > 0 { // The client shortens a page after a timeout.
				request.Start = page.Entries[count-1].Key + "\x00"
			}
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				errs := make(chan error, 1)
				store.Scan(shard, request, func(result kv.ScanResult, err error) { page = result; errs <- err })
				require.NoError(collect, <-errs)
			}, processTimeout, 50*time.Millisecond)
			entries = append(entries, page.Entries...)
		}
	}
	return entries
}

// checkRecords shows that the fixture has each kind of state that the other checks are meant to cover.
func (f *fixture) checkRecords(t *testing.T) {
	states, unresolvedVersionCounts := map[string]record.Status_State{}, map[string]int{}
	chunkedItemCount, tombstoneCount := 0, 0
	for _, entry := range f.scanRecords(t) {
		var status record.Status
		var data record.Data
		if strings.HasPrefix(entry.Key, record.StatusKeyPrefix) {
			require.NoError(t, record.Decode(entry.Value, &status))
			states[entry.Key] = status.State
		} else if strings.HasPrefix(entry.Key, record.DataKeyPrefix) {
			require.NoError(t, record.Decode(entry.Value, &data))
			chunkedItemCount += min(1, len(data.ChunkRuns))
			if !data.Exists && len(data.Versions) == 0 {
				tombstoneCount++
			}
		}
		for _, version := range data.Versions {
			if version.CommitTs == 0 {
				unresolvedVersionCounts[record.GetStatusKey(version.Attempt.Decode().ID)]++
			}
		}
	}
	unresolvedCounts := map[record.Status_State]int{}
	for _, transaction := range f.Transactions {
		if key := record.GetStatusKey(record.ConvertUUID(transaction.ID)); unresolvedVersionCounts[key] == len(transaction.Keys) {
			unresolvedCounts[states[key]]++
		}
	}
	require.Positive(t, unresolvedCounts[record.Status_PENDING], "undecided transactions")
	require.Positive(t, unresolvedCounts[record.Status_COMMITTED], "committed transactions that no key has resolved")
	require.Positive(t, chunkedItemCount)
	require.Positive(t, tombstoneCount)
	tableFiles, err := filepath.Glob(filepath.Join(f.directory, "storage-*/state/engine/*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tableFiles)
}

func requireValues(t *testing.T, session *jubilee.Session, keys []string, expected string) {
	t.Helper()
	result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(keys...)})
	require.NoError(t, err)
	require.Len(t, result.Items, len(keys))
	for _, item := range result.Items {
		require.Equal(t, expected, string(item.Value), item.Key)
	}
}

// checkContent starts the cluster, reads every key, and waits until the agents have settled everything.
func (f *fixture) checkContent(t *testing.T) *jubilee.Session {
	up := startUp(t, f.directory)
	session, err := openFixtureClient(t, up.Config).ResumeSession(f.SessionToken)
	require.NoError(t, err)
	secrets, err := credentials.LoadSessionTokenKeys(f.config)
	require.NoError(t, err)
	codec := token.NewCodec((*secrets.GetCurrent())[0], f.config.ClusterID)
	expectedTimestamp, err := codec.Parse(string(f.SessionToken))
	require.NoError(t, err)
	timestamp, err := codec.Parse(string(session.GetToken()))
	require.NoError(t, err)
	require.Equal(t, expectedTimestamp, timestamp)
	if len(f.SessionToken) == token.TextBytes {
		require.EqualValues(t, f.SessionToken, codec.Format(timestamp))
	}
	checkKeys := func() {
		for _, expected := range f.Items {
			result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(expected.Key)})
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("%+v", expected), fmt.Sprintf("%+v", result.Items[0]))
		}
		for _, transaction := range f.Transactions {
			requireValues(t, session, transaction.Keys, map[bool]string{false: "before", true: "after"}[transaction.IsCommitted])
		}
	}
	checkKeys()
	var status map[string]any
	require.Eventually(t, func() bool {
		status = decodeObject(t, up.runClient(t, exitSuccess, "", "status", "--json").stdout)
		return status["are_counts_complete"] == true && status["tentative_versions"] == 0.0 && status["undecided_attempts"] == 0.0 && status["tombstones"] == 0.0
	}, processTimeout, 200*time.Millisecond)
	checkKeys()
	require.Equal(t, f.HasMovedReplica, status["membership"].(map[string]any)["version"] != 1.0)
	require.Equal(t, "card 0", readThroughCoordinator(t, apiclient.ClientOptions{URL: up.Coordinators[0].URL, APIToken: up.APIToken}, "first/card/0"))
	return session
}

// checkOutcomes repeats each request. Only a committed ID with an equal request digest succeeds.
func (f *fixture) checkOutcomes(t *testing.T, session *jubilee.Session) {
	for _, transaction := range f.Transactions {
		result, err := session.Settle(t.Context(), transaction.ID)
		require.NoError(t, err)
		_, retryErr := session.Commit(t.Context(), transaction.newRequest("after"))
		_, reuseErr := session.Commit(t.Context(), transaction.newRequest("other"))
		if transaction.IsCommitted {
			require.Equal(t, jubilee.OutcomeCommitted, result.Outcome)
			require.NoError(t, retryErr)
			require.ErrorIs(t, reuseErr, jubilee.ErrIDReused)
		} else {
			require.Equal(t, jubilee.OutcomeAborted, result.Outcome)
			require.ErrorIs(t, retryErr, jubilee.ErrAborted)
		}
		_, err = session.Commit(t.Context(), jubilee.CommitRequest{Writes: transaction.newRequest("new").Writes})
		require.NoError(t, err)
		requireValues(t, session, transaction.Keys, "new")
	}
}

// fixturesWithBirthTime are recognizable as copies. The directories of the earlier releases have no such trace.
var fixturesWithBirthTime = []string{"cluster-v5-undo.zip", "cluster-v5-finalized.zip"}

func TestFixturesOfEveryReleaseOpen(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	require.FileExists(t, fmt.Sprintf("testdata/cluster-v%d.zip", storage.FormatVersion))
	paths, err := filepath.Glob("testdata/cluster-*.zip")
	require.NoError(t, err)
	for _, path := range paths {
		runCase := func(name, idRetention string, check func(*testing.T, *fixture)) {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				t.Parallel()
				check(t, extractFixture(t, path, idRetention))
			})
		}
		runCase("records", fixtureIDRetention, func(t *testing.T, f *fixture) { f.checkRecords(t) })
		runCase("outcomes", fixtureIDRetention, func(t *testing.T, f *fixture) { f.checkOutcomes(t, f.checkContent(t)) })
		runCase("expired IDs", "10h", func(t *testing.T, f *fixture) { f.checkContent(t) })
		runCase("offline export", fixtureIDRetention, func(t *testing.T, f *fixture) {
			f.checkOfflineExport(t, slices.Contains(fixturesWithBirthTime, filepath.Base(path)))
		})
		runCase("history", fixtureIDRetention, func(t *testing.T, f *fixture) {
			report := decodeObject(t, runInProcess(t, exitSuccess, "check", "--json", filepath.Join(f.directory, historyName)).stdout)
			require.Greater(t, report["checked_transactions"], 200.0)
			require.Equal(t, report["written_keys"], report["read_back_keys"])
		})
	}
}
