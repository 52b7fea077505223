package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/kv"
)

// Each test in this file reproduces a failure that another replicated store has had.

// startScriptedCluster starts a parallel test with one shard, in which the scripted key is "old". It
// returns the leader, the followers, and the version of the key.
func startScriptedCluster(t *testing.T) (c *cluster, leader *machine, followers []NodeID, version kv.Version) {
	markParallel(t)
	c = startClusterWithOptions(t, clusterOptions{adjustConfig: func(config *Config) {
		// A request must outlive the election that a scenario runs while the request is pending.
		config.TickInterval, config.RequestTimeout = 2*testTick, 20*electionTimeout
	}})
	version = c.writeValue("old", c.ids...)
	leader = c.waitForLeader(c.ids...)
	return c, leader, slices.DeleteFunc(slices.Clone(c.ids), func(id NodeID) bool { return id == leader.id }), version
}

// MongoDB showed a session writes that only a minority held, and later rolled them back.
func TestKnownFailure24MinorityWriteIsNeitherAcknowledgedNorShown(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c, leader, followers, version := startScriptedCluster(t)
		c.isolateNode(leader.id)
		write := leader.startOperation(newScriptedSwap(version, "minority"))
		read := leader.startOperation(scriptedGet)
		for len(write) == 0 {
			require.NotEqual(t, "minority", string((<-leader.startOperation(scriptedGetRelaxed)).Value))
			time.Sleep(time.Millisecond)
		}
		require.ErrorIs(t, (<-write).err, kv.ErrUnavailable)
		require.NotEqual(t, "minority", string((<-read).Value))
		c.writeValue("majority", followers...)
		c.removeFaults()
		c.requireValue("majority", c.ids...)
		c.requireEqualReplicas()
	})
}

// deposeWhilePaused elects a new leader and writes "new" while the old leader is paused and cut off.
// The old leader has had no ticks when it resumes, so it still believes that it leads. It must fail
// the requests that it received in the meantime.
func deposeWhilePaused(c *cluster, leader *machine, followers []NodeID, afterResume func()) {
	c.t.Helper()
	resume := c.pauseNode(leader.id)
	c.isolateNode(leader.id)
	newVersion := c.writeValue("new", followers...)
	read, swap := leader.startOperation(scriptedGet), leader.startOperation(newScriptedSwap(newVersion, "newer"))
	scanErr := make(chan error, 1)
	leader.Scan(0, kv.ScanRequest{Limit: 1}, func(_ kv.ScanResult, err error) { scanErr <- err })
	resume()
	afterResume()
	require.ErrorIs(c.t, (<-read).err, kv.ErrUnavailable, "Get")
	require.ErrorIs(c.t, (<-swap).err, kv.ErrUnavailable, "CompareAndSwap, which would report a false mismatch")
	require.ErrorIs(c.t, <-scanErr, kv.ErrUnavailable, "Scan")
}

// etcd, RedisRaft and openraft served reads from a leader that had been replaced.
func TestKnownFailure25StaleLeaderRead(t *testing.T) {
	c, leader, followers, _ := startScriptedCluster(t)
	deposeWhilePaused(c, leader, followers, func() {})
}

// etcd let the delayed heartbeat responses of earlier reads confirm a later read.
func TestKnownFailure26ReplayedReadConfirmation(t *testing.T) {
	c, leader, followers, _ := startScriptedCluster(t)
	var responses []sentMessage
	c.network.setFilter(func(sent sentMessage) bool {
		if sent.to == leader.id && sent.hasRaftMessage(raftpb.MsgHeartbeatResp) {
			responses = append(responses, sent)
		}
		return true
	})
	for range 10 {
		c.requireValue("old", c.ids...)
	}
	c.network.setFilter(nil)
	require.NotEmpty(t, responses)
	deposeWhilePaused(c, leader, followers, func() {
		for range 20 {
			for _, response := range responses {
				c.deliverMessage(response)
			}
			time.Sleep(time.Millisecond)
		}
	})
}

// In ScyllaDB and Cassandra a write that one replica had accepted surfaced after a read had missed it.
// Whatever the other two decide must hold under every later leader, for reads and for mismatches.
func TestKnownFailure27HalfAcceptedSwap(t *testing.T) {
	t.Parallel()
	for acceptingFollowerCount := range 2 {
		t.Run(fmt.Sprintf("accepting_followers=%d", acceptingFollowerCount), func(t *testing.T) {
			c, leader, followers, version := startScriptedCluster(t)
			c.network.blockLinks(followers, []NodeID{leader.id})
			c.network.blockLinks([]NodeID{leader.id}, followers[acceptingFollowerCount:])
			require.ErrorIs(t, (<-leader.startOperation(newScriptedSwap(version, "half"))).err, kv.ErrUnavailable)
			c.isolateNode(leader.id)
			expected := c.executeOnLeader(scriptedGet, followers...)
			for _, excluded := range followers {
				c.network.unblockLinks()
				c.isolateNode(excluded)
				others := slices.DeleteFunc(slices.Clone(c.ids), func(id NodeID) bool { return id == excluded })
				require.Equal(t, expected, c.executeOnLeader(scriptedGet, others...))
				require.True(t, c.executeOnLeader(newScriptedSwap(expected.Version+1, "wrong"), others...).Mismatch)
			}
			c.removeFaults()
			c.requireEqualReplicas()
		})
	}
}

// etcd lost data when it crashed between its log, its applied index and its reply. The sync latency
// widens the interval in which a write is in the log but not durable.
func TestKnownFailure28CrashBetweenLogApplyAndReply(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithOptions(t, clusterOptions{nodeCount: nodeCount, shardCount: 2})
			load := c.startWorkload()
			c.setDiskFaults(faultfs.Faults{SyncLatency: time.Millisecond}, c.ids...)
			for round := range 2 * faultfs.CrashModeCount {
				load.waitForProgress()
				c.crashNodes(round%faultfs.CrashModeCount, c.ids...)
				c.startNodes(c.ids...)
			}
			load.finishAndCheck()
		})
	}
}

// Fabric and NuRaft panicked or rolled back commits when a member returned under its old identity
// without its log.
func TestKnownFailure29LostDiskWithSameIdentity(t *testing.T) {
	t.Parallel()
	t.Run("wiped", func(t *testing.T) { checkStalePair(t, wipeDisk, false) })
	t.Run("corrupt", func(t *testing.T) { checkStalePair(t, corruptFiles("segment-", 0), false) })
	t.Run("wiped while C was down", func(t *testing.T) { checkStalePair(t, wipeDisk, true) })
	t.Run("leader remembers its acknowledgments", func(t *testing.T) {
		c, _, followers, _ := startScriptedCluster(t)
		c.requireEqualReplicas()
		c.crashNodes(faultfs.DropUnsynced, followers[0])
		c.machines[followers[0]].disk.Wipe()
		c.startNodes(followers[0])
		c.waitUntilVoting(c.ids...)
		c.requireEqualReplicas()
	})
}
