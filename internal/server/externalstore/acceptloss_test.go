package externalstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/server/externalstore"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

func TestAgentWithoutAUsableStateFileDoesNotStart(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	cluster := startCluster(t, localcluster.Options{}, server.URL+"&password="+server.Password)
	require.NoError(t, cluster.StorageNodes[0].Stop())
	corruptDirectory, unwritableDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(corruptDirectory, "agent-1.leases"), []byte("corrupt"), 0o600))
	// Permissions would not stop root.
	require.NoError(t, os.MkdirAll(filepath.Join(unwritableDirectory, "agent-1.leases.tmp", "child"), 0o700))
	for _, directory := range []string{unwritableDirectory, corruptDirectory} {
		output := runCommand(t, exitUsage, "agent", "--config", cluster.ConfigPath, "--node-id=1", "--state-dir", directory)
		require.Contains(t, output, filepath.Join(directory, "agent-1.leases"))
	}
}

// accessStore runs action while no agent runs.
func (c testCluster) accessStore(action func(store kv.Store)) {
	for _, node := range c.StorageNodes {
		require.NoError(c.t, node.Stop())
	}
	store, err := externalstore.Open(c.t.Context(), c.Config, nil)
	require.NoError(c.t, err)
	defer store.Close()
	action(store)
	for _, node := range c.StorageNodes {
		require.NoError(c.t, node.Start())
	}
}

func scanShards(t *testing.T, store kv.Store) (pages []kv.ScanResult) {
	for shard := range shardCount {
		page, err := wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { store.Scan(shard, kv.ScanRequest{Limit: 1000}, done) })
		require.NoError(t, err)
		pages = append(pages, page)
	}
	return pages
}

func restoreShards(t *testing.T, store kv.Store, backup []kv.ScanResult) {
	for shard, page := range scanShards(t, store) {
		executeOperation := func(operation kv.Operation) {
			results, err := wait.ForCallback(t.Context(), func(done func([]kv.Result, error)) {
				store.Submit(shard, kv.Batch{Operations: []kv.Operation{operation}}, done)
			})
			require.NoError(t, err)
			require.False(t, results[0].Mismatch)
		}
		versions := map[string]kv.Version{}
		for _, entry := range page.Entries {
			versions[entry.Key] = entry.Version
		}
		for _, entry := range backup[shard].Entries { // The adapter refuses a store whose lease is absent, even briefly.
			executeOperation(kv.Operation{Kind: kv.CompareAndSwap, Key: entry.Key, Value: entry.Value, ExpectedVersion: versions[entry.Key]})
			delete(versions, entry.Key)
		}
		for key, version := range versions {
			executeOperation(kv.Operation{Kind: kv.CompareAndDelete, Key: key, ExpectedVersion: version})
		}
	}
}

// The second restore also rolls back the first acceptance.
func TestHaltLastsUntilTheLossIsAccepted(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnEachStore(t, func(t *testing.T, _ []*storeserver.Server, urls []string) {
		c := startCluster(t, localcluster.Options{}, urls...)
		runOnCluster := func(expectedExitCode int, arguments ...string) string {
			return runCommand(t, expectedExitCode, append(arguments, "--config", c.ConfigPath)...)
		}
		runOnCluster(0, "put", "card/1", "restored", "--timeout=1m")
		require.Contains(t, runOnCluster(exitUsage, "node", "accept-loss", "--store"), "reports no loss")
		var backup []kv.ScanResult
		c.accessStore(func(store kv.Store) { backup = scanShards(t, store) })
		for range 2 {
			lostID := uuid.Must(uuid.NewV7()).String()
			runOnCluster(0, "put", "card/1", "lost", "--timeout=1m", "--transaction-id", lostID)
			c.accessStore(func(store kv.Store) { restoreShards(t, store, backup) })
			c.waitForHalt()
			for _, node := range c.StorageNodes {
				require.NoError(t, node.Kill())
			}
			for _, node := range c.StorageNodes {
				require.NoError(t, node.Start())
			}
			c.waitForHalt()
			require.Contains(t, runOnCluster(1, "status", "--check"), "jubilee node accept-loss --store")

			require.NoError(t, c.StorageNodes[2].Kill())
			require.Contains(t, runOnCluster(exitUsage, "node", "accept-loss", "--store"), "agent node 3 does not answer")
			require.Contains(t, runOnCluster(0, "node", "accept-loss", "--store", "3"), "all shards serve")
			require.NoError(t, c.StorageNodes[2].Start())
			c.waitUntilServing("the third agent has resumed")
			runOnCluster(0, "status", "--check")
			require.Contains(t, runOnCluster(0, "get", "card/1", "--timeout=1m"), "restored")
			require.Contains(t, runOnCluster(exitUsage, "put", "card/1", "refused", "--timeout=1m"), "has lost a part of the session's history")
			require.Contains(t, runOnCluster(3, "settle", lostID, "--timeout=1m"), "expired")
		}
	})
}

// It follows "A lost majority" of docs/runbook.md for storage nodes with --external-agents.
func TestLossOfTheBundledStoreIsAcceptedOnBothClusters(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	store := startCluster(t, localcluster.Options{StorageArguments: []string{"--external-agents"}})
	agents := startCluster(t, localcluster.Options{}, store.ConfigPath)
	runOnCluster := func(c testCluster, arguments ...string) string {
		return runCommand(t, 0, append(arguments, "--config", c.ConfigPath, "--timeout=1m")...)
	}
	runOnCluster(agents, "put", "card/1", "kept")
	runOnCluster(store, "node", "wait-stoppable", "1")
	require.NoError(t, store.StorageNodes[2].Stop())
	runOnCluster(agents, "put", "card/1", "lost")
	require.NoError(t, errors.Join(store.StorageNodes[0].Wipe(), store.StorageNodes[1].Wipe()))
	for _, node := range store.StorageNodes {
		require.NoError(t, node.Start())
	}
	store.waitForStatus("status names the command", func(status *admin.ClusterStatus) bool {
		return strings.Contains(status.Format(false), "jubilee node accept-loss 1 2")
	})
	runOnCluster(store, "node", "accept-loss", "1", "2", "--discard-writes")
	runOnCluster(agents, "node", "accept-loss", "--store")
	require.Contains(t, runOnCluster(agents, "get", "card/1"), "kept")
}

func TestAcceptedLossExpiresFeedCursors(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartEtcd(t)
	c := startCluster(t, localcluster.Options{}, strings.Replace(server.URL, "@", ":"+server.Password+"@", 1))
	runOnCluster := func(expectedExitCode int, arguments ...string) string {
		return runCommand(t, expectedExitCode, append(arguments, "--config", c.ConfigPath, "--timeout=1m")...)
	}
	runOnCluster(0, "feed", "create", "cards")
	runOnCluster(0, "put", "card/1", "restored")
	cursor := strings.Fields(runOnCluster(0, "feed", "read", "cards"))[0]
	var backup []kv.ScanResult
	c.accessStore(func(store kv.Store) { backup = scanShards(t, store) })
	runOnCluster(0, "put", "card/1", "lost")
	require.Contains(t, runOnCluster(0, "feed", "read", "cards", "--cursor", cursor), "lost")
	c.accessStore(func(store kv.Store) { restoreShards(t, store, backup) })
	c.waitForHalt()
	runOnCluster(0, "node", "accept-loss", "--store")

	require.Contains(t, runOnCluster(1, "feed", "read", "cards", "--cursor", cursor), "accepted a loss")
	require.Contains(t, runOnCluster(exitUsage, "put", "card/1", "refused"), "has lost a part of the session's history")
	runOnCluster(0, "put", "card/1", "later")
	require.Regexp(t, `^.*"restored"( \(unit continues\))?\n.*"later"\n$`, runOnCluster(0, "feed", "read", "cards"))
}

func (c testCluster) waitForHalt() {
	c.waitForStatus("all agents have halted", func(status *admin.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(report admin.NodeReport) bool {
			return !report.Status.GetStoreHalt().GetNeedsAcceptance() || report.Status.StoreError == ""
		})
	})
}
