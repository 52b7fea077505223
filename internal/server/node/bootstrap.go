package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/bootstrap"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/storage"
)

var errUncheckedLoss = errors.New("the command is from a release before 0.5.0, which does not check whether it discards saved writes: " +
	"run it with the jubilee executable of this node")

// bootstrapNewCluster acts on the first initial node, if that runs from the directory in which the cluster has just been created.
func (n *Node) bootstrapNewCluster(ctx context.Context) {
	cluster := n.config.Cluster
	if len(cluster.StorageNodes) == 0 || cluster.StorageNodes[0].ID != n.config.NodeID || !bootstrap.HasRecentPermit(cluster.CredentialsDirectory) {
		return
	}
	n.config.Logger.Info("bootstrapping a new cluster when all nodes run", "node_count", len(cluster.StorageNodes))
	client, err := admin.NewClient(cluster)
	if err == nil {
		bootstrapContext, cancel := context.WithTimeout(ctx, bootstrap.PermitLifetime)
		defer cancel()
		err = errors.Join(client.BootstrapNewCluster(bootstrapContext), client.Close())
	}
	if err != nil && ctx.Err() == nil {
		n.config.Logger.Warn("the automatic bootstrap has ended; if shards wait, run `jubilee node bootstrap`", "error", err)
	}
}

// describeBootstrapWait returns NodeStatus.BootstrapError.
func describeBootstrapWait(shards []storage.ShardStatus) string {
	index := slices.IndexFunc(shards, func(shard storage.ShardStatus) bool { return shard.IsAwaitingBootstrap })
	if index < 0 {
		return ""
	}
	return fmt.Sprintf("no replica of shard %d has data; if the cluster is new, or no data directory can be restored, `jubilee node bootstrap` starts such shards empty, and `jubilee restore --discard-writes` fills an erased cluster", shards[index].Shard)
}

// getDataEvidence returns NodeStatus.DataEvidence.
func (n *Node) getDataEvidence(options *adminpb.StatusOptions) *adminpb.DataEvidence {
	if store := n.store.Load(); store != nil && options.GetIncludeDataEvidence() {
		if evidence := store.GetDataEvidence(); evidence != nil {
			return &adminpb.DataEvidence{Traces: evidence.Traces, CommittedShards: evidence.CommittedShards}
		}
	}
	return nil
}

// awaitsRestore implements agent.Config.AwaitsRestore.
func (n *Node) awaitsRestore(shard int) bool {
	store := n.store.Load()
	return store != nil && store.AwaitsRestore(shard)
}

// getLossID implements agent.Config.GetLossID.
func (n *Node) getLossID(shard int) (lossID uint64) {
	if store := n.store.Load(); store != nil {
		return store.GetLossID(shard)
	}
	if n.guardedStore != nil {
		lossID, _ = n.guardedStore.GetHaltState()
	}
	return lossID
}

// Bootstrap implements admin.Member.
func (n *Node) Bootstrap(ctx context.Context, request *adminpb.BootstrapOptions) error {
	store := n.store.Load()
	if store == nil {
		return errors.New("a cluster with an outside store needs no bootstrap")
	}
	//mutation:discard.earlierBootstrap false
	if !request.GetIsLossChecked() && !request.GetIsNewCluster() {
		return errUncheckedLoss
	}
	var errs []error
	for shard, generation := range request.GetExpectedGenerations() {
		errs = append(errs, store.BootstrapShard(ctx, storage.ShardBootstrap{
			Shard: int(shard), ExpectedGeneration: generation, RequestTime: time.UnixMicro(request.UnixTimeUs), IsNewCluster: request.IsNewCluster,
			AwaitsRestore: request.AwaitsRestore, IsLoss: request.AwaitsIdExpiry,
		}))
	}
	return cmp.Or(errs...)
}

// ForceConfiguration implements admin.Member.
func (n *Node) ForceConfiguration(ctx context.Context, request *adminpb.ForcedConfiguration) error {
	store := n.store.Load()
	if store == nil {
		return errors.New("a cluster with an outside store has no Raft configurations")
	}
	//mutation:discard.earlierAcceptLoss false
	if !request.GetIsLossChecked() {
		return errUncheckedLoss
	}
	if err := checkNodeIDs(n.GetPlacement(), []topology.NodeID{request.SecondVoter, cmp.Or(request.ThirdVoter, request.SecondVoter)}); err != nil {
		return err
	}
	return store.ForceConfiguration(ctx, storage.ForcedConfiguration{
		Shard: int(request.Shard), ExpectedGeneration: request.ExpectedGeneration,
		SecondVoter: storage.NodeID(request.SecondVoter), ThirdVoter: storage.NodeID(request.ThirdVoter),
		RequestTime: time.UnixMicro(request.UnixTimeUs), IsLoss: request.AwaitsIdExpiry,
	})
}
