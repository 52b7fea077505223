package agent

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/watch"
)

const maxReportedHotKeys = 10

// Statistics describes the state of an Agent.
type Statistics struct {
	Epoch uint64
	// IsScanned reports that the versions of earlier owners are loaded. Before that, the counts are lower bounds.
	IsScanned bool
	// TentativeVersions counts the versions that are not durably folded or removed.
	TentativeVersions, Tombstones, UndecidedAttempts, PendingRequests, CachedKeys, CachedStatuses int
	// BlockedKeys counts the keys with a version whose status shard does not answer.
	BlockedKeys int
	// OldestUndecided is set if UndecidedAttempts is not 0.
	OldestUndecided    record.Attempt
	OldestUndecidedAge time.Duration
	HotKeys            []HotKey
	// LargestItem is the recently written item that was closest to a limit.
	LargestItem ItemUsage
	// PinnedSnapshots has the timestamp of each stored pin.
	PinnedSnapshots []uint64
	// IsRestoring reports that the shard is closed (S8).
	IsRestoring bool
	// AwaitsIDExpiry reports that an accepted loss has closed the shard (S14).
	AwaitsIDExpiry bool
	Watches        watch.Statistics
	Feeds          feedlog.Statistics
	// PathCounts counts, by a name such as "G2 late duplicate dropped", how often each rule's path
	// ran. Paths that never ran are present with the count 0, except those of the cluster version 5.
	PathCounts map[string]uint64
}

// HotKey is a key that is written often.
type HotKey struct {
	Key             string
	WritesPerSecond int
}

// GetStatistics returns a copy of the agent's gauges and counters.
func (a *Agent) GetStatistics() Statistics {
	statistics := Statistics{
		Epoch:           a.getEpoch(),
		IsScanned:       a.collector.isScanned(),
		IsRestoring:     a.storedShard.GetIsRestoring() || a.IsReady() && a.isClosed(a.storedShard),
		AwaitsIDExpiry:  a.IsReady() && a.awaitsIDExpiry(),
		PendingRequests: a.requests.length,
		CachedKeys:      a.keys.length,
		CachedStatuses:  a.statuses.length,
		Watches:         a.watches.GetStatistics(),
		Feeds:           a.feeds.GetStatistics(),
		LargestItem:     a.largestItem.getLargestItem(a.now),
		PathCounts:      make(map[string]uint64, pathCount),
	}
	for _, pin := range a.storedShard.GetSnapshotPins() {
		statistics.PinnedSnapshots = append(statistics.PinnedSnapshots, pin.SnapshotTs)
	}
	for index, count := range a.pathCounts {
		if count > 0 || index < int(pathCommitOrdered) {
			statistics.PathCounts[pathNames[index]] = count
		}
	}
	if a.watches.sentCount > 0 {
		statistics.PathCounts["W3 invalidation sent"] = a.watches.sentCount
	}
	if a.intentLog.mayListDeletedKey() {
		statistics.Tombstones++
	}
	for k := range a.activeKeys.iterateValues() {
		a.addKeyStatistics(&statistics, k)
	}
	slices.SortStableFunc(statistics.HotKeys, func(x, y HotKey) int { return cmp.Compare(y.WritesPerSecond, x.WritesPerSecond) })
	statistics.HotKeys = statistics.HotKeys[:min(len(statistics.HotKeys), maxReportedHotKeys)]
	for _, entry := range a.reviewQueue.entries {
		attempt := entry.value
		if attempt == nil || !attempt.hasReplied || len(attempt.versions) == 0 {
			continue
		}
		statistics.UndecidedAttempts++
		if a.now-attempt.repliedAt >= statistics.OldestUndecidedAge {
			statistics.OldestUndecided, statistics.OldestUndecidedAge = attempt.Attempt, a.now-attempt.repliedAt
		}
	}
	return statistics
}

func (a *Agent) addKeyStatistics(statistics *Statistics, k *keyState) {
	statistics.TentativeVersions += len(k.unresolved)
	for _, v := range k.committed {
		if !slices.Contains(k.unresolved, v) {
			statistics.TentativeVersions++
		}
	}
	if k.isLoaded && k.hasTombstone() && len(k.undecided)+len(k.committed) == 0 {
		statistics.Tombstones++
	}
	if slices.ContainsFunc(k.undecided, func(v *version) bool { return a.isStatusUnreachable(v.attempt) }) {
		statistics.BlockedKeys++
	}
	if k.writeRate.isHot(a.now) {
		statistics.HotKeys = append(statistics.HotKeys, HotKey{k.key, k.writeRate.getRate(a.now)})
	}
}

// addLatencySample updates a moving average. It limits sample to twice the average plus margin, so that one stall has little effect.
func addLatencySample(average *time.Duration, sample, margin time.Duration) {
	*average += (min(sample, *average*2+margin) - *average) / 16
}
