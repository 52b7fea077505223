package storage

import (
	"archive/zip"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestSetPlacementRefusesInvalidTables(t *testing.T) {
	c := startCluster(t, 1)
	for expected, shards := range map[string][]Assignment{
		"Shards has 0 elements, expected 1":      nil,
		"Shards[0].Replicas is [1 2], expected":  {{Replicas: []NodeID{1, 2}}},
		"Shards[0].Replicas is [1 2 2]":          {{Replicas: []NodeID{1, 2, 2}}},
		"Shards[0].Replicas is [1 2 0]":          {{Replicas: []NodeID{1, 2, 0}}},
		"Shards[0].Configuration: configuration": {{Replicas: testNodeIDs, Configuration: []byte("text")}},
		"generation 1 is invalid":                {{Replicas: testNodeIDs, Configuration: encodeConfiguration(&configuration{Generation: 1, Voters: testNodeIDs})}},
	} {
		require.ErrorContains(t, c.getNode(1).SetPlacement(Placement{Version: 1, Shards: shards}), expected)
	}
	err := openSingleNode(t, newSingleNodeConfig(t)).SetPlacement(Placement{Shards: []Assignment{{Replicas: []NodeID{1}}, {Replicas: []NodeID{2}}}})
	require.ErrorContains(t, err, "cannot move")
}

func TestSetPlacementIgnoresAnOlderTable(t *testing.T) {
	node := startCluster(t, 1).getNode(1)
	for _, version := range []uint64{5, 4} {
		require.NoError(t, node.SetPlacement(Placement{Version: version, Shards: []Assignment{{Replicas: testNodeIDs}}}))
	}
	require.EqualValues(t, 5, node.placement.Load().Version)
}

func TestCacheSharesFollowTheShardCount(t *testing.T) {
	c := startCluster(t, 2)
	node := c.getNode(1)
	waitForShares := func(expected ...int) {
		c.waitUntil(fmt.Sprintf("the shares are %v", expected), func() bool {
			inc, shares := node.current.Load(), make(chan []int)
			inc.events.pushItem(func() {
				var actual []int
				for _, r := range inc.replicas {
					actual = append(actual, r.cacheBytes)
				}
				shares <- actual
			})
			return slices.Equal(expected, <-shares)
		})
	}
	setConfiguration := func(next *configuration) {
		shards := []Assignment{{Replicas: testNodeIDs}, {Replicas: testNodeIDs, Configuration: encodeConfiguration(next)}}
		require.NoError(t, node.SetPlacement(Placement{Version: next.Generation, Shards: shards}))
	}
	totalBytes := int(c.getNode(1).config.KeyCacheBytes)
	waitForShares(totalBytes/2, totalBytes/2)
	c.isolateNode(1)
	removed := newSuccessor(newInitialConfiguration([]NodeID{2, 3}))
	setConfiguration(removed)
	waitForShares(totalBytes)
	setConfiguration(addLearner(removed, 1))
	waitForShares(totalBytes/2, totalBytes/2)
}

// drawConfiguration returns a random configuration of which node 1 is a member.
func drawConfiguration(random *rand.Rand) *configuration {
	drawSubset := func(nodes []NodeID) []NodeID {
		return slices.DeleteFunc(slices.Clone(nodes), func(NodeID) bool { return random.IntN(2) == 0 })
	}
	for {
		c := newInitialConfiguration(append(drawSubset([]NodeID{2, 3, 4, 5, 6}), 1))
		if c.Voters, c.OutgoingVoters = drawSubset(c.Voters), drawSubset(c.Voters); random.IntN(2) == 0 {
			c.OutgoingVoters = nil
		}
		c.IsUnanimous = len(c.Voters) == 3 && random.IntN(2) == 0
		c.IsOutgoingUnanimous = len(c.OutgoingVoters) == 3 && random.IntN(2) == 0
		if len(c.Voters) > 0 {
			return c
		}
	}
}

func TestFollowerSwitchesBetweenAnyTwoConfigurations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	startReplica := func(c *configuration) *replica {
		r := &replica{incarnation: &incarnation{config: &Config{NodeID: 1}}, log: &replicaLog{configuration: c}}
		r.startRaft()
		return r
	}
	describe := func(node *raft.RawNode) string { return node.Status().Config.String() }
	for range 2000 {
		previous, next := drawConfiguration(random), drawConfiguration(random)
		r := startReplica(previous)
		reconfigureRaft(r.raft, previous, next)
		require.Equal(t, describe(startReplica(next).raft), describe(r.raft), "from %v", previous)
	}
}

// FuzzDecodeConfiguration checks that Raft accepts every configuration that the decoder does.
func FuzzDecodeConfiguration(f *testing.F) {
	f.Add(encodeConfiguration(enterJoint(addLearner(newInitialConfiguration(testNodeIDs), 4), []NodeID{1, 2, 4})))
	f.Add([]byte{configurationTag})
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := decodeConfiguration(data)
		if err != nil {
			return
		}
		require.True(t, isConfigurationEntry(&raftpb.Entry{Data: encodeConfiguration(c)}))
		(&replica{incarnation: &incarnation{config: &Config{NodeID: 1}}, log: &replicaLog{configuration: c}}).startRaft()
	})
}

// testdata/format-2.zip holds the directories of three nodes of the first release after a power loss. Each of the
// two shards has 60 keys in table files and 3 only in the log.
func TestFormat2DirectoriesOpenAndMove(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/format-2.zip")
	require.NoError(t, err)
	defer func() { require.NoError(t, archive.Close()) }()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	c := startClusterWithOptions(t, clusterOptions{nodeCount: 4, initialNodeCount: 3, shardCount: 2, adjustConfig: func(config *Config) {
		useRealFiles(config, directory)
		config.TickInterval, config.RequestTimeout = testTick, testTimeout
	}})
	for _, id := range c.ids {
		config := &c.getNode(id).config
		identities, err := filepath.Glob(filepath.Join(config.DataDirectory, "jubilee-storage-*"))
		require.NoError(t, err)
		require.Equal(t, []string{filepath.Join(config.DataDirectory, formatIdentity(FormatVersion, config))}, identities)
	}
	requireAllKeys := func() {
		for shard := range 2 {
			c.requireKeys(shard, "key", 60)
			c.requireKeys(shard, "unflushed", 3)
		}
	}
	requireAllKeys()
	for id := NodeID(1); id <= 4; id++ {
		require.NoError(t, c.getNode(id).SetPlacement(Placement{Version: 1, Shards: []Assignment{{Replicas: []NodeID{2, 3, 4}}, {Replicas: []NodeID{3, 2, 4}}}}))
	}
	c.waitUntil("node 1 has no replica", func() bool { return len(c.getStatus(1).Shards) == 0 })
	requireAllKeys()
}
