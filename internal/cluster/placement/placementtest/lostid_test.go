package placementtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

// commitOnShards increments a key of keyShard under an ID of statusShard.
func (c *testCluster) commitOnShards(statusShard, keyShard int) jubilee.CommitRequest {
	request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter(c.getShardKey("acl", keyShard), "removals", 1)}}
	for request.ID = c.newTransactionID(); record.ConvertUUID(request.ID).GetShard(c.Config.ShardCount) != statusShard; {
		request.ID = c.newTransactionID()
	}
	_, err := c.client.NewSession().Commit(c.ctx, request)
	require.NoError(c.t, err)
	return request
}

// requireExpired checks each way in which an application can learn the outcome of request.
func (c *testCluster) requireExpired(request jubilee.CommitRequest) {
	client := c.openClient(c.ConfigPath)
	_, err := client.NewSession().Commit(c.ctx, request)
	require.ErrorIs(c.t, err, jubilee.ErrIDOutOfRange)
	result, err := client.NewSession().Settle(c.ctx, request.ID)
	require.NoError(c.t, err)
	require.Equal(c.t, jubilee.OutcomeExpired, result.Outcome)
	post := jubilee.CommitRequest{AfterTransactionIDs: []jubilee.TransactionID{request.ID}, Writes: []jubilee.Write{jubilee.PutValue("card", nil)}}
	_, err = client.NewSession().Commit(c.ctx, post)
	require.ErrorIs(c.t, err, jubilee.ErrConditionFailed)
}

func TestIDsExpireWithTheLossOfOneShard(t *testing.T) {
	c := startCluster(t, 2, "", "", "", "", "", "")
	lostWrite, lostStatus := c.commitOnShards(0, 1), c.commitOnShards(1, 0)
	c.eraseShard(1)
	c.runNodeCommand("bootstrap", "--discard-writes")
	c.requireExpired(lostWrite)
	c.requireExpired(lostStatus)
	require.False(t, c.readItem(c.client.NewSession(), lostWrite.Writes[0].Key).Exists)

	later := c.commitOnShards(0, 1)
	result, err := c.client.NewSession().Settle(c.ctx, later.ID)
	require.NoError(t, err)
	require.Equal(t, jubilee.OutcomeCommitted, result.Outcome)
	c.runNodeCommand("accept-loss", "--discard-writes")
	c.requireExpired(later)
}

func TestIDsExpireWithTheLossOfAMajority(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	earlier := c.commitOnShards(0, 1)
	c.stopThirdNode()
	lost := c.commitOnShards(0, 1)
	c.resumeFromThirdNode()
	c.requireExpired(earlier)
	c.requireExpired(lost)
}
