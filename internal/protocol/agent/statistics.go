package agent

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// hotWritesPerSecond is the write rate from which a key is reported as hot.
	hotWritesPerSecond = 50
	maxReportedHotKeys = 10
	// From statusOffloadShardCount shards on, the messages of a node rarely share a packet, and a list with
	// statusOffloadWritesPerSecond saturates its node with status requests. journal/hot-nodes.md has the measurements.
	statusOffloadShardCount      = 160
	statusOffloadWritesPerSecond = 1000
)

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
	// PinnedSnapshots has the timestamp of each stored pin.
	PinnedSnapshots []uint64
	// PathCounts counts, by a name such as "G2 late duplicate dropped", how often each rule's path
	// ran. Paths that never ran are present with the count 0.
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
		IsScanned:       a.isScanned(),
		PendingRequests: len(a.requests),
		CachedKeys:      len(a.keys),
		CachedStatuses:  len(a.statuses),
		PathCounts:      make(map[string]uint64, pathCount),
	}
	for _, pin := range a.storedShard.GetSnapshotPins() {
		statistics.PinnedSnapshots = append(statistics.PinnedSnapshots, pin.SnapshotTs)
	}
	for index, count := range a.pathCounts {
		statistics.PathCounts[pathNames[index]] = count
	}
	if a.hasDeletedKey || a.isUnlistingDeletedKey { // An intent record may still have the name.
		statistics.Tombstones++
	}
	for k := range a.activeKeys.iterateValues() {
		a.addKeyStatistics(&statistics, k)
	}
	slices.SortStableFunc(statistics.HotKeys, func(x, y HotKey) int { return cmp.Compare(y.WritesPerSecond, x.WritesPerSecond) })
	statistics.HotKeys = statistics.HotKeys[:min(len(statistics.HotKeys), maxReportedHotKeys)]
	for _, entry := range a.reviewQueue.entries {
		attempt := entry.value
		if attempt.isEnded || !attempt.hasReplied || len(attempt.versions) == 0 {
			continue
		}
		if statistics.UndecidedAttempts++; a.now-attempt.repliedAt >= statistics.OldestUndecidedAge {
			statistics.OldestUndecided, statistics.OldestUndecidedAge = attempt.Attempt, a.now-attempt.repliedAt
		}
	}
	return statistics
}

func (a *Agent) addKeyStatistics(statistics *Statistics, k *keyState) {
	statistics.TentativeVersions += len(k.unsettled)
	for _, v := range k.committed {
		if !slices.Contains(k.unsettled, v) {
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

// rateMeter counts events in windows of one second.
type rateMeter struct {
	second                      int64
	currentCount, previousCount int32
}

func (m *rateMeter) rotateWindows(now time.Duration) {
	switch second := int64(now / time.Second); second {
	case m.second:
	case m.second + 1:
		*m = rateMeter{second: second, previousCount: m.currentCount}
	default:
		*m = rateMeter{second: second}
	}
}

func (m *rateMeter) countEvent(now time.Duration) {
	m.rotateWindows(now)
	m.currentCount++
}

func (m *rateMeter) getRate(now time.Duration) int {
	m.rotateWindows(now)
	return int(max(m.currentCount, m.previousCount))
}

func (m *rateMeter) isHot(now time.Duration) bool { return m.getRate(now) >= hotWritesPerSecond }

// hasHighFieldWriteRate reports whether the writers of k should put their status keys on other shards (T3). That holds only
// if operations set or delete fields: such versions rarely overlap, so this agent rarely has to ask for a status.
func (a *Agent) hasHighFieldWriteRate(k *keyState, operations []*record.Operation) bool {
	return a.config.ShardCount >= statusOffloadShardCount && len(operations) > 0 && k.writeRate.getRate(a.now) >= statusOffloadWritesPerSecond &&
		!slices.ContainsFunc(operations, func(operation *record.Operation) bool {
			return operation.Kind != record.Operation_SET_FIELD && operation.Kind != record.Operation_DELETE_FIELD
		})
}
