package placementtest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	// testTimeout bounds a whole test. Only a failing test reaches it.
	testTimeout     = 4 * time.Minute
	markersPerShard = 24
	markerBytes     = 32 << 10
	// maxOutstanding adapts the load to a slow machine: the benchmark does not send what exceeds it.
	maxOutstanding = 16
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

// testCluster holds markers: keys that were written before any change, and must survive all.
type testCluster struct {
	*localcluster.Cluster
	t     *testing.T
	ctx   context.Context
	admin *admin.Client
	// client was opened before any change.
	client      *jubilee.Client
	markerCount int
}

// startCluster starts one storage node per element of zones.
func startCluster(t *testing.T, shardCount int, zones ...string) *testCluster {
	return startClusterWithReplicas(t, topology.DefaultReplicaCount, shardCount, zones...)
}

func startClusterWithReplicas(t *testing.T, replicaCount, shardCount int, zones ...string) *testCluster {
	return startTunedCluster(t, tuning.Values{}, replicaCount, shardCount, zones...)
}

func startTunedCluster(t *testing.T, values tuning.Values, replicaCount, shardCount int, zones ...string) *testCluster {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	binaryPath := testbinary.GetPath(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		BinaryPath: binaryPath, StorageNodeCount: len(zones), CoordinatorCount: 1, ShardCount: shardCount, ReplicaCount: replicaCount,
		EnableFaultHooks: true, StorageArguments: []string{"--rebuild-mib-per-second=1"},
		Initialize: func(_ context.Context, directory string, config *topology.Config) error {
			for index, zone := range zones {
				config.StorageNodes[index].Zone = zone
			}
			config.Tuning = values
			_, err := credentials.InitializeCluster(directory, config)
			return err
		},
	})
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster, t: t, ctx: ctx}
	t.Cleanup(c.close)
	c.admin, err = admin.NewClient(cluster.Config)
	require.NoError(t, err)
	c.client = c.openClient(cluster.ConfigPath)
	c.addMarkers()
	return c
}

// addMarkers adds 0.75 MiB per shard.
func (c *testCluster) addMarkers() {
	for range c.Config.ShardCount {
		var request jubilee.CommitRequest
		for range markersPerShard {
			request.Writes = append(request.Writes, jubilee.PutValue(getMarker(c.markerCount)))
			c.markerCount++
		}
		_, err := c.client.NewSession().Commit(c.ctx, request)
		require.NoError(c.t, err)
	}
}

func (c *testCluster) close() {
	for _, node := range c.GetNodes() {
		assert.NoError(c.t, node.GetExitError())
	}
	if c.t.Failed() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		c.t.Log(c.admin.GetClusterStatus(ctx, nil).Format(true))
		for _, node := range c.StorageNodes {
			content, _ := os.ReadFile(node.LogPath)
			c.t.Logf("end of the log of %s:\n%s", node.Name, content[max(0, len(content)-6000):])
		}
	}
	assert.NoError(c.t, errors.Join(c.admin.Close(), c.Close()))
}

func (c *testCluster) openClient(configPath string) *jubilee.Client {
	client, err := jubilee.Open(configPath, jubilee.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

// getMarker returns a value that does not compress.
func getMarker(index int) (key string, value []byte) {
	value = make([]byte, markerBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	return fmt.Sprint("marker/", index), value
}

func (c *testCluster) checkMarkers(client *jubilee.Client) {
	c.t.Helper()
	for index := range c.markerCount {
		key, expected := getMarker(index)
		result, err := client.NewSession().Read(c.ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}})
		require.NoError(c.t, err)
		require.True(c.t, slices.Equal(expected, result.Items[0].Value), "key %s has another value", key)
	}
}

// runUnderLoad calls scenario while the benchmark runs through the library and a coordinator, and checks
// every answer and the markers. It describes the failures of the transactions that were sent.
func (c *testCluster) runUnderLoad(transactionTimeout time.Duration, scenario func()) (failures []string) {
	var isDone atomic.Bool
	var loads, starts sync.WaitGroup
	var mutex sync.Mutex
	for _, via := range []string{bench.ViaLibrary, bench.ViaGRPC} {
		starts.Add(1)
		reportStart := sync.OnceFunc(starts.Done)
		loads.Go(func() {
			defer reportStart()
			for isFirst := true; isFirst || !isDone.Load(); isFirst = false {
				result, err := bench.Run(c.ctx, bench.Options{
					Workload: workload.Config{Name: "boards", KeyCount: 500, MemberCount: 100}, ConfigPath: c.ConfigPath, Via: via,
					Rate: 150, Duration: 5 * time.Second, Timeout: transactionTimeout, MaxOutstanding: maxOutstanding, OnTimedRunStart: reportStart,
				})
				if !assert.NoError(c.t, err, via) || !assert.Positive(c.t, result.SucceededCount) {
					return
				}
				c.t.Logf("%s: %d transactions succeeded, %d failed or were not sent; slowest commit %.0f ms", via, result.SucceededCount, result.FailedCount, result.CommitMaxMs)
				mutex.Lock()
				for class, count := range result.Failures {
					if class != "shed" && count > 0 {
						failures = append(failures, fmt.Sprintf("%d %s: %s", count, class, result.FailureExamples[class]))
					}
				}
				mutex.Unlock()
			}
		})
	}
	func() {
		defer loads.Wait()
		defer isDone.Store(true)
		starts.Wait()
		scenario()
	}()
	c.checkMarkers(c.client)
	return failures
}

// runNodeCommand runs `jubilee node`, which must succeed, and returns its standard output.
func (c *testCluster) runNodeCommand(arguments ...any) string {
	c.t.Helper()
	return c.runCommand(append([]any{"node"}, arguments...)...)
}

func (c *testCluster) runCommand(arguments ...any) string {
	c.t.Helper()
	command := exec.CommandContext(c.ctx, testbinary.GetPath(c.t))
	for _, argument := range arguments {
		command.Args = append(command.Args, fmt.Sprint(argument))
	}
	command.Args, command.Stderr = append(command.Args, "--config", c.ConfigPath, "--timeout=90s"), c.t.Output()
	output, err := command.Output()
	require.NoError(c.t, err, command.Args)
	return string(output)
}

func (c *testCluster) getNode(id topology.NodeID) *localcluster.Node { return c.StorageNodes[id-1] }

func (c *testCluster) addNode(zone string, replacedID topology.NodeID) *localcluster.Node {
	node, err := c.AddStorageNode(c.ctx, zone, replacedID)
	require.NoError(c.t, err)
	return node
}

func (c *testCluster) waitForStatus(description string, condition func(*admin.ClusterStatus) bool) *admin.ClusterStatus {
	c.t.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		require.NoError(c.t, c.ctx.Err(), "wait until %s", description)
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		status := c.admin.GetClusterStatus(ctx, nil)
		cancel()
		if condition(status) {
			return status
		}
	}
}

// waitUntilFinal waits until the replicas and leaders that the nodes report are those of a balanced
// table, and returns the number of replicas on each node that has any.
func (c *testCluster) waitUntilFinal() (replicaCounts map[topology.NodeID]int) {
	c.t.Helper()
	c.runNodeCommand("wait-balanced")
	c.waitForStatus("the replicas and leaders match the table", func(status *admin.ClusterStatus) bool {
		replicaCounts = map[topology.NodeID]int{}
		for _, node := range status.Nodes {
			for _, replica := range node.Status.GetReplicas() {
				if replicaCounts[node.ID]++; !slices.Contains(status.Shards[replica.Shard].Replicas, node.ID) {
					return false
				}
			}
		}
		return status.Membership.Controller != 0 && status.Membership.PendingWork == "" && !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool {
			return !shard.IsServing || shard.Leader != shard.Replicas[0] || shard.VotingReplicaCount != len(shard.Replicas)
		})
	})
	return replicaCounts
}
