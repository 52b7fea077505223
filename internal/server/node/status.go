package node

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"jubilee.example/jubilee/internal/base/diskstat"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv"
)

const countPageSize = 4096

// GetStatus implements admin.Node.
func (n *Node) GetStatus(ctx context.Context, options *adminpb.StatusOptions) (*adminpb.NodeStatus, error) {
	connectedNodes := n.listConnectedNodes(time.Now().Add(-contactTimeout))
	if options.GetProbePeers() {
		connectedNodes = n.probePeers(ctx)
	}
	agentStatuses, err := n.getAgentStatuses(ctx, options)
	if err != nil {
		return nil, err
	}
	agents := map[int]agenthost.AgentStatus{}
	for _, agentStatus := range agentStatuses {
		agents[agentStatus.Shard] = agentStatus
	}
	storeStatus, statistics := n.getStoreStatus(), n.transport.GetStatistics()
	status := &adminpb.NodeStatus{
		ProcessId:              uint32(os.Getpid()),
		UptimeSeconds:          time.Since(n.startTime).Seconds(),
		StartTimeNs:            n.startTime.UnixNano(),
		CpuSeconds:             getCPUTime().Seconds(),
		ResidentBytes:          getResidentBytes(),
		ClusterTimeMs:          n.clusterTime.GetClusterTimeMs(),
		HasFaultHooks:          n.config.EnableFaultHooks,
		HasExternalAgents:      n.config.External.ServesRawStore,
		RecurringDiskError:     storeStatus.RecurringDiskError,
		DiskError:              storeStatus.DiskError,
		SnapshotError:          storeStatus.SnapshotError,
		BootstrapError:         describeBootstrapWait(storeStatus.Shards),
		DataEvidence:           n.getDataEvidence(options),
		HasUnverifiedFiles:     storeStatus.HasUnverifiedFiles,
		LogBytes:               uint64(storeStatus.LogBytes),
		EngineBytes:            uint64(storeStatus.EngineBytes),
		DiskFailureCount:       storeStatus.DiskFailureCount,
		InstalledSnapshotCount: storeStatus.InstalledSnapshotCount,
		ConnectedNodes:         connectedNodes,
		ConnectionCount:        uint32(statistics.ConnectionCount),
		ReceivedFrameCount:     statistics.ReceivedFrameCount,
		DroppedFrameCount:      statistics.DroppedFrameCount,
		WriteCount:             statistics.WriteCount,
	}
	if n.config.External.Store != nil {
		status.DiskError, status.StoreError, status.StoreHalt = "", status.DiskError, n.getStoreHalt()
	}
	disk := diskstat.ReadCounters(n.config.DataDirectory)
	status.DiskDevice, status.DiskReadCount, status.DiskReadBytes, status.DiskWrittenBytes = disk.Device, disk.ReadCount, disk.ReadBytes, disk.WrittenBytes
	if options.GetIncludeTimeCounters() {
		status.TimeCounters = n.readTimeCounters()
	}
	n.addMembershipStatus(status)
	status.Version = n.getVersionStatus()
	status.Credentials, status.ReadHotKeys = n.authorizer.GetLoad()
	status.Certificates, status.Key = n.getCertificateStatus(), n.getKeyStatus(ctx, options.GetKey())
	if status.ClusterTimeMs != 0 {
		status.ClockOffsetSeconds = float64(time.Now().UnixMilli()-status.ClusterTimeMs) / 1000
	}
	for _, shard := range storeStatus.Shards {
		configuration := cmp.Or(shard.SupersedingConfiguration, &shard.Configuration)
		replica := &adminpb.ReplicaStatus{
			Shard: uint32(shard.Shard), Role: string(shard.Role), Leader: uint32(shard.Leader),
			Term: shard.Term, CommitIndex: shard.CommitIndex, AppliedIndex: shard.AppliedIndex,
			WaitingFor: convertNodeIDs[topology.NodeID](shard.WaitingFor), IsAwaitingBootstrap: shard.IsAwaitingBootstrap,
			IsIncomplete: shard.IsIncomplete, IsQuorumIncomplete: shard.IsQuorumIncomplete, LastTerm: shard.LastTerm, LastIndex: shard.LastIndex,
			LacksKnownCommit:  shard.LacksKnownCommit,
			IsUnconfirmedCopy: shard.IsUnconfirmedCopy, AssumesNoDiskRollback: shard.AssumesNoDiskRollback,
			Generation: configuration.Generation, Voters: convertNodeIDs[topology.NodeID](configuration.Voters),
			Learners: convertNodeIDs[topology.NodeID](configuration.Learners), QuorumSize: uint32(configuration.QuorumSize),
		}
		for _, progress := range shard.Progress {
			if replica.SnapshotBytes += uint64(progress.SnapshotBytes); !progress.IsCurrent {
				replica.LaggingNodes = append(replica.LaggingNodes, topology.NodeID(progress.Node))
			}
		}
		canCommit := shard.IsReadyLeader && !shard.IsQuorumStalled
		replica.IsServing = canCommit && n.config.External.ServesRawStore
		if agentStatus, hasAgent := agents[shard.Shard]; hasAgent {
			replica.IsServing = canCommit && agentStatus.IsReady && !n.cutOffShards[shard.Shard].Load()
			replica.Agent = convertAgentStatus(agentStatus, options)
			if options.GetCountStatusRecords() {
				replica.Agent.StatusRecords = countStatusRecords(ctx, n.getAgentStore(), shard.Shard)
			}
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status, nil
}

func convertAgentStatus(status agenthost.AgentStatus, options *adminpb.StatusOptions) *adminpb.AgentStatus {
	statistics := status.Statistics
	converted := &adminpb.AgentStatus{
		Epoch:             statistics.Epoch,
		IsScanned:         statistics.IsScanned,
		TentativeVersions: uint32(statistics.TentativeVersions),
		Tombstones:        uint32(statistics.Tombstones),
		UndecidedAttempts: uint32(statistics.UndecidedAttempts),
		PendingRequests:   uint32(statistics.PendingRequests),
		CachedKeys:        uint32(statistics.CachedKeys),
		CachedStatuses:    uint32(statistics.CachedStatuses),
		BlockedKeys:       uint32(statistics.BlockedKeys),

		WatchSubscriptions: uint32(statistics.Watches.SubscriptionCount),
		WatchRegistrations: uint32(statistics.Watches.RegistrationCount),
		FeedBytes:          statistics.Feeds.RetainedBytes,
		FeedLagSeconds:     statistics.Feeds.Lag.Seconds(),

		PinnedSnapshots:  statistics.PinnedSnapshots,
		IsRestoring:      statistics.IsRestoring,
		AwaitsIdExpiry:   statistics.AwaitsIDExpiry,
		ReplacementCount: uint32(status.ReplacementCount),
	}
	if statistics.UndecidedAttempts > 0 {
		converted.OldestUndecidedId = statistics.OldestUndecided.ID.String()
		converted.OldestUndecidedSeconds = statistics.OldestUndecidedAge.Seconds()
	}
	if largest := statistics.LargestItem; largest.Ratio > 0 {
		converted.LargestItem = &adminpb.ItemUsage{Key: largest.Key, UsageRatio: largest.Ratio}
	}
	for _, hotKey := range statistics.HotKeys {
		converted.HotKeys = append(converted.HotKeys, &adminpb.HotKey{Key: hotKey.Key, WritesPerSecond: uint32(hotKey.WritesPerSecond)})
	}
	if options.GetIncludePathCounts() {
		converted.PathCounts = statistics.PathCounts
	}
	if status.LastError != nil {
		converted.LastError = status.LastError.Error()
	}
	return converted
}

// countStatusRecords returns nil if the scan fails, as it does when the leader changes.
func countStatusRecords(ctx context.Context, store kv.Store, shard int) *uint32 {
	request := kv.ScanRequest{Start: record.StatusKeyPrefix, End: record.StatusKeyEnd, Limit: countPageSize}
	var count uint32
	for ctx.Err() == nil {
		page, err := wait.ForCallback(ctx, func(done func(kv.ScanResult, error)) { store.Scan(shard, request, done) })
		if err != nil {
			break
		}
		count += uint32(len(page.Entries))
		if !page.HasMore {
			return &count
		}
		request.Start = page.Entries[len(page.Entries)-1].Key + "\x00"
	}
	return nil
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getResidentBytes returns 0 on a system without /proc.
func getResidentBytes() uint64 {
	content, _ := os.ReadFile("/proc/self/statm")
	var virtualPages, residentPages uint64
	_, _ = fmt.Sscan(string(content), &virtualPages, &residentPages)
	return residentPages * uint64(os.Getpagesize())
}
