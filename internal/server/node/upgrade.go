package node

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
)

// saveVersionState implements transport.Config.SaveVersionState. An agent node stores its state with each lease.
func (n *Node) saveVersionState(state version.State) error {
	if n.config.External.Store != nil {
		return nil
	}
	store := n.store.Load()
	if store == nil {
		return errors.New("the node is starting")
	}
	return store.SaveVersionState(state)
}

// RaiseVersionState implements admin.Upgrader.
func (n *Node) RaiseVersionState(ctx context.Context, state version.State) error {
	if err := n.transport.AdoptVersionState(state); err != nil {
		return err
	}
	shards := make([]int, len(n.candidates))
	for index, candidate := range n.candidates {
		shards[index] = candidate.shard
	}
	return n.guardedStore.CheckVersionStates(ctx, shards, state)
}

// checkPeerReleases precedes a conversion of stored data. It fails if the node could not join its running peers.
func (n *Node) checkPeerReleases() error {
	if err := n.transport.CheckPeerReleases(n.workerContext, n.GetPlacement().GetPeers(n.config.NodeID)); err != nil {
		return fmt.Errorf("%w: %w; no data was changed: stop all nodes, and then start them with this release", ErrInvalidConfig, err)
	}
	return nil
}

func (n *Node) getVersionStatus() *adminpb.VersionStatus {
	state := n.transport.GetVersionGate().GetState()
	return &adminpb.VersionStatus{
		Release: version.Release, MaxVersion: uint32(version.Current),
		MinNodeVersion: uint32(state.MinNodeVersion), ClusterVersion: uint32(state.ClusterVersion),
		OldClientConnectionCount: uint32(n.transport.CountOldClients()),
	}
}

func collectVersionMetrics(sink metricSink, status *adminpb.VersionStatus) {
	sink.emitMetric("node_release_info", "Always 1. The label is the release of the node.", 1, "release", status.Release)
	sink.emitMetric("node_cluster_version", "The cluster version that the node knows.", float64(status.ClusterVersion))
	sink.emitMetric("node_old_client_connections", "Connections from clients and coordinators of the previous release.",
		float64(status.OldClientConnectionCount))
}
