package agent

import (
	"math/bits"
	"sync/atomic"
	"time"

	clusterversion "jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/internal/protocol/watch"
)

const maxIDFutureTolerance = 10 * time.Minute

// Config holds the parameters of an Agent. Safety depends on none of the durations and limits.
type Config struct {
	Shard, ShardCount int
	// Owner is a random non-zero number that no other Agent has.
	Owner uint64
	// TicketLink is shared by the agents of one process. nil disables tickets.
	TicketLink *sequencer.Link
	// NodeRoundTrip, unless it is nil, is shared by the agents of one process. It has the latest mean round trip of the status queries of any of them.
	NodeRoundTrip *atomic.Int64
	// VersionGate says which messages the Agent may send, and which records it may store.
	VersionGate *clusterversion.Gate
	// ReportRefusal is told when the store refuses a data record permanently. It must not block.
	ReportRefusal func(error)
	// IsStoreFull reports whether the store says that it takes no new data of the shard (kv.SpaceReporter). It must not block.
	IsStoreFull func() bool
	// GetHeadroomBytes is nil unless the store is a kv.HeadroomReporter. It must not block.
	GetHeadroomBytes func() int64
	// AwaitsRestore reports whether the shard was created for a restore (S8). It is called only once the agent is ready, and must not block.
	AwaitsRestore func() bool
	// GetLossID identifies the latest accepted loss of the shard's store, or returns 0 (S14). It is called after a result of the store, and must not block.
	GetLossID func() uint64

	// GetOwnEstimateMs returns the node's own estimate of wall time in Unix milliseconds. It bounds IDs while there is no cluster time.
	GetOwnEstimateMs func() int64
	// GetExtrapolatedTimeMs returns the node's latest cluster time plus the monotonic time since, or 0 (S14). It must not block.
	GetExtrapolatedTimeMs func() int64
	// RaiseMinIDTimeMs raises the minimum ID time, which all agents share, to at least timeMs, and returns it. That time
	// advances more slowly than real time (G7). It must not block.
	RaiseMinIDTimeMs func(timeMs int64) int64

	// IDRetention is how far idHorizon trails the ID time (G7).
	IDRetention time.Duration
	// IDFutureTolerance is how far the time in an ID may exceed the ID time.
	IDFutureTolerance time.Duration
	// ImportGracePeriod is how long after its time importHorizon may wait for the commits of older IDs (S10).
	ImportGracePeriod time.Duration
	// CeilingLookahead is how far ceilingTs is raised above the clock (O2). It must exceed GuardWindow.
	CeilingLookahead time.Duration
	// MaxTakeoverWait is how long a new agent may wait for its clock to reach the previous ceilingTs (O9).
	MaxTakeoverWait time.Duration
	// GuardWindow is the lifetime of the guard of a first attempt (C3). Later attempts get more.
	GuardWindow time.Duration
	// CommitWindow is how far the maxCommitTs of a version is above its prepareTs (C4). It should exceed
	// OrphanTimeout, and CeilingLookahead, by which a takeover advances the clocks.
	CommitWindow time.Duration
	// ValidityLookaheadPercent is how far the validUntilTs of a read may exceed the clock, in percent of the
	// mean duration of a CAS and a round trip (R3). MaxValidityLookahead bounds it.
	ValidityLookaheadPercent int
	MaxValidityLookahead     time.Duration
	// RequestTimeout is how long a request may wait before it fails as BLOCKED.
	RequestTimeout time.Duration
	Watches        watch.TableConfig
	Feeds          feedlog.Config
	// RetryInterval is the delay before a failed store request or an unanswered query is repeated.
	RetryInterval time.Duration
	// MinBlockerTimeout is the least time that a waiter gives a blocker before it asks for its outcome (Q7).
	MinBlockerTimeout time.Duration
	// MaxHoldTime bounds the lease that a reserver may request (Q4).
	MaxHoldTime time.Duration
	// MaxGrantRepetitions bounds the further copies of a reply that grants a lock (Q9).
	MaxGrantRepetitions int
	// QueueSampleInterval is the period in which the growth of a lock queue is measured. OverloadedLockWait is
	// the longest expected wait that an overloaded key admits (Q6).
	QueueSampleInterval, OverloadedLockWait time.Duration
	// OrphanTimeout is how long an attempt may stay undecided with no waiter (G1).
	OrphanTimeout time.Duration
	// RewriteDelay is how long a resolved record waits for the key's next write (C7).
	RewriteDelay time.Duration
	// HistoryRetention is how long old states and status records stay in memory. resolvedTs trails
	// the clock by the same duration (G5).
	HistoryRetention time.Duration
	// OutcomeRetention is how long an outcome stays in memory, to be forwarded to other shards (G12). It stays longer
	// while a shard might need it. 0 disables the forwarding.
	OutcomeRetention time.Duration
	// CollectInterval is the period of resolvedTs and idHorizon updates.
	CollectInterval time.Duration
	// MaxSkippedCollections is the number of consecutive periods in which an idle shard may omit them.
	MaxSkippedCollections int
	// ScanInterval is the least pause between two scans of the data records (G8).
	ScanInterval time.Duration
	// ScanPageInterval is the pause between two pages of ScanPageSize data records.
	ScanPageInterval time.Duration
	ScanPageSize     int

	// MaxPendingRequests bounds the Read, Prepare and Begin requests in progress.
	// Further ones fail as OVERLOADED.
	MaxPendingRequests int
	// MaxTasksPerFlush bounds the steps of requests in one Flush, so that timers, store batches and new input are not delayed.
	MaxTasksPerFlush int
	// MaxOvertakingDistance is the number of conflicting older Prepares from which a Prepare waits for one of them (Q1).
	MaxOvertakingDistance int
	// MaxKeyVersions bounds the unfolded versions of one key. Further Prepares wait.
	MaxKeyVersions int
	// MinIndexedVersions is the number of undecided versions from which a key indexes them by name.
	MinIndexedVersions int
	// MaxUnresolvedVersions bounds the unresolved versions of G5. At the bound, resolvedTs waits until they are marked (G11).
	MaxUnresolvedVersions int
	// MaxMarkedAttempts bounds the attempts with marked versions (G11). At the bound, resolvedTs stops.
	MaxMarkedAttempts int
	// CacheBytes bounds the memory of idle keys that have entries; others get a 32nd of it.
	// Those not recently used are evicted.
	CacheBytes int
	// LoadBudget is shared by the agents of one process.
	LoadBudget *LoadBudget
	// AlwaysOmitsEntries applies L4 to every request, however small its items are. Only simulations set it.
	AlwaysOmitsEntries bool
	// MaxInlineBytes is the size of entries above which a data record moves them to chunks.
	MaxInlineBytes int
	// ChunkBytes is the target size of a chunk.
	ChunkBytes int
	// MinLargeRecordBytes is the size from which the CAS of a data record waits for the shard's previous batch of such records.
	MinLargeRecordBytes int
}

// NewConfig returns the default configuration of the agent of shard.
func NewConfig(shard, shardCount int, owner uint64, idRetention time.Duration) Config {
	// A wait delays the calls of one shard, and a jump of the clocks aborts those of all.
	var maxTakeoverWait time.Duration
	if shardCount >= statusOffloadShardCount {
		maxTakeoverWait = 4 * time.Second
	}
	return Config{
		Shard:                    shard,
		ShardCount:               shardCount,
		Owner:                    owner,
		ReportRefusal:            func(error) {},
		AwaitsRestore:            func() bool { return false },
		GetLossID:                func() uint64 { return 0 },
		IsStoreFull:              func() bool { return false },
		GetOwnEstimateMs:         func() int64 { return 0 },
		GetExtrapolatedTimeMs:    func() int64 { return 0 },
		RaiseMinIDTimeMs:         func(timeMs int64) int64 { return timeMs },
		IDRetention:              idRetention,
		IDFutureTolerance:        min(max(idRetention, time.Minute), maxIDFutureTolerance),
		ImportGracePeriod:        10 * time.Second,
		CeilingLookahead:         time.Second,
		MaxTakeoverWait:          maxTakeoverWait,
		GuardWindow:              400 * time.Millisecond,
		CommitWindow:             1500 * time.Millisecond,
		ValidityLookaheadPercent: 100,
		MaxValidityLookahead:     50 * time.Millisecond,
		RequestTimeout:           2 * time.Second,
		Watches:                  watch.NewTableConfig(),
		Feeds:                    feedlog.NewConfig(),
		RetryInterval:            100 * time.Millisecond,
		MinBlockerTimeout:        10 * time.Millisecond,
		MaxHoldTime:              5 * time.Second,
		MaxGrantRepetitions:      3,
		QueueSampleInterval:      25 * time.Millisecond,
		OverloadedLockWait:       25 * time.Millisecond,
		OrphanTimeout:            time.Second,
		RewriteDelay:             500 * time.Millisecond,
		HistoryRetention:         time.Second,
		OutcomeRetention:         30 * time.Second,
		CollectInterval:          2 * time.Second,
		ScanInterval:             10 * time.Minute,
		ScanPageInterval:         10 * time.Millisecond,
		ScanPageSize:             256,
		MaxPendingRequests:       16384,
		MaxTasksPerFlush:         1024,
		MaxOvertakingDistance:    128,
		MaxKeyVersions:           8192,
		MinIndexedVersions:       128,
		MaxUnresolvedVersions:    1024,
		MaxMarkedAttempts:        maxMarkedAttempts,
		CacheBytes:               64 << 20,
		MaxInlineBytes:           4 << 10,
		ChunkBytes:               256 << 10,
		MinLargeRecordBytes:      256 << 10,
	}
}

// scaleByShard returns a fraction of duration that differs widely between any few shards.
func (c *Config) scaleByShard(duration time.Duration) time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // Times 2^-64.
	scaled, _ := bits.Mul64(uint64(c.Shard)*goldenRatio, uint64(duration))
	return time.Duration(scaled)
}

func (c *Config) getSmallPageSize() int { return (c.ScanPageSize + 3) / 4 }
