// Package node wires the transport, the bundled store and the shard agents into one storage node.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/cores"
	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/clustertime"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/relay"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/internal/server/authorizer"
	"jubilee.example/jubilee/internal/server/gossip"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/kv"
)

// ErrInvalidConfig marks the errors of Start that the configuration or the credentials cause.
var ErrInvalidConfig = errors.New("invalid configuration")

// minBalancedRatePerCore is the rate of protocol messages, per second, from which a node moves leaders away.
const minBalancedRatePerCore = 2000

// holdTimeout covers a handover between two saturated nodes, whose six steps take a cycle each.
const holdTimeout = 700 * time.Millisecond

const redirectDuration = time.Second

// Config configures a Node. Cluster, NodeID and DataDirectory are required.
type Config struct {
	Cluster       *topology.Config
	NodeID        topology.NodeID
	DataDirectory string
	// RuntimeDirectory is storage.Config.RuntimeDirectory. It is created if necessary. The default is in /dev/shm.
	RuntimeDirectory string
	// RecordDirectory is storage.Config.RecordDirectory.
	RecordDirectory string
	// EnableFaultHooks lets administrators inject network faults.
	EnableFaultHooks bool
	// CacheBytes is the total size of the caches of the store and the agents. GetCacheSizes has the default.
	CacheBytes int64
	// External separates the agents from the store. An agent node needs no DataDirectory.
	External ExternalConfig
	// RebuildBytesPerSecond bounds the snapshot data that the node sends, and separately the data that it receives.
	RebuildBytesPerSecond int64
	// PurgeInterval is the time within which a deleted or replaced value leaves all files.
	PurgeInterval time.Duration
	// ListenAddress, if set, overrides the address that the node binds.
	ListenAddress string
	// Listener, if set, is used instead of binding the node's address. The started Node closes it.
	Listener net.Listener
	// Logger defaults to discarding all records.
	Logger *slog.Logger
}

// Node is a running storage node.
type Node struct {
	memoryPool *memory.Pool
	config     Config
	startTime  time.Time

	transport   *transport.Transport
	relays      *relay.Server
	routes      *router.Table
	store       lateBoundStore
	agents      *agenthost.Host
	clusterTime *clustertime.Estimator
	gossiper    *gossip.Gossiper
	adminServer *admin.Server
	authorizer  *authorizer.Authorizer
	membership  membership
	leaseState

	gossipHandlerCount atomic.Int32

	leaders      []atomic.Uint32               // By shard; 0 if unknown.
	predecessors []atomic.Pointer[predecessor] // By shard.
	// leaderChanges wakes recordLeaders.
	leaderChanges chan struct{}
	cutOffShards  []atomic.Bool // By shard.
	faultsMutex   sync.Mutex    // Serializes SetFaults.

	workerContext context.Context
	stopWorkers   context.CancelCauseFunc
	workers       sync.WaitGroup
}

// Start opens the data directory and serves until Close. It waits for other nodes only if neither the
// configuration nor the data directory lists this one.
func Start(config Config) (*Node, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	nodeCredentials, err := loadCredentials(config)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	placement, self, err := loadPlacement(config, nodeCredentials)
	if err != nil {
		return nil, err
	}
	n := newNode(config, placement, nodeCredentials)
	var store *storage.Node // nil in an agent node.
	if config.External.Store != nil {
		err = n.openExternalStore()
	} else {
		store, err = n.openStore(placement)
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.store.Store(store)
	listener := config.Listener
	if listener == nil {
		self.ListenAddress = cmp.Or(config.ListenAddress, self.ListenAddress)
		if listener, err = transport.Listen(transport.SelectListenAddress(self, config.Cluster, net.LookupIP)); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	n.transport.Serve(listener)
	ctx := n.workerContext
	n.workers.Go(func() { n.gossiper.Run(ctx) })
	n.workers.Go(func() { n.authorizer.MeasureRates(ctx) })
	n.startMembership(ctx)
	if err := n.startLeases(ctx); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	if store != nil && !config.External.ServesRawStore {
		n.workers.Go(func() { n.recordLeaders(ctx, store) })
		n.workers.Go(func() { n.verifyDistantCommits(ctx, store) })
	}
	config.Logger.Info("storage node started", "node_id", config.NodeID, "cluster_id", config.Cluster.ClusterID,
		"listen_address", listener.Addr().String(), "data_directory", config.DataDirectory,
		"replica_count", len(placement.GetShards(config.NodeID)), "id_retention", config.Cluster.IDRetention,
		"fault_hooks", config.EnableFaultHooks)
	return n, nil
}

func (n *Node) openStore(placement *topology.Placement) (*storage.Node, error) {
	if storage.RequiresConversion(n.config.DataDirectory) {
		if err := n.checkPeerReleases(); err != nil {
			return nil, err
		}
	}
	config := n.newStorageConfig(placement)
	n.keepClusterTime(config.RuntimeDirectory)
	return storage.Open(config)
}

func loadCredentials(config Config) (*credentials.Credentials, error) {
	if err := checkStoreKind(config); err != nil {
		return nil, err
	}
	nodeCredentials, err := credentials.Load(config.Cluster, credentials.Identity{Role: credentials.RoleStorage, NodeID: config.NodeID})
	if _, lookupErr := config.Cluster.GetStorageNode(config.NodeID); err != nil && lookupErr != nil {
		return nil, fmt.Errorf("%w, and `jubilee node add` has issued no certificate for it here: %w", lookupErr, err)
	}
	return nodeCredentials, err
}

func checkNodeIDs(placement *topology.Placement, nodes []topology.NodeID) error {
	for _, node := range nodes {
		if topology.FindNode(placement.GetTable(), node) == nil {
			return fmt.Errorf("the cluster has no node with id %d", node)
		}
	}
	return nil
}

// newNode creates every component except the store.
func newNode(config Config, placement *topology.Placement, nodeCredentials *credentials.Credentials) *Node {
	cluster, memoryPool := config.Cluster, divideMemoryBudget(&config, placement, memlimit.GetBudgetBytes())
	n := &Node{
		config:        config,
		startTime:     time.Now(),
		memoryPool:    memoryPool,
		clusterTime:   clustertime.New(len(placement.GetNodes()), clustertime.NewSystemClock()),
		leaders:       make([]atomic.Uint32, cluster.ShardCount),
		predecessors:  make([]atomic.Pointer[predecessor], cluster.ShardCount),
		leaderChanges: make(chan struct{}, 1),
		cutOffShards:  make([]atomic.Bool, cluster.ShardCount),
	}
	n.workerContext, n.stopWorkers = context.WithCancelCause(context.Background())
	n.transport = transport.New(transport.Config{
		Cluster: cluster, Placement: placement, Credentials: nodeCredentials,
		Handler: n.handleFrames, OnNodeUnreachable: n.handleUnreachableNode, OnDuplicate: n.stopWithError, Logger: config.Logger,
		OnNewerPlacement: func(connection *transport.Connection, version uint64) {
			n.membership.follower.HandleAnnouncement(connection, version)
		},
		SaveVersionState: n.saveVersionState,
		MemoryPool:       n.memoryPool,
	})
	n.relays = relay.NewServer(relay.Config{
		Tuning: cluster.Tuning, Transport: n.transport, Placement: placement, Self: config.NodeID,
		OnPingAnswer: func(node topology.NodeID) { n.routes.ObservePingAnswer(node) },
	}, n.isSlow)
	n.routes = router.NewTable(placement, n.relays)
	n.initializeLeases()
	n.agents = agenthost.New(agenthost.Config{
		NodeID:             config.NodeID,
		VersionGate:        n.transport.GetVersionGate(),
		StoreServerCount:   len(cmp.Or(cluster.Store, &topology.Store{}).Servers),
		MemoryPool:         n.memoryPool,
		Store:              n.getAgentStore(),
		ShardCount:         cluster.ShardCount,
		IDRetention:        cluster.IDRetention,
		Outbox:             outbox{n},
		Loop:               n.transport.GetLoop(),
		ExpectedAgentCount: max(len(placement.GetShards(config.NodeID))/topology.GetReplicaCount(placement.GetTable()), cluster.ShardCount/len(placement.GetNodes())) + 1,
		CacheBytes:         int(GetCacheSizes(config.CacheBytes).AgentBytes),
		GetClusterTimeMs:   n.clusterTime.GetClusterTimeMs,
		GetHistoryID:       n.getHistoryID,
		AddPosition:        n.addPosition,
		NewAgent: func(agentConfig agent.Config, environment agent.Environment) agenthost.StateMachine {
			agentConfig.VersionGate = n.transport.GetVersionGate()
			agentConfig.GetOwnEstimateMs, agentConfig.RaiseMinIDTimeMs = n.clusterTime.GetOwnEstimateMs, n.clusterTime.MinIDTime.RaiseTimeMs
			agentConfig.GetExtrapolatedTimeMs = n.clusterTime.GetExtrapolatedTimeMs
			agentConfig.AwaitsRestore = sync.OnceValue(func() bool { return n.awaitsRestore(agentConfig.Shard) })
			agentConfig.GetLossID = func() uint64 { return n.getLossID(agentConfig.Shard) }
			if reporter, isReporter := config.External.Store.(kv.SpaceReporter); isReporter {
				agentConfig.IsStoreFull = func() bool { return reporter.GetWriteRefusal(agentConfig.Shard) != nil }
			}
			if reporter, isReporter := config.External.Store.(kv.HeadroomReporter); isReporter {
				agentConfig.GetHeadroomBytes = func() int64 { return reporter.GetHeadroomBytes(agentConfig.Shard) }
			}
			return agent.New(agentConfig, environment)
		},
		HoldTimeout:     holdTimeout,
		GetServiceTimes: n.getServiceTimes,
		GetLeaderHint:   func(shard int) uint32 { return n.leaders[shard].Load() },
		IsQuorumSilent:  n.isQuorumSilent,
		IsShardCutOff:   func(shard int) bool { return n.cutOffShards[shard].Load() },
		Logger:          config.Logger,
	})
	n.gossiper = gossip.New(config.NodeID, listMembers(placement, config.NodeID), gossipNetwork{n.transport, n.guardedStore},
		n.agents.GetResolvedStateTable(), n.clusterTime)
	n.gossiper.ListHostedShards = func() []int { return n.GetPlacement().GetShards(config.NodeID) }
	n.initializeMembership(placement)
	n.authorizer = n.newAuthorizer(placement)
	n.adminServer = admin.NewServer(n)
	return n
}

func (n *Node) newStorageConfig(placement *topology.Placement) storage.Config {
	replicas := make([][]storage.NodeID, placement.GetShardCount())
	for shard := range replicas {
		replicas[shard] = convertNodeIDs[storage.NodeID](placement.GetInitialReplicas(shard))
	}
	return storage.Config{
		MemoryPool: n.memoryPool,
		// With the fingerprint, the store refuses a directory that was written under another placement.
		ClusterID:             fmt.Sprintf("%s/placement-%016x", n.config.Cluster.ClusterID, placement.GetFingerprint()),
		NodeID:                storage.NodeID(n.config.NodeID),
		DataDirectory:         n.config.DataDirectory,
		RuntimeDirectory:      prepareRuntimeDirectory(n.config),
		InstallationID:        getInstallationID(n.config),
		RecordDirectory:       n.config.RecordDirectory,
		Replicas:              replicas,
		Placement:             new(convertPlacement(placement, n.config.NodeID)),
		IsPlacementCurrent:    func(int) bool { return n.membership.hasCurrentTable() },
		MayStartEmpty:         func() bool { return false },
		VersionGate:           n.transport.GetVersionGate(),
		KnownCommits:          n.gossiper.GetKnownCommits(),
		PurgeInterval:         n.config.PurgeInterval,
		RebuildBytesPerSecond: n.config.RebuildBytesPerSecond,
		Loop:                  n.transport.GetLoop(),
		Tuning:                n.config.Cluster.Tuning,
		Network:               raftNetwork{n.transport},
		KeyCacheBytes:         GetCacheSizes(n.config.CacheBytes).KeyBytes,
		BlockCacheBytes:       GetCacheSizes(n.config.CacheBytes).BlockBytes,
		OnLeaderChange:        n.handleLeaderChange,
		OnDirectoryEmptied:    n.membership.reportCacheLoss,
		CompleteRetainedCopy:  newCacheWriter(placement), // A later table may be of the history that has abandoned the copy.
		OnHandoverPlanned:     n.agents.ExpectHandover,
		IsReadyForHandover:    n.agents.IsReadyForHandover,
		TakeRequestCount:      n.agents.TakeMessageCount,
		GetQueueing:           n.agents.GetQueueing,
		RevocationVersion:     &n.membership.revocationVersion,
		CountSegments:         n.countRaftSegments,
		MinBalancedRate:       float64(minBalancedRatePerCore * cores.GetCount()),
		Logger:                n.config.Logger,
	}
}

func (n *Node) countRaftSegments(peer storage.NodeID) (sentCount, lostCount uint32) {
	return n.transport.CountRaftSegments(topology.NodeID(peer))
}

func convertNodeIDs[To, From topology.NodeID | storage.NodeID](nodes []From) (converted []To) {
	for _, node := range nodes {
		converted = append(converted, To(node))
	}
	return converted
}

func (n *Node) handleLeaderChange(shard int, leader storage.NodeID, isReadyLeader bool) {
	n.leaders[shard].Store(uint32(leader))
	n.membership.handleLeaderChange(shard, isReadyLeader)
	switch {
	case n.config.External.ServesRawStore:
	case isReadyLeader:
		n.agents.StartAgent(shard)
		select {
		case n.leaderChanges <- struct{}{}:
		default:
		}
	case leader == storage.NodeID(n.config.NodeID): // It is handing over, or has just been elected.
		n.agents.HoldRequests(shard)
		n.agents.StopAgent(shard)
	case leader == 0: // A hold continues until the successor is known.
		n.agents.StopAgent(shard)
	default:
		n.agents.StopAgent(shard)
		n.agents.ReleaseRequests(shard)
	}
}

// Drain precedes Close under load. It hands over the node's leaderships without a jump of the clocks, and then redirects
// and relays for redirectDuration, so that most clients learn the successors and other relays before their connections end.
func (n *Node) Drain(ctx context.Context) {
	if store := n.store.Load(); store != nil && store.HandOverLeaders(ctx) {
		_ = wait.ForDuration(ctx, redirectDuration)
	}
}

// Close hands over the node's leaderships, while it still redirects requests, and then stops it.
func (n *Node) Close() (err error) {
	if store := n.store.Load(); store != nil {
		err = store.Close()
	}
	n.stopWorkers(nil)
	n.workers.Wait()
	n.membership.follower.Close()
	n.transport.Close()
	n.adminServer.Wait()
	return err
}
