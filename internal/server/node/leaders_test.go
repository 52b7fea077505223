package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// Only the answer to a leader query shows that a position of an earlier term had another leader.
func TestClientOfARelayLearnsTheEarlierLeaders(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, shard := startTestCluster(t, false), record.GetKeyShard("board", testShardCount)
	c.commitValue("board", "saved")
	forked := c.router.GetEvidence(shard)
	forked.LeaderID++
	time.Sleep(2 * leaderRetryInterval)
	leader := c.getLeader("board")
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{leader}))
	c.restartInDirectory(c.directory, leader)

	relayed := *c.Config
	relayed.Tuning = tuning.Values{RelayMinNodes: 1, RelayCellSize: 3}
	for range 12 { // A third of the clients have the leader as their relay.
		require.NoError(t, c.router.Close())
		var err error
		c.router, err = router.NewClient(&relayed, c, nil)
		require.NoError(t, err)
		require.Equal(t, "saved", c.readValue("board"))
		transporttest.WaitUntil(t, "the lookup has ended", func() bool {
			err = c.router.VerifyPosition(forked)
			return !errors.Is(err, router.ErrLookupPending)
		})
		require.ErrorContains(t, err, "old copies")
	}
}
