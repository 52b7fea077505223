package storage

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// listFilesWithText returns the files of all nodes that contain text.
func (c *cluster) listFilesWithText(text string) (paths []string) { //nolint:unparam // Each test names the text that it has written.
	for _, id := range testNodeIDs {
		for _, listed := range c.machines[id].disk.ListFiles(testDirectory) {
			file, err := c.machines[id].disk.GetFS().Open(listed.Path)
			if err != nil {
				continue // It has been deleted since.
			}
			content, err := io.ReadAll(file)
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
			if bytes.Contains(content, []byte(text)) {
				paths = append(paths, fmt.Sprint(id, listed.Path))
			}
		}
	}
	return paths
}

// removeSecrets leaves deleted keys and a replaced value in table files, log segments and spare segments.
func (c *cluster) removeSecrets() {
	const keyCount = 150
	replaced := c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "replaced", Value: []byte("secret")})
	c.createKeys(0, "kept", 10)
	c.createKeys(0, "secret", keyCount)
	c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "replaced", ExpectedVersion: replaced.Version})
	for index := range keyCount {
		key := fmt.Sprint("secret", index)
		version := c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: key}).Version
		c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndDelete, Key: key, ExpectedVersion: version})
	}
	c.requireEqualReplicas()
	require.NotEmpty(c.t, c.listFilesWithText("secret"))
}

func TestPurgeRemovesDeletedValuesFromEveryFile(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startCluster(t, 1, slowDownElections)
	c.removeSecrets()
	for _, id := range testNodeIDs {
		require.NoError(t, c.getNode(id).Purge(t.Context()))
	}
	require.Empty(t, c.listFilesWithText("secret"))
	for _, id := range testNodeIDs {
		c.startNode(id, c.crashNode(id))
	}
	c.requireKeys(0, "kept", 10)
}

func TestDeletedValuesLeaveEveryFileWithinThePurgeInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const purgeInterval = 20 * time.Second
		c := startCluster(t, 1, func(config *Config) { config.PurgeInterval = purgeInterval })
		c.removeSecrets()
		time.Sleep(purgeInterval / 2)
		c.startNode(2, c.crashNode(2)) // A restart does not extend the interval.
		time.Sleep(purgeInterval / 2)
		require.Empty(t, c.listFilesWithText("secret"))
		c.requireKeys(0, "kept", 10)
	})
}

func TestPurgeEndsBesideTheEmptyTargetOfAPausedMove(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{nodeCount: 4, adjustConfig: func(config *Config) {
			config.LogRetentionBytes = 64 << 20 // The log is never truncated before the purge.
		}})
		c.removeSecrets()
		for _, id := range c.ids {
			require.NoError(t, c.getNode(id).SetPlacement(Placement{Version: 1, Shards: []Assignment{{Replicas: []NodeID{1, 2, 4}, PausedTarget: 4}}}))
		}
		c.waitUntil("node 4 is a learner", func() bool { return c.machines[4].getShardStatus(0).Role == RoleLearner })
		advanceClock(t, quietPeriod)
		require.Zero(t, c.machines[4].getShardStatus(0).AppliedIndex)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, id := range c.ids {
			require.NoError(t, c.getNode(id).Purge(ctx))
		}
		require.Empty(t, c.listFilesWithText("secret"))
		c.placementVersion = 1
		c.moveShard(1, 2, 4)
		c.requireKeys(0, "kept", 10)
	})
}
