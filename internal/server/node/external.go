package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/server/remotestore"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/kv"
)

// verificationTimeout bounds the wait for an outside store at the start. A server that is down must
// not keep the shards of the others from being served.
const verificationTimeout = 5 * time.Second

// ExternalConfig separates the agents from the store. Its zero value selects a storage node that runs
// the agents of the shards that it leads.
type ExternalConfig struct {
	// Store makes the node an agent node in front of this store. It is required if and only if the
	// cluster has a topology.Store.
	Store kv.Store
	// StateDirectory holds the lease.StateFile. An agent node requires it.
	StateDirectory string
	// OnLossAccepted, if set, is called repeatedly once an administrator has ended the node's halt.
	// The node serves again after Close, and Start with a newly opened Store.
	OnLossAccepted func()
	// IgnoreLeases is a fault hook: the agent node runs an agent for every shard of which it is a candidate.
	IgnoreLeases bool
	// ServesRawStore makes a storage node run no agents, and serve Get, CAS and Scan to agent nodes.
	// That lets agents restart and scale apart from the data. It is off because the extra hop costs
	// throughput and latency: see journal/agent-process.md.
	ServesRawStore bool
}

// checkStoreKind refuses a node of the wrong kind, which would answer from a store without the cluster's data.
func checkStoreKind(config Config) error {
	switch store := config.Cluster.Store; {
	case store != nil && config.External.Store == nil:
		return fmt.Errorf("the cluster's data is in an outside store of kind %s: run `jubilee agent`, not `jubilee storage`", store.Kind)
	case store == nil && config.External.Store != nil:
		return errors.New("cluster.yaml has no store section: create the cluster with `jubilee init --store`")
	case config.External.IgnoreLeases && !config.EnableFaultHooks:
		return errors.New("--ignore-leases needs --enable-fault-hooks")
	}
	return nil
}

// getAgentStore returns the store that the agents use.
func (n *Node) getAgentStore() kv.Store {
	if n.guardedStore != nil {
		return n.guardedStore
	}
	return &n.store
}

// leaseState is zero unless the node is an agent node.
type leaseState struct {
	guardedStore *lease.GuardedStore
	leasePeers   *lease.Peers
	stateFile    *lease.StateFile
	candidates   []shardCandidate
	// pendingAcceptanceCount counts the replies of AcceptStoreLoss that may not have arrived.
	pendingAcceptanceCount atomic.Int32
}

func (n *Node) initializeLeases() {
	if config := &n.config; config.External.Store != nil {
		n.guardedStore = lease.NewGuardedStore(config.External.Store, config.Cluster, config.Logger)
		n.guardedStore.VersionGate = n.transport.GetVersionGate()
		n.leasePeers = lease.NewPeers(n.guardedStore, config.NodeID, func(to topology.NodeID, report []byte) {
			n.transport.Send(to, transport.ChannelLease, transport.Bytes(report), 0)
		})
	}
}

func (n *Node) startLeases(ctx context.Context) error {
	if n.guardedStore == nil {
		return nil
	}
	// Not before the node has bound its address: a second process would overwrite the file of the first.
	if err := n.stateFile.SaveState(); err != nil {
		return fmt.Errorf("%w: %w; set a writable state directory", ErrInvalidConfig, err)
	}
	n.workers.Go(func() { n.stateFile.Run(ctx) })
	n.workers.Go(func() { n.leasePeers.Run(ctx) })
	for _, candidate := range n.candidates {
		n.workers.Go(func() { candidate.Run(ctx) })
	}
	return nil
}

func (n *Node) handleLeaseReport(connection *transport.Connection, payload []byte) {
	if n.leasePeers == nil {
		connection.Refuse(errors.New("unexpected lease report: this is not an agent node"))
	} else if err := n.leasePeers.ReceiveReport(connection.GetPeer().NodeID, payload); err != nil {
		connection.Refuse(err)
	}
}

func (n *Node) handleStoreRequest(connection *transport.Connection, payload []byte) {
	server := remotestore.Server{GetLeader: func(shard int) uint32 {
		if shard >= len(n.leaders) {
			return 0
		}
		return n.leaders[shard].Load()
	}}
	if n.config.External.ServesRawStore {
		server.Store, server.GetHistoryID = &n.store, func(shard int) uint64 { return n.store.Load().GetHistoryID(shard) }
	}
	server.HandleRequest(connection, payload)
}

// openExternalStore verifies the outside store and creates a candidate for each shard of this node.
func (n *Node) openExternalStore() error {
	config := &n.config
	ctx, cancel := context.WithTimeout(context.Background(), verificationTimeout)
	defer cancel()
	storeErr := lease.VerifyStore(ctx, config.External.Store, config.Cluster)
	if storeErr != nil && !errors.Is(storeErr, lease.ErrMissingShard) {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, storeErr)
	}
	hasOldLease := func(shard int) bool { return n.guardedStore.RequiresConversion(ctx, shard) }
	if slices.ContainsFunc(n.GetPlacement().GetShards(config.NodeID), hasOldLease) {
		if err := n.checkPeerReleases(); err != nil {
			return err
		}
	}
	stateFile, err := lease.LoadStateFile(ctx, n.guardedStore, config.External.StateDirectory, config.NodeID)
	// A node that has halted serves nothing, and the acceptance needs it. For any other, a missing shard suggests a wrong prefix.
	if err != nil || storeErr != nil && !n.guardedStore.IsHalted() {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, errors.Join(storeErr, err))
	}
	n.stateFile = stateFile
	n.keepClusterTime(config.External.StateDirectory)
	placement, incarnation := topology.NewPlacement(config.Cluster), rand.Uint64()
	for _, shard := range placement.GetShards(config.NodeID) {
		candidates := placement.GetReplicas(shard)
		n.candidates = append(n.candidates, shardCandidate{shard, lease.NewCandidate(lease.Config{
			Guard: n.guardedStore, Peers: n.leasePeers, Shard: shard, NodeID: config.NodeID, Incarnation: incarnation,
			Rank: slices.Index(candidates, config.NodeID), Logger: config.Logger,
			OnDuplicate: n.stopWithError, OnLossAccepted: n.reportAcceptedLoss,
			OnChange: func(holder topology.NodeID, isHolder bool) {
				n.handleLeaderChange(shard, storage.NodeID(holder), isHolder || config.External.IgnoreLeases)
			},
		})})
	}
	return nil
}

type shardCandidate struct {
	shard int
	*lease.Candidate
}

// getStoreStatus presents each lease of an agent node as a replica, whose leader is the holder.
func (n *Node) getStoreStatus() (status storage.Status) {
	if n.config.External.Store == nil {
		return n.store.Load().GetStatus()
	}
	for _, candidate := range n.candidates {
		current := candidate.GetStatus()
		if current.Err == nil {
			current.Err = n.guardedStore.GetFailure(candidate.shard)
			current.IsHolder = current.IsHolder && current.Err == nil // A shard that cannot commit does not count as serving.
		}
		shard := storage.ShardStatus{
			Shard: candidate.shard, Role: storage.RoleFollower, Leader: storage.NodeID(current.Holder), Term: current.Term, IsReadyLeader: current.IsHolder,
		}
		if current.IsHolder {
			shard.Role = storage.RoleLeader
		} else if current.Err != nil {
			shard.Role, status.DiskError = storage.RoleFailed, current.Err.Error()
		}
		status.Shards = append(status.Shards, shard)
	}
	return status
}
