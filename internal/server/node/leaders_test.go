package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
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

func TestRepliesOfANewLeaderNameItsPredecessor(t *testing.T) {
	t.Parallel()
	c, shard := startTestCluster(t, false), record.GetKeyShard("board", testShardCount)
	c.commitValue("board", "saved")
	stopped := c.getLeader("board")
	var previous continuity.Position
	transporttest.WaitUntil(t, "the leader has stored its record", func() bool {
		stopped = c.getLeader("board")
		previous = c.nodes[stopped].getServedPosition(shard)
		isStored := make(chan bool, 1)
		read := kv.Batch{Operations: []kv.Operation{{Kind: kv.Get, Key: getLeaderKey(previous.Term)}}}
		c.nodes[stopped].store.Submit(shard, read, func(results []kv.Result, err error) { isStored <- err == nil && results[0].Version != 0 })
		return <-isStored
	})
	c.stopNode(stopped)
	require.Equal(t, "saved", c.readValue("board"))
	reply := &message.Message{Shard: uint32(shard)}
	transporttest.WaitUntil(t, "a reply names a predecessor", func() bool {
		c.nodes[c.getLeader("board")].addPosition(reply)
		return reply.PreviousTermDistance != 0
	})
	require.Equal(t, previous.Term, reply.HistoryId+reply.TermOffset-reply.PreviousTermDistance)
	require.Equal(t, previous.LeaderID, reply.PreviousLeaderId)
}
