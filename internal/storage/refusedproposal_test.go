package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

// The proposal after a refused one has the same index, so its writes get the same versions.
func TestRefusedProposalLeavesNoPatchOffset(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1, func(config *Config) { config.KeyCacheBytes = 1 << 20 })
		longValue := bytes.Repeat([]byte("0123456789"), 100)
		longVersion := c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "long", Value: longValue}).Version
		c.requireEqualReplicas() // Flushes each replica.
		c.restartNode(c.ids...)  // The next write of the key is a patch.
		c.waitUntilBalanced()

		c.isolateNode(nodeC)
		leader := c.getNode(nodeA).shards[0].replica.Load()
		leader.incarnation.events.pushItem(func() { leader.raft.TransferLeader(nodeC) })
		advanceClock(t, testTick)
		refused := c.machines[nodeA].startOperation(kv.Operation{Kind: kv.CompareAndSwap, Key: "long", ExpectedVersion: longVersion, Value: append(longValue, "suffix"...)})
		require.ErrorContains(t, (<-refused).err, "leadership is being transferred")
		advanceClock(t, 2*electionTimeout)

		var version kv.Version
		for range 2 {
			result := c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "short", ExpectedVersion: version, Value: []byte("short")})
			require.False(t, result.Mismatch)
			version = result.Version
		}
		c.reconnectNode(nodeC)
		c.requireEqualReplicas()
	})
}
