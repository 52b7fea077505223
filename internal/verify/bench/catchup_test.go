package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

func TestCatchUpLastsFromTheReturnUntilEveryReplicaIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &catchUpMeter{meter: newMeter(time.Now().Add(time.Second), time.Minute)}
		runOneSecond := func(votingCount int, laggingNodes ...uint32) {
			startTime := time.Now()
			c.observeStatus(&admin.ClusterStatus{
				Shards: []admin.ShardReport{{Replicas: []uint32{1, 2, 3}, IsServing: true, VotingReplicaCount: votingCount}},
				Nodes:  []admin.NodeReport{{Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{{LaggingNodes: laggingNodes}}}}},
			}, startTime)
			time.Sleep(time.Second)
			c.addReply(&workload.Transaction{Kind: workload.Commit}, &reply{outcome: history.OutcomeOK}, startTime, time.Now())
		}
		runOneSecond(3) // Before the return.
		runOneSecond(2)
		runOneSecond(3, 2)
		require.False(t, c.summarize().IsComplete)
		runOneSecond(3)
		runOneSecond(2)
		actual := c.summarize()
		require.True(t, actual.IsComplete)
		require.InDelta(t, 2, actual.DurationSeconds, 0)
		require.EqualValues(t, 2, actual.SucceededCount)
	})
}
