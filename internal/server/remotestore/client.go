package remotestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/server/remotestore/remotestorepb"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

const (
	// redirectDelay separates the attempts of a call while its shard has no known leader.
	redirectDelay = 20 * time.Millisecond
	// leaderProbeInterval separates the probes for another leader while a request has no reply.
	leaderProbeInterval = 300 * time.Millisecond
	// maxScanLimit keeps a limit within its field. The store ends a page earlier anyway.
	maxScanLimit = 1 << 20
)

// Client is a kv.Store over the storage nodes of a cluster.
type Client struct {
	*adapter.Store
	transport     *transport.Transport
	follower      *placement.Follower
	lastRequestID atomic.Uint64
	resendCount   atomic.Uint64
	calls         sync.Map // From request ID to call.
	loss          atomic.Pointer[error]
}

// call is a request that waits for its reply.
type call struct {
	target  topology.NodeID
	replies chan *remotestorepb.Reply
}

// NewClient loads the agent certificate of cluster. logger may be nil.
func NewClient(cluster *topology.Config, logger *slog.Logger) (*Client, error) {
	agentCredentials, err := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleAgent})
	if err != nil {
		return nil, err
	}
	c := &Client{}
	c.transport = transport.New(transport.Config{
		Cluster: cluster, Credentials: agentCredentials, Handler: c.handleFrames, OnNodeUnreachable: c.handleUnreachableNode, Logger: logger,
	})
	initial, config := topology.NewPlacement(cluster), adapter.Config{ShardCount: cluster.ShardCount}
	c.follower = placement.NewFollower(placement.FollowerConfig{Cluster: cluster, Initial: initial, Transport: c.transport, Logger: logger})
	c.follower.Start()
	for shard := range cluster.ShardCount {
		server := &shardClient{client: c, shard: uint32(shard)}
		server.route.Store(&route{target: initial.GetPreferredLeader(shard)})
		config.Servers = append(config.Servers, server)
	}
	c.Store = adapter.New(config)
	return c, nil
}

// Close fails the requests in progress and closes the connections.
func (c *Client) Close() {
	c.Store.Close()
	c.follower.Close()
	c.transport.Close()
}

// GetResendCount returns the number of times that a request was sent again.
func (c *Client) GetResendCount() uint64 { return c.resendCount.Load() }

// GetLoss implements kv.LossDetector. A new history may lack any write of the one before it.
func (c *Client) GetLoss() error {
	if loss := c.loss.Load(); loss != nil {
		return *loss
	}
	return nil
}

// IsAtomic implements kv.AtomicityReporter. The writes of a batch are in one Raft entry.
func (c *Client) IsAtomic(kv.Batch) bool { return true }

func (c *Client) handleFrames(connection *transport.Connection, frames []transport.Frame) {
	for _, frame := range frames {
		reply := &remotestorepb.Reply{}
		if frame.Channel == transport.ChannelPlacement {
			c.follower.Receive(connection, frame.Payload)
		}
		if frame.Channel != transport.ChannelStore {
			continue
		}
		if err := reply.UnmarshalVT(frame.Payload); err != nil {
			connection.Refuse(fmt.Errorf("decode store reply: %w", err))
			return
		}
		c.completeCall(reply)
	}
}

func (c *Client) completeCall(reply *remotestorepb.Reply) {
	if pending, isPending := c.calls.LoadAndDelete(reply.Id); isPending {
		pending.(call).replies <- reply
	}
}

func (c *Client) handleUnreachableNode(node topology.NodeID) {
	for id, pending := range c.calls.Range {
		if pending.(call).target == node {
			c.completeCall(&remotestorepb.Reply{Id: id.(uint64), Error: "the connection failed"})
		}
	}
}

// sendRequest reports a failure in the Error of the reply.
func (c *Client) sendRequest(ctx context.Context, target topology.NodeID, request *remotestorepb.Request) *remotestorepb.Reply {
	if err := c.transport.GetFailure(target); err != nil {
		return &remotestorepb.Reply{Error: err.Error()}
	}
	pending := call{target: target, replies: make(chan *remotestorepb.Reply, 1)}
	request.Id = c.lastRequestID.Add(1)
	c.calls.Store(request.Id, pending)
	if !c.transport.Send(target, transport.ChannelStore, request, 0) {
		c.completeCall(&remotestorepb.Reply{Id: request.Id, Error: "the request was dropped"})
	}
	select {
	case reply := <-pending.replies:
		return reply
	case <-ctx.Done():
		c.calls.Delete(request.Id)
		return &remotestorepb.Reply{Error: ctx.Err().Error()}
	}
}

// route is one period in which a shard's requests go to target.
type route struct {
	target topology.NodeID
	// isConfirmed reports that target has completed a linearizable operation in this period. Until then
	// it may be a deposed leader, whose relaxed reads predate results of the previous period.
	isConfirmed atomic.Bool
}

// shardClient is the adapter.Server of one shard.
type shardClient struct {
	client *Client
	shard  uint32
	route  atomic.Pointer[route]
	// historyID is that of the first reply.
	historyID atomic.Pointer[uint64]
}

// sendOnRoute is sendRequest, but fails as soon as another replica serves the shard. A paused leader gives no error for seconds.
func (s *shardClient) sendOnRoute(ctx context.Context, current *route, request *remotestorepb.Request) *remotestorepb.Reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(leaderProbeInterval, func() {
		defer cancel()
		for s.route.Load() == current && !s.findOtherLeader(ctx, current) {
			if wait.ForDuration(ctx, leaderProbeInterval) != nil {
				return
			}
		}
	}).Stop()
	return s.client.sendRequest(ctx, current.target, request)
}

// findOtherLeader replaces current if another replica completes a linearizable read.
func (s *shardClient) findOtherLeader(ctx context.Context, current *route) bool {
	return slices.ContainsFunc(s.client.follower.GetPlacement().GetHolders(int(s.shard)), func(node topology.NodeID) bool {
		ctx, cancel := context.WithTimeout(ctx, leaderProbeInterval)
		defer cancel()
		probe := &remotestorepb.Request{Shard: s.shard, Operations: []*remotestorepb.Item{{Kind: uint32(kv.Get), Key: []byte{0}}}}
		if node == current.target || s.client.sendRequest(ctx, node, probe).Error != "" {
			return false
		}
		s.route.CompareAndSwap(current, &route{target: node})
		return true
	})
}

// callLeader repeats request until the leader answers it, or ctx ends. It uses no reply from an earlier route.
func (s *shardClient) callLeader(ctx context.Context, request *remotestorepb.Request) (*remotestorepb.Reply, error) {
	request.Shard = s.shard
	for ; ; s.client.resendCount.Add(1) {
		current := s.route.Load()
		isConfirmed := current.isConfirmed.Load()
		for _, item := range request.Operations {
			if !isConfirmed && item.Kind == uint32(kv.GetRelaxed) {
				item.Kind = uint32(kv.Get)
			}
		}
		reply := s.sendOnRoute(ctx, current, request)
		switch {
		case reply.IsRefused:
			return nil, fmt.Errorf("%w: storage node %d runs agents itself; start it with --external-agents", kv.ErrMisconfigured, current.target)
		case reply.Error == "" && s.route.Load() == current:
			if s.historyID.CompareAndSwap(nil, new(reply.HistoryId)); *s.historyID.Load() != reply.HistoryId {
				s.client.loss.CompareAndSwap(nil, new(fmt.Errorf("accept-loss or a bootstrap has started a new history of shard %d", s.shard)))
			}
			current.isConfirmed.Store(true)
			return reply, nil
		case reply.Error == "":
			continue
		}
		s.client.follower.RequestRefresh()
		nodes, next := s.client.follower.GetPlacement().GetHolders(int(s.shard)), reply.Leader
		if len(nodes) > 0 && !slices.Contains(nodes, next) {
			next = nodes[(slices.Index(nodes, current.target)+1)%len(nodes)]
		}
		if next != current.target {
			s.route.CompareAndSwap(current, &route{target: next})
		}
		select {
		case <-time.After(redirectDelay):
		case <-ctx.Done():
			return nil, fmt.Errorf("storage node %d: %s", current.target, reply.Error)
		}
	}
}

// IsTransferring lets the adapter extend the timeout of a large read, whose reply delays all others.
func (s *shardClient) IsTransferring() bool {
	return s.client.transport.IsTransferring(s.route.Load().target)
}

// Execute implements adapter.Server.
func (s *shardClient) Execute(ctx context.Context, operations, finalGets []adapter.Operation) ([]kv.Result, error) {
	if len(finalGets) > 1 && len(operations) > 0 {
		return s.executeSequentially(ctx, operations, finalGets)
	}
	all := slices.Concat(operations, finalGets)
	reply, err := s.callLeader(ctx, &remotestorepb.Request{HasFinalGet: len(finalGets) == 1, Operations: encodeItems(all, func(operation adapter.Operation, item *remotestorepb.Item) {
		item.Kind, item.Key, item.Version, item.Value = uint32(operation.Kind), []byte(operation.Key), uint64(operation.ExpectedVersion), operation.Value
	})})
	if err != nil {
		return nil, err
	}
	if reply.IsTooLarge && len(all) > 1 {
		return s.executeSequentially(ctx, all[:len(all)/2], all[len(all)/2:len(all)-1], all[len(all)-1:])
	}
	results := make([]kv.Result, len(reply.Items))
	for index, item := range reply.Items {
		results[index] = kv.Result{Value: item.Value, Version: kv.Version(item.Version), Mismatch: item.Mismatch}
	}
	return results, nil
}

func (s *shardClient) executeSequentially(ctx context.Context, parts ...[]adapter.Operation) (results []kv.Result, err error) {
	for _, part := range parts {
		if len(part) == 0 {
			continue
		}
		partResults, err := s.Execute(ctx, part, nil)
		if err != nil {
			return nil, err
		}
		results = append(results, partResults...)
	}
	return results, nil
}

// Scan implements adapter.Server.
func (s *shardClient) Scan(ctx context.Context, _ int, request kv.ScanRequest) (page kv.ScanResult, err error) {
	reply, err := s.callLeader(ctx, &remotestorepb.Request{ScanStart: []byte(request.Start), ScanEnd: []byte(request.End), ScanLimit: uint32(min(request.Limit, maxScanLimit))})
	if err != nil {
		return page, err
	}
	if reply.IsTooLarge {
		return page, errors.New("the page exceeds the size of a frame")
	}
	for _, item := range reply.Items {
		page.Entries = append(page.Entries, kv.Entry{Key: string(item.Key), Value: item.Value, Version: kv.Version(item.Version)})
	}
	page.HasMore = reply.HasMore
	return page, nil
}
