package node

import (
	"context"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/monitoring"
	"jubilee.example/jubilee/internal/storage"
)

// monitoredNode implements monitoring.Process. It derives every metric from GetStatus during a scrape,
// so requests pay nothing, and sums over the shards, so the number of series is constant.
type monitoredNode struct {
	node *Node

	mutex sync.Mutex
	// pathTotals never decrease, although the counts of an agent are lost when its shard's leader changes.
	pathTotals     map[string]uint64
	previousAgents map[uint32]*adminpb.AgentStatus
}

// NewMonitoredProcess returns the metrics and readiness of the node.
func (n *Node) NewMonitoredProcess() monitoring.Process {
	return &monitoredNode{node: n, pathTotals: map[string]uint64{}}
}

// CheckReadiness implements monitoring.Process. An agent node is ready while it reaches the store of any shard.
func (m *monitoredNode) CheckReadiness() []monitoring.Check {
	status := m.node.getStoreStatus()
	if m.node.config.External.Store != nil {
		isReachable := slices.ContainsFunc(status.Shards, func(shard storage.ShardStatus) bool { return shard.Role != storage.RoleFailed })
		return []monitoring.Check{{Name: "store", IsOK: isReachable || len(status.Shards) == 0}}
	}
	isRecovering := slices.ContainsFunc(status.Shards, func(shard storage.ShardStatus) bool { return shard.Role == storage.RoleRecovering })
	return []monitoring.Check{{Name: "disk", IsOK: status.DiskError == "" && status.RecurringDiskError == ""}, {Name: "recovery", IsOK: !isRecovering}}
}

// Describe implements prometheus.Collector. The set of metrics depends on the kind of node.
func (*monitoredNode) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. The scrape fails if the agents do not answer.
func (m *monitoredNode) Collect(metrics chan<- prometheus.Metric) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), monitoring.CollectionTimeout)
	defer cancel()
	status, err := m.node.GetStatus(ctx, &adminpb.StatusOptions{IncludePathCounts: true})
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	sink := metricSink(metrics)
	m.collectNodeMetrics(sink, status)
	collectCycleMetrics(sink, m.node.transport.GetLoop())
	collectVersionMetrics(sink, status.Version)
	collectReplicaMetrics(sink, status.Replicas)
	collectAgentMetrics(sink, status.Replicas)
	collectCredentialMetrics(sink, status)
	m.accumulatePathCounts(status.Replicas)
	for path, total := range m.pathTotals {
		sink.emitMetric("agent_events_total", "Executions of each branch of the protocol, named by its rule.", float64(total), "event", path)
	}
}

type metricSink chan<- prometheus.Metric

// emitMetric sends a counter if name ends in _total, and otherwise a gauge. label is empty, or a name and a value.
func (s metricSink) emitMetric(name, help string, value float64, label ...string) {
	kind, half := prometheus.GaugeValue, len(label)/2
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("jubilee_"+name, help, label[:half], nil), kind, value, label[half:]...)
}

func (m *monitoredNode) collectNodeMetrics(sink metricSink, status *adminpb.NodeStatus) {
	config := &m.node.config
	sink.emitMetric("node_id", "ID of this node.", float64(config.NodeID))
	sink.emitMetric("cluster_shards", "Shards of the cluster.", float64(config.Cluster.ShardCount))
	sink.emitMetric("cluster_nodes", "Nodes in this node's placement table.", float64(len(m.node.GetPlacement().GetNodes())))
	sink.emitMetric("cluster_placement_version", "Version of this node's placement table.", float64(status.PlacementVersion))
	sink.emitMetric("node_clock_offset_seconds", "System clock minus cluster time.", status.ClockOffsetSeconds)
	sink.emitMetric("node_trusted_authorities", "CAs that this node trusts: 2 during a rotation.", float64(len(status.Certificates.TrustedAuthorities)))
	admittedShare, isShedding := m.node.agents.GetAdmittedShare()
	sink.emitMetric("node_admitted_share", "Share of the new calls that clients may start on this node if it sheds. Otherwise, below 1 while they wait.", admittedShare)
	sink.emitMetric("node_shedding", "1 if clients refuse the other calls, and 0 if calls only wait.", monitoring.ConvertBool(isShedding))
	sink.emitMetric("node_queueing_seconds", "Highest queueing delay that a shard reports to its clients.", m.node.agents.GetQueueing().Seconds())
	sink.emitMetric("transport_connections", "Open connections.", float64(status.ConnectionCount))
	sink.emitMetric("transport_received_frames_total", "Received frames.", float64(status.ReceivedFrameCount))
	sink.emitMetric("transport_dropped_frames_total", "Frames dropped because their peer was unreachable or its queue full.", float64(status.DroppedFrameCount))
	sink.emitMetric("transport_writes_total", "Batches of frames written.", float64(status.WriteCount))
	sink.emitMetric("transport_handshakes_total", "Connections that were dialled or accepted.", float64(m.node.transport.GetStatistics().OpenedCount))
	sink.emitMetric("relay_avoided", "1 while the node asks clients to use other relays, because it is hot or slow.", monitoring.ConvertBool(m.node.relays.IsAvoided()))
	sink.emitMetric("storage_failed", "1 while the disk, or a shard of the outside store, fails.", monitoring.ConvertBool(status.DiskError != "" || status.RecurringDiskError != "" || status.StoreError != ""))
	if config.External.Store != nil {
		return
	}
	dependentShards := topology.ListZoneDependentShards(m.node.GetPlacement().GetTable())
	sink.emitMetric("cluster_zone_dependent_shards", "Shards with too many replicas in one zone.", float64(len(dependentShards)))
	const usedHelp = "Disk space in use."
	sink.emitMetric("storage_used_bytes", usedHelp, float64(status.LogBytes), "component", "log")
	sink.emitMetric("storage_used_bytes", usedHelp, float64(status.EngineBytes), "component", "engine")
	sink.emitMetric("storage_disk_failures_total", "Disk failures that closed the store.", float64(status.DiskFailureCount))
	sink.emitMetric("storage_installed_snapshots_total", "Replicas rebuilt from a snapshot.", float64(status.InstalledSnapshotCount))
	var filesystem syscall.Statfs_t
	if syscall.Statfs(config.DataDirectory, &filesystem) == nil {
		sink.emitMetric("storage_filesystem_size_bytes", "Size of the data directory's file system.", float64(filesystem.Blocks)*float64(filesystem.Bsize))
		sink.emitMetric("storage_filesystem_available_bytes", "Free space of the data directory's file system.", float64(filesystem.Bavail)*float64(filesystem.Bsize))
	}
}

func collectReplicaMetrics(sink metricSink, replicas []*adminpb.ReplicaStatus) {
	roleCounts := map[storage.Role]float64{storage.RoleFailed: 0, storage.RoleRecovering: 0, storage.RoleLearner: 0, storage.RoleFollower: 0, storage.RoleLeader: 0}
	var servingCount, degradedCount, unappliedCount float64
	for _, replica := range replicas {
		roleCounts[storage.Role(replica.Role)]++
		servingCount += monitoring.ConvertBool(replica.IsServing && !replica.Agent.GetAwaitsIdExpiry())
		degradedCount += monitoring.ConvertBool(len(replica.LaggingNodes) > 0)
		unappliedCount += float64(replica.CommitIndex - min(replica.AppliedIndex, replica.CommitIndex))
	}
	for role, count := range roleCounts {
		sink.emitMetric("storage_replicas", "Replicas, or leases of an agent node, by role.", count, "role", string(role))
	}
	sink.emitMetric("node_serving_shards", "Shards whose requests this node serves.", servingCount)
	sink.emitMetric("storage_degraded_shards", "Shards led by this node with a replica that is unreachable or far behind.", degradedCount)
	sink.emitMetric("storage_unapplied_entries", "Committed log entries that are not yet applied.", unappliedCount)
}

func collectAgentMetrics(sink metricSink, replicas []*adminpb.ReplicaStatus) {
	for _, gauge := range []struct {
		name, help string
		getValue   func(*adminpb.AgentStatus) uint32
	}{
		{"agent_tentative_versions", "Versions that are not yet folded or removed.", (*adminpb.AgentStatus).GetTentativeVersions},
		{"agent_tombstones", "Deleted keys whose records are not yet collected.", (*adminpb.AgentStatus).GetTombstones},
		{"agent_undecided_attempts", "Transaction attempts without a known outcome, once per shard.", (*adminpb.AgentStatus).GetUndecidedAttempts},
		{"agent_pending_requests", "Requests in progress.", (*adminpb.AgentStatus).GetPendingRequests},
		{"agent_cached_keys", "Keys in memory.", (*adminpb.AgentStatus).GetCachedKeys},
		{"agent_blocked_keys", "Keys with a version whose status shard does not answer.", (*adminpb.AgentStatus).GetBlockedKeys},
		{"agent_watch_subscriptions", "Clients with a watch, once per shard.", (*adminpb.AgentStatus).GetWatchSubscriptions},
		{"agent_watch_registrations", "Keys and conditions of all watches.", (*adminpb.AgentStatus).GetWatchRegistrations},
	} {
		var sum float64
		for _, replica := range replicas {
			sum += float64(gauge.getValue(replica.Agent))
		}
		sink.emitMetric(gauge.name, gauge.help, sum)
	}
	var oldestSeconds, highestRate, feedBytes, feedLagSeconds, usageRatio float64
	for _, replica := range replicas {
		oldestSeconds = max(oldestSeconds, replica.Agent.GetOldestUndecidedSeconds())
		feedBytes += float64(replica.Agent.GetFeedBytes())
		feedLagSeconds = max(feedLagSeconds, replica.Agent.GetFeedLagSeconds())
		usageRatio = max(usageRatio, replica.Agent.GetLargestItem().GetUsageRatio())
		for _, hotKey := range replica.Agent.GetHotKeys() {
			highestRate = max(highestRate, float64(hotKey.WritesPerSecond))
		}
	}
	sink.emitMetric("agent_oldest_undecided_seconds", "Age of the oldest undecided attempt.", oldestSeconds)
	sink.emitMetric("agent_feed_bytes", "Size of the change feeds of the shards that this node leads.", feedBytes)
	sink.emitMetric("agent_feed_lag_seconds", "Age of the oldest write that the consumers of a change feed cannot read yet.", feedLagSeconds)
	sink.emitMetric("agent_largest_item_usage_ratio",
		"Highest fraction of its size or entry limit that a recently written item has used.", usageRatio)
	sink.emitMetric("agent_hottest_key_writes_per_second", "Write rate of the most often written key; 0 if no key is hot.", highestRate)
}

// accumulatePathCounts adds what each agent has counted since the previous scrape. An epoch identifies an agent.
func (m *monitoredNode) accumulatePathCounts(replicas []*adminpb.ReplicaStatus) {
	agents := map[uint32]*adminpb.AgentStatus{}
	for _, replica := range replicas {
		current, previous := replica.Agent, m.previousAgents[replica.Shard]
		if current.GetEpoch() == 0 {
			continue
		}
		if agents[replica.Shard] = current; previous.GetEpoch() != current.Epoch {
			previous = nil
		}
		for path, count := range current.PathCounts {
			m.pathTotals[path] += count - min(previous.GetPathCounts()[path], count)
		}
	}
	m.previousAgents = agents
}
