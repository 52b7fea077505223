package node

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// lossyStore reports a loss once hasLoss is set. It then uses otherCopy, if that is not nil.
type lossyStore struct {
	kv.Store
	otherCopy kv.Store
	hasLoss   atomic.Bool
}

func (s *lossyStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if s.hasLoss.Load() && s.otherCopy != nil {
		s.otherCopy.Submit(shard, batch, done)
	} else {
		s.Store.Submit(shard, batch, done)
	}
}

func (s *lossyStore) GetLoss() error {
	if s.hasLoss.Load() {
		return errors.New("a write is missing")
	}
	return nil
}

// startAgentNodes returns three agent nodes of one shard. The last one has halted on a copy of the store, and the others serve.
func startAgentNodes(t *testing.T) (nodes []*Node, client *admin.Client) {
	hosts := []string{transporttest.ReserveAddress(t), transporttest.ReserveAddress(t), transporttest.ReserveAddress(t)}
	store, directory, cluster := memory.NewStore(1), t.TempDir(), topology.NewConfig(1, time.Minute, hosts, nil)
	cluster.Store = &topology.Store{Kind: topology.StoreCustom}
	require.NoError(t, lease.CreateCluster(t.Context(), store, directory, cluster, nil))
	cluster, err := topology.Load(filepath.Join(directory, topology.FileName))
	require.NoError(t, err)
	page, err := wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { store.Scan(0, kv.ScanRequest{Limit: 10}, done) })
	require.NoError(t, err)
	otherCopy := memory.NewStore(1)
	for _, entry := range page.Entries {
		batch := kv.Batch{Operations: []kv.Operation{{Kind: kv.CompareAndSwap, Key: entry.Key, Value: entry.Value}}}
		_, err := wait.ForCallback(t.Context(), func(done func([]kv.Result, error)) { otherCopy.Submit(0, batch, done) })
		require.NoError(t, err)
	}
	for index := range hosts {
		external := ExternalConfig{Store: &lossyStore{Store: store}, StateDirectory: directory}
		started, err := Start(Config{Cluster: cluster, NodeID: topology.NodeID(index + 1), External: external})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, started.Close()) })
		nodes = append(nodes, started)
	}
	client, err = admin.NewClient(cluster)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	// Reports accompany the renewals. Without an earlier report, the other nodes would inherit the halt.
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(nodes, func(n *Node) bool { return n.guardedStore.GetHeldTerm(0).WriteCount > 15 })
	}, time.Minute, 50*time.Millisecond)
	lastStore := nodes[2].config.External.Store.(*lossyStore)
	lastStore.otherCopy = otherCopy
	lastStore.hasLoss.Store(true)
	return nodes, client
}

func TestHaltedAgentNodeSpreadsNoResolvedState(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	nodes, _ := startAgentNodes(t)
	lost := &record.ResolvedStateCopy{Version: record.ResolvedStateVersion{Epoch: 1 << 40}, ResolvedState: &record.ResolvedState{ResolvedTs: 1 << 62}}
	require.Never(t, func() bool {
		nodes[2].agents.GetResolvedStateTable().Update(0, lost)
		return slices.ContainsFunc(nodes[:2], func(n *Node) bool {
			known := n.agents.GetResolvedStateTable().Get(0)
			return known != nil && known.Version == lost.Version
		})
	}, 3*time.Second, 5*time.Millisecond)
}

func TestAcceptanceIsRefusedWhileAgentsUseDifferentCopies(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	nodes, client := startAgentNodes(t)
	require.ErrorContains(t, client.GetClusterStatus(t.Context(), nil).CheckNoAgentHalted(), "agent node 3 has halted")
	require.ErrorContains(t, client.AcceptStoreLoss(t.Context(), []topology.NodeID{1, 2}, admin.KeepWrites), "agent node 1 reports no loss")
	require.False(t, nodes[0].guardedStore.IsHalted())

	nodes[0].config.External.Store.(*lossyStore).hasLoss.Store(true)
	require.Eventually(t, nodes[1].guardedStore.IsHalted, time.Minute, 50*time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.ErrorContains(t, client.AcceptStoreLoss(ctx, nil, admin.KeepWrites), "node 3")
	for _, n := range nodes {
		require.True(t, n.getStoreHalt().NeedsAcceptance)
	}
}

// Without OnLossAccepted, as in package jubileeagent, the program restarts the nodes. Their adapters keep reporting the loss.
func TestAgentNodesOfACustomStoreResumeOneAtATime(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	nodes, client := startAgentNodes(t)
	require.NoError(t, nodes[2].Close())
	store := nodes[1].config.External.Store.(*lossyStore)
	store.hasLoss.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.NoError(t, client.AcceptStoreLoss(ctx, []topology.NodeID{3}, admin.KeepWrites))
	for _, n := range nodes {
		require.NoError(t, n.Close())
		config := n.config
		config.External.Store = store.Store
		restarted, err := Start(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, restarted.Close()) })
		require.NoError(t, client.WaitUntilReady(ctx))
		require.False(t, restarted.guardedStore.IsHalted())
	}
}
