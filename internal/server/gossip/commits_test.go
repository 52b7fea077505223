package gossip

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/server/gossip/gossippb"
	"jubilee.example/jubilee/internal/storage/commitgossip"
)

var lostCommit = commitgossip.Commit{Position: continuity.Position{Generation: 9, Term: 50, CommitIndex: 1e9, StartIndex: 9e8, PreviousTerm: 49, LeaderID: 1}, Checksum: 2}

func TestLostCommitReachesAReplicaThatHasOvertakenIt(t *testing.T) {
	network := newSimulatedNetwork(t, 400, 1)
	replica, overtakingCommit := network.gossipers[0], lostCommit
	overtakingCommit.Term++
	for _, gossiper := range slices.Delete(slices.Clone(network.gossipers), 171, 172) {
		gossiper.knownCommits.AddCommit(0, overtakingCommit)
	}
	network.gossipers[171].knownCommits.AddCommit(0, lostCommit)
	for range 8 {
		network.runRound()
	}
	require.True(t, replica.knownCommits.GetLatestCommit(0).IsForked)
}

func TestEveryExchangeHasTheCommitsOfTheSendersShards(t *testing.T) {
	const shardCount, hostedShard = 2000, 7
	network := newSimulatedNetwork(t, 2, shardCount)
	replica, other := network.gossipers[0], network.gossipers[1]
	replica.ListHostedShards = func() []int { return []int{hostedShard} }
	for shard := range shardCount {
		other.knownCommits.AddCommit(shard, lostCommit)
	}
	overtakingCommit := lostCommit
	overtakingCommit.CommitIndex++
	replica.knownCommits.AddCommit(hostedShard, overtakingCommit)
	replica.knownCommits.TakeEarlierCommits(hostedShard)
	network.runRound()
	_, earlier := replica.knownCommits.TakeEarlierCommits(hostedShard)
	require.Equal(t, []commitgossip.Commit{lostCommit}, earlier)
	require.Equal(t, overtakingCommit, other.knownCommits.GetLatestCommit(hostedShard))
	require.Zero(t, replica.knownCommits.GetLatestCommit(hostedShard+1))
	require.Less(t, other.buildExchange(nil).SizeVT(), 35*shardCount)
}

func TestLostCommitOfAnEarlierConfigurationReachesAReplica(t *testing.T) {
	network := newSimulatedNetwork(t, 400, 1)
	earlier := lostCommit
	earlier.Voters = [commitgossip.MaxVoterCount]uint64{398, 399, 400}
	require.LessOrEqual(t, encodeCommit(0, earlier).SizeVT(), encodeCommit(0, lostCommit).SizeVT()+8)
	overtakingCommit := earlier
	overtakingCommit.Generation, overtakingCommit.Term, overtakingCommit.Voters[2] = earlier.Generation+1, earlier.Term+1, 0
	for _, gossiper := range slices.Delete(slices.Clone(network.gossipers), 171, 172) {
		gossiper.knownCommits.AddCommit(0, overtakingCommit)
	}
	network.gossipers[171].knownCommits.AddCommit(0, earlier)
	for range 8 {
		network.runRound()
	}
	overtakingCommit.IsForked = true
	require.Equal(t, overtakingCommit, network.gossipers[0].knownCommits.GetLatestCommit(0))
}

func TestCommitFromBeforeThePreviousTermIsRoutedToAReplicaOnce(t *testing.T) {
	network := newSimulatedNetwork(t, 400, 1)
	replica, distantCommit := network.gossipers[0], lostCommit
	replica.ListHostedShards = func() []int { return []int{0} }
	distantCommit.Voters = [commitgossip.MaxVoterCount]uint64{1}
	latest := distantCommit
	latest.Term, latest.PreviousTerm, latest.StartIndex, latest.CommitIndex = latest.Term+2, latest.Term+1, latest.CommitIndex+1, latest.CommitIndex+1
	for _, gossiper := range network.gossipers {
		gossiper.knownCommits.AddCommit(0, latest)
	}
	network.gossipers[171].knownCommits.AddCommit(0, distantCommit)
	for range 9 {
		network.runRound()
	}
	_, commits := replica.knownCommits.TakeDistantCommits(0)
	require.Equal(t, []commitgossip.Commit{distantCommit}, commits)
	for _, gossiper := range network.gossipers {
		_, commits = gossiper.knownCommits.TakeDistantCommits(0)
		require.Empty(t, commits)
	}
}

func TestCommitOfAnUnknownShardIsRefused(t *testing.T) {
	encoded, err := (&gossippb.Exchange{Commits: []*gossippb.Commit{encodeCommit(3, lostCommit)}}).MarshalVT()
	require.NoError(t, err)
	_, err = newSimulatedNetwork(t, 2, 3).gossipers[0].Receive(2, encoded)
	require.ErrorContains(t, err, "shard 3")
}
