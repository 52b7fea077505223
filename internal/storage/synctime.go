package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/raftlog"
)

// The service time of a sync is the part of its duration that less load would not remove. Flow control must not count it as
// queueing. journal/sync-service-time.md has the measurements.
const (
	// minDiskBytesPerSecond attributes a part of a sync's duration to its size, so that a saturated disk shows as a queue.
	minDiskBytesPerSecond = 16 << 20
	// maxSyncServiceTime bounds the queue that an even slower disk can hide.
	maxSyncServiceTime = 250 * time.Millisecond
)

var syncTimeFeature = version.Feature{Name: "the sync time in frames", Version: 5}

// syncTimer measures the service time of a node's log syncs.
type syncTimer struct {
	// samples belongs to the log writer. serviceTime is the least of them, so a single stall has no effect.
	samples     [3]time.Duration
	serviceTime atomic.Int64
	// totalDuration and shortestDuration are time.Durations over all count syncs.
	count, totalDuration, shortestDuration atomic.Int64
}

func (t *syncTimer) addSync(duration time.Duration, updates []raftlog.Update) {
	if t.count.Add(1) == 1 || int64(duration) < t.shortestDuration.Load() {
		t.shortestDuration.Store(int64(duration))
	}
	t.totalDuration.Add(int64(duration))
	for index := range updates {
		duration -= time.Duration(getEntriesBytes(updates[index].Entries)) * time.Second / minDiskBytesPerSecond
	}
	copy(t.samples[1:], t.samples[:])
	t.samples[0] = min(duration, maxSyncServiceTime)
	t.serviceTime.Store(int64(slices.Min(t.samples[:])))
}

// getServiceTime excludes processorDelay, by which a busy node notices the end of a sync late.
func (t *syncTimer) getServiceTime(processorDelay time.Duration) time.Duration {
	return max(time.Duration(t.serviceTime.Load())-processorDelay, 0)
}

// computeQuorumSyncTime returns the service time of the slowest disk in the fastest quorum of a leader's live voters.
func computeQuorumSyncTime(leader *replica) time.Duration {
	inc := leader.incarnation
	times := []time.Duration{inc.syncTimer.getServiceTime(inc.balancer.delay)}
	for _, peer := range leader.peers {
		if _, isLive := leader.getProgress(peer); isLive && peer.isVoter {
			times = append(times, peer.session.peerSyncTime)
		}
	}
	slices.Sort(times)
	return times[min(leader.configuration.GetVoterSet().GetQuorumSize(), len(times))-1]
}

// GetSyncTime returns the service time of the sync that a write to shard waits for, if the node leads that shard.
func (n *Node) GetSyncTime(shard int) time.Duration {
	return time.Duration(n.shards[shard].quorumSyncTime.Load())
}

// GetSyncStatistics describes the log syncs since the disk was opened.
func (n *Node) GetSyncStatistics() (count int64, totalDuration, shortestDuration time.Duration) {
	current := n.current.Load()
	if current == nil {
		return 0, 0, 0
	}
	timer := &current.syncTimer
	return timer.count.Load(), time.Duration(timer.totalDuration.Load()), time.Duration(timer.shortestDuration.Load())
}
