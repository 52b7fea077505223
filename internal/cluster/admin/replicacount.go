package admin

import (
	"context"
	"fmt"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
)

// checkReplicaCount refuses a replicaCount that a connected client cannot use.
func (c *Client) checkReplicaCount(ctx context.Context, replicaCount int) error {
	if replicaCount == topology.DefaultReplicaCount {
		return nil
	}
	statusContext, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return c.GetClusterStatus(statusContext, nil).checkClientsAreUpgraded()
}

func (s *ClusterStatus) checkClientsAreUpgraded() error {
	if s.OldClientConnectionCount > 0 {
		return fmt.Errorf("%w: %d connections are from clients of release %s, which cannot use five replicas: upgrade them first",
			ErrRefused, s.OldClientConnectionCount, version.Previous.GetRelease())
	}
	return nil
}

// HasAllVoters reports whether every desired replica of the shard votes.
func (r ShardReport) HasAllVoters() bool { return r.VotingReplicaCount >= max(len(r.Replicas), 1) }
