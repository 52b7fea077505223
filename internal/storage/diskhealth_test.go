package storage

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

// shortRequestTimeout is the RequestTimeout of startClusterWithOptions.
const shortRequestTimeout = 5 * electionTimeout

// stallTables blocks the operations of one kind on the table files of a node until the returned function is called.
func (c *cluster) stallTables(id NodeID, kind errorfs.OpKind) (resume func()) {
	return c.stallOperations(id, kind, ".sst")
}

func (c *cluster) stallOperations(id NodeID, kind errorfs.OpKind, pathPattern string) (resume func()) {
	resumed := make(chan struct{})
	c.machines[id].diskHook.Store(new(func(operation errorfs.Op) error { //nolint:unparam // The signature is that of a disk hook.
		if operation.Kind == kind && strings.Contains(operation.Path, pathPattern) {
			<-resumed
		}
		return nil
	}))
	resume = sync.OnceFunc(func() { close(resumed) })
	c.t.Cleanup(resume)
	return resume
}

// runOnReplica runs action on the Raft loop of a node, with its replica of shard 0.
func (c *cluster) runOnReplica(id NodeID, action func(*replica)) {
	r, done := c.getNode(id).shards[0].replica.Load(), make(chan struct{})
	r.incarnation.events.pushItem(func() {
		defer close(done)
		action(r)
	})
	<-done
}

func TestNodeWithAHungDiskIsOutOfServiceUntilItResumes(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{demotionTimeout: 6 * electionTimeout})
		resume := c.stallLog(nodeC)
		c.createKeys(0, "key", 300)
		advanceClock(t, shortRequestTimeout)
		require.Empty(t, c.getStatus(nodeC).DiskError)
		advanceClock(t, 4*shortRequestTimeout)
		require.Contains(t, c.getStatus(nodeC).DiskError, "has not returned")
		require.Equal(t, RoleFailed, c.machines[nodeC].getShardStatus(0).Role)
		require.Equal(t, []NodeID{nodeA, nodeB}, c.machines[nodeA].getShardStatus(0).Configuration.Voters)
		require.LessOrEqual(t, c.getStatus(nodeA).LogBytes, int64(logRetentionBytes))

		resume()
		c.waitUntilBalanced()
		c.requireEqualReplicas()
		require.Empty(t, c.getStatus(nodeC).DiskError+c.getStatus(nodeC).RecurringDiskError)
	})
}

func TestSnapshotToAHungDiskReleasesItsSlotAndFiles(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{})
		c.crashNode(nodeC)
		advanceClock(t, quietPeriod)
		c.createKeys(0, "key", 300)
		resume := c.stallTables(nodeC, errorfs.OpCreate)
		c.startNode(nodeC, newDisk())
		getTransferCount := func() (count uint64) {
			c.runOnReplica(nodeA, func(r *replica) { count = r.incarnation.snapshotSender.activeCount })
			return count
		}
		c.waitUntil("the transfer starts", func() bool { return getTransferCount() > 0 })
		c.createKeys(0, "later", 20)
		advanceClock(t, 3*shortRequestTimeout+transferTimeoutTicks*testTick)
		require.Zero(t, getTransferCount())
		require.NoError(t, c.getNode(nodeA).Purge(t.Context())) // It waits for the files that a transfer pins.
		resume()
		c.requireEqualReplicas()
	})
}

func TestLeaderWhoseReadsStallHandsOver(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{})
		c.createKeys(0, "key", 100)
		require.NoError(t, c.getNode(nodeA).Purge(t.Context()))
		c.stallTables(nodeA, errorfs.OpFileReadAt)
		read := c.machines[nodeA].startOperation(kv.Operation{Kind: kv.Get, Key: "key0"})
		require.ErrorIs(t, (<-read).err, kv.ErrUnavailable)
		advanceClock(t, electionTimeout)
		require.Contains(t, []NodeID{nodeB, nodeC}, c.getNode(nodeB).GetLeader(0))
		c.requireKeys(0, "key", 100)
	})
}

func TestHeldResponseDoesNotRetainARepeatedAppend(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.stallLog(nodeC)
		c.createKeys(0, "key", 1)
		advanceClock(t, electionTimeout)
		var payloads []weak.Pointer[byte]
		c.runOnReplica(nodeC, func(r *replica) {
			for _, index := range []uint64{r.log.last.Index - 1, r.log.last.Index + 1} { // One is accepted, and one rejected.
				data := make([]byte, 64<<10)
				payloads = append(payloads, weak.Make(&data[0]))
				r.handleRaftMessage(r.findPeer(nodeA), &storagepb.RaftMessage{
					Type: int32(raftpb.MsgApp), Term: r.log.term, LogTerm: r.log.term, Index: index, Entries: []*storagepb.RaftEntry{{Term: r.log.term, Data: data}},
				})
			}
		})
		advanceClock(t, electionTimeout)
		runtime.GC()
		require.False(t, slices.ContainsFunc(payloads, func(payload weak.Pointer[byte]) bool { return payload.Value() != nil }))
	})
}

// unknownUsageFS does not report its free space, so a node accepts a snapshot that does not fit.
type unknownUsageFS struct{ vfs.FS }

func (unknownUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

func TestDiskThatFillsAfterEachReopeningIsNeverReportedHealthy(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{adjustConfig: func(config *Config) { config.FS = unknownUsageFS{config.FS} }})
		c.crashNode(nodeC)
		c.overwriteKeys(100, 1)
		disk := newDisk()
		disk.SetFaults(faultfs.Faults{CapacityBytes: 64 << 10})
		c.startNode(nodeC, disk)
		c.waitUntil("the failure recurs", func() bool { return c.getStatus(nodeC).DiskFailureCount >= 2 })
		hasReopened := false
		c.waitUntil("the disk fails twice more", func() bool {
			status := c.getStatus(nodeC)
			require.Contains(t, status.RecurringDiskError, "no space left")
			hasReopened = hasReopened || status.DiskError == ""
			return status.DiskFailureCount >= 4
		})
		require.True(t, hasReopened)

		disk.SetFaults(faultfs.Faults{})
		c.waitUntil("the node is healthy", func() bool { return c.getStatus(nodeC).RecurringDiskError == "" })
		c.requireEqualReplicas()
	})
}

func TestNodeWhoseReadsStallDoesNotLeadUntilTheyResume(t *testing.T) {
	for name, readDuration := range map[string]time.Duration{"slow": shortRequestTimeout, "hung": 4 * shortRequestTimeout} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{})
				c.createKeys(0, "key", 100)
				require.NoError(t, c.getNode(nodeA).Purge(t.Context()))
				c.machines[nodeA].diskHook.Store(new(func(operation errorfs.Op) error { //nolint:unparam // The signature is that of a disk hook.
					if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
						time.Sleep(readDuration)
					}
					return nil
				}))
				c.machines[nodeA].startOperation(kv.Operation{Kind: kv.Get, Key: "key0"})
				c.waitForLeader(nodeB, nodeC)
				for range 10 * stallPenaltyTicks / electionTicks {
					advanceClock(t, electionTimeout)
					require.NotEqual(t, nodeA, c.getNode(nodeB).GetLeader(0))
				}
				c.machines[nodeA].diskHook.Store(nil)
				c.waitUntilBalanced()
			})
		})
	}
}
