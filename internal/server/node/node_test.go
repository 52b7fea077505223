package node

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/bootstrap"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

const (
	testShardCount = 3
	replyTimeout   = 200 * time.Millisecond
	redirectDelay  = 10 * time.Millisecond
)

// testCluster is three nodes in this process, with a router and an admin client.
type testCluster struct {
	*transporttest.Cluster
	t         *testing.T
	ctx       context.Context
	directory string
	nodes     map[topology.NodeID]*Node
	admin     *admin.Client
	router    *router.Client
	replies   chan *message.Message
	losses    chan []int
}

func startTestCluster(t *testing.T, enableFaultHooks bool) *testCluster {
	return startClusterOfSize(t, 3, enableFaultHooks)
}

func startClusterOfSize(t *testing.T, nodeCount int, enableFaultHooks bool) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*transporttest.Timeout)
	t.Cleanup(cancel)
	c := &testCluster{
		Cluster: transporttest.NewCluster(t, nodeCount, testShardCount), t: t, ctx: ctx, directory: t.TempDir(),
		nodes: map[topology.NodeID]*Node{}, replies: make(chan *message.Message, 1<<14), losses: make(chan []int, 64),
	}
	t.Cleanup(func() {
		for id := range c.nodes {
			c.stopNode(id)
		}
	})
	require.NoError(t, bootstrap.CreatePermit(c.CredentialsDirectory))
	for _, node := range c.StorageNodes {
		c.startNode(node.ID, enableFaultHooks)
	}
	var err error
	c.admin, err = admin.NewClient(c.Config)
	require.NoError(t, err)
	t.Cleanup(func() { c.admin.Close() })
	c.router, err = router.NewClient(c.Config, c, nil)
	require.NoError(t, err)
	t.Cleanup(func() { c.router.Close() })
	require.NoError(t, c.admin.WaitUntilReady(ctx))
	return c
}

func (c *testCluster) getDataDirectory(id topology.NodeID) string {
	return filepath.Join(c.directory, string(rune('0'+id)))
}

func (c *testCluster) startNode(id topology.NodeID, enableFaultHooks bool) {
	node, err := Start(Config{
		Cluster: c.Config, NodeID: id, DataDirectory: c.getDataDirectory(id),
		EnableFaultHooks: enableFaultHooks, Listener: c.TakeListener(c.t, id),
	})
	require.NoError(c.t, err)
	c.nodes[id] = node
}

func (c *testCluster) stopNode(id topology.NodeID) {
	require.NoError(c.t, c.nodes[id].Close())
	delete(c.nodes, id)
}

func (c *testCluster) ReceiveReplies(replies []*message.Message) {
	for _, reply := range replies {
		c.replies <- reply
	}
}

func (c *testCluster) HandleConnectionLoss(shards []int) { c.losses <- shards }

// sendOnce returns the reply to request, or nil after replyTimeout.
func (c *testCluster) sendOnce(request *message.Message, isRetry bool) *message.Message {
	c.router.Send(request, isRetry)
	for timeout := time.After(replyTimeout); ; {
		select {
		case reply := <-c.replies:
			if reply.RequestId == request.RequestId {
				return reply
			}
		case <-timeout:
			return nil
		}
	}
}

// sendUntilAnswered retransmits request, as a writer does, until it has a result or its attempt is decided.
func (c *testCluster) sendUntilAnswered(request *message.Message) *message.Message {
	c.t.Helper()
	request.RequestId = rand.Uint64()
	for isRetry := false; ; time.Sleep(redirectDelay) {
		require.NoError(c.t, c.ctx.Err())
		reply := c.sendOnce(request, isRetry)
		failure := reply.GetFailure()
		if isRetry = reply == nil; !isRetry && (failure == nil || failure.Reason == message.Failure_ATTEMPT_DECIDED) {
			return reply
		}
	}
}

func newAttempt(statusShard int) *record.AttemptRef {
	id := record.NewID(time.Now().UnixMilli(), rand.Uint64(), rand.Uint64()).MoveToShard(statusShard, testShardCount)
	return record.Attempt{ID: id, Number: 1, Nonce: 1}.Encode()
}

// commitValue writes key with its status record on another shard. It sends no Resolve, so a read
// makes the key's agent ask the status shard.
func (c *testCluster) commitValue(key, value string) {
	keyShard := uint32(record.GetKeyShard(key, testShardCount))
	statusShard := (keyShard + 1) % testShardCount
	transporttest.WaitUntil(c.t, "an attempt commits", func() bool {
		attempt := newAttempt(int(statusShard))
		c.sendUntilAnswered(&message.Message{Shard: statusShard, Body: &message.Message_Begin{
			Begin: &message.BeginRequest{Attempt: attempt, WrittenShards: []uint32{keyShard}},
		}})
		write := &message.KeyPrepare{Key: key, Operations: []*record.Operation{{Kind: record.Operation_PUT, Value: []byte(value)}}}
		prepared := c.sendUntilAnswered(&message.Message{Shard: keyShard, Body: &message.Message_Prepare{
			Prepare: &message.PrepareRequest{Attempt: attempt, Keys: []*message.KeyPrepare{write}},
		}}).GetPrepareReply()
		return prepared != nil && c.sendUntilAnswered(&message.Message{Shard: statusShard, Body: &message.Message_Commit{
			Commit: &message.CommitRequest{Attempt: attempt, MinCommitTs: prepared.MinCommitTs},
		}}).GetOutcome().State == message.Outcome_COMMITTED
	})
}

func newRead(key string) *message.Message {
	request := &message.ReadRequest{Keys: []*message.KeyRead{{Key: key}}}
	return &message.Message{Shard: uint32(record.GetKeyShard(key, testShardCount)), Body: &message.Message_Read{Read: request}}
}

// readValue repeats the read until the state is valid in its own snapshot.
func (c *testCluster) readValue(key string) string {
	for request := newRead(key); ; {
		reply := c.sendUntilAnswered(request)
		if read := reply.GetReadReply(); read.MinSnapshotTs <= read.ValidUntilTs {
			return string(read.States[0].Value)
		}
		request = newRead(key)
		request.Clock = reply.Clock
	}
}

func (c *testCluster) getLeader(key string) (leader topology.NodeID) {
	transporttest.WaitUntil(c.t, "the shard has a leader", func() bool {
		leader = c.admin.GetClusterStatus(c.ctx, nil).Shards[record.GetKeyShard(key, testShardCount)].Leader
		return leader != 0
	})
	return leader
}

func TestClusterServesAndReportsStatus(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, false)
	c.commitValue("card", "first")
	require.Equal(t, "first", c.readValue("card"))

	var status *admin.ClusterStatus
	transporttest.WaitUntil(t, "the version is folded", func() bool {
		status = c.admin.GetClusterStatus(c.ctx, &adminpb.StatusOptions{CountStatusRecords: true})
		return status.AreCountsComplete && status.ServingShardCount == testShardCount && status.TentativeVersions == 0
	})
	require.Positive(t, *status.StatusRecords)
	require.Positive(t, status.Nodes[0].Status.CpuSeconds)
	require.Len(t, status.Nodes[0].Status.Replicas, testShardCount)

	for _, node := range c.nodes {
		transporttest.WaitUntil(t, "gossip has delivered the time and every resolvedTs", func() bool {
			return node.clusterTime.GetClusterTimeMs() != 0 && !slices.ContainsFunc([]int{0, 1, 2}, func(shard int) bool {
				return node.agents.GetResolvedStateTable().Get(shard) == nil
			})
		})
	}
	for _, kind := range []string{"cpu", "heap"} {
		profile, err := c.admin.GetProfile(c.ctx, 1, kind, time.Millisecond)
		require.NoError(t, err)
		require.Equal(t, []byte{0x1f, 0x8b}, profile[:2], "pprof data is compressed with gzip")
	}
	_, err := c.admin.GetProfile(c.ctx, 1, "disk", 0)
	require.ErrorContains(t, err, `profile kind "disk" is unknown`)
	require.ErrorContains(t, c.admin.SetFaults(c.ctx, 1, &adminpb.Faults{DropProbability: 1}), "without --enable-fault-hooks")
}

func TestRequestsFollowAStoppedAndRestartedLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, false)
	c.commitValue("card", "first")
	leader := c.getLeader("card")
	c.stopNode(leader)
	require.Equal(t, "first", c.readValue("card"))
	c.commitValue("card", "second")
	require.NoError(t, c.admin.WaitUntilReady(c.ctx))
	require.Equal(t, 2, c.admin.GetClusterStatus(c.ctx, nil).ReachableNodeCount)

	resharded := *c.Config
	resharded.ShardCount++
	_, err := Start(Config{Cluster: &resharded, NodeID: leader, DataDirectory: c.getDataDirectory(leader)})
	require.ErrorContains(t, err, "placement")

	c.startNode(leader, false)
	transporttest.WaitUntil(t, "the node votes again", func() bool {
		return !slices.ContainsFunc(c.admin.GetClusterStatus(c.ctx, nil).Shards, func(shard admin.ShardReport) bool { return shard.VotingReplicaCount < 3 })
	})
	require.Equal(t, "second", c.readValue("card"))

	for id := range c.nodes {
		c.stopNode(id)
	}
	require.NotEmpty(t, transporttest.Receive(t, c.losses))
	transporttest.WaitUntil(t, "the router reports the failure", func() bool { return c.router.GetConnectionError(0) != nil })
	require.ErrorContains(t, c.admin.CheckReady(c.ctx), "0 of 3 shards are serving; get status of storage node 1")
}

func TestRequestsLeaveASilentLeader(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, true)
	c.commitValue("card", "first")
	leader, allNodes := c.getLeader("card"), []uint32{1, 2, 3}
	require.NoError(t, c.admin.SetFaults(c.ctx, leader, &adminpb.Faults{BlockedDestinations: allNodes, BlocksSendingToClients: true}))
	require.Equal(t, "first", c.readValue("card"))

	for _, node := range allNodes {
		faults := &adminpb.Faults{DropProbability: 0.02, DuplicateProbability: 0.2, ReorderProbability: 0.2, DelayProbability: 0.1, MaxDelayMs: 20}
		require.NoError(t, c.admin.SetFaults(c.ctx, node, faults))
	}
	c.commitValue("card", "second")
	require.Equal(t, "second", c.readValue("card"))
}

func TestCutOffShardIsSilentUntilHealed(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, true)
	require.ErrorContains(t, c.admin.SetFaults(c.ctx, 1, &adminpb.Faults{CutOffShards: []uint32{3}}), "cut-off shard 3 is not below")
	require.ErrorContains(t, c.admin.SetFaults(c.ctx, 1, &adminpb.Faults{BlockedSources: []uint32{4}}), "no node with id 4")
	require.ErrorContains(t, c.admin.SetFaults(c.ctx, 1, &adminpb.Faults{DropProbability: 2}), "DropProbability is 2")

	cutOffRead := newRead("card")
	for id := range c.nodes {
		require.NoError(t, c.admin.SetFaults(c.ctx, id, &adminpb.Faults{CutOffShards: []uint32{cutOffRead.Shard}}))
	}
	for range 3 {
		require.Nil(t, c.sendOnce(cutOffRead, true))
	}
	otherKey := "other"
	for newRead(otherKey).Shard == cutOffRead.Shard {
		otherKey += "+"
	}
	require.Empty(t, c.readValue(otherKey))
	require.Error(t, c.admin.CheckReady(c.ctx))
	for id := range c.nodes {
		require.NoError(t, c.admin.SetFaults(c.ctx, id, nil))
	}
	require.Empty(t, c.readValue("card"))
	c.commitValue(otherKey, "healed")
}

func TestCountStatusRecordsSpansPages(t *testing.T) {
	store := memory.NewStore(1)
	keys := []string{record.ShardKey, record.GetDataKey("card")}
	for index := range countPageSize + 1 {
		keys = append(keys, record.GetStatusKey(record.NewID(int64(index), 0, 0)))
	}
	for _, key := range keys {
		errs := make(chan error, 1)
		store.Submit(0, kv.Batch{Operations: []kv.Operation{{Kind: kv.CompareAndSwap, Key: key, Value: []byte{1}}}}, func(_ []kv.Result, err error) { errs <- err })
		require.NoError(t, <-errs)
	}
	require.EqualValues(t, countPageSize+1, *countStatusRecords(t.Context(), store, 0))
	require.Nil(t, countStatusRecords(t.Context(), &lateBoundStore{}, 0))
}
