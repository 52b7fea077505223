// This file writes a fixture for fixture_test.go. It also compiles in the checkout of an earlier
// release, so it uses only the helpers of binary_test.go.

package main

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/commitfault"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

var fixturePathFlag = flag.String("write-fixture", "", "path of the new zip file that TestWriteFixture creates")

const (
	// fixtureIDRetention keeps the IDs of newFixtureID valid until 2070.
	fixtureIDRetention = "438000h"
	// tombstoneDelay is long enough for an agent to store a deletion, and too short for it to collect the tombstone.
	tombstoneDelay = 600 * time.Millisecond
	// nodeStartDelay lets started nodes listen and exchange their reports.
	nodeStartDelay = 3 * time.Second
	manifestName   = "expected.json"
	historyName    = "history"
)

// fixtureManifest is the expected content of a fixture. It comes from the requests, not from reads.
// Stored fixtures never change, so fields can only be added.
type fixtureManifest struct {
	HasMovedReplica bool
	SessionToken    jubilee.Token
	Items           []jubilee.Item
	Transactions    []fixtureTransaction
}

// fixtureTransaction was in progress at the crash. It changes the values of Keys from "before" to "after".
type fixtureTransaction struct {
	ID          jubilee.TransactionID
	Keys        []string
	IsCommitted bool
}

func (f fixtureTransaction) newRequest(value string) (request jubilee.CommitRequest) {
	request.ID = f.ID
	for _, key := range f.Keys {
		request.Writes = append(request.Writes, jubilee.PutValue(key, []byte(value)))
	}
	return request
}

// newFixtureID returns a UUIDv7 of 2020, which is not in the future for any machine that runs the test.
func newFixtureID() jubilee.TransactionID {
	const unixMilliseconds = 1_600_000_000_000
	id := uuid.Must(uuid.NewV7())
	binary.BigEndian.PutUint64(id[:8], unixMilliseconds<<16|7<<12)
	return id
}

// openFixtureClient sets the session token key to zeros, so that a fixture needs no secret.
func openFixtureClient(t *testing.T, configPath string) *jubilee.Client {
	t.Helper()
	keyPath := filepath.Join(filepath.Dir(configPath), "credentials", "session-token.key")
	require.NoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("0", 64)+"\n"), 0o600))
	client, err := jubilee.Open(configPath, jubilee.Options{DefaultTimeout: processTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

type fixtureWriter struct {
	fixtureManifest
	t       *testing.T
	session *jubilee.Session
}

func (w *fixtureWriter) commitWrites(writes ...jubilee.Write) jubilee.Version {
	result, err := w.session.Commit(w.t.Context(), jubilee.CommitRequest{Writes: writes})
	require.NoError(w.t, err)
	return result.Version
}

// writeItems writes small items of each kind, and one that is stored in chunks.
func (w *fixtureWriter) writeItems(prefix string) {
	items := []jubilee.Item{
		{Key: prefix + "empty"},
		{Key: prefix + "binary/é", Value: []byte{0, 0xff, '\n'}},
		{Key: prefix + "mixed", Value: []byte("text"), Fields: map[string][]byte{"ana": []byte("admin")}, Counters: map[string]int64{"views": -3}},
		{Key: prefix + "long", Value: bytes.Repeat([]byte("0123456789"), 2000)},
	}
	for index := range 20 {
		items = append(items, jubilee.Item{Key: fmt.Sprint(prefix, "card/", index), Value: fmt.Append(nil, "card ", index)})
	}
	for _, item := range items {
		item.Exists, item.Version = true, w.commitWrites(jubilee.PutItem(item.Key, item.Value, item.Fields, item.Counters))
		w.Items = append(w.Items, item)
	}
	list := jubilee.Item{Key: prefix + "acl", Exists: true, Fields: map[string][]byte{}, Counters: map[string]int64{"batches": 30}}
	for batch := range list.Counters["batches"] {
		writes := []jubilee.Write{jubilee.AddCounter(list.Key, "batches", 1)}
		for index := range 30 {
			name := fmt.Sprintf("member-%d-%d", batch, index)
			list.Fields[name] = []byte("guest")
			writes = append(writes, jubilee.SetField(list.Key, name, list.Fields[name]))
		}
		w.commitWrites(writes...)
	}
	delete(list.Fields, "member-0-0")
	list.Version = w.commitWrites(jubilee.DeleteField(list.Key, "member-0-0"))
	w.Items = append(w.Items, list)
}

// abandonTransactions stops commits at each step. Agents settle them within a second, so the
// caller must kill the nodes at once.
func (w *fixtureWriter) abandonTransactions(client *jubilee.Client) {
	steps := []commitfault.Step{commitfault.AfterSomePrepares, commitfault.AfterAllPrepares, commitfault.BeforeResolve}
	for index := range 3 * len(steps) {
		var transaction fixtureTransaction
		for keyIndex := range 8 {
			transaction.Keys = append(transaction.Keys, fmt.Sprintf("transaction/%d/%d", index, keyIndex))
		}
		w.commitWrites(transaction.newRequest("before").Writes...)
		transaction.ID, transaction.IsCommitted = newFixtureID(), steps[index%len(steps)] == commitfault.BeforeResolve
		w.Transactions = append(w.Transactions, transaction)
	}
	for index := range 8 {
		key := fmt.Sprint("deleted/", index)
		w.commitWrites(jubilee.PutValue(key, []byte("deleted")))
		w.commitWrites(jubilee.DeleteKey(key))
		w.Items = append(w.Items, jubilee.Item{Key: key})
	}
	time.Sleep(tombstoneDelay)
	var group errgroup.Group
	for index, transaction := range w.Transactions {
		group.Go(func() error {
			ctx := commitfault.AttachFault(w.t.Context(), commitfault.Fault{AbandonAt: steps[index%len(steps)], PrepareCount: 2})
			if _, err := client.NewSession().Commit(ctx, transaction.newRequest("after")); (err == nil) != transaction.IsCommitted {
				return fmt.Errorf("transaction %d with IsCommitted %t returned: %w", index, transaction.IsCommitted, err)
			}
			return nil
		})
	}
	require.NoError(w.t, group.Wait())
}

// acceptLossOfNode resumes a stopped cluster without one node, and stops it again.
func acceptLossOfNode(t *testing.T, configPath string, lostID int, survivorIDs ...int) {
	for _, id := range survivorIDs {
		process := exec.Command(testbinary.GetPath(t), "storage", "--config", configPath,
			"--node-id", fmt.Sprint(id), "--data-dir", filepath.Join(filepath.Dir(configPath), fmt.Sprint("storage-", id)))
		startProcessGroup(t, process)
		defer killProcessGroup(t, process)
	}
	time.Sleep(nodeStartDelay)
	output := runBinary(t, exitSuccess, "", "node", "accept-loss", fmt.Sprint(lostID), "--config", configPath, "--json")
	require.NotEmpty(t, decodeObject(t, output.stdout)["shards"])
}

func TestWriteFixture(t *testing.T) {
	if *fixturePathFlag == "" {
		t.Skip("runs only with -write-fixture")
	}
	directory := t.TempDir()
	w := &fixtureWriter{t: t}
	runBinary(t, exitSuccess, "", "bench", "--workload=boards", "--keys=200", "--members=20", "--rate=300", "--warmup=0s", "--duration=1s",
		"--abandon-rate=10", "--storage-nodes=3", "--history", filepath.Join(directory, historyName))

	// A restart divides the items between the engine's table files and the Raft log.
	up := startUp(t, directory, "--storage-nodes=4", "--shards=4", "--coordinators=1", "--id-retention="+fixtureIDRetention)
	w.session = openFixtureClient(t, up.Config).NewSession()
	w.writeItems("first/")
	require.NoError(t, up.process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, up.process.Wait())

	helpText := runBinary(t, exitSuccess, "", "--help").stdout
	if strings.Contains(helpText, "node accept-loss") {
		acceptLossOfNode(t, up.Config, 2, 1, 3, 4)
	}
	up = startUp(t, directory)
	if w.HasMovedReplica = strings.Contains(helpText, "node drain"); w.HasMovedReplica {
		runBinary(t, exitSuccess, "", "node", "drain", "1", "--config", up.Config, "--wait", processTimeout.String())
	}
	client := openFixtureClient(t, up.Config)
	w.session = client.NewSession()
	w.writeItems("second/")
	w.abandonTransactions(client)
	up.killCluster(t)
	w.SessionToken = w.session.GetToken()

	manifest, err := json.Marshal(w.fixtureManifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, manifestName), manifest, 0o600))
	for _, name := range []string{"credentials", "logs", "cluster.lock"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	file, err := os.OpenFile(*fixturePathFlag, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}
