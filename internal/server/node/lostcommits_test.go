package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/storage/commitgossip"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// Neither the latest commit nor a log shows that a commit of an earlier term had another leader.
func TestStoredLeadersExposeALostCommitOfAnEarlierTerm(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, shard := startTestCluster(t, false), record.GetKeyShard("card", testShardCount)
	getTable := func(id topology.NodeID) *commitgossip.Table { return c.nodes[id].gossiper.GetKnownCommits() }
	var earlier commitgossip.Commit
	transporttest.WaitUntil(t, "a commit is published", func() bool {
		earlier = getTable(1).GetLatestCommit(shard)
		return earlier.CommitIndex > 0
	})
	c.commitValue("card", "saved")
	time.Sleep(2 * leaderRetryInterval)
	for range 2 {
		leader := c.getLeader("card")
		require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{leader}))
		c.restartInDirectory(c.directory, leader)
		c.commitValue("card", "saved")
	}
	addToFollower := func(commit commitgossip.Commit) (isForked bool) {
		for id, node := range c.nodes {
			latest := getTable(id).GetLatestCommit(shard)
			if isForked = isForked || latest.IsForked; node.leaders[shard].Load() != id && latest.PreviousTerm > commit.Term {
				getTable(id).AddCommit(shard, commit)
			}
		}
		return isForked
	}
	for range 40 {
		require.False(t, addToFollower(earlier))
		time.Sleep(commitVerificationInterval / 10)
	}
	earlier.LeaderID++
	transporttest.WaitUntil(t, "the fork is detected", func() bool { return addToFollower(earlier) })
}
