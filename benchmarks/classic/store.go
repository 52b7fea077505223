package classic

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/record"
)

const storeRetryDelay = 10 * time.Millisecond

// storeClient sends store operations to the leaders of their shards. It repeats a request that was
// refused, but not one that was lost, because the comparison injects no network fault.
type storeClient struct {
	transport     *transport.Transport
	placement     *topology.Placement
	leaders       []atomic.Uint32 // By shard.
	lastRequestID atomic.Uint64
	pending       sync.Map // From request ID to *shardCall.
}

// shardCall is the part of one round that goes to one shard.
type shardCall struct {
	request classicpb.Request
	// indexes has the index in the round of each operation of request.
	indexes []int
	target  topology.NodeID
	reply   *classicpb.Reply
	round   *round
}

// round wakes its caller once, when every shard has replied.
type round struct {
	pendingCount atomic.Int32
	done         chan struct{}
}

func newStoreClient(cluster *topology.Config) (*storeClient, error) {
	clientCredentials, err := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleClient})
	if err != nil {
		return nil, err
	}
	s := &storeClient{placement: topology.NewPlacement(cluster), leaders: make([]atomic.Uint32, cluster.ShardCount)}
	for shard := range s.leaders {
		s.leaders[shard].Store(s.placement.GetPreferredLeader(shard))
	}
	s.transport = transport.New(transport.Config{Cluster: cluster, Credentials: clientCredentials, Handler: s.handleFrames})
	return s, nil
}

func (s *storeClient) handleFrames(connection *transport.Connection, frames []transport.Frame) {
	for _, frame := range frames {
		reply := &classicpb.Reply{}
		if err := reply.UnmarshalVT(frame.Payload); err != nil {
			connection.Refuse(fmt.Errorf("decode store reply: %w", err))
			return
		}
		if value, isPending := s.pending.LoadAndDelete(reply.Id); isPending {
			value.(*shardCall).completeCall(reply)
		}
	}
}

func (c *shardCall) completeCall(reply *classicpb.Reply) {
	c.reply = reply
	if current := c.round; current.pendingCount.Add(-1) == 0 {
		close(current.done)
	}
}

func (s *storeClient) groupByShard(operations []*classicpb.Operation) (calls []*shardCall) {
	for index, operation := range operations {
		shard := uint32(record.GetKeyShard(operation.Key, len(s.leaders)))
		callIndex := slices.IndexFunc(calls, func(call *shardCall) bool { return call.request.Shard == shard })
		if callIndex < 0 {
			callIndex, calls = len(calls), append(calls, &shardCall{request: classicpb.Request{Shard: shard}})
		}
		call := calls[callIndex]
		call.request.Operations, call.indexes = append(call.request.Operations, operation), append(call.indexes, index)
	}
	return calls
}

func (s *storeClient) sendCall(call *shardCall) bool {
	call.target = s.leaders[call.request.Shard].Load()
	return s.transport.Send(call.target, transport.ChannelProtocol, &call.request, 0)
}

// sendOperations submits operations once, and asks for no reply.
func (s *storeClient) sendOperations(operations ...*classicpb.Operation) {
	calls := s.groupByShard(operations)
	for _, call := range calls {
		s.sendCall(call)
	}
}

// executeOperations submits one batch per shard, in parallel, and returns one result per operation.
// A CAS that reports a mismatch may have applied in an earlier try.
func (s *storeClient) executeOperations(ctx context.Context, operations ...*classicpb.Operation) ([]*classicpb.Result, error) {
	results := make([]*classicpb.Result, len(operations))
	for calls := s.groupByShard(operations); len(calls) > 0; {
		if err := s.runRound(ctx, calls); err != nil {
			return nil, err
		}
		calls = slices.DeleteFunc(calls, func(call *shardCall) bool {
			for offset, result := range call.reply.Results {
				results[call.indexes[offset]] = result
			}
			return call.reply.Error == ""
		})
		for _, call := range calls {
			s.changeLeader(call)
		}
		if len(calls) > 0 {
			if err := wait.ForDuration(ctx, storeRetryDelay); err != nil {
				return nil, fmt.Errorf("%s: %w", calls[0].reply.Error, err)
			}
		}
	}
	return results, nil
}

func (s *storeClient) runRound(ctx context.Context, calls []*shardCall) error {
	current := &round{done: make(chan struct{})}
	current.pendingCount.Store(int32(len(calls)))
	for _, call := range calls {
		call.request.Id, call.round = s.lastRequestID.Add(1), current
		s.pending.Store(call.request.Id, call)
		if !s.sendCall(call) {
			s.pending.Delete(call.request.Id)
			call.completeCall(&classicpb.Reply{Error: fmt.Sprintf("storage node %d is unreachable", call.target)})
		}
	}
	select {
	case <-current.done:
		return nil
	case <-ctx.Done():
		for _, call := range calls {
			s.pending.Delete(call.request.Id)
		}
		return ctx.Err()
	}
}

// changeLeader follows the hint in the reply of a failed call, or moves to the next replica.
func (s *storeClient) changeLeader(call *shardCall) {
	leader := call.reply.Leader
	if leader == 0 {
		replicas := s.placement.GetReplicas(int(call.request.Shard))
		leader = replicas[(slices.Index(replicas, call.target)+1)%len(replicas)]
	}
	s.leaders[call.request.Shard].CompareAndSwap(call.target, leader)
}
