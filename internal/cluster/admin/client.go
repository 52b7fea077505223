// Package admin implements the requests of administrators to storage nodes: status, membership,
// profiles and fault injection. They need the admin certificate.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
)

// Client sends requests to the storage nodes of one cluster. It is safe for concurrent use.
type Client struct {
	cluster   *topology.Config
	follower  *placement.Follower // Learns of newer tables from replies.
	transport *transport.Transport
}

// NewClient loads the admin certificate of cluster. It does not connect.
func NewClient(cluster *topology.Config) (*Client, error) {
	adminCredentials, err := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleAdmin})
	if err != nil {
		return nil, err
	}
	initial := topology.NewPlacement(cluster)
	network := transport.New(transport.Config{Cluster: cluster, Credentials: adminCredentials, Placement: initial})
	follower := placement.NewFollower(placement.FollowerConfig{Cluster: cluster, Initial: initial, Transport: network})
	return &Client{cluster: cluster, follower: follower, transport: network}, nil
}

// Close fails the requests in progress.
func (c *Client) Close() error {
	c.transport.Close()
	return nil
}

// GetNodeStatus returns the status of one node. options may be nil.
func (c *Client) GetNodeStatus(ctx context.Context, node topology.NodeID, options *adminpb.StatusOptions) (*adminpb.NodeStatus, error) {
	reply, err := c.sendRequest(ctx, node, &adminpb.Request{Body: &adminpb.Request_GetStatus{GetStatus: cmp.Or(options, &adminpb.StatusOptions{})}})
	if err != nil {
		return nil, fmt.Errorf("get status of storage node %d: %w", node, err)
	}
	if reply.Status != nil && reply.Status.Version == nil {
		reply.Status.Version = newImpliedVersionStatus()
	}
	return reply.Status, nil
}

// SetFaults replaces the faults of a node that was started with --enable-fault-hooks. nil removes
// them, and so does a restart.
func (c *Client) SetFaults(ctx context.Context, node topology.NodeID, faults *adminpb.Faults) error {
	if _, err := c.sendRequest(ctx, node, &adminpb.Request{Body: &adminpb.Request_SetFaults{SetFaults: cmp.Or(faults, &adminpb.Faults{})}}); err != nil {
		return fmt.Errorf("set faults of storage node %d: %w", node, err)
	}
	return nil
}

// GetProfile returns a profile of a node in pprof format. kind is "cpu", which takes duration, or
// the name of a runtime/pprof profile.
func (c *Client) GetProfile(ctx context.Context, node topology.NodeID, kind string, duration time.Duration) ([]byte, error) {
	if duration < 0 || duration > MaxProfileDuration {
		return nil, fmt.Errorf("profile duration %s is outside the range 0s to %s", duration, MaxProfileDuration)
	}
	options := &adminpb.ProfileOptions{Kind: kind, DurationMs: uint32(duration.Milliseconds())}
	reply, err := c.sendRequest(ctx, node, &adminpb.Request{Body: &adminpb.Request_GetProfile{GetProfile: options}})
	if err != nil {
		return nil, fmt.Errorf("get %s profile of storage node %d: %w", kind, node, err)
	}
	return reply.Profile, nil
}

// GetPlacement returns the newest placement table that the Client has seen.
func (c *Client) GetPlacement() *topology.Placement { return c.follower.GetPlacement() }

// sendRequest also returns a reply that has an error.
func (c *Client) sendRequest(ctx context.Context, node topology.NodeID, request *adminpb.Request) (*adminpb.Reply, error) {
	if listsNode := placement.ListsNodes(node); !listsNode(c.GetPlacement()) {
		if err := c.follower.FetchUntil(ctx, listsNode); err != nil {
			return nil, err
		}
	}
	request.PlacementVersion = c.GetPlacement().GetVersion()
	reply, err := exchangeMessages(ctx, request, func(handler transport.Handler) (*transport.Connection, error) {
		return c.transport.Dial(ctx, node, handler)
	})
	if len(reply.GetPlacementTable()) > 0 {
		err = c.follower.InstallEncoded(reply.PlacementTable)
	}
	if reply.GetError() != "" {
		err = errors.New(reply.Error)
	}
	return reply, err
}

// exchangeMessages uses a new connection, so that a reply is lost only together with its connection.
func exchangeMessages(ctx context.Context, request *adminpb.Request, dialNode func(transport.Handler) (*transport.Connection, error)) (*adminpb.Reply, error) {
	replies := make(chan *adminpb.Reply, 1)
	connection, err := dialNode(func(connection *transport.Connection, frames []transport.Frame) {
		reply := &adminpb.Reply{}
		if err := reply.UnmarshalVT(frames[0].Payload); err != nil {
			connection.Refuse(fmt.Errorf("decode reply: %w", err))
			return
		}
		select {
		case replies <- reply:
		default:
		}
	})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	connection.Send(transport.ChannelAdmin, request, 0)
	select {
	case reply := <-replies:
		return reply, nil
	case <-connection.GetContext().Done():
		return nil, fmt.Errorf("connection failed: %w", context.Cause(connection.GetContext()))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
