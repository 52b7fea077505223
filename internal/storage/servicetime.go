package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/raftlog"
)

// The service time of a sync, a disk read or a round trip is the part of its duration that less load would not remove. Flow control
// must not count it as queueing. journal/service-times.md has the measurements.
const (
	// minDiskBytesPerSecond attributes a part of a sync's duration to its size, so that a saturated disk shows as a queue.
	minDiskBytesPerSecond = 16 << 20
	// Above maxSyncServiceTime, minSlowDiskBytesPerSecond does. That bounds the queue which an even slower disk can hide.
	maxSyncServiceTime, minSlowDiskBytesPerSecond = 250 * time.Millisecond, 256 << 10
	// maxLinkServiceTime bounds the queue that a saturated link can hide until it counts as saturated.
	maxLinkServiceTime = 250 * time.Millisecond
	// processorWaitFactor is the number of times that a sync or a round trip waits for the processors of each node.
	processorWaitFactor = 2
	// diskReadLifetime is how long the service time of a disk read applies after its end.
	diskReadLifetime = time.Second
)

var serviceTimeFeature = version.Feature{Name: "the service times in frames", Version: 5}

// processorTimer measures how long due work waits for the event loop and a processor, by the delay of the node's ticks.
type processorTimer struct {
	// tickDelays belongs to the control task.
	tickDelays [8]time.Duration
	wait       atomic.Int64
}

// addTickDelay ignores the longest recent delay, so that a single stall has no effect.
func (t *processorTimer) addTickDelay(tickDelay time.Duration) {
	copy(t.tickDelays[1:], t.tickDelays[:])
	t.tickDelays[0] = max(tickDelay, 0)
	sum := -slices.Max(t.tickDelays[:])
	for _, recent := range t.tickDelays {
		sum += recent
	}
	t.wait.Store(int64(sum) / int64(len(t.tickDelays)-1))
}

func (t *processorTimer) getWait() time.Duration { return time.Duration(t.wait.Load()) }

// excludeWait removes from duration the time by which a busy node starts an operation late, and notices its end late.
func (t *processorTimer) excludeWait(duration time.Duration) time.Duration {
	return max(duration-processorWaitFactor*t.getWait(), 0)
}

// syncTimer measures a node's log syncs.
type syncTimer struct {
	// previous belongs to the log writer. A write waits for the rest of one sync, and then for its own.
	previous    time.Duration
	serviceTime atomic.Int64
	// totalDuration and shortestDuration are time.Durations over all count syncs.
	count, totalDuration, shortestDuration atomic.Int64
}

func (t *syncTimer) addSync(duration time.Duration, updates []raftlog.Update) {
	if t.count.Add(1) == 1 || int64(duration) < t.shortestDuration.Load() {
		t.shortestDuration.Store(int64(duration))
	}
	t.totalDuration.Add(int64(duration))
	sizeBytes := 0
	for index := range updates {
		sizeBytes += getEntriesBytes(updates[index].Entries)
	}
	excludeTransfer := func(bytesPerSecond int) time.Duration {
		return duration - time.Duration(sizeBytes)*time.Second/time.Duration(bytesPerSecond)
	}
	latest := max(min(excludeTransfer(minDiskBytesPerSecond), maxSyncServiceTime), excludeTransfer(minSlowDiskBytesPerSecond), 0)
	t.serviceTime.Store(int64(max(latest, (2*latest+t.previous)/3)))
	t.previous = latest
}

func (inc *incarnation) getSyncServiceTime() time.Duration {
	return inc.processorTimer.excludeWait(time.Duration(inc.syncTimer.serviceTime.Load()))
}

// diskReadSample describes the latest batch of cache misses. Its fields are time.Durations.
type diskReadSample struct{ serviceTime, endedAt atomic.Int64 }

// recordDiskRead precedes each completion in a batch of requestCount requests. A full batch is as long as the load makes it.
func (inc *incarnation) recordDiskRead(startTime time.Time, requestCount int) {
	now, serviceTime := time.Now(), time.Duration(0)
	if requestCount < maxOverlappedLoads {
		serviceTime = inc.processorTimer.excludeWait(now.Sub(startTime))
	}
	inc.latestDiskRead.serviceTime.Store(int64(serviceTime))
	inc.latestDiskRead.endedAt.Store(int64(now.Sub(inc.balancer.startTime)))
}

func (inc *incarnation) getDiskReadServiceTime() time.Duration {
	read := &inc.latestDiskRead
	serviceTime := time.Duration(read.serviceTime.Load())
	if serviceTime == 0 || time.Since(inc.balancer.startTime)-time.Duration(read.endedAt.Load()) > diskReadLifetime {
		return 0
	}
	return serviceTime
}

// peerServiceTimes is what the frames of a peer show. It is safe for concurrent use.
type peerServiceTimes struct {
	roundTrip delay.RecentMinimum
	// These are time.Durations. processorWait is 0 if the peer does not report it.
	syncTime, processorWait atomic.Int64
}

// quorumPeers holds the live voters other than a leader, and how many of them complete its quorum.
type quorumPeers struct {
	incarnation   *incarnation
	peers         []*peerServiceTimes
	requiredCount int
}

// publishQuorumPeers runs at each tick of a leader.
func publishQuorumPeers(leader *replica) {
	var buffer [8]*peerServiceTimes
	peers := buffer[:0]
	for _, peer := range leader.peers {
		if _, isLive := leader.getProgress(peer); isLive && peer.isVoter {
			peers = append(peers, &peer.session.serviceTimes)
		}
	}
	requiredCount := min(leader.configuration.GetVoterSet().GetQuorumSize()-1, len(peers))
	previous := leader.hosted.quorumPeers.Load()
	if previous == nil || previous.incarnation != leader.incarnation || previous.requiredCount != requiredCount || !slices.Equal(previous.peers, peers) {
		leader.hosted.quorumPeers.Store(&quorumPeers{leader.incarnation, slices.Clone(peers), requiredCount})
	}
}

// GetServiceTimes describes the fastest live quorum of shard, if the node leads it.
func (n *Node) GetServiceTimes(shard int) delay.ServiceTimes {
	quorum := n.shards[shard].quorumPeers.Load()
	if quorum == nil {
		return delay.ServiceTimes{}
	}
	// A disk read or a sync first waits for half of the one that is in progress.
	inc := quorum.incarnation
	times := delay.ServiceTimes{Load: inc.getDiskReadServiceTime() * 3 / 2, IsComplete: true}
	var checkBuffer, syncBuffer, writeBuffer [8]time.Duration
	checkTimes, writeTimes := append(checkBuffer[:0], 0), append(writeBuffer[:0], inc.getSyncServiceTime()*3/2)
	syncTimes := append(syncBuffer[:0], writeTimes[0])
	for _, peer := range quorum.peers {
		var linkTime time.Duration
		if peerWait := time.Duration(peer.processorWait.Load()); peerWait == 0 {
			times.IsComplete = false
		} else {
			linkTime = min(inc.processorTimer.excludeWait(peer.roundTrip.GetMinimum()-processorWaitFactor*peerWait), maxLinkServiceTime)
		}
		syncTime := time.Duration(peer.syncTime.Load()) * 3 / 2
		checkTimes, syncTimes, writeTimes = append(checkTimes, linkTime), append(syncTimes, syncTime), append(writeTimes, linkTime+syncTime)
	}
	slices.Sort(checkTimes)
	slices.Sort(syncTimes)
	slices.Sort(writeTimes)
	index := quorum.requiredCount
	times.Check, times.Write = times.Load, times.Load+syncTimes[index]
	times.RemoteCheck, times.RemoteWrite = checkTimes[index], writeTimes[index]-syncTimes[index]
	return times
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
