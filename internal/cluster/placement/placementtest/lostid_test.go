package placementtest

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/protocol/record"
)

// commitOnShards increments a key of keyShard under an ID of statusShard.
func (c *testCluster) commitOnShards(statusShard, keyShard int) jubilee.CommitRequest {
	return c.commitAhead(statusShard, keyShard, 0)
}

// commitAhead is commitOnShards with an ID whose time is lead after the cluster time.
func (c *testCluster) commitAhead(statusShard, keyShard int, lead time.Duration) jubilee.CommitRequest {
	request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter(c.getShardKey("acl", keyShard), "removals", 1)}}
	timeMs := record.ConvertUUID(c.newTransactionID()).GetTimeMs() + lead.Milliseconds()
	request.ID = record.NewID(timeMs, rand.Uint64(), rand.Uint64()).MoveToShard(statusShard, c.Config.ShardCount).UUID()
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

func TestResumedShardIsClosedUntilIDsHaveExpired(t *testing.T) {
	c := startCluster(t, 2, "", "", "", "", "", "")
	lostStatus := c.commitOnShards(0, 1)
	c.eraseShard(0)
	_, err := c.admin.Bootstrap(c.ctx, admin.DiscardWrites) // The command stops here.
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err = c.openClient(c.ConfigPath).NewSession().Commit(ctx, lostStatus)
	require.Error(t, err, "the ID has committed twice")
	require.ErrorContains(t, c.admin.GetClusterStatus(c.ctx, nil).CheckNoIDExpiryPending(), "1 shards are closed")
	c.runNodeCommand("accept-loss", "--discard-writes")
	c.requireExpired(lostStatus)
	c.commitOnShards(0, 0)
}

func TestFutureIDsExpireWithALossAndAfterARestore(t *testing.T) {
	const lead = 20 * time.Second
	c, directory := startCluster(t, 2, "", "", "", "", "", ""), filepath.Join(t.TempDir(), "backup")
	lostWrite, lostStatus := c.commitAhead(0, 1, lead), c.commitAhead(1, 0, lead)
	c.eraseShard(1)
	c.runNodeCommand("bootstrap", "--discard-writes")
	c.requireExpired(lostStatus)
	c.runCommand("backup", directory)
	c.restartEmpty(c.StorageNodes)
	c.runCommand("restore", "--discard-writes", directory)
	c.requireExpired(lostWrite)
}
