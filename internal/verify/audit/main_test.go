package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func runShortAudit(t *testing.T, faults ...string) []violation {
	t.Helper()
	return runShortAuditWithReplicas(t, 3, faults...)
}

func runShortAuditWithReplicas(t *testing.T, replicaCount int, faults ...string) []violation {
	t.Helper()
	flags := options{
		Seed: 1, Duration: 6 * time.Second, Clients: minClientCount, ReplicaCount: replicaCount, Shards: 3,
		IDRetention: 10 * time.Minute, Faults: faults, FaultTime: 700 * time.Millisecond, BulkPercent: 14,
	}
	violations, err := runAudit(t.Context(), flags, t.TempDir(), t.Output())
	require.NoError(t, err)
	return violations
}

func TestAuditPassesUnderToleratedFaults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	require.Empty(t, runShortAudit(t, "kill", "wipe", "pause-coordinator"))
}

func TestAuditPassesWithFiveReplicas(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	require.Empty(t, runShortAuditWithReplicas(t, 5, "old-majority", "wipe"))
}

func TestAuditPassesWhenGivenUpDisksReturn(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	require.Empty(t, runShortAudit(t, "given-up-disks"))
}

func TestAuditPassesWhenAGivenUpHostReturns(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	require.Empty(t, runShortAudit(t, "given-up-host"))
}

func TestAuditFailsWhenEveryDiskIsAnOldCopy(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	kinds := convertSlice(runShortAudit(t, untoleratedFault), func(v violation) string { return v.Kind })
	require.Contains(t, kinds, "stale-read")
}

func TestAuditPassesUnderOverlappingFaults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	flags := options{
		Seed: 1, Duration: 2*snapshotInterval + 2*time.Second, Clients: minClientCount, StorageNodes: 6, Shards: 4,
		IDRetention: 10 * time.Minute, FaultTime: 700 * time.Millisecond, Overlap: true, Snapshots: true,
	}
	violations, err := runAudit(t.Context(), flags, t.TempDir(), t.Output())
	require.NoError(t, err)
	require.Empty(t, violations)
}

func TestAuditChecksAFeedUnderFaults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	flags := options{
		Seed: 1, Duration: 8 * time.Second, Clients: minClientCount, Shards: 3, IDRetention: 5 * time.Second, Feed: true,
		Faults: []string{"kill", "cut-off-shard", "messages", "kill-coordinator"}, FaultTime: 700 * time.Millisecond, BulkPercent: 2,
	}
	violations, err := runAudit(t.Context(), flags, t.TempDir(), t.Output())
	require.NoError(t, err)
	require.Empty(t, violations)
}
