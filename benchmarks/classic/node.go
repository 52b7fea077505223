package classic

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/server/node"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/kv"
)

// NodeCommand is the first argument with which package localcluster starts a storage node.
const NodeCommand = "storage"

// storeNode serves the bundled store to clients. It is a Jubilee storage node without agents and gossip.
type storeNode struct {
	transport   *transport.Transport
	store       *storage.Node
	adminServer *admin.Server
	leaders     []atomic.Uint32 // By shard; 0 if unknown.
}

// RunNode serves until SIGINT or SIGTERM. arguments are those that follow NodeCommand.
func RunNode(arguments []string) error {
	flags := flag.NewFlagSet(NodeCommand, flag.ContinueOnError)
	configPath := flags.String("config", "", "Path of cluster.yaml.")
	nodeID := flags.Uint("node-id", 0, "ID of this node in storage_nodes.")
	dataDirectory := flags.String("data-dir", "", "Directory of this node's data.")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	cluster, err := topology.Load(*configPath)
	if err != nil {
		return err
	}
	self, err := cluster.GetStorageNode(topology.NodeID(*nodeID))
	if err != nil {
		return err
	}
	nodeCredentials, err := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleStorage, NodeID: self.ID})
	if err != nil {
		return err
	}
	listener, err := transport.Listen(self.GetListenAddress())
	if err != nil {
		return err
	}
	memlimit.Configure()
	n := &storeNode{leaders: make([]atomic.Uint32, cluster.ShardCount)}
	n.adminServer = admin.NewServer(n)
	// The store may dial a peer, and so receive its frames, before Open returns.
	opened := make(chan struct{})
	n.transport = transport.New(transport.Config{
		Cluster: cluster, Credentials: nodeCredentials, Logger: slog.Default(),
		Handler: func(connection *transport.Connection, frames []transport.Frame) {
			<-opened
			n.handleFrames(connection, frames)
		},
	})
	if n.store, err = storage.Open(n.newStorageConfig(cluster, self.ID, *dataDirectory)); err != nil {
		return err
	}
	close(opened)
	n.transport.Serve(listener)
	defer n.transport.Close()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	<-ctx.Done()
	return n.store.Close()
}

func (n *storeNode) newStorageConfig(cluster *topology.Config, nodeID topology.NodeID, dataDirectory string) storage.Config {
	placement := topology.NewPlacement(cluster)
	replicas := make([][]storage.NodeID, cluster.ShardCount)
	for shard := range replicas {
		for _, replica := range placement.GetReplicas(shard) {
			replicas[shard] = append(replicas[shard], storage.NodeID(replica))
		}
	}
	// The total equals that of a Jubilee node. The key cache also gets the share of the agents.
	caches := node.GetCacheSizes(0)
	return storage.Config{
		ClusterID: cluster.ClusterID, NodeID: storage.NodeID(nodeID), DataDirectory: dataDirectory,
		Replicas: replicas, Network: n, Logger: slog.Default(), KeyCacheBytes: caches.KeyBytes + caches.AgentBytes, BlockCacheBytes: caches.BlockBytes,
		OnLeaderChange: func(shard int, leader storage.NodeID, _ bool) { n.leaders[shard].Store(uint32(leader)) },
	}
}

// Send implements storage.Network.
func (n *storeNode) Send(to storage.NodeID, message []byte) {
	n.transport.Send(transport.NodeID(to), transport.ChannelRaft, transport.Bytes(message), 0)
}

func (n *storeNode) handleFrames(connection *transport.Connection, frames []transport.Frame) {
	for _, frame := range frames {
		switch frame.Channel {
		case transport.ChannelRaft:
			n.store.Receive(storage.NodeID(connection.GetPeer().NodeID), frame.Payload)
		case transport.ChannelAdmin:
			n.adminServer.HandleRequest(connection, frame.Payload)
		case transport.ChannelProtocol:
			if err := n.submitRequest(connection, frame.Payload); err != nil {
				connection.Refuse(err)
			}
		}
	}
}

func (n *storeNode) submitRequest(connection *transport.Connection, payload []byte) error {
	request := &classicpb.Request{}
	if err := request.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode store request: %w", err)
	}
	if int(request.Shard) >= len(n.leaders) {
		return fmt.Errorf("shard %d is outside 0 to %d", request.Shard, len(n.leaders)-1)
	}
	operations := make([]kv.Operation, len(request.Operations))
	for index, operation := range request.Operations {
		operations[index] = kv.Operation{Kind: kv.OperationKind(operation.Kind), Key: operation.Key, Value: operation.Value}
		if operations[index].Kind == kv.CompareAndSwap {
			operations[index].ExpectedVersion = kv.Version(operation.Version)
		}
	}
	n.store.Submit(int(request.Shard), kv.Batch{Operations: operations}, func(results []kv.Result, err error) {
		if request.Id == 0 {
			return
		}
		reply := &classicpb.Reply{Id: request.Id, Results: make([]*classicpb.Result, len(results))}
		if err != nil {
			reply.Error, reply.Leader = err.Error(), n.leaders[request.Shard].Load()
		}
		for index, result := range results {
			reply.Results[index] = &classicpb.Result{Version: uint64(result.Version), Mismatch: result.Mismatch}
			if uint64(result.Version) != request.Operations[index].Version {
				reply.Results[index].Value = result.Value
			}
		}
		connection.Send(transport.ChannelProtocol, reply, 0)
	})
	return nil
}

// GetStatus implements admin.Node, with the fields that the readiness check of package localcluster uses.
func (n *storeNode) GetStatus(context.Context, *adminpb.StatusOptions) (*adminpb.NodeStatus, error) {
	status := &adminpb.NodeStatus{ClusterTimeMs: time.Now().UnixMilli()}
	for _, shard := range n.store.GetStatus().Shards {
		status.Replicas = append(status.Replicas, &adminpb.ReplicaStatus{
			Shard: uint32(shard.Shard), Role: string(shard.Role), Term: shard.Term, IsServing: shard.IsReadyLeader,
		})
	}
	return status, nil
}

// SetFaults implements admin.Node.
func (n *storeNode) SetFaults(*adminpb.Faults) error { return errors.ErrUnsupported }
