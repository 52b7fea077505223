package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
)

const (
	// joinTimeout bounds the wait of a starting node for a table that lists it.
	joinTimeout       = 30 * time.Second
	joinRetryInterval = 200 * time.Millisecond
)

// loadPlacement returns the table with which the node starts, and the node's addresses. The table is
// the newer of the configuration's and the data directory's, or else that of another node.
func loadPlacement(config Config, nodeCredentials *credentials.Credentials) (current *topology.Placement, self topology.Node, err error) {
	current = topology.NewPlacement(config.Cluster)
	if config.DataDirectory != "" {
		switch cached, err := placement.ReadCache(config.DataDirectory); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			config.Logger.Warn("ignoring the cached placement table", "error", err)
		case placement.CheckCompatible(current, cached) != nil:
			return nil, self, fmt.Errorf("open data directory %q: %w", config.DataDirectory, placement.CheckCompatible(current, cached))
		case cached.GetVersion() > current.GetVersion():
			current = cached
		}
	}
	if topology.FindNode(current.GetTable(), config.NodeID) == nil {
		if current, err = fetchPlacement(config, nodeCredentials, current); err != nil {
			return nil, self, err
		}
	}
	if self, err = config.Cluster.GetStorageNode(config.NodeID); err != nil {
		self, err = current.GetNode(config.NodeID)
	}
	if err != nil {
		return nil, self, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	return current, self, nil
}

// fetchPlacement asks other nodes until one has a table that lists this node.
func fetchPlacement(config Config, nodeCredentials *credentials.Credentials, known *topology.Placement) (*topology.Placement, error) {
	config.Logger.Info("asking other nodes for the placement table", "node_id", config.NodeID)
	network := transport.New(transport.Config{Cluster: config.Cluster, Placement: known, Credentials: nodeCredentials})
	defer network.Close()
	follower := placement.NewFollower(placement.FollowerConfig{Cluster: config.Cluster, Initial: known, Transport: network})
	for deadline := time.Now().Add(joinTimeout); ; time.Sleep(joinRetryInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
		err := follower.FetchUntil(ctx, placement.ListsNodes(config.NodeID))
		cancel()
		switch current := follower.GetPlacement(); {
		case topology.FindNode(current.GetTable(), config.NodeID) != nil:
			return current, nil
		case time.Now().Before(deadline):
		case err != nil:
			return nil, fmt.Errorf("no node has sent the placement table within %s: %w", joinTimeout, err)
		default:
			return nil, fmt.Errorf("%w: placement table version %d has no node with id %d: run `jubilee node add`", ErrInvalidConfig, current.GetVersion(), config.NodeID)
		}
	}
}

// WaitForFatalError returns nil when ctx ends. It returns an error if the caller must close the node, because
// another process runs under its ID, or the cluster does not know it. Such a node holds no lease, and no other node accepts it.
func (n *Node) WaitForFatalError(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-n.workerContext.Done():
		return context.Cause(n.workerContext)
	}
}

// checkListed stops the node if next omits it. A table keeps even removed nodes, so next is of a history that started
// without knowledge of this node, whose data may be intact.
func (n *Node) checkListed(next *topology.Placement) error {
	if topology.FindNode(next.GetTable(), n.config.NodeID) != nil {
		return nil
	}
	err := fmt.Errorf("placement table version %d has no node with id %d, because `jubilee node bootstrap` or `accept-loss` ran without it; directory %s may hold the only copy of its data",
		next.GetVersion(), n.config.NodeID, n.config.DataDirectory)
	n.stopWithError(err)
	return err
}

func (n *Node) stopWithError(cause error) {
	if n.workerContext.Err() == nil {
		n.config.Logger.Error("this node is out of service", "error", cause)
	}
	n.stopWorkers(fmt.Errorf("%w: %w", ErrInvalidConfig, cause))
}
