package externalstore_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/server/externalstore"
	"jubilee.example/jubilee/internal/server/remotestore"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/kvtest"
)

const exitUsage = 2

// runCommand runs the executable, checks its exit code, and returns its output.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, testbinary.GetPath(t), arguments...)
	command.Env = append(command.Environ(), "XDG_CACHE_HOME="+command.Path+"-cache") // For the session files.
	output, _ := command.CombinedOutput()
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

func requireNoPassword(t *testing.T, servers []*storeserver.Server, text string) {
	for _, server := range servers {
		require.False(t, server.Password != "" && strings.Contains(text, server.Password), "the text contains a password")
	}
}

func TestChangedServersAreRefused(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnEachStore(t, func(t *testing.T, servers []*storeserver.Server, urls []string) {
		hosts := []string{transporttest.ReserveAddress(t), transporttest.ReserveAddress(t), transporttest.ReserveAddress(t)}
		initialize := func(expectedExitCode int, directory string) string {
			return runCommand(t, expectedExitCode, "init", "--output-dir", directory, "--agent-hosts", strings.Join(hosts, ","), "--store", urls[0], "--store", urls[1])
		}
		directory, otherDirectory := t.TempDir(), t.TempDir()
		require.Contains(t, initialize(0, directory), "jubilee agent --config cluster.yaml --node-id 3")
		require.Contains(t, initialize(exitUsage, otherDirectory), "belongs to cluster")
		require.NoFileExists(t, filepath.Join(otherDirectory, topology.FileName))
		configPath := filepath.Join(directory, topology.FileName)
		content, err := os.ReadFile(configPath)
		require.NoError(t, err)
		requireNoPassword(t, servers, string(content))
		require.Contains(t, runCommand(t, exitUsage, "storage", "--config", configPath, "--node-id=1", "--data-dir", t.TempDir()), "run `jubilee agent`")

		for name, order := range map[string][]int{"reordered": {1, 0}, "fewer": {0}, "more": {0, 1, 0}} {
			config, err := topology.Parse(content)
			require.NoError(t, err)
			original := slices.Clone(config.Store.Servers)
			config.Store.Servers = nil
			for index, source := range order {
				config.Store.Servers = append(config.Store.Servers, original[source])
				passwordPath := filepath.Join(directory, config.CredentialsDirectory, externalstore.GetPasswordFileName(index))
				require.NoError(t, os.WriteFile(passwordPath, []byte(servers[source].Password), 0o600))
			}
			changed, err := config.Encode()
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(configPath, changed, 0o600))
			output := runCommand(t, exitUsage, "agent", "--config", configPath, "--node-id=1")
			require.Contains(t, output, "the order or number of the servers", name)
			requireNoPassword(t, servers, output)
		}
	})
}

func TestLostFilesAreRecreated(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnEachStore(t, func(t *testing.T, _ []*storeserver.Server, urls []string) {
		lost := startCluster(t, localcluster.Options{}, urls...)
		runCommand(t, 0, "put", "--config", lost.ConfigPath, "--timeout=1m", "card/1", "hello")
		require.NoError(t, lost.Close())

		directory, hosts := t.TempDir(), []string{transporttest.ReserveAddress(t), transporttest.ReserveAddress(t), transporttest.ReserveAddress(t)}
		initialize := func(expectedExitCode int, clusterID string, shardCount int) string {
			return runCommand(t, expectedExitCode, "init", "--output-dir", directory, "--agent-hosts", strings.Join(hosts, ","),
				"--store", urls[0], "--store", urls[1], "--cluster-id", clusterID, fmt.Sprint("--shards=", shardCount))
		}
		require.Contains(t, initialize(exitUsage, uuid.NewString(), shardCount), "belongs to cluster "+lost.Config.ClusterID)
		require.Contains(t, initialize(exitUsage, lost.Config.ClusterID, shardCount-1), "was initialized as")
		initialize(0, lost.Config.ClusterID, shardCount)
		cluster := startCluster(t, localcluster.Options{Directory: directory, KillWithParent: true})
		require.Contains(t, runCommand(t, 0, "get", "--config", cluster.ConfigPath, "--timeout=1m", "card/1"), "hello")
	})
}

func TestEmptiedStoreIsNotReadAsAbsent(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	cluster := startCluster(t, localcluster.Options{}, server.URL+"&password="+server.Password)
	runCommand(t, 0, "put", "--config", cluster.ConfigPath, "card/1", "hello")
	require.Contains(t, runCommand(t, 0, "get", "--config", cluster.ConfigPath, "card/1"), "hello")
	server.ExecuteSQL("TRUNCATE jubilee")
	require.Contains(t, runCommand(t, 1, "get", "--config", cluster.ConfigPath, "--timeout=3s", "card/1"), "no result from shard")
	require.Equal(t, "0", server.ExecuteSQL("SELECT count(*) FROM jubilee WHERE shard >= 0 AND key IN ('l', 's')"))
}

func TestStartReportsARestoreOfTheStore(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server, options := storeserver.StartPostgres(t), localcluster.Options{Directory: t.TempDir(), KillWithParent: true}
	cluster := startCluster(t, options, server.URL+"&password="+server.Password)
	server.ExecuteSQL("CREATE TABLE older AS SELECT * FROM jubilee")
	for _, statement := range []string{"SELECT 1", "UPDATE jubilee SET value = older.value FROM older WHERE (jubilee.shard, jubilee.key) = (older.shard, older.key)"} {
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
		for _, node := range cluster.StorageNodes {
			require.NoError(t, node.Stop())
		}
		server.ExecuteSQL(statement)
		for _, node := range cluster.StorageNodes {
			require.NoError(t, node.Start())
		}
	}
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		return strings.Contains(fmt.Sprint(cluster.WaitUntilReady(ctx)), "the store has lost acknowledged writes")
	}, waitTimeout, time.Millisecond)
}

func TestBundledStoreConformanceThroughTheNetwork(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	storageCluster := startCluster(t, localcluster.Options{StorageArguments: []string{"--external-agents"}})
	store, err := externalstore.Open(t.Context(), &topology.Config{
		ShardCount: shardCount, Store: &topology.Store{Kind: topology.StoreBundled, Servers: []string{storageCluster.ConfigPath}},
	}, nil)
	require.NoError(t, err)
	defer store.Close()
	kvtest.Run(t, kvtest.Config{Store: store, ShardCount: shardCount, GetResendCount: store.(*remotestore.Client).GetResendCount})
}

func TestBundledStoreClientFollowsTheReplacementOfEveryNode(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 3, StorageArguments: []string{"--external-agents"}})
	store, err := externalstore.Open(t.Context(), &topology.Config{
		ShardCount: shardCount, Store: &topology.Store{Kind: topology.StoreBundled, Servers: []string{c.ConfigPath}},
	}, nil)
	require.NoError(t, err)
	defer store.Close()
	load := kvtest.StartLoad(kvtest.LoadConfig{Stores: []kv.Store{store}, ShardCount: shardCount, Interval: 5 * time.Millisecond, MayDuplicateRequests: true})
	defer load.Stop()
	require.NoError(t, load.WaitForWrites(20))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	replacedIDs := []topology.NodeID{1, 2, 3}
	for _, id := range replacedIDs {
		_, err := c.AddStorageNode(ctx, "", id)
		require.NoError(t, err)
	}
	require.NoError(t, c.administrator.WaitUntilEmpty(ctx, replacedIDs))
	require.NoError(t, load.WaitForWrites(20))
	for _, node := range c.StorageNodes[:len(replacedIDs)] {
		require.NoError(t, node.Kill())
	}
	require.NoError(t, load.WaitForWrites(20))
	_, err = load.StopAndCheck()
	require.NoError(t, err)
}

func TestStorageNodesWithAgentsRefuseRawOperations(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	definition, err := externalstore.ParseDefinition([]string{startCluster(t, localcluster.Options{}).ConfigPath}, "")
	require.NoError(t, err)
	err = definition.CreateCluster(t.Context(), t.TempDir(), topology.NewConfig(shardCount, topology.MinIDRetention, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, nil))
	require.ErrorIs(t, err, kv.ErrMisconfigured)
	require.ErrorContains(t, err, "--external-agents")
}

func TestBenchRefusesFaultsOfDisksForAgents(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	require.Contains(t, runCommand(t, exitUsage, "bench", "--workload=boards", "--store=etcd://"+transporttest.ReserveAddress(t), "--faults=old-disk"), "no disk")
}

func TestDefinitionKeepsPasswordsOutOfServersAndErrors(t *testing.T) {
	for given, expected := range map[string]string{
		"postgres://user:secret@host/db":                          "postgres://user@host/db",
		"postgresql://user:sec%40ret@a:1,b:2/db?sslmode=require":  "postgresql://user@a:1,b:2/db?sslmode=require",
		"postgres://user:secret@secret@host/db":                   "postgres://user@host/db",
		"postgres:///db?host=/run&password=secret&options=-c%20a": "postgres:///db?host=%2Frun&options=-c%20a",
		"etcds://user:secret@a:2379,b:2379?ca_file=/etc/ca.crt":   "etcds://user@a:2379,b:2379?ca_file=/etc/ca.crt",
		"postgres://user:12/secret@host/db":                       "",
		"postgres://user:12?secret@host/db":                       "",
		"postgres://user:12#secret@host/db":                       "",
		"postgres://user:%secret@host/db":                         "",
		"host=a password=secret":                                  "",
		"mysql://user:secret@host/db":                             "",
	} {
		definition, err := externalstore.ParseDefinition([]string{given}, "jubilee")
		if expected == "" {
			require.Error(t, err, given)
			require.NotContains(t, err.Error(), "secret")
			continue
		}
		require.NoError(t, err, given)
		require.Equal(t, []string{expected}, definition.Servers)
	}
}

func TestAgentThatStartsWithoutAWritablePrimaryServesLater(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	cluster := startCluster(t, localcluster.Options{}, server.URL+"&password="+server.Password)
	setReadOnly := func(value string) {
		server.ExecuteSQL("ALTER SYSTEM SET default_transaction_read_only = "+value, "SELECT pg_reload_conf()")
	}
	for _, agent := range cluster.StorageNodes {
		require.NoError(t, agent.Kill())
	}
	setReadOnly("on")
	for _, agent := range cluster.StorageNodes {
		require.NoError(t, agent.Start())
	}
	require.Eventually(t, func() bool {
		output, _ := exec.CommandContext(t.Context(), testbinary.GetPath(t), "status", "--config", cluster.ConfigPath).CombinedOutput()
		return strings.Contains(string(output), "the server is read-only")
	}, waitTimeout, 100*time.Millisecond)
	setReadOnly("off")
	runCommand(t, 0, "put", "--config", cluster.ConfigPath, "--timeout=1m", "card/1", "hello")
}
