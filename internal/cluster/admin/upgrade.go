package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// Upgrader is a Node that takes part in FinalizeUpgrade.
type Upgrader interface {
	// RaiseVersionState returns nil once state is durable.
	RaiseVersionState(ctx context.Context, state version.State) error
}

func (s *Server) raiseVersionState(ctx context.Context, request *adminpb.VersionState) error {
	upgrader, isUpgrader := s.node.(Upgrader)
	if !isUpgrader {
		return errors.New("the node does not support upgrades")
	}
	state := version.State{MinNodeVersion: version.Version(request.GetMinNodeVersion()), ClusterVersion: version.Version(request.GetClusterVersion())}
	if state != version.Fenced && state != version.Finalized {
		return fmt.Errorf("release %s does not support the version state %+v", version.Release, state)
	}
	return upgrader.RaiseVersionState(ctx, state)
}

// FinalizeUpgrade raises the cluster version to version.Current. It is refused while a node runs an earlier release,
// and waits for every node that is not marked dead or has replicas. It can be repeated after any failure.
func (c *Client) FinalizeUpgrade(ctx context.Context) error {
	return repeatUntilSuccess(ctx, func() error {
		queryContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		current, reports := c.queryNodes(queryContext, nil, func(*adminpb.NodeStatus) {})
		return c.finalizeNodes(ctx, current, reports)
	})
}

func (c *Client) finalizeNodes(ctx context.Context, current *topology.Placement, reports []NodeReport) error {
	nodes, err := selectUpgradedNodes(current, reports)
	if err != nil {
		return err
	}
	//mutation:upgrade.fenceFirst skip
	if err := c.sendVersionState(ctx, nodes, version.Fenced); err != nil {
		return err
	}
	if err := c.checkUnchanged(current); err != nil { // A newer table may list a further node.
		return err
	}
	return c.sendVersionState(ctx, nodes, version.Finalized)
}

// selectUpgradedNodes returns the nodes that must confirm each phase, or the reason why the first must not start.
func selectUpgradedNodes(current *topology.Placement, reports []NodeReport) (nodes []topology.NodeID, err error) {
	if oldNodes := listOldNodes(reports); len(oldNodes) > 0 {
		return nil, fmt.Errorf("%w: nodes %v run release %s; upgrade them to %s first",
			ErrRefused, oldNodes, version.Previous.GetRelease(), version.Release)
	}
	for _, report := range reports {
		switch {
		case topology.FindNode(current.GetTable(), report.ID).GetIsDead() && len(current.GetShards(report.ID)) == 0:
			// It has no vote, and its disk may be unable to store a state. It learns the state from its peers.
		case report.Status == nil:
			return nil, fmt.Errorf("the release of a node is unknown: %s", report.Error)
		case report.Status.DiskError != "":
			return nil, fmt.Errorf("storage node %d cannot store the cluster version: %s", report.ID, report.Status.DiskError)
		default:
			nodes = append(nodes, report.ID)
		}
	}
	return nodes, nil
}

func listOldNodes(reports []NodeReport) (nodes []topology.NodeID) {
	for _, report := range reports {
		if report.Status != nil && report.Status.Version.GetMaxVersion() < uint32(version.Current) {
			nodes = append(nodes, report.ID)
		}
	}
	return nodes
}

// sendVersionState has no timeout of its own, since the duration depends on each node's disk or outside store.
func (c *Client) sendVersionState(ctx context.Context, nodes []topology.NodeID, state version.State) error {
	body := &adminpb.Request_RaiseVersionState{RaiseVersionState: &adminpb.VersionState{
		MinNodeVersion: uint32(state.MinNodeVersion), ClusterVersion: uint32(state.ClusterVersion),
	}}
	var group errgroup.Group
	group.SetLimit(maxConcurrentNodes)
	for _, node := range nodes {
		group.Go(func() error {
			if _, err := c.sendRequest(ctx, node, &adminpb.Request{Body: body}); err != nil {
				return fmt.Errorf("storage node %d: %w", node, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *ClusterStatus) addVersions() {
	for _, node := range s.Nodes {
		s.ClusterVersion = max(s.ClusterVersion, version.Version(node.Status.GetVersion().GetClusterVersion()))
		s.OldClientConnectionCount += int(node.Status.GetVersion().GetOldClientConnectionCount())
	}
}

func isFenced(node NodeReport) bool {
	return node.Status.GetVersion().GetMinNodeVersion() >= uint32(version.Current)
}

func (s *ClusterStatus) writeVersions(table io.Writer) {
	advice := ""
	if oldNodes := listOldNodes(s.Nodes); len(oldNodes) > 0 {
		advice = fmt.Sprintf("; %d of %d nodes run release %s", len(oldNodes), len(s.Nodes), version.Previous.GetRelease())
	} else if s.ClusterVersion < version.Current {
		advice = "; `jubilee upgrade finalize` completes the upgrade"
	}
	if advice != "" && slices.ContainsFunc(s.Nodes, isFenced) {
		advice += "; the finalization has begun, so no node can go back"
	}
	fmt.Fprintf(table, "cluster version\t%d%s\n", s.ClusterVersion, advice)
	if s.OldClientConnectionCount > 0 {
		fmt.Fprintf(table, "old clients\t%d connections from release %s\n", s.OldClientConnectionCount, version.Previous.GetRelease())
	}
}
