package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/bootstrap"
	"jubilee.example/jubilee/internal/config/topology"
)

type bootstrapMode int

const (
	bootstrapEmptyShards bootstrapMode = iota
	bootstrapWithPermit
	bootstrapForRestore
)

// Bootstrap starts the shards of which no replica has data as empty ones, and returns them once they
// serve. It first waits for every node that is not marked dead, since one may know where their data is.
// With KeepWrites, it refuses if any node has evidence of earlier writes, or cannot state that it has none.
// With DiscardWrites, the shards stay closed until the IDs expire (S14).
func (c *Client) Bootstrap(ctx context.Context, policy LossPolicy) (shards []int, err error) {
	return c.bootstrapShards(ctx, policy, bootstrapEmptyShards)
}

// BootstrapNewCluster is Bootstrap, but is refused unless it consumes a recent permit.
func (c *Client) BootstrapNewCluster(ctx context.Context) error {
	_, err := c.bootstrapShards(ctx, KeepWrites, bootstrapWithPermit)
	return err
}

// BootstrapForRestore is Bootstrap with DiscardWrites, but the shards stay closed until a restore completes.
// It is refused if only some shards are erased, since the restore would then be refused too.
func (c *Client) BootstrapForRestore(ctx context.Context) error {
	_, err := c.bootstrapShards(ctx, DiscardWrites, bootstrapForRestore)
	return err
}

func (c *Client) bootstrapShards(ctx context.Context, policy LossPolicy, mode bootstrapMode) (shards []int, err error) {
	if c.cluster.Store != nil {
		return nil, fmt.Errorf("%w: a cluster with an outside store needs no bootstrap", ErrRefused)
	}
	shards, isNewCluster, hasServed := []int{}, false, map[int]bool{}
	var requestedShards []int // Unlike shards, it includes those of a request whose reply is lost.
	err = repeatUntilSuccess(ctx, func() error {
		status := c.GetClusterStatus(ctx, &adminpb.StatusOptions{IncludeDataEvidence: true})
		for _, report := range status.Shards {
			hasServed[report.Shard] = hasServed[report.Shard] || report.IsServing
		}
		if index := slices.IndexFunc(status.Nodes, func(node NodeReport) bool { return node.Status == nil && !node.IsDead }); index >= 0 {
			return fmt.Errorf("a node does not answer: %s", status.Nodes[index].Error)
		}
		switch directory := c.cluster.CredentialsDirectory; {
		case mode != bootstrapWithPermit:
			if err := status.checkUnknownNodes(); err != nil {
				return err
			}
			// A permit proves nothing here, because a copy of the credentials may have bootstrapped the cluster. No node may use it later.
			bootstrap.ConsumePermit(directory)
		case !isNewCluster:
			if isNewCluster = bootstrap.HasRecentPermit(directory) && bootstrap.ConsumePermit(directory); !isNewCluster {
				return fmt.Errorf("%w: the bootstrap permit has been used, has expired, or cannot be deleted", ErrRefused)
			}
		}
		selected := status.selectEmptyShards()
		for _, generations := range selected {
			// A shard that has served during this call, or has lost the configuration from it, is a later loss.
			maps.DeleteFunc(generations, func(shard uint32, generation uint64) bool {
				return hasServed[int(shard)] || (generation == 0 && slices.Contains(shards, int(shard)))
			})
		}
		//mutation:discard.bootstrap false
		if policy == KeepWrites {
			if err := status.checkBootstrapIsLossless(listSelectedShards(selected), requestedShards, isNewCluster); err != nil {
				return err
			}
		}
		if mode == bootstrapForRestore && len(selected) > 0 {
			lastStartTimeUs := status.getLastStartTimeUs()
			if index := slices.IndexFunc(status.Nodes, func(node NodeReport) bool { return hasEarlierData(node, requestedShards, lastStartTimeUs) }); index >= 0 {
				return fmt.Errorf("%w: node %d still has data; erase the data directories of all nodes, or restore into a new cluster", ErrRefused, status.Nodes[index].ID)
			}
		}
		// A cluster without data starts finalized, unless a node runs the previous release.
		if len(selected) > 0 && !slices.ContainsFunc(status.Nodes, hasLogEntries) && len(listOldNodes(status.Nodes)) == 0 {
			if err := c.finalizeNodes(ctx, c.GetPlacement(), status.Nodes); err != nil {
				return err
			}
		}
		for node, generations := range selected {
			for shard := range generations {
				requestedShards = append(requestedShards, int(shard))
			}
			options := &adminpb.BootstrapOptions{
				ExpectedGenerations: generations, UnixTimeUs: time.Now().UnixMicro(), IsNewCluster: isNewCluster, IsLossChecked: true,
				AwaitsRestore: mode == bootstrapForRestore, AwaitsIdExpiry: policy == DiscardWrites && mode != bootstrapForRestore,
			}
			if _, err := c.sendRequest(ctx, node, &adminpb.Request{Body: &adminpb.Request_Bootstrap{Bootstrap: options}}); err != nil {
				return fmt.Errorf("storage node %d: %w", node, err)
			}
			for shard := range generations {
				shards = append(shards, int(shard))
			}
		}
		if len(status.UnavailableShards) > 0 {
			return fmt.Errorf("%d of %d shards are serving", status.ServingShardCount, len(status.Shards))
		}
		return nil
	})
	slices.Sort(shards)
	return slices.Compact(shards), err
}

func hasLogEntries(node NodeReport) bool {
	return slices.ContainsFunc(node.Status.GetReplicas(), func(replica *adminpb.ReplicaStatus) bool { return replica.LastIndex > 0 })
}

// listSelectedShards returns the shards in a result of selectEmptyShards, in ascending order.
func listSelectedShards(selected map[topology.NodeID]map[uint32]uint64) (shards []int) {
	for _, generations := range selected {
		for shard := range generations {
			shards = append(shards, int(shard))
		}
	}
	slices.Sort(shards)
	return shards
}

// selectEmptyShards assigns each shard of which no node has data to one node that awaits its bootstrap. It
// returns BootstrapOptions.ExpectedGenerations by node.
func (s *ClusterStatus) selectEmptyShards() map[topology.NodeID]map[uint32]uint64 {
	isExcluded, selected := make([]bool, len(s.Shards)), map[topology.NodeID]map[uint32]uint64{}
	for _, node := range s.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			isExcluded[replica.Shard] = isExcluded[replica.Shard] || replica.LastIndex > 0
		}
	}
	for _, node := range s.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			if !replica.IsAwaitingBootstrap || isExcluded[replica.Shard] {
				continue
			}
			if selected[node.ID] == nil {
				selected[node.ID] = map[uint32]uint64{}
			}
			selected[node.ID][replica.Shard], isExcluded[replica.Shard] = replica.Generation, true
		}
	}
	return selected
}
