package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

const (
	membershipPollInterval = 200 * time.Millisecond
	// attemptTimeout bounds the wait for one node, which may be paused.
	attemptTimeout = 3 * time.Second
)

// ErrRefused marks the errors of a membership request that no repetition can make succeed.
var ErrRefused = errors.New("refused")

// repeatUntilSuccess calls attempt until it returns nil or ErrRefused, or ctx ends.
func repeatUntilSuccess(ctx context.Context, attempt func() error) error {
	return wait.ForSuccess(ctx, membershipPollInterval, attempt, ErrRefused)
}

// askController sends request to each holder of the table's shard, until isAnswer accepts a reply.
func (c *Client) askController(ctx context.Context, request *adminpb.Request, isAnswer func(*adminpb.Reply) bool) (*adminpb.Reply, error) {
	if c.cluster.Store != nil {
		return nil, fmt.Errorf("%w: a cluster with an outside store has a fixed membership", ErrRefused)
	}
	var lastErr error
	known := c.GetPlacement()
	for _, node := range known.GetHolders(placement.TableShard) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		reply, err := c.sendRequest(attemptContext, node, request)
		cancel()
		if reply != nil && isAnswer(reply) {
			return reply, nil
		} else if err != nil {
			lastErr = fmt.Errorf("storage node %d: %w", node, err)
		}
	}
	// The shard may have left all of these nodes.
	fetchContext, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if err := c.follower.FetchUntil(fetchContext, placement.IsNewerThan(known)); lastErr == nil {
		lastErr = err
	}
	if lastErr == nil {
		return nil, errors.New("no node runs the placement controller")
	}
	return nil, fmt.Errorf("no node runs the placement controller; %w", lastErr)
}

// ChangeMembership repeats change until the controller has stored or refused it. If ctx ends first, the
// change may or may not take effect.
func (c *Client) ChangeMembership(ctx context.Context, change *topologypb.Change) error {
	return repeatUntilSuccess(ctx, func() error {
		reply, err := c.submitChange(ctx, change)
		if reply.GetError() != "" {
			return fmt.Errorf("%w: %s", ErrRefused, reply.Error)
		}
		return err
	})
}

// Configure changes the settings that are not nil. With none, it only brings GetPlacement up to date.
func (c *Client) Configure(ctx context.Context, settings *topologypb.Change_SetSettings) error {
	return c.ChangeMembership(ctx, &topologypb.Change{Body: &topologypb.Change_SetSettings_{SetSettings: settings}})
}

// SetNodeState drains or removes nodes, or makes them active again. It changes none if the current
// table refuses the change of any.
func (c *Client) SetNodeState(ctx context.Context, state topologypb.Node_State, ids ...topology.NodeID) error {
	if err := c.Configure(ctx, &topologypb.Change_SetSettings{}); err != nil {
		return err
	}
	expected, changes := c.GetPlacement(), make([]*topologypb.Change, len(ids))
	for index, id := range ids {
		changes[index] = &topologypb.Change{Body: &topologypb.Change_SetState_{SetState: &topologypb.Change_SetState{Id: id, State: state}}}
		var err error
		if expected, err = placement.ApplyChange(expected, changes[index]); err != nil {
			return fmt.Errorf("%w, and no node was changed: %w", ErrRefused, err)
		}
	}
	for index, change := range changes {
		if err := c.ChangeMembership(ctx, change); err != nil {
			return fmt.Errorf("change state of node %d, after nodes %v: %w", ids[index], ids[:index], err)
		}
	}
	return nil
}

// AddNode issues the certificate of a new storage node and adds it to the table. If replacedID is not 0,
// the new node receives the replicas of that one, which then leaves. The result has the lowest ID above
// all that were ever used, or the ID of the node that already has the address. Concurrent callers must lock the credentials directory.
func (c *Client) AddNode(ctx context.Context, node topology.Node, replacedID topology.NodeID) (topology.Node, error) {
	if err := c.Configure(ctx, &topologypb.Change_SetSettings{}); err != nil {
		return node, err
	}
	current := c.GetPlacement()
	node.ID = slices.MaxFunc(current.GetTable().Nodes, func(a, b *topologypb.Node) int { return int(a.Id) - int(b.Id) }).Id + 1
	if index := slices.IndexFunc(current.GetNodes(), func(other topology.Node) bool { return other.Address == node.Address }); index >= 0 {
		node.ID = current.GetNodes()[index].ID
	}
	change := &topologypb.Change{Body: &topologypb.Change_AddNode_{AddNode: &topologypb.Change_AddNode{
		Node: &topologypb.Node{Id: node.ID, Address: node.Address, ListenAddress: node.ListenAddress, Zone: node.Zone}, ReplacedId: replacedID,
	}}}
	// A change that is refused must not leave a key behind, and a node without a key must not be added.
	if _, err := placement.ApplyChange(current, change); err != nil {
		return node, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if err := credentials.IssueStorageCertificate(c.cluster, node.ID); err != nil {
		return node, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if err := c.ChangeMembership(ctx, change); errors.Is(err, ErrRefused) && c.hasNewerNode(ctx, current, node.ID) {
		return c.AddNode(ctx, node, replacedID) // A command with another credentials directory has taken the ID.
	} else if err != nil {
		return node, err
	}
	return c.GetPlacement().GetNode(node.ID)
}

// hasNewerNode reports whether the controller's table has the node with id, and previous lacks it.
func (c *Client) hasNewerNode(ctx context.Context, previous *topology.Placement, id topology.NodeID) bool {
	return topology.FindNode(previous.GetTable(), id) == nil && c.Configure(ctx, &topologypb.Change_SetSettings{}) == nil &&
		topology.FindNode(c.GetPlacement().GetTable(), id) != nil
}

// checkController returns an error unless isDone returns true for the controller's status and its table.
func (c *Client) checkController(ctx context.Context, isDone func(*adminpb.ControllerStatus, *topology.Placement) bool) error {
	request := &adminpb.Request{Body: &adminpb.Request_GetStatus{GetStatus: &adminpb.StatusOptions{}}}
	reply, err := c.askController(ctx, request, func(reply *adminpb.Reply) bool { return reply.Status.GetController() != nil })
	if err != nil {
		return err
	}
	if current := c.GetPlacement(); reply.Status.PlacementVersion != current.GetVersion() || !isDone(reply.Status.Controller, current) {
		return fmt.Errorf("the controller reports %q", reply.Status.Controller.PendingWork)
	}
	return nil
}

// WaitUntilBalanced waits until the controller has nothing left to do, every replica votes, and no dead node is about to
// receive replicas. It returns an error if a shard then still depends on one zone.
func (c *Client) WaitUntilBalanced(ctx context.Context) error {
	if err := c.waitUntilFinal(ctx); err != nil {
		return errors.Join(err, c.describeZones(c.GetPlacement()).CheckTolerance())
	}
	if err := c.describeZones(c.GetPlacement()).CheckTolerance(); err != nil {
		return fmt.Errorf("no replica can move, but %w: add nodes or disk space to the smallest zone", err)
	}
	return nil
}

func (c *Client) waitUntilFinal(ctx context.Context) error {
	return repeatUntilSuccess(ctx, func() error {
		if err := c.checkController(ctx, func(status *adminpb.ControllerStatus, _ *topology.Placement) bool { return status.PendingWork == "" }); err != nil {
			return err
		}
		// The controller notices a failure only seconds later.
		current := c.GetPlacement()
		holders := slices.DeleteFunc(slices.Clone(current.GetNodes()), func(node topology.Node) bool { return len(current.GetShards(node.ID)) == 0 })
		for _, report := range c.querySomeNodes(ctx, holders, nil, func(*adminpb.NodeStatus) {}) {
			if report.Error != "" {
				return errors.New(report.Error)
			}
			for _, shard := range current.GetShards(report.ID) {
				if !slices.ContainsFunc(report.Status.Replicas, func(replica *adminpb.ReplicaStatus) bool { return int(replica.Shard) == shard && replica.IsVoting() }) {
					return fmt.Errorf("the replica of shard %d on node %d does not vote", shard, report.ID)
				}
			}
		}
		if err := c.checkDeadNodes(ctx, current); err != nil {
			return err
		}
		return c.checkUnchanged(current)
	})
}

// ListDeadNodes returns the active nodes of current that are marked dead.
func ListDeadNodes(current *topology.Placement) []topology.Node {
	return slices.DeleteFunc(slices.Clone(current.GetNodes()), func(node topology.Node) bool {
		entry := topology.FindNode(current.GetTable(), node.ID)
		return !entry.IsDead || entry.State != topologypb.Node_ACTIVE
	})
}

// checkDeadNodes accepts a dead node only if its replicas were rebuilt and it is still out of service. The controller
// has no pending work for any dead node, and probes it rarely.
func (c *Client) checkDeadNodes(ctx context.Context, current *topology.Placement) error {
	attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for _, report := range c.querySomeNodes(attemptContext, ListDeadNodes(current), nil, func(*adminpb.NodeStatus) {}) {
		if report.Error == "" && report.Status.GetDiskError() == "" && report.Status.GetRecurringDiskError() == "" {
			return fmt.Errorf("dead node %d has returned, and has no replicas yet", report.ID)
		}
		if topology.FindNode(current.GetTable(), report.ID).WasEmptyAtDeath {
			return fmt.Errorf("node %d is not in service, and has received no replicas: start it, or run `jubilee node remove %[1]d`", report.ID)
		}
	}
	return ctx.Err()
}

func (c *Client) checkUnchanged(previous *topology.Placement) error {
	if c.GetPlacement() != previous {
		return errors.New("the placement table is changing")
	}
	return nil
}

// WaitUntilEmpty waits until the nodes have no replicas, and those that are leaving are removed.
func (c *Client) WaitUntilEmpty(ctx context.Context, nodes []topology.NodeID) error {
	return repeatUntilSuccess(ctx, func() error {
		return c.checkController(ctx, func(_ *adminpb.ControllerStatus, current *topology.Placement) bool {
			return !slices.ContainsFunc(nodes, func(node topology.NodeID) bool {
				return len(current.GetShards(node)) > 0 || topology.FindNode(current.GetTable(), node).GetState() == topologypb.Node_LEAVING
			})
		})
	})
}
