package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/storage"
)

const (
	// A starting node asks its gossip neighbors for their versions, at an interval that doubles between these bounds.
	minComparisonInterval = 50 * time.Millisecond
	maxComparisonInterval = time.Second
	cacheRetryInterval    = 5 * time.Second
	historyReportInterval = time.Second
)

// membership is the part of a Node that follows the placement table.
type membership struct {
	follower     *placement.Follower
	controller   *placement.Controller
	contactTable contactTable
	// unsaved holds the newest table that is not in the data directory.
	unsaved chan *topology.Placement
	// savedVersion is that of the table in the data directory, or 0.
	savedVersion atomic.Uint64
	// revocationVersion is the highest of the node's tables and of the store's peers (A4).
	revocationVersion storage.RisingVersion
	// cacheLoss has an element if the data directory has been emptied since the last table was saved.
	cacheLoss chan struct{}

	// isCurrent is set once the node has compared its table with the controller's, or with those of
	// enough nodes. Before that, the store starts no shard whose replicas have empty disks.
	isCurrent, hasAskedSeeds atomic.Bool
	mutex                    sync.Mutex
	// comparedNodes holds the nodes whose version was not newer than this node's.
	comparedNodes map[topology.NodeID]bool
}

func (n *Node) initializeMembership(current *topology.Placement) {
	m := &n.membership
	m.unsaved, m.comparedNodes = make(chan *topology.Placement, 1), map[topology.NodeID]bool{}
	m.cacheLoss, m.contactTable.contacts = make(chan struct{}, 1), map[topology.NodeID]contact{}
	m.unsaved <- current
	m.revocationVersion.RaiseVersion(current.GetTable().GetRevocationVersion())
	m.follower = placement.NewFollower(placement.FollowerConfig{
		Cluster: n.config.Cluster, Initial: current, Transport: n.transport,
		CheckTable: n.checkListed, OnChange: n.applyPlacement, GetNeighbors: n.gossiper.GetNeighbors, IsTableConfirmed: n.isTableConfirmed, Logger: n.config.Logger,
	})
	m.controller = placement.NewController(placement.ControllerConfig{
		NodeID: n.config.NodeID, Store: &n.store, Follower: m.follower, Network: n.transport, AnswerProbe: n.answerProbe, Logger: n.config.Logger,
		GetHistoryID: func() uint64 { return n.store.Load().GetHistoryID(placement.TableShard) },
	})
}

// startMembership does nothing in an agent node, whose cluster has a fixed membership.
func (n *Node) startMembership(ctx context.Context) {
	if n.store.Load() == nil {
		return
	}
	n.membership.follower.Start()
	n.workers.Go(func() { n.membership.controller.Run(ctx) })
	n.workers.Go(func() { n.bootstrapNewCluster(ctx) })
	n.workers.Go(func() { n.compareVersions(ctx) })
	n.workers.Go(func() { n.savePlacements(ctx) })
	n.workers.Go(func() { n.reportNewHistories(ctx) })
}

func (m *membership) handleLeaderChange(shard int, isReadyLeader bool) {
	if shard == placement.TableShard {
		m.controller.SetLeader(isReadyLeader)
	}
}

func (m *membership) hasCurrentTable() bool {
	return m.isCurrent.Load() && m.hasAnnouncedTable()
}

func (m *membership) hasAnnouncedTable() bool {
	return m.follower.GetPlacement().GetVersion() >= m.follower.GetLatestVersion()
}

// hasKnownRevocations requests a newer table if it returns false.
func (m *membership) hasKnownRevocations() bool {
	//mutation:A4.knownRevocation false
	if m.follower.GetPlacement().GetVersion() < m.revocationVersion.GetVersion() {
		m.follower.RequestRefresh()
		return false
	}
	return true
}

// GetPlacement implements admin.Member.
func (n *Node) GetPlacement() *topology.Placement { return n.membership.follower.GetPlacement() }

// ChangeMembership implements admin.Member.
func (n *Node) ChangeMembership(ctx context.Context, change *topologypb.Change) error {
	if n.store.Load() == nil {
		return errors.New("a cluster with an outside store has a fixed membership, and no service credentials")
	}
	if change.GetSetSettings().GetAssumesNoDiskRollback() {
		if err := n.transport.GetVersionGate().CheckFeature(storage.NoDiskRollbackFeature); err != nil {
			return err
		}
	}
	_, err := n.membership.controller.Change(ctx, change)
	if change.GetSetAddress() != nil && errors.Is(err, placement.ErrUnavailable) {
		n.announceFallbackAddress(change.GetSetAddress())
	}
	return err
}

// announceFallbackAddress lets the replicas of the table's shard connect to a moved node, without which they may be unable
// to store its address. A replica that has moved too is reachable only over the connection that it has dialed.
func (n *Node) announceFallbackAddress(moved *topologypb.Change_SetAddress) {
	n.transport.SetFallbackAddress(moved.Id, moved.Address)
	announcement := n.membership.follower.NewAnnouncement()
	announcement.FallbackAddress = moved
	for _, holder := range n.GetPlacement().GetHolders(placement.TableShard) {
		if holder != n.config.NodeID {
			n.transport.Send(holder, transport.ChannelPlacement, announcement, 0)
		}
	}
}

// applyPlacement passes a new table to every component.
func (n *Node) applyPlacement(next *topology.Placement) {
	//mutation:A4.newTable skip
	n.authorizer.SetCredentials(next.GetTable().Credentials)
	n.membership.revocationVersion.RaiseVersion(next.GetTable().RevocationVersion)
	n.relays.SetPlacement(next)
	n.routes.SetPlacement(next)
	members := listMembers(next, n.config.NodeID)
	n.gossiper.SetNodes(members)
	n.clusterTime.SetNodeCount(len(next.GetNodes()))
	if err := n.store.Load().SetPlacement(convertPlacement(next, n.config.NodeID)); err != nil {
		n.config.Logger.Error("the store refused the placement table", "error", err)
	}
	select {
	case <-n.membership.unsaved:
	default:
	}
	n.membership.unsaved <- next
	if members == nil {
		n.config.Logger.Warn("this node was removed from the cluster, and can be stopped", "version", next.GetVersion())
	}
}

// listMembers returns the nodes of current, or nil if self is not among them.
func listMembers(current *topology.Placement, self topology.NodeID) (members []topology.NodeID) {
	for _, node := range current.GetNodes() {
		members = append(members, node.ID)
	}
	if !slices.Contains(members, self) {
		return nil
	}
	return members
}

func convertPlacement(current *topology.Placement, self topology.NodeID) storage.Placement {
	converted := storage.Placement{Version: current.GetVersion(), Shards: make([]storage.Assignment, current.GetShardCount())}
	converted.AssumesNoDiskRollback = current.GetTable().Settings.GetAssumesNoDiskRollback()
	for index, shard := range current.GetTable().Shards {
		converted.Shards[index] = storage.Assignment{Replicas: convertNodeIDs[storage.NodeID](shard.Replicas), Configuration: shard.Configuration}
		converted.Shards[index].AvoidedLeaders = convertNodeIDs[storage.NodeID](current.ListAvoidedLeaders(index))
		isNewReplica := self != shard.Move.GetSource() && slices.Contains(topology.ListMoveTargets(shard), self)
		if isNewReplica && current.GetTable().Settings.GetMaxMoves() == 0 {
			converted.Shards[index].PausedTarget = storage.NodeID(self)
		}
	}
	return converted
}

func (m *membership) reportCacheLoss() {
	select {
	case m.cacheLoss <- struct{}{}:
	default:
	}
}

func newCacheWriter(table *topology.Placement) func(directory string) error {
	return func(directory string) error { return placement.WriteCache(directory, table) }
}

func (n *Node) savePlacement(table *topology.Placement) error {
	if err := n.store.Load().CheckDirectory(); err != nil {
		return err
	}
	return placement.WriteCache(n.config.DataDirectory, table)
}

// savePlacements writes the tables apart from their installation, which a slow disk must not delay.
func (n *Node) savePlacements(ctx context.Context) {
	var current *topology.Placement
	var retry <-chan time.Time
	for {
		select {
		case current = <-n.membership.unsaved:
		case <-n.membership.cacheLoss:
			current = n.GetPlacement()
			n.membership.savedVersion.Store(0)
		case <-retry:
		case <-ctx.Done():
			return
		}
		retry = nil
		if err := n.savePlacement(current); err != nil {
			n.config.Logger.Warn("cannot cache the placement table", "error", err)
			retry = time.After(cacheRetryInterval)
		} else {
			n.membership.savedVersion.Store(current.GetVersion())
		}
	}
}

// compareVersions asks the seeds, and then the gossip neighbors, for newer tables until the node's table counts as current.
func (n *Node) compareVersions(ctx context.Context) {
	m := &n.membership
	m.follower.FetchFromAllSeeds(ctx)
	m.hasAskedSeeds.Store(true)
	for interval := minComparisonInterval; !m.isCurrent.Load(); interval = min(2*interval, maxComparisonInterval) {
		for _, neighbor := range n.gossiper.GetNeighbors() {
			n.transport.Send(neighbor, transport.ChannelPlacement, m.follower.NewRequest(), 0)
		}
		if wait.ForDuration(ctx, interval) != nil {
			return
		}
	}
}

// recordComparison needs most of the gossip neighbors, and the replica count if there are so many: one of them is
// then outside any replica set of this node.
func (n *Node) recordComparison(peer topology.NodeID) {
	m, neighbors := &n.membership, n.gossiper.GetNeighbors()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.comparedNodes[peer] = true
	comparedCount := 0
	for _, neighbor := range neighbors {
		if m.comparedNodes[neighbor] {
			comparedCount++
		}
	}
	current := n.GetPlacement()
	replicaCount := max(len(current.GetInitialReplicas(placement.TableShard)), topology.GetReplicaCount(current.GetTable()))
	if m.hasAskedSeeds.Load() && comparedCount >= min(len(neighbors), max(replicaCount, len(neighbors)/2+1)) {
		m.isCurrent.Store(true)
	}
}

func (n *Node) handlePlacementMessage(connection *transport.Connection, payload []byte) {
	m, peer := &n.membership, connection.GetPeer().NodeID
	switch received := m.follower.Receive(connection, payload); {
	case received == nil || n.store.Load() == nil:
	case received.FallbackAddress != nil:
		n.transport.SetFallbackAddress(received.FallbackAddress.Id, received.FallbackAddress.Address)
	case received.RelayTo != 0:
		destination := received.RelayTo
		received.RelayTo, received.RelayedFrom = 0, peer
		n.transport.Send(destination, transport.ChannelPlacement, received, 0)
	case received.RequestsReport:
		report := n.answerProbe(received)
		report.RelayTo = received.RelayedFrom
		connection.Send(transport.ChannelPlacement, report, 0)
	case received.Report != nil:
		m.controller.HandleReport(cmp.Or(received.RelayedFrom, peer), received)
	case !m.isCurrent.Load() && received.Version != 0 && received.Version <= n.GetPlacement().GetVersion():
		n.recordComparison(peer)
	}
}

// answerProbe returns the node's report to the controller.
func (n *Node) answerProbe(probe *topologypb.Message) *topologypb.Message {
	earlierOutagesMs := n.membership.controller.HandleProbe(probe)
	current := n.GetPlacement()
	if n.membership.hasAskedSeeds.Load() && probe.Version <= current.GetVersion() {
		n.membership.isCurrent.Store(true)
	}
	return &topologypb.Message{Version: current.GetVersion(), Report: n.buildReport(current), OutageDurationsMs: earlierOutagesMs}
}

// reportNewHistories sends the node's report to every possible controller while the table lacks the history of a shard
// that the node leads. After a probe that precedes the election, the next is due only in about 20 s.
func (n *Node) reportNewHistories(ctx context.Context) {
	for wait.ForDuration(ctx, historyReportInterval) == nil {
		current := n.GetPlacement()
		if !n.leadsUnrecordedHistory(current) {
			continue
		}
		message := &topologypb.Message{Version: current.GetVersion(), Report: n.buildReport(current)}
		for _, holder := range current.GetHolders(placement.TableShard) {
			if holder == n.config.NodeID {
				n.membership.controller.HandleReport(holder, message)
			} else {
				n.transport.Send(holder, transport.ChannelPlacement, message, 0)
			}
		}
	}
}

func (n *Node) leadsUnrecordedHistory(current *topology.Placement) bool {
	return slices.ContainsFunc(current.GetShards(n.config.NodeID), func(shard int) bool {
		hosted := storage.Configuration{HistoryID: n.store.Load().GetHistoryID(shard)}
		return n.leaders[shard].Load() == n.config.NodeID && hosted.HasLaterHistoryThan(current.GetTable().Shards[shard].Configuration)
	})
}

func (n *Node) buildReport(current *topology.Placement) *topologypb.Report {
	status := n.store.Load().GetStatus()
	report := &topologypb.Report{IsHealthy: status.DiskError == "" && status.RecurringDiskError == "", ConvergedShards: map[uint32][]byte{}, NewHistories: map[uint32][]byte{}}
	report.Space = &topologypb.SpaceReport{ReservableBytes: status.ReservableBytes, ShardBytes: status.ShardBytes}
	for _, shard := range status.Shards {
		if shard.Role == storage.RoleRecovering {
			report.RecoveringShards = append(report.RecoveringShards, uint32(shard.Shard))
		}
		report.AwaitedNodes = append(report.AwaitedNodes, convertNodeIDs[topology.NodeID](shard.WaitingFor)...)
		entry, configuration := current.GetTable().Shards[shard.Shard], shard.Configuration
		if shard.IsReadyLeader && configuration.HasLaterHistoryThan(entry.Configuration) {
			report.NewHistories[uint32(shard.Shard)] = configuration.Encoded
		}
		if entry.Move != nil && shard.IsReadyLeader && configuration.IsStable &&
			slices.Equal(convertNodeIDs[topology.NodeID](configuration.Voters), slices.Sorted(slices.Values(entry.Replicas))) {
			report.ConvergedShards[uint32(shard.Shard)] = configuration.Encoded
		}
	}
	for _, shard := range current.GetShards(n.config.NodeID) {
		isReplica := func(replica storage.ShardStatus) bool { return replica.Shard == shard }
		if entry := current.GetTable().Shards[shard]; entry.Move.GetTarget() == n.config.NodeID && !slices.ContainsFunc(status.Shards, isReplica) {
			report.AwaitedNodes = append(report.AwaitedNodes, entry.Replicas...) // The leader among them has not reached this node.
		}
	}
	return report
}

func (n *Node) addMembershipStatus(status *adminpb.NodeStatus) {
	status.PlacementVersion, status.SavedPlacementVersion = n.GetPlacement().GetVersion(), new(n.membership.savedVersion.Load())
	if controller := n.membership.controller.GetStatus(); controller != nil {
		status.Controller = &adminpb.ControllerStatus{PendingWork: controller.PendingWork}
		if controller.Version != status.PlacementVersion && controller.PendingWork == "" {
			status.Controller.PendingWork = "the table has just changed"
		}
	}
}
