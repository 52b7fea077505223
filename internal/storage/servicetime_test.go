package storage

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/raftlog"
)

func TestSyncTimeIsThatOfTheFastestLiveQuorum(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		requireSyncTime := func(keyPrefix string, expected time.Duration) {
			t.Helper()
			c.createKeys(0, keyPrefix, 5)
			time.Sleep(2 * electionTimeout)
			require.InDelta(t, expected*3/2, c.getNode(1).GetServiceTimes(0).Write, float64(testTick/10))
		}
		c.setDiskFaults(faultfs.Faults{SyncLatency: 2 * testTick}, 2)
		requireSyncTime("one slow disk", 0)
		c.setDiskFaults(faultfs.Faults{SyncLatency: testTick}, 1)
		requireSyncTime("two slow disks", testTick)
		c.isolateNode(3)
		requireSyncTime("no fast disk", 2*testTick)
	})
}

func TestLinkTimeFollowsTheRoundTripOfTheFastestQuorum(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		var roundTrips [4]atomic.Int64 // Between node 1 and each other.
		c.network.setFilter(func(sent sentMessage) bool {
			time.AfterFunc(time.Duration(max(roundTrips[sent.from].Load(), roundTrips[sent.to].Load())/2), func() { c.network.receive(sent) })
			return false
		})
		requireLinkTime := func(keyPrefix string, expected time.Duration) {
			t.Helper()
			c.createKeys(0, keyPrefix, 5)
			time.Sleep(electionTimeout)
			times := c.getNode(1).GetServiceTimes(0)
			require.True(t, times.IsComplete)
			require.InDelta(t, expected, times.RemoteCheck, float64(testTick/10))
			require.InDelta(t, expected, times.RemoteWrite, float64(testTick/10))
		}
		roundTrips[2].Store(int64(4 * testTick))
		requireLinkTime("one slow link", 0)
		for roundTrip := testTick; roundTrip <= 3*testTick; roundTrip += testTick / 2 {
			roundTrips[3].Store(int64(roundTrip))
			requireLinkTime(fmt.Sprint("round trip ", roundTrip), roundTrip)
		}
	})
}

// newLeaderWithOnePeer returns a Node whose shard 0 needs that peer for its quorum.
func newLeaderWithOnePeer() (*Node, *incarnation, *peerServiceTimes) {
	node, inc, peer := &Node{shards: []*hostedShard{{}}}, &incarnation{}, &peerServiceTimes{}
	inc.balancer.startTime = time.Now()
	node.shards[0].quorumPeers.Store(&quorumPeers{inc, []*peerServiceTimes{peer}, 1})
	return node, inc, peer
}

func TestLinkTimeExcludesTheWaitForProcessors(t *testing.T) {
	node, inc, peer := newLeaderWithOnePeer()
	peer.roundTrip.AddSample(100*time.Millisecond, 0)
	require.Equal(t, delay.ServiceTimes{}, node.GetServiceTimes(0), "the peer runs an earlier release")
	peer.processorWait.Store(int64(20 * time.Millisecond))
	require.Equal(t, 60*time.Millisecond, node.GetServiceTimes(0).RemoteCheck)
	inc.processorTimer.addTickDelay(time.Second)
	require.Equal(t, 60*time.Millisecond, node.GetServiceTimes(0).RemoteCheck, "a stall")
	for range len(inc.processorTimer.tickDelays) {
		inc.processorTimer.addTickDelay(25 * time.Millisecond)
	}
	require.Equal(t, 10*time.Millisecond, node.GetServiceTimes(0).RemoteCheck)
	peer.roundTrip.AddSample(time.Minute, time.Minute)
	require.Equal(t, maxLinkServiceTime, node.GetServiceTimes(0).RemoteCheck)
}

func TestOnlyARecentPartialBatchOfDiskReadsShowsAServiceTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, inc, _ := newLeaderWithOnePeer()
		inc.recordDiskRead(time.Now().Add(-100*time.Millisecond), maxOverlappedLoads)
		require.Zero(t, node.GetServiceTimes(0).Load)
		inc.recordDiskRead(time.Now().Add(-100*time.Millisecond), maxOverlappedLoads-1)
		require.Equal(t, 150*time.Millisecond, node.GetServiceTimes(0).Load)
		time.Sleep(2 * diskReadLifetime)
		require.Zero(t, node.GetServiceTimes(0).Load)
	})
}

func TestSyncServiceTimeExcludesWhatLoadCauses(t *testing.T) {
	var inc incarnation
	addSyncs := func(syncCount int, duration time.Duration, sizeBytes int) time.Duration {
		for range syncCount {
			inc.syncTimer.addSync(duration, []raftlog.Update{{Entries: []*raftpb.Entry{{Data: make([]byte, sizeBytes)}}}})
		}
		return inc.getSyncServiceTime().Round(time.Millisecond)
	}
	require.Equal(t, 50*time.Millisecond, addSyncs(1, 50*time.Millisecond, 0))
	require.Equal(t, time.Second, addSyncs(1, time.Second, 0), "a stall")
	require.Equal(t, 50*time.Millisecond, addSyncs(2, 50*time.Millisecond, 0), "the end of the stall")
	require.Equal(t, maxSyncServiceTime, addSyncs(1, time.Second, 1<<20), "a saturated slow disk")
	require.Zero(t, addSyncs(2, 100*time.Millisecond, 4<<20), "a saturated disk")
	for range 3 {
		inc.processorTimer.addTickDelay(time.Second)
	}
	require.Zero(t, addSyncs(2, 50*time.Millisecond, 0), "a saturated processor")
}
