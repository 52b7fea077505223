package admin

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestPurgeRounds(t *testing.T) {
	type replicas = []*adminpb.ReplicaStatus
	current, stale, empty := replicas{{AppliedIndex: 9}}, replicas{{AppliedIndex: 5}}, replicas{{Role: "learner"}}
	failed, unapplied := replicas{{Role: "failed"}}, replicas{{LastIndex: 5}}
	// Node 1 is the leader. The replicas of node 2 change from before to after during the purge of node 1.
	for name, test := range map[string]struct {
		before, after      replicas
		snapshotBytes      uint64
		expectedPurgeCount int32
		shouldSucceed      bool
	}{
		"current":                  {current, current, 0, 1, true},
		"stays empty":              {empty, empty, 0, 2, true},
		"empty catches up":         {empty, current, 0, 2, true},
		"stale catches up":         {stale, current, 0, 2, true},
		"added during the purge":   {nil, current, 0, 2, true},
		"removed while stale":      {stale, nil, 0, 2, true},
		"stays stale":              {stale, stale, 0, 1, false},
		"installs an old snapshot": {empty, stale, 0, 1, false},
		"receives a snapshot":      {empty, empty, 100, 1, false},
		"failed":                   {failed, failed, 0, 1, false},
		"has unapplied entries":    {unapplied, unapplied, 0, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var purgeCounts [3]atomic.Int32
				_, err := runPurgeRounds(ctx, func() *ClusterStatus {
					leader := &adminpb.NodeStatus{Replicas: replicas{{CommitIndex: 9, AppliedIndex: 9, SnapshotBytes: test.snapshotBytes}}}
					follower := &adminpb.NodeStatus{Replicas: test.before}
					if purgeCounts[1].Load() > 0 {
						follower.Replicas = test.after
					}
					return &ClusterStatus{Nodes: []NodeReport{{ID: 1, Status: leader}, {ID: 2, Status: follower}}}
				}, func(id topology.NodeID) error {
					purgeCounts[id].Add(1)
					return nil
				})
				require.Equal(t, test.shouldSucceed, err == nil, "error: %v", err)
				require.EqualValues(t, 1, purgeCounts[1].Load())
				require.Equal(t, test.expectedPurgeCount, purgeCounts[2].Load())
			})
		})
	}
}

// Node 2 is current in each status, but has installed another snapshot, as a replica does that is removed and added again.
func TestSnapshotDuringTheFirstRoundRepeatsThePurgeOnce(t *testing.T) {
	var purgeCounts [3]atomic.Uint64
	_, err := runPurgeRounds(t.Context(), func() *ClusterStatus {
		replicas := []*adminpb.ReplicaStatus{{CommitIndex: 9, AppliedIndex: 9}}
		return &ClusterStatus{Nodes: []NodeReport{
			{ID: 1, Status: &adminpb.NodeStatus{Replicas: replicas}},
			{ID: 2, Status: &adminpb.NodeStatus{Replicas: replicas, InstalledSnapshotCount: min(purgeCounts[2].Load(), 10)}},
		}}
	}, func(id topology.NodeID) error {
		purgeCounts[id].Add(1)
		return nil
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, purgeCounts[1].Load())
	require.EqualValues(t, 2, purgeCounts[2].Load())
}

// In a container, each start has the same process ID. The restart also resets the count of snapshots.
func TestRestartWithEqualProcessIDRepeatsThePurge(t *testing.T) {
	var purgeCount atomic.Int64
	_, err := runPurgeRounds(t.Context(), func() *ClusterStatus {
		status := &adminpb.NodeStatus{ProcessId: 1, StartTimeNs: min(purgeCount.Load(), 1), Replicas: []*adminpb.ReplicaStatus{{CommitIndex: 9, AppliedIndex: 9}}}
		return &ClusterStatus{Nodes: []NodeReport{{ID: 1, Status: status}}}
	}, func(topology.NodeID) error {
		purgeCount.Add(1)
		return nil
	})
	require.NoError(t, err)
	require.EqualValues(t, 2, purgeCount.Load())
}

func TestFailedPurgeOfANodeIsRepeatedOncePerProcess(t *testing.T) {
	for name, test := range map[string]struct {
		isRestarting       bool
		expectedPurgeCount int64
	}{"restarts": {true, 4}, "keeps failing": {false, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var purgeCounts [3]atomic.Int64
				_, err := runPurgeRounds(t.Context(), func() *ClusterStatus {
					replicas := []*adminpb.ReplicaStatus{{CommitIndex: 9, AppliedIndex: 9}}
					failing := &adminpb.NodeStatus{Replicas: replicas}
					if test.isRestarting {
						failing.StartTimeNs = min(purgeCounts[2].Load(), 3)
					}
					return &ClusterStatus{Nodes: []NodeReport{{ID: 1, Status: &adminpb.NodeStatus{Replicas: replicas}}, {ID: 2, Status: failing}}}
				}, func(id topology.NodeID) error {
					if purgeCounts[id].Add(1) <= 3 && id == 2 {
						return syscall.ECONNRESET
					}
					return nil
				})
				if test.isRestarting {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, syscall.ECONNRESET)
				}
				require.Equal(t, test.expectedPurgeCount, purgeCounts[2].Load())
				require.Equal(t, test.expectedPurgeCount, purgeCounts[1].Load(), "node 2 may have sent it deleted data")
			})
		})
	}
}

func TestPurgeOutlastsRepeatedPausesOfANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var purgeCount atomic.Int64
		_, err := runPurgeRounds(t.Context(), func() *ClusterStatus {
			status := &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{{CommitIndex: 9, AppliedIndex: 9}}}
			return &ClusterStatus{Nodes: []NodeReport{{ID: 1, Status: status}}}
		}, func(topology.NodeID) error {
			if purgeCount.Add(1) <= 3 {
				return fmt.Errorf("%w: %w", errNoPurgeReply, os.ErrDeadlineExceeded)
			}
			return nil
		})
		require.NoError(t, err)
		require.EqualValues(t, 4, purgeCount.Load())
	})
}
