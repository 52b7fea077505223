package admin

import (
	"context"
	"fmt"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// SetReplicaCount stores the setting, after which the controller changes the shards. WaitUntilBalanced waits for that.
func (c *Client) SetReplicaCount(ctx context.Context, replicaCount int) error {
	if replicaCount != topology.DefaultReplicaCount {
		statusContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if err := c.GetClusterStatus(statusContext, nil).checkClientsAreUpgraded(); err != nil {
			return err
		}
	}
	if err := c.Configure(ctx, &topologypb.Change_SetSettings{ReplicaCount: new(uint32(replicaCount))}); err != nil {
		return err
	}
	if actual := topology.GetReplicaCount(c.GetPlacement().GetTable()); actual != replicaCount {
		return fmt.Errorf("%w: the replica count is %d: another command has changed it, or the controller runs a release before 0.5.0",
			ErrRefused, actual)
	}
	return nil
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
