package admin

import (
	"context"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// Bootstrap starts the shards of which no replica has data as empty ones, and returns them once they
// serve. It first waits for every node that is not marked dead, since one may know where their data is.
func (c *Client) Bootstrap(ctx context.Context) (shards []int, err error) {
	if c.cluster.Store != nil {
		return nil, fmt.Errorf("%w: a cluster with an outside store needs no bootstrap", ErrRefused)
	}
	shards, permittedNodes := []int{}, map[topology.NodeID]bool{}
	err = repeatUntilSuccess(ctx, func() error {
		status := c.GetClusterStatus(ctx, nil)
		if index := slices.IndexFunc(status.Nodes, func(node NodeReport) bool { return node.Status == nil && !node.IsDead }); index >= 0 {
			return fmt.Errorf("a node does not answer: %s", status.Nodes[index].Error)
		}
		for _, node := range status.Nodes {
			for _, replica := range node.Status.GetReplicas() {
				if !replica.IsAwaitingBootstrap {
					continue
				}
				if shards = append(shards, int(replica.Shard)); permittedNodes[node.ID] {
					continue
				}
				if _, err := c.sendRequest(ctx, node.ID, &adminpb.Request{Body: &adminpb.Request_Bootstrap{Bootstrap: &adminpb.BootstrapOptions{}}}); err != nil {
					return fmt.Errorf("storage node %d: %w", node.ID, err)
				}
				permittedNodes[node.ID] = true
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
