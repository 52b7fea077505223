package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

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
			require.InDelta(t, expected, c.getNode(1).GetSyncTime(0), float64(testTick/10))
		}
		c.setDiskFaults(faultfs.Faults{SyncLatency: 2 * testTick}, 2)
		requireSyncTime("one slow disk", 0)
		c.setDiskFaults(faultfs.Faults{SyncLatency: testTick}, 1)
		requireSyncTime("two slow disks", testTick)
		c.isolateNode(3)
		requireSyncTime("no fast disk", 2*testTick)
	})
}

func TestSyncServiceTimeExcludesWhatLoadCauses(t *testing.T) {
	var timer syncTimer
	addSyncs := func(syncCount int, duration time.Duration, sizeBytes int) time.Duration {
		for range syncCount {
			timer.addSync(duration, []raftlog.Update{{Entries: []*raftpb.Entry{{Data: make([]byte, sizeBytes)}}}})
		}
		return timer.getServiceTime(0).Round(time.Millisecond)
	}
	require.Equal(t, 50*time.Millisecond, addSyncs(3, 50*time.Millisecond, 0))
	require.Zero(t, timer.getServiceTime(time.Second), "a saturated processor")
	require.Equal(t, 50*time.Millisecond, addSyncs(2, time.Second, 0), "a stall")
	require.Equal(t, maxSyncServiceTime, addSyncs(1, time.Second, 0))
	require.Zero(t, addSyncs(3, 100*time.Millisecond, 4<<20), "a saturated disk")
}
