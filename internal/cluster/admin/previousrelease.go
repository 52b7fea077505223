package admin

import (
	"context"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// newImpliedVersionStatus describes a node without NodeStatus.Version, which runs release 0.4.0.
func newImpliedVersionStatus() *adminpb.VersionStatus {
	return &adminpb.VersionStatus{Release: "0.4.0", MaxVersion: 4, MinNodeVersion: 4, ClusterVersion: 4}
}

// checkControllersAreUpgraded precedes a change with a field that release 0.4.0 ignores, whose controller would store the rest.
func (c *Client) checkControllersAreUpgraded(ctx context.Context) error {
	if err := c.Configure(ctx, &topologypb.Change_SetSettings{}); err != nil {
		return err
	}
	current := c.GetPlacement()
	holders := slices.DeleteFunc(slices.Clone(current.GetNodes()), func(node topology.Node) bool {
		return !slices.Contains(current.GetHolders(placement.TableShard), node.ID)
	})
	statusContext, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for _, report := range c.querySomeNodes(statusContext, holders, nil, func(*adminpb.NodeStatus) {}) {
		if status := report.Status.GetVersion(); status != nil && status.MaxVersion < uint32(version.Current) {
			return fmt.Errorf("%w: storage node %d runs release %s, which lacks that setting: upgrade it first", ErrRefused, report.ID, status.Release)
		}
	}
	return nil
}
