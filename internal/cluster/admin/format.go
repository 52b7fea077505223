package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
)

const (
	mebibyte = 1 << 20
	// maxQuietClockOffsetSeconds is the largest clock offset that is not reported as a problem.
	maxQuietClockOffsetSeconds = 2
)

// Format returns the status as text. Unless includesAllShards, it lists only the degraded shards.
func (s *ClusterStatus) Format(includesAllShards bool) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	s.writeSummary(table)
	s.writeOutages(table)

	fmt.Fprint(table, "\nNODE\tADDRESS\tZONE\tMEMBERSHIP\tSERVING\tVOTING\tRELEASE\tUPTIME\tCPU\tMEMORY\tDISK\tSTATE\n")
	for _, node := range s.Nodes {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", node.ID, node.Address, cmp.Or(node.Zone, "-"), formatMembership(node), formatNode(node))
	}
	s.Membership.writeMoves(table)
	header := "\nSHARD\tLEADER\tREPLICAS\tVOTING\tSERVING\n"
	for _, shard := range s.Shards {
		if includesAllShards || !shard.IsServing || !shard.HasAllVoters() {
			leader := formatNodeID(shard.Leader)
			fmt.Fprintf(table, "%s%d\t%s\t%v\t%d\t%t\n", header, shard.Shard, leader, shard.Replicas, shard.VotingReplicaCount, shard.IsServing)
			header = ""
		}
	}
	if len(s.HotKeys) > 0 {
		fmt.Fprint(table, "\nHOT KEY\tWRITES/S\n")
	}
	for _, hotKey := range s.HotKeys {
		fmt.Fprintf(table, "%q\t%d\n", hotKey.Key, hotKey.WritesPerSecond)
	}
	s.writeLoad(table)
	s.Key.writeReport(table)
	table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

func (s *ClusterStatus) writeSummary(table io.Writer) {
	qualifier, statusRecords := "", "not counted"
	if !s.AreCountsComplete {
		qualifier = "at least "
	}
	if s.StatusRecords != nil {
		statusRecords = qualifier + strconv.FormatInt(*s.StatusRecords, 10)
	}
	fmt.Fprintf(table, "cluster\t%s\n", s.ClusterID)
	s.writeVersions(table)
	fmt.Fprintf(table, "nodes\t%d of %d reachable\n", s.ReachableNodeCount, len(s.Nodes))
	fmt.Fprintf(table, "shards\t%d of %d serving\n", s.ServingShardCount, len(s.Shards))
	s.writeUnavailableShards(table)
	if err := s.CheckNoIDExpiryPending(); err != nil {
		fmt.Fprintf(table, "accepted loss\t%v\n", err)
	}
	if s.ClosedShardCount > 0 {
		fmt.Fprintf(table, "closed shards\t%d refuse reads and commits until a restore completes; if it has stopped, run `jubilee restore --resume`\n", s.ClosedShardCount)
	}
	s.Membership.writeSummary(table)
	if err := s.CheckRollbackSetting(); err != nil {
		fmt.Fprintf(table, "rollback setting\t%v\n", err)
	}
	s.Zones.writeSummary(table)
	s.LeaderPolicy.writeSummary(table)
	fmt.Fprintf(table, "tentative versions\t%s%d\n", qualifier, s.TentativeVersions)
	fmt.Fprintf(table, "status records\t%s\n", statusRecords)
	fmt.Fprintf(table, "tombstones\t%s%d\n", qualifier, s.Tombstones)
	fmt.Fprintf(table, "blocked keys\t%s%d\n", qualifier, s.BlockedKeys)
	fmt.Fprintf(table, "undecided attempts\t%s%d\n", qualifier, s.UndecidedAttempts)
	for _, snapshotTs := range slices.Sorted(maps.Keys(s.PinnedSnapshots)) {
		fmt.Fprintf(table, "pinned snapshot\t%d on %d shards\n", snapshotTs, s.PinnedSnapshots[snapshotTs])
	}
	if oldest := s.OldestUndecided; oldest != nil {
		fmt.Fprintf(table, "oldest undecided\t%s on shard %d, for %.3fs\n", oldest.TransactionID, oldest.Shard, oldest.AgeSeconds)
	}
}

// formatNode returns the columns from SERVING to STATE.
func formatNode(node NodeReport) string {
	status := node.Status
	if status == nil {
		return strings.Repeat("-\t", 7) + node.Error
	}
	servingCount, votingCount := 0, 0
	for _, replica := range status.Replicas {
		if replica.IsServing {
			servingCount++
		}
		if replica.IsVoting() {
			votingCount++
		}
	}
	diskSize := fmt.Sprintf("%d MiB", (status.LogBytes+status.EngineBytes)/mebibyte)
	if status.DiskError != "" {
		diskSize = "-" // A node cannot measure the files that it has closed.
	}
	return fmt.Sprintf("%d\t%d/%d\t%s\t%s\t%.1fs\t%d MiB\t%s\t%s", servingCount, votingCount, len(status.Replicas), status.Version.GetRelease(),
		time.Duration(status.UptimeSeconds)*time.Second, status.CpuSeconds, status.ResidentBytes/mebibyte,
		diskSize, describeState(status))
}

// describeState names the most serious problem of a node.
func describeState(status *adminpb.NodeStatus) string {
	if status.DiskError != "" {
		return "disk error: " + status.DiskError
	}
	if status.RecurringDiskError != "" {
		return "recurring disk error: " + status.RecurringDiskError
	}
	if status.StoreError != "" {
		return "store error: " + status.StoreError
	}
	if reason := cmp.Or(status.BootstrapError, status.SnapshotError); reason != "" {
		return reason
	}
	for _, replica := range status.Replicas {
		switch {
		case replica.IsQuorumIncomplete:
			return fmt.Sprintf("shard %d may have lost acknowledged writes", replica.Shard)
		case len(replica.WaitingFor) > 0:
			return fmt.Sprintf("shard %d is %s, waiting for nodes %v", replica.Shard, replica.Role, replica.WaitingFor)
		case !replica.IsVoting():
			return fmt.Sprintf("shard %d is %s", replica.Shard, replica.Role)
		case !replica.IsServing && replica.Agent.GetLastError() != "":
			return fmt.Sprintf("agent of shard %d stopped: %s", replica.Shard, replica.Agent.LastError)
		}
	}
	switch {
	case status.HasUnverifiedFiles:
		return "table files are not verified yet"
	case status.ClusterTimeMs == 0:
		return "cluster time is unknown"
	case math.Abs(status.ClockOffsetSeconds) > maxQuietClockOffsetSeconds:
		return fmt.Sprintf("system clock differs from the cluster time by %+.0fs", status.ClockOffsetSeconds)
	}
	return "ok"
}
