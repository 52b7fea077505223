package placementtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
)

var errAccessDenied = errors.New("access denied")

// A takeover moves the clock of the access list ahead, so the removal gets a higher timestamp than the later card.
func TestContractorSeesNoCardDuringRollingRestart(t *testing.T) {
	const shardCount = 6
	c := startCluster(t, shardCount, "", "", "")
	for _, node := range c.StorageNodes {
		var listShard, cardShard int
		c.waitForStatus("the node leads some shards, and all replicas vote", func(status *admin.ClusterStatus) bool {
			listShard = slices.IndexFunc(status.Shards, func(shard admin.ShardReport) bool { return shard.Leader == node.ID })
			cardShard = slices.IndexFunc(status.Shards, func(shard admin.ShardReport) bool { return shard.Leader != node.ID })
			return listShard >= 0 && cardShard >= 0 && !slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool {
				return !shard.IsServing || shard.VotingReplicaCount != topology.DefaultReplicaCount
			})
		})
		listKey, cardKey := findKey(fmt.Sprint("acl/", node.ID), listShard, shardCount), findKey(fmt.Sprint("card/", node.ID), cardShard, shardCount)
		c.commitFromNewClient(jubilee.SetField(listKey, "carl", nil), jubilee.PutValue(cardKey, []byte("public")))
		require.NoError(t, node.Stop())

		isRemoved := false
		_, err := c.openClient(c.ConfigPath).NewSession().RunReadOnly(c.ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
			_, isMember, err := snapshot.GetField(ctx, listKey, "carl")
			if err != nil {
				return err
			}
			if !isMember {
				return errAccessDenied
			}
			if !isRemoved {
				isRemoved = true
				c.commitFromNewClient(jubilee.DeleteField(listKey, "carl"))
				c.commitFromNewClient(jubilee.PutValue(cardKey, []byte("confidential")))
			}
			card, err := snapshot.GetItem(ctx, cardKey)
			require.NotEqual(t, "confidential", string(card.Value), "the card that Carl reads with the old access list")
			return err
		})
		if err != nil {
			require.ErrorIs(t, err, errAccessDenied)
		}
		require.NoError(t, node.Start())
	}
}

func (c *testCluster) commitFromNewClient(writes ...jubilee.Write) {
	c.t.Helper()
	_, err := c.openClient(c.ConfigPath).NewSession().Commit(c.ctx, jubilee.CommitRequest{Writes: writes})
	require.NoError(c.t, err)
}

// findKey returns a key on shard that begins with prefix.
func findKey(prefix string, shard, shardCount int) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprintf("%s/%d", prefix, suffix); record.GetKeyShard(key, shardCount) == shard {
			return key
		}
	}
}
