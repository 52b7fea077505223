package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// FormatSettings describes the settings of `jubilee node configure`.
func FormatSettings(deadNodeTimeout time.Duration, maxMoves uint32, replicaCount int, assumesNoDiskRollback bool) string {
	text := fmt.Sprintf("dead node timeout %s, max moves %d", deadNodeTimeout, maxMoves)
	if replicaCount > topology.DefaultReplicaCount {
		text += fmt.Sprintf(", %d replicas", replicaCount)
	}
	if assumesNoDiskRollback {
		text += ", assuming no disk rollback"
	}
	return text
}

// ChangeSettings stores all of settings as one change, or none of them. The controller then changes the replica count
// of the shards, for which WaitUntilBalanced waits.
func (c *Client) ChangeSettings(ctx context.Context, settings *topologypb.Change_SetSettings) error {
	replicaCount := int(cmp.Or(settings.GetReplicaCount(), topology.DefaultReplicaCount))
	if err := c.checkReplicaCount(ctx, replicaCount); err != nil {
		return err
	}
	if settings.GetAssumesNoDiskRollback() || replicaCount != topology.DefaultReplicaCount {
		if err := c.checkControllersAreUpgraded(ctx); err != nil {
			return err
		}
	}
	if err := c.Configure(ctx, settings); err != nil {
		return err
	}
	if actual := topology.GetReplicaCount(c.GetPlacement().GetTable()); settings.ReplicaCount != nil && actual != replicaCount {
		return fmt.Errorf("the replica count is %d: another command has changed it, or the controller runs a release before 0.5.0", actual)
	}
	return nil
}

// WaitForRollbackSetting waits until the replicas have stored the expected value of Settings.AssumesNoDiskRollback.
func (c *Client) WaitForRollbackSetting(ctx context.Context, expected bool) error {
	return repeatUntilSuccess(ctx, func() error {
		current := c.GetPlacement()
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		reports := c.querySomeNodes(attemptContext, current.GetNodes(), nil, func(*adminpb.NodeStatus) {})
		return checkRollbackSetting(current, reports, expected)
	})
}

// checkRollbackSetting needs every node only if expected is false. A replica that still has the setting would form a
// majority with a restored disk.
func checkRollbackSetting(current *topology.Placement, reports []NodeReport, expected bool) error {
	if current.GetTable().Settings.GetAssumesNoDiskRollback() != expected {
		return fmt.Errorf("%w: another command has changed the setting, or the controller runs a release before 0.5.0", ErrRefused)
	}
	var silentNodes []topology.NodeID
	for _, report := range reports {
		if report.Error != "" || report.Status.DiskError != "" {
			silentNodes = append(silentNodes, report.ID)
			continue
		}
		isPending := func(replica *adminpb.ReplicaStatus) bool { return replica.AssumesNoDiskRollback != expected }
		if index := slices.IndexFunc(report.Status.Replicas, isPending); index >= 0 {
			return fmt.Errorf("the replica of shard %d on node %d has not stored it: check that the node's --record-dir is writable", report.Status.Replicas[index].Shard, report.ID)
		}
	}
	if len(silentNodes) > 0 && (!expected || len(silentNodes) == len(reports)) {
		return fmt.Errorf("nodes %v are out of service; start or remove them, and repeat the command", silentNodes)
	}
	return nil
}

// CheckRollbackSetting fails if the table has Settings.AssumesNoDiskRollback, and a voting replica does not apply it.
func (s *ClusterStatus) CheckRollbackSetting() error {
	var nodes []topology.NodeID
	for _, node := range s.Nodes {
		lacksSetting := func(replica *adminpb.ReplicaStatus) bool {
			return replica.IsVoting() && !replica.AssumesNoDiskRollback && len(s.Shards[replica.Shard].Replicas) > 1
		}
		if s.Membership.AssumesNoDiskRollback && slices.ContainsFunc(node.Status.GetReplicas(), lacksSetting) {
			nodes = append(nodes, node.ID)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return fmt.Errorf("--assume-no-disk-rollback is not in effect on nodes %v, which wait for all other voters after a reboot: restart them with a writable --record-dir", nodes)
}
