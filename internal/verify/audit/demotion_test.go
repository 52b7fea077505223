package main

import (
	"context"
	"io"
	"log"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

func TestOnlyALongFaultBeforeTheFailureAllowsADemotion(t *testing.T) {
	require.Equal(t, []uint32{1, 2}, listDemotableNodes([]faultInterval{
		{1, time.Unix(0, 0), time.Unix(6, 0)},
		{2, time.Unix(4, 0), time.Unix(20, 0)},
		{3, time.Unix(0, 0), time.Unix(5, 0)},
		{4, time.Unix(5, 0), time.Unix(20, 0)},
		{5, time.Unix(11, 0), time.Unix(20, 0)},
		{},
	}, time.Unix(10, 0)))
}

func TestOnlyADocumentedOutageAllowsAcceptLoss(t *testing.T) {
	const deadID, demotableID = 1, 3
	for name, c := range map[string]struct {
		voters, learners []uint32
		isDocumented     bool
	}{
		"demotion after a long fault": {[]uint32{1, 2}, []uint32{3}, true},
		"demotion of another node":    {[]uint32{1, 3}, []uint32{2}, false},
		"three voters":                {[]uint32{1, 2, 4}, []uint32{3}, false},
		"two running voters":          {[]uint32{2, 4}, []uint32{3}, false},
	} {
		status := &admin.ClusterStatus{Shards: make([]admin.ShardReport, 2), Nodes: []admin.NodeReport{
			{ID: deadID},
			{Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{{Shard: 1, Generation: 2, Voters: c.voters, Learners: c.learners}}}},
			{Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{
				{Shard: 0, Generation: 1, Voters: []uint32{1, 2}, Learners: []uint32{3}},
				{Shard: 1, Generation: 1, Voters: []uint32{1, 2}, Learners: []uint32{3}},
			}}},
		}}
		shards, err := listBlockedShards(status, deadID, []uint32{demotableID})
		if c.isDocumented {
			require.NoError(t, err, name)
			require.Equal(t, []int{0, 1}, shards, name)
		} else {
			require.ErrorContains(t, err, "shard 1 has is_serving false", name)
			require.Empty(t, shards, name)
		}
	}
}

// startInjector starts three nodes with one shard and no traffic.
func startInjector(t *testing.T, output io.Writer) *injector {
	flags := options{Binary: testbinary.GetPath(t), StorageNodes: 3, Shards: 1, IDRetention: 10 * time.Minute}
	c, err := startCluster(t.Context(), flags, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(c.stopProcesses)
	require.NoError(t, c.waitForRecovery(t.Context()))
	load, err := newTraffic(t.Context(), c, flags)
	require.NoError(t, err)
	t.Cleanup(load.closeEndpoints)
	return &injector{cluster: c, load: load, random: rand.New(rand.NewPCG(1, 0)), faultContext: t.Context(), logger: log.New(output, "", 0)}
}

func TestAuditResumesAShardAfterTheDocumentedOrderOfFaults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const deadID, survivorID, pausedID = 1, 2, 3
	var output strings.Builder
	i := startInjector(t, &output)
	c := i.cluster
	client, err := c.newAdminClient()
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, c.storageNodes[pausedID-1].Pause())
	require.NoError(t, waitUntil(t.Context(), func(ctx context.Context) error { // The survivor knows of the demotion.
		status, err := client.GetNodeStatus(ctx, survivorID, &adminpb.StatusOptions{})
		if err == nil {
			_, err = listBlockedShards(&admin.ClusterStatus{Shards: make([]admin.ShardReport, 1), Nodes: []admin.NodeReport{{Status: status}}}, deadID, []uint32{pausedID})
		}
		return err
	}))
	require.NoError(t, c.storageNodes[deadID-1].Kill())
	require.NoError(t, c.storageNodes[pausedID-1].Resume())

	i.acceptDocumentedLoss(deadID, []uint32{pausedID})
	status, _ := c.runCommand(t.Context(), "status")
	require.NoError(t, i.err, "exit error of node %d: %v\n%s", pausedID, c.storageNodes[pausedID-1].GetExitError(), status)
	require.Contains(t, output.String(), "accept-loss")
	require.NoError(t, c.waitForService(t.Context()))
}
