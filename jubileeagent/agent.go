// Package jubileeagent runs Jubilee's agents in front of a store of your own.
//
// Implement adapter.SingleKeyStore or kv.Store, and check it with package kvtest. Call CreateCluster
// once, and Start in each of at least three processes. Clients, coordinators and `jubilee status` use
// the resulting cluster.yaml like any other. PostgreSQL and etcd need no code: see `jubilee agent`.
package jubileeagent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/monitoring"
	"jubilee.example/jubilee/internal/server/node"
	"jubilee.example/jubilee/kv"
)

// ErrWrongStore means that a shard of the store is empty, is another shard, or belongs to another cluster.
var ErrWrongStore = lease.ErrWrongStore

var errNilStore = errors.New("parameter store is nil")

// ClusterOptions describes a new cluster.
type ClusterOptions struct {
	// Directory receives cluster.yaml and credentials/. It is required.
	Directory string
	// ShardCount is the number of shards of the store. It is required, and cannot change later.
	ShardCount int
	// AgentAddresses has the host:port of each agent node, at least 3. Their IDs count from 1.
	AgentAddresses []string
	// CoordinatorAddresses has the host:port of each coordinator, if there are any.
	CoordinatorAddresses []string
	// IDRetention is how long the outcome of a transaction ID stays available. The default is 10 minutes.
	IDRetention time.Duration
}

// CreateCluster assigns the shards of an empty store to a new cluster, writes the cluster's files, and
// returns the path of cluster.yaml. It overwrites nothing.
func CreateCluster(ctx context.Context, store kv.Store, options ClusterOptions) (configPath string, err error) {
	config := topology.NewConfig(options.ShardCount, cmp.Or(options.IDRetention, 10*time.Minute), options.AgentAddresses, options.CoordinatorAddresses)
	config.Store = &topology.Store{Kind: topology.StoreCustom}
	switch {
	case store == nil:
		err = errNilStore
	case options.Directory == "":
		err = errors.New("option Directory is empty")
	default:
		err = lease.CreateCluster(ctx, store, options.Directory, config, nil)
	}
	if err != nil {
		return "", fmt.Errorf("create cluster: %w", err)
	}
	return filepath.Join(options.Directory, topology.FileName), nil
}

// Options configures Start.
type Options struct {
	// ConfigPath and NodeID are required.
	ConfigPath string
	NodeID     uint32
	// StateDirectory holds the file with which the node detects, after a restart, that the store has rolled back.
	// It defaults to the directory of ConfigPath. Start fails if it cannot read or write the file.
	StateDirectory string
	// Listener, if set, is used instead of binding the node's address. The started Node closes it.
	Listener net.Listener
	// Logger defaults to discarding all records.
	Logger *slog.Logger
}

// Node is a running agent node. It holds no data, and takes over the shards of nodes that fail.
type Node struct {
	node         *node.Node
	monitor      *monitoring.Monitor
	markStopping context.CancelFunc
}

// Start verifies that store holds the cluster's shards, and serves until Close. It does not wait for
// the other nodes, nor for more than 5 s for the store.
//
// A node halts if the store loses writes. After `jubilee node accept-loss --store`, close the node,
// and call Start with a newly opened store.
func Start(store kv.Store, options Options) (*Node, error) {
	if store == nil {
		return nil, fmt.Errorf("start agent node %d: %w", options.NodeID, errNilStore)
	}
	cluster, err := topology.Load(options.ConfigPath)
	if err != nil {
		return nil, err
	}
	started, err := node.Start(node.Config{
		Cluster: cluster, NodeID: options.NodeID, Listener: options.Listener, Logger: options.Logger,
		External: node.ExternalConfig{Store: store, StateDirectory: cmp.Or(options.StateDirectory, filepath.Dir(options.ConfigPath))},
	})
	if err != nil {
		return nil, fmt.Errorf("start agent node %d: %w", options.NodeID, err)
	}
	ctx, markStopping := context.WithCancel(context.Background())
	monitor := monitoring.New(ctx, cluster.ClusterID, cmp.Or(options.Logger, slog.New(slog.DiscardHandler)))
	monitor.SetProcess(started.NewMonitoredProcess())
	return &Node{node: started, monitor: monitor, markStopping: markStopping}, nil
}

// GetMonitoringHandler returns the handler of /metrics, /livez and /readyz, for an HTTP server of your own.
func (n *Node) GetMonitoringHandler() http.Handler { return n.monitor }

// Close hands the node's shards to the other nodes and stops it. It does not close the store.
func (n *Node) Close() error {
	n.markStopping()
	return n.node.Close()
}
