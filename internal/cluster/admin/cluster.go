package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// At most maxConcurrentNodes queries are in progress, besides those that have had no answer for slowQueryThreshold.
	maxConcurrentNodes = 64
	slowQueryThreshold = 100 * time.Millisecond
	maxHotKeys         = 20
	readyPollInterval  = 50 * time.Millisecond
)

// ClusterStatus is the state of a cluster, as `jubilee status --json` prints it.
type ClusterStatus struct {
	ClusterID          string `json:"cluster_id"`
	ReachableNodeCount int    `json:"reachable_node_count"`
	ServingShardCount  int    `json:"serving_shard_count"`
	UnavailableShards  []int  `json:"unavailable_shards"`
	// ClusterVersion is the highest that any node knows.
	ClusterVersion version.Version `json:"cluster_version"`
	// OldClientConnectionCount counts the connections from clients of the previous release to upgraded nodes.
	OldClientConnectionCount int `json:"old_client_connection_count"`
	// ClosedShardCount counts the serving shards that refuse all but an unfinished restore.
	ClosedShardCount int `json:"closed_shard_count"`
	// ExpiringShardCount counts the serving shards that an accepted loss has closed.
	ExpiringShardCount int `json:"expiring_shard_count,omitempty"`
	// Key is set if StatusOptions.Key is.
	Key *KeyReport `json:"key,omitempty"`

	// These counts are sums over the shards that have an agent. StatusRecords is nil unless it was
	// requested. They are lower bounds unless AreCountsComplete.
	TentativeVersions int64  `json:"tentative_versions"`
	StatusRecords     *int64 `json:"status_records"`
	Tombstones        int64  `json:"tombstones"`
	// UndecidedAttempts counts an attempt once per shard that knows it.
	UndecidedAttempts int64 `json:"undecided_attempts"`
	BlockedKeys       int64 `json:"blocked_keys"`
	AreCountsComplete bool  `json:"are_counts_complete"`

	// OldestUndecided is nil if no attempt is undecided.
	OldestUndecided *UndecidedTransaction `json:"oldest_undecided"`
	// HotKeys lists the most often written keys, in descending order of rate.
	HotKeys []*adminpb.HotKey `json:"hot_keys"`
	LoadReport
	// LargestItem is the recently written item that was closest to a limit, or nil.
	LargestItem *adminpb.ItemUsage `json:"largest_item"`
	// PinnedSnapshots maps the timestamp of each unfinished backup or export to the number of shards that pin it.
	PinnedSnapshots map[uint64]int `json:"pinned_snapshots"`
	// Membership describes the placement table.
	Membership Membership `json:"membership"`
	Zones      ZoneReport `json:"zones"`
	// LeaderPolicy is nil while every zone leads.
	LeaderPolicy *LeaderPolicyReport `json:"leader_policy"`
	// Nodes is in ascending order of ID, and Shards is indexed by shard.
	Nodes  []NodeReport  `json:"nodes"`
	Shards []ShardReport `json:"shards"`

	// unknownNodes is set by addUnknownNodes.
	unknownNodes []topology.NodeID
}

// UndecidedTransaction is a transaction whose outcome the agent of Shard does not know.
type UndecidedTransaction struct {
	TransactionID string  `json:"transaction_id"`
	Shard         int     `json:"shard"`
	AgeSeconds    float64 `json:"age_seconds"`
}

// NodeReport holds the Status of a node, or the Error that prevented its retrieval.
type NodeReport struct {
	ID      topology.NodeID `json:"id"`
	Address string          `json:"address"`
	Zone    string          `json:"zone"`
	// Membership is "active", "draining" or "leaving". IsDead is set while its replicas are rebuilt elsewhere.
	Membership string              `json:"membership"`
	IsDead     bool                `json:"is_dead"`
	Error      string              `json:"error,omitempty"`
	Status     *adminpb.NodeStatus `json:"status"`
}

// ShardReport summarizes the replicas of one shard.
type ShardReport struct {
	Shard    int               `json:"shard"`
	Replicas []topology.NodeID `json:"replicas"`
	// Leader is the reachable node that leads in the highest term, or 0.
	Leader    topology.NodeID `json:"leader"`
	IsServing bool            `json:"is_serving"`
	// VotingReplicaCount counts the reachable replicas that are neither failed nor recovering.
	VotingReplicaCount int `json:"voting_replica_count"`
	// Outage is set if the shard has no leader because nodes are down or have lost their data.
	Outage *ShardOutage `json:"outage,omitempty"`
}

// GetClusterStatus asks every node. Those that fail, or do not answer before ctx ends, have an
// Error in the result. options may be nil.
func (c *Client) GetClusterStatus(ctx context.Context, options *adminpb.StatusOptions) *ClusterStatus {
	current, reports := c.queryNodes(ctx, options, func(*adminpb.NodeStatus) {})
	status := summarizeNodes(c.cluster.ClusterID, current, reports, options)
	status.addUnknownNodes(c.cluster, current)
	status.Zones = c.describeZones(current)
	return status
}

// queryNodes returns the newest table that any node has, and a report for each of its nodes. It calls
// onStatus, sequentially, as each node answers. Without a table, one report holds the error.
func (c *Client) queryNodes(ctx context.Context, options *adminpb.StatusOptions, onStatus func(*adminpb.NodeStatus)) (*topology.Placement, []NodeReport) {
	if len(c.cluster.Seeds) > 0 && c.GetPlacement().GetVersion() <= topology.InitialVersion {
		if err := c.follower.Fetch(ctx); c.GetPlacement().GetVersion() == 0 {
			return c.GetPlacement(), []NodeReport{{Error: err.Error()}}
		}
	}
	reportsByID, queriedAddresses := map[topology.NodeID]NodeReport{}, map[topology.NodeID]string{}
	for {
		current := c.GetPlacement()
		var reports []NodeReport
		var missingNodes []topology.Node
		for _, node := range current.GetNodes() {
			if report, isQueried := reportsByID[node.ID]; isQueried && queriedAddresses[node.ID] == node.Address {
				reports = append(reports, report)
			} else {
				missingNodes, queriedAddresses[node.ID] = append(missingNodes, node), node.Address
			}
		}
		if len(missingNodes) == 0 {
			return current, reports
		}
		// A newer table ends the round. A silent node would otherwise leave no time for the nodes that only that table lists.
		roundContext, endRound := context.WithCancel(ctx)
		roundReports := c.querySomeNodes(roundContext, missingNodes, options, func(status *adminpb.NodeStatus) {
			if onStatus(status); c.GetPlacement().GetVersion() != current.GetVersion() {
				endRound()
			}
		})
		isInterrupted := roundContext.Err() != nil && ctx.Err() == nil
		endRound()
		for _, report := range roundReports {
			if reportsByID[report.ID] = report; isInterrupted && report.Error != "" {
				delete(reportsByID, report.ID)
			}
		}
	}
}

func (c *Client) querySomeNodes(ctx context.Context, nodes []topology.Node, options *adminpb.StatusOptions, onStatus func(*adminpb.NodeStatus)) []NodeReport {
	reports := make([]NodeReport, len(nodes))
	var mutex sync.Mutex
	var group sync.WaitGroup
	permits := make(chan struct{}, maxConcurrentNodes)
	for index, node := range nodes {
		permits <- struct{}{}
		releasePermit := sync.OnceFunc(func() { <-permits })
		time.AfterFunc(slowQueryThreshold, releasePermit)
		group.Go(func() {
			defer releasePermit()
			status, err := c.GetNodeStatus(ctx, node.ID, options)
			reports[index] = NodeReport{ID: node.ID, Status: status}
			if err != nil {
				reports[index].Error = err.Error()
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			onStatus(status)
		})
	}
	group.Wait()
	return reports
}

// CheckReady returns nil if every shard is serving. It does not wait for further nodes once it
// knows that, so dead and paused nodes do not delay it.
func (c *Client) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	servingShards := map[uint32]bool{}
	_, reports := c.queryNodes(ctx, nil, func(status *adminpb.NodeStatus) {
		for _, replica := range status.GetReplicas() {
			if replica.IsServing {
				servingShards[replica.Shard] = true
			}
		}
		if len(servingShards) == c.cluster.ShardCount {
			cancel()
		}
	})
	if len(servingShards) == c.cluster.ShardCount {
		return nil
	}
	err := fmt.Errorf("%d of %d shards are serving", len(servingShards), c.cluster.ShardCount)
	if index := slices.IndexFunc(reports, func(report NodeReport) bool { return report.Error != "" }); index >= 0 {
		return fmt.Errorf("%w; %s", err, reports[index].Error)
	}
	return err
}

// WaitUntilReady repeats CheckReady until it succeeds or ctx ends.
func (c *Client) WaitUntilReady(ctx context.Context) error {
	if err := wait.ForSuccess(ctx, readyPollInterval, func() error { return c.CheckReady(ctx) }); err != nil {
		return fmt.Errorf("wait until every shard serves: %w", err)
	}
	return nil
}

func summarizeNodes(clusterID string, placement *topology.Placement, nodes []NodeReport, options *adminpb.StatusOptions) *ClusterStatus {
	status := &ClusterStatus{
		ClusterID: clusterID, Nodes: nodes, Shards: make([]ShardReport, placement.GetShardCount()),
		HotKeys: []*adminpb.HotKey{}, PinnedSnapshots: map[uint64]int{}, AreCountsComplete: true,
	}
	if options.GetCountStatusRecords() {
		status.StatusRecords = new(int64)
	}
	leaders := make([]*adminpb.ReplicaStatus, len(status.Shards))
	for _, node := range nodes {
		if node.Status != nil {
			status.ReachableNodeCount++
		}
		for _, replica := range node.Status.GetReplicas() {
			shard := &status.Shards[replica.Shard]
			if replica.IsVoting() {
				shard.VotingReplicaCount++
			}
			if replica.Role == "leader" && replica.Term >= leaders[replica.Shard].GetTerm() {
				leaders[replica.Shard], shard.Leader, shard.IsServing = replica, node.ID, replica.IsServing
			}
		}
	}
	for shard, leader := range leaders {
		status.Shards[shard].Shard, status.Shards[shard].Replicas = shard, append([]topology.NodeID{}, placement.GetReplicas(shard)...)
		if leader.GetIsServing() {
			status.ServingShardCount++
		}
		status.addAgent(shard, leader.GetAgent())
	}
	status.addMembership(placement.GetTable(), leaders)
	status.LeaderPolicy = describeLeaderPolicy(placement, status.Shards)
	status.addOutages(placement)
	status.addVersions()
	status.LoadReport = describeLoad(nodes)
	status.addDiagnosis(options.GetKey())
	slices.SortStableFunc(status.HotKeys, func(a, b *adminpb.HotKey) int { return cmp.Compare(b.WritesPerSecond, a.WritesPerSecond) })
	status.HotKeys = status.HotKeys[:min(len(status.HotKeys), maxHotKeys)]
	return status
}

// addAgent adds the counts of the agent of shard, which is nil if the shard has none.
func (s *ClusterStatus) addAgent(shard int, agent *adminpb.AgentStatus) {
	if !agent.GetIsScanned() || s.StatusRecords != nil && agent.StatusRecords == nil {
		s.AreCountsComplete = false
	}
	if s.StatusRecords != nil {
		*s.StatusRecords += int64(agent.GetStatusRecords())
	}
	s.TentativeVersions += int64(agent.GetTentativeVersions())
	s.Tombstones += int64(agent.GetTombstones())
	s.UndecidedAttempts += int64(agent.GetUndecidedAttempts())
	s.BlockedKeys += int64(agent.GetBlockedKeys())
	if agent.GetIsRestoring() {
		s.ClosedShardCount++
	}
	if agent.GetAwaitsIdExpiry() {
		s.ExpiringShardCount++
	}
	for _, snapshotTs := range agent.GetPinnedSnapshots() {
		s.PinnedSnapshots[snapshotTs]++
	}
	s.HotKeys = append(s.HotKeys, agent.GetHotKeys()...)
	if agent.GetLargestItem().GetUsageRatio() > s.LargestItem.GetUsageRatio() {
		s.LargestItem = agent.LargestItem
	}
	if agent.GetOldestUndecidedId() != "" && (s.OldestUndecided == nil || agent.OldestUndecidedSeconds > s.OldestUndecided.AgeSeconds) {
		s.OldestUndecided = &UndecidedTransaction{TransactionID: agent.OldestUndecidedId, Shard: shard, AgeSeconds: agent.OldestUndecidedSeconds}
	}
}
