package etcd

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"jubilee.example/jubilee/kv"
)

func TestOnlyLeasesAndShardRecordsAreWrittenAfterABurst(t *testing.T) {
	c := &cluster{members: []*member{{config: clientv3.Config{Endpoints: []string{"member"}}}}}
	c.members[0].state.Store(&memberState{usedBytes: 80, quotaBytes: 100})
	for _, key := range []string{"l", "s"} {
		require.NoError(t, c.verifySpace(kv.Operation{Kind: kv.CompareAndSwap, Key: key, ExpectedVersion: 1}))
	}
	// The store has no queues, so the batch must be refused before it can share a call.
	store, update := &Store{clusters: []*cluster{c}}, kv.Operation{Kind: kv.CompareAndSwap, Key: "data", ExpectedVersion: 1}
	var refusal error
	store.Submit(0, kv.Batch{Operations: []kv.Operation{update}}, func(_ []kv.Result, err error) { refusal = err })
	require.ErrorIs(t, refusal, errLowSpace)
	require.ErrorIs(t, refusal, kv.ErrUnavailable)
}

func TestWritesSinceTheLastProbeCountAsUsed(t *testing.T) {
	c, creation := &cluster{members: []*member{{config: clientv3.Config{Endpoints: []string{"member"}}}}}, kv.Operation{Kind: kv.CompareAndSwap, Key: "data"}
	c.writtenBytes.Store(20)
	c.members[0].state.Store(&memberState{usedBytes: 60, quotaBytes: 100})
	require.ErrorIs(t, c.verifySpace(creation), errLowSpace)
	require.NoError(t, c.verifySpace(kv.Operation{Kind: kv.CompareAndSwap, Key: "l", ExpectedVersion: 1}))
	c.members[0].state.Store(&memberState{usedBytes: 60, quotaBytes: 100, writtenBytes: 20})
	require.NoError(t, c.verifySpace(creation))
}

func TestBurstOfManyAgentNodesStaysBelowTheQuota(t *testing.T) {
	probe := &memberState{usedBytes: 400, quotaBytes: 1000}
	getUsageAfterBurst := func(nodeCount int) int64 {
		usedBytes := probe.usedBytes
		for range nodeCount {
			c := &cluster{writerCount: nodeCount, members: []*member{{config: clientv3.Config{Endpoints: []string{"member"}}}}}
			c.members[0].state.Store(probe)
			for usedBytes < probe.quotaBytes && c.verifySpace(kv.Operation{Kind: kv.CompareAndSwap, Key: "data"}) == nil {
				c.writtenBytes.Add(1)
				usedBytes++
			}
		}
		return usedBytes
	}
	require.Less(t, getUsageAfterBurst(3), probe.quotaBytes)
	require.Less(t, getUsageAfterBurst(9), probe.quotaBytes)
	require.Less(t, getUsageAfterBurst(400), probe.quotaBytes)
}

func TestFailedProbeKeepsTheUsageUntilAnotherMemberReportsALaterOne(t *testing.T) {
	c, err := newCluster(&Config{Clusters: []Cluster{{URL: "etcd://127.0.0.1:1,127.0.0.1:2"}}}, 0)
	require.NoError(t, err)
	failed, creation, usageAt := c.members[0], kv.Operation{Kind: kv.CompareAndSwap, Key: "data"}, time.Now()
	failed.config.Endpoints[0] = "unix://" + t.TempDir() + "/absent"
	failed.state.Store(&memberState{usedBytes: 60, quotaBytes: 100, usageAt: usageAt})
	c.writtenBytes.Store(5)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	defer failed.runMonitor(ctx) // Closes the client.
	for range 2 {
		require.Error(t, failed.probeMember(ctx))
		require.ErrorIs(t, c.verifySpace(creation), errLowSpace)
	}
	c.members[1].state.Store(&memberState{usedBytes: 10, quotaBytes: 100, usageAt: usageAt.Add(time.Second)})
	require.NoError(t, c.verifySpace(creation))
}

func TestHeadroomFollowsTheLowestRecentUsage(t *testing.T) {
	c, err := newCluster(&Config{ShardCount: 4, Clusters: []Cluster{{URL: "etcd://127.0.0.1:1,127.0.0.1:2"}, {}}}, 0)
	require.NoError(t, err)
	store, state := &Store{clusters: []*cluster{c}}, memberState{quotaBytes: 1000, usageAt: time.Now()}
	require.Zero(t, store.GetHeadroomBytes(0))
	for _, step := range []struct{ usedBytes, expectedBytes int64 }{{500, 100}, {400, 150}, {600, 150}, {720, 150}, {720, 150}, {720, 50}, {720, 5}} {
		state.usedBytes, state.usageAt = step.usedBytes, state.usageAt.Add(10*time.Second)
		state.addUsageSample()
		probe := state
		c.members[0].state.Store(&probe)
		require.Equal(t, step.expectedBytes, store.GetHeadroomBytes(0), "%+v", step)
	}
}
