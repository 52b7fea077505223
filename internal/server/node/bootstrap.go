package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/bootstrap"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/storage"
)

func (n *Node) newBootstrapParticipant() *bootstrap.Participant {
	var initialNodes []topology.NodeID
	for _, node := range n.config.Cluster.StorageNodes {
		initialNodes = append(initialNodes, node.ID)
	}
	return bootstrap.New(bootstrap.Config{
		NodeID: n.config.NodeID, InitialNodes: initialNodes,
		DataDirectory: n.config.DataDirectory, CredentialsDirectory: n.config.Cluster.CredentialsDirectory,
		GetProgress: n.getBootstrapProgress, Logger: n.config.Logger,
		Send: func(to topology.NodeID, message *topologypb.Bootstrap) {
			n.transport.Send(to, transport.ChannelPlacement, &topologypb.Message{Bootstrap: message}, 0)
		},
	})
}

func (n *Node) getBootstrapProgress() bootstrap.Progress {
	status := n.store.Load().GetStatus()
	progress := bootstrap.Progress{IsKnown: status.DiskError == "", HasHistory: n.membership.follower.GetLatestVersion() > topology.InitialVersion}
	for _, shard := range status.Shards {
		progress.HasHistory = progress.HasHistory || shard.Term > 0
		progress.HasUnstartedShard = progress.HasUnstartedShard || shard.CommitIndex == 0
		if shard.IsAwaitingBootstrap {
			progress.BlockedShards = append(progress.BlockedShards, shard.Shard)
		}
	}
	return progress
}

// Bootstrap implements admin.Member.
func (n *Node) Bootstrap(ctx context.Context, request *adminpb.BootstrapOptions) error {
	store := n.store.Load()
	if store == nil {
		return errors.New("a cluster with an outside store needs no bootstrap")
	}
	var errs []error
	for shard, generation := range request.GetExpectedGenerations() {
		errs = append(errs, store.BootstrapShard(ctx, int(shard), generation, time.UnixMicro(request.UnixTimeUs)))
	}
	return cmp.Or(errs...)
}

// ForceConfiguration implements admin.Member.
func (n *Node) ForceConfiguration(ctx context.Context, request *adminpb.ForcedConfiguration) error {
	store := n.store.Load()
	if store == nil {
		return errors.New("a cluster with an outside store has no Raft configurations")
	}
	if err := checkNodeIDs(n.GetPlacement(), []topology.NodeID{request.SecondVoter}); err != nil {
		return err
	}
	return store.ForceConfiguration(ctx, storage.ForcedConfiguration{
		Shard: int(request.Shard), ExpectedGeneration: request.ExpectedGeneration,
		SecondVoter: storage.NodeID(request.SecondVoter), RequestTime: time.UnixMicro(request.UnixTimeUs),
	})
}
