package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// Purger is a Node with the bundled store.
type Purger interface {
	// Purge removes the deleted and overwritten values from all files of the node.
	Purge(ctx context.Context) error
}

// Purge returns once the data that was deleted or overwritten before the call is in no file of any storage
// node. It waits for nodes that are down, because their disks hold such data. purgeRecords must remove that data from the current records.
func (c *Client) Purge(ctx context.Context, purgeRecords func() error) (nodeCount int, err error) {
	storageClient := c
	if store := c.cluster.Store; store != nil {
		if storageClient, err = openStorageCluster(store); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrRefused, err)
		}
		defer storageClient.Close()
	} else if slices.ContainsFunc(c.GetClusterStatus(ctx, nil).Nodes, func(node NodeReport) bool { return node.Status.GetHasExternalAgents() }) {
		return 0, fmt.Errorf("%w: the nodes have --external-agents, whose records can hold deleted data: use the cluster.yaml of the agents", ErrRefused)
	}
	if err := purgeRecords(); err != nil {
		return 0, err
	}
	return storageClient.purgeFiles(ctx)
}

func openStorageCluster(store *topology.Store) (*Client, error) {
	if store.Kind != topology.StoreBundled {
		return nil, errors.New("only the outside store can purge its files")
	}
	cluster, err := topology.Load(store.Servers[0])
	if err != nil {
		return nil, err
	}
	return NewClient(cluster)
}

func (c *Client) purgeFiles(ctx context.Context) (nodeCount int, err error) {
	var rewritten *ClusterStatus
	if err := repeatUntilSuccess(ctx, func() error {
		status := c.GetClusterStatus(ctx, nil)
		if len(status.UnavailableShards) > 0 {
			return fmt.Errorf("%d of %d shards are serving", status.ServingShardCount, len(status.Shards))
		}
		if rewritten == nil {
			rewritten = status // Its commit indexes cover the writes of purgeRecords.
		}
		return checkAppliedIndexes(status, rewritten)
	}); err != nil {
		return 0, err
	}
	errs := make([]error, len(rewritten.Nodes))
	var requests sync.WaitGroup
	for index, node := range rewritten.Nodes {
		requests.Go(func() {
			if _, err := c.sendRequest(ctx, node.ID, &adminpb.Request{Body: &adminpb.Request_Purge{Purge: &adminpb.PurgeOptions{}}}); err != nil {
				errs[index] = fmt.Errorf("storage node %d: %w", node.ID, err)
			}
		})
	}
	requests.Wait()
	return len(errs), errors.Join(errs...)
}

// checkAppliedIndexes returns an error unless every replica in status has applied what was committed in earlier.
func checkAppliedIndexes(status, earlier *ClusterStatus) error {
	commitIndexes := map[uint32]uint64{}
	for _, node := range earlier.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			commitIndexes[replica.Shard] = max(commitIndexes[replica.Shard], replica.CommitIndex)
		}
	}
	for _, node := range status.Nodes {
		if node.Status == nil {
			return fmt.Errorf("storage node %d does not answer: %s", node.ID, node.Error)
		}
		for _, replica := range node.Status.Replicas {
			if expected := commitIndexes[replica.Shard]; replica.AppliedIndex < expected {
				return fmt.Errorf("storage node %d has applied index %d of shard %d, expected %d", node.ID, replica.AppliedIndex, replica.Shard, expected)
			}
		}
	}
	return nil
}
