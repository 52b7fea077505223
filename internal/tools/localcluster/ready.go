package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
)

const (
	pollInterval = 50 * time.Millisecond
	// warningInterval precedes and separates the reports of what a start waits for.
	warningInterval = 10 * time.Second
	// checkTimeout bounds one request of a readiness check. A paused node costs this much per check.
	checkTimeout = 2 * time.Second
	// catchUpTimeout bounds the wait for the last replicas after a start. Rebuilding a large replica
	// takes longer, and must not delay a cluster that serves.
	catchUpTimeout = 5 * time.Second
)

// WaitUntilReady waits until every shard serves requests, every reachable storage node knows the
// cluster time, and every running coordinator is ready. It fails if a node has exited unexpectedly.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	var exitErr error
	warningTime := time.Now().Add(warningInterval)
	err := wait.ForSuccess(ctx, pollInterval, func() error {
		for _, node := range c.GetNodes() {
			if exitErr = node.GetExitError(); exitErr != nil {
				return nil
			}
		}
		if err := c.checkStorageNodes(ctx); err != nil {
			if time.Now().After(warningTime) {
				warningTime = time.Now().Add(warningInterval)
				c.options.Logger.Warn("the cluster is not ready yet", "error", err)
			}
			return err
		}
		return c.checkCoordinators(ctx)
	})
	if err != nil {
		return fmt.Errorf("cluster in %s is not ready: %w", c.Directory, err)
	}
	return exitErr
}

// waitForAllReplicas gives every replica time to catch up, so that the cluster tolerates the loss
// of a node as soon as Start returns.
func (c *Cluster) waitForAllReplicas(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return wait.ForSuccess(ctx, pollInterval, func() error { return c.checkReplicas(c.getStatus(ctx)) })
}

func (c *Cluster) checkReplicas(status *admin.ClusterStatus) error {
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			// A replica of a bootstrap votes before it has an entry. It applies only synced ones, whereas LastIndex includes the others.
			if c.Config.Store == nil && replica.IsVoting() && replica.AppliedIndex == 0 {
				return fmt.Errorf("storage node %d has no log entry of shard %d on its disk", node.ID, replica.Shard)
			}
		}
	}
	for _, shard := range status.Shards {
		if !shard.HasAllVoters() {
			return fmt.Errorf("shard %d has %d of %d voting replicas", shard.Shard, shard.VotingReplicaCount, len(shard.Replicas))
		}
	}
	return nil
}

func (c *Cluster) getStatus(ctx context.Context) *admin.ClusterStatus {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return c.admin.GetClusterStatus(ctx, nil)
}

func (c *Cluster) checkStorageNodes(ctx context.Context) error {
	status := c.getStatus(ctx)
	for _, node := range status.Nodes {
		if reason := node.Status.GetBootstrapError(); reason != "" {
			return fmt.Errorf("storage node %d: %s", node.ID, reason)
		}
	}
	if status.ServingShardCount < c.Config.ShardCount {
		err := fmt.Errorf("%d of %d shards serve, and %d of %d storage nodes answer",
			status.ServingShardCount, c.Config.ShardCount, status.ReachableNodeCount, len(c.StorageNodes))
		for _, node := range status.Nodes {
			if reason := node.Status.GetStoreError(); reason != "" {
				return fmt.Errorf("%w; node %d: %s", err, node.ID, reason)
			}
		}
		return err
	}
	for _, node := range status.Nodes {
		if node.Status != nil && node.Status.GetClusterTimeMs() == 0 {
			return fmt.Errorf("storage node %d has no cluster time, which it needs to refuse expired IDs", node.ID)
		}
	}
	return nil
}

func (c *Cluster) checkCoordinators(ctx context.Context) error {
	client := &http.Client{Timeout: checkTimeout}
	for _, node := range c.Coordinators {
		if !node.IsRunning() {
			continue
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/readyz", nil)
		if err != nil {
			return err
		}
		request.Close = true
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s answers /readyz with status %d", node.Name, response.StatusCode)
		}
	}
	return nil
}
