package externalstore_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/externalstore"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/internal/verify/ticketuse"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	// waitTimeout bounds every wait. Only a failing test reaches it.
	waitTimeout = 2 * time.Minute
	shardCount  = 6
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

// runOnEachStore runs test with two real servers of each kind, and their URLs with passwords.
func runOnEachStore(t *testing.T, test func(t *testing.T, servers []*storeserver.Server, urls []string)) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, ...string) *storeserver.Server{"postgres": storeserver.StartPostgres, "etcd": storeserver.StartEtcd} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers, urls := []*storeserver.Server{start(t), start(t)}, []string(nil)
			for _, server := range servers {
				urls = append(urls, strings.Replace(server.URL, "@", ":"+server.Password+"@", 1))
			}
			test(t, servers, urls)
		})
	}
}

type testCluster struct {
	*localcluster.Cluster
	t             *testing.T
	administrator *admin.Client
	// feedConsumerCount is that of checkLoadDuringFaults.
	feedConsumerCount int
}

func startCluster(t *testing.T, options localcluster.Options, storeServers ...string) testCluster {
	options.BinaryPath, options.ShardCount, options.IDRetention, options.EnableFaultHooks = testbinary.GetPath(t), shardCount, topology.MinIDRetention, true
	if len(storeServers) > 0 {
		definition, err := externalstore.ParseDefinition(storeServers, "jubilee")
		require.NoError(t, err)
		options.Initialize = definition.CreateCluster
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	administrator, err := admin.NewClient(cluster.Config)
	require.NoError(t, err)
	t.Cleanup(func() { administrator.Close() })
	return testCluster{Cluster: cluster, t: t, administrator: administrator}
}

func (c testCluster) waitForStatus(description string, isReached func(*admin.ClusterStatus) bool) {
	c.t.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		status := c.administrator.GetClusterStatus(ctx, &adminpb.StatusOptions{CountStatusRecords: true})
		if cancel(); isReached(status) {
			c.t.Logf("%s after %.1f s", description, time.Since(start).Seconds())
			return
		}
		require.Less(c.t, time.Since(start), waitTimeout, "wait until %s:\n%s", description, status.Format(true))
	}
}

func (c testCluster) waitUntilServing(description string) {
	c.t.Helper()
	c.waitForStatus("every shard serves "+description, func(status *admin.ClusterStatus) bool { return status.ServingShardCount == shardCount })
}

// runCompetingOwners lets two nodes compete for every shard, until agents have deposed each other many times.
func (c testCluster) runCompetingOwners() {
	for _, node := range c.StorageNodes[1:] {
		node.Command = append(node.Command, "--ignore-leases")
		require.NoError(c.t, node.Restart())
	}
	c.waitForStatus("agents have deposed each other", func(status *admin.ClusterStatus) bool {
		depositionCount := uint32(0)
		for _, node := range status.Nodes {
			for _, replica := range node.Status.GetReplicas() {
				depositionCount += replica.GetAgent().GetReplacementCount()
			}
		}
		return depositionCount >= 18*shardCount
	})
	for _, node := range c.StorageNodes[1:] {
		node.Command = node.Command[:len(node.Command)-1]
		require.NoError(c.t, node.Restart())
	}
	c.waitUntilServing("after the competing owners")
}

// checkLoadDuringFaults runs the checked workload while it injects faults of the agents, and then restartStore.
func (c testCluster) checkLoadDuringFaults(restartStore func()) {
	t, started := c.t, make(chan struct{})
	var result *bench.Result
	benchErr := make(chan error, 1)
	go func() {
		var err error
		result, err = bench.Run(t.Context(), bench.Options{
			Workload: workload.Config{Name: "boards", KeyCount: 1000, MemberCount: 300}, ConfigPath: c.ConfigPath,
			FeedConsumerCount: c.feedConsumerCount,
			Rate:              150, Duration: 20 * time.Second, Timeout: 2 * time.Second, SlowWriterDelay: time.Second, OnTimedRunStart: func() { close(started) },
		})
		benchErr <- err
	}()
	select {
	case <-started:
	case err := <-benchErr:
		require.NoError(t, err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, ticketuse.WaitForUse(ctx, c.administrator))
	require.NoError(t, c.StorageNodes[0].Kill())
	c.waitUntilServing("without a killed agent")
	require.NoError(t, c.StorageNodes[0].Start())
	require.NoError(t, c.StorageNodes[1].Pause())
	c.waitUntilServing("without a paused agent")
	require.NoError(t, c.StorageNodes[1].Resume())
	restartStore()
	c.runCompetingOwners()

	require.NoError(t, <-benchErr)
	t.Log(result)
	require.Zero(t, result.ViolationCount)
	require.Positive(t, result.CommitsPerSecond)
	require.Greater(t, result.CheckedTransactionCount, int(result.SucceededCount))
	c.waitForStatus("all metadata is collected", func(status *admin.ClusterStatus) bool {
		return status.AreCountsComplete && *status.StatusRecords == 0 && status.TentativeVersions == 0 && status.Tombstones == 0
	})
	c.waitForStatus("every node serves its share again", func(status *admin.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool { return shard.Leader != shard.Replicas[0] })
	})
}

func TestCheckedLoadWithFaultsOfAgentsAndServers(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnEachStore(t, func(t *testing.T, servers []*storeserver.Server, urls []string) {
		cluster := startCluster(t, localcluster.Options{}, urls...)
		cluster.checkLoadDuringFaults(func() {
			for _, server := range servers {
				server.Crash()
				server.Start()
			}
		})
		for _, node := range cluster.StorageNodes {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			requireNoPassword(t, servers, string(log))
		}
	})
}

func TestFeedWithFaultsOfAgentsAndServers(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnEachStore(t, func(t *testing.T, servers []*storeserver.Server, urls []string) {
		cluster := startCluster(t, localcluster.Options{}, urls...)
		cluster.feedConsumerCount = 2
		cluster.checkLoadDuringFaults(func() {
			servers[0].Crash()
			servers[0].Start()
		})
	})
}

func TestCheckedLoadWithFaultsInFrontOfTheBundledStore(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	store := startCluster(t, localcluster.Options{StorageArguments: []string{"--external-agents"}})
	startCluster(t, localcluster.Options{}, store.ConfigPath).checkLoadDuringFaults(func() {
		require.NoError(t, store.StorageNodes[0].Restart())
	})
}
