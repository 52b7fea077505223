package writer

import (
	"math"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/watch"
)

// Never is the time of a timer or deadline that is not set.
const Never = time.Duration(math.MaxInt64)

// Environment is everything outside a Writer. No method may block or call back into the Writer.
type Environment interface {
	// GetElapsed returns monotonic time since an arbitrary origin. It never decreases.
	GetElapsed() time.Duration
	// GetRandom returns 64 random bits.
	GetRandom() uint64
	// SendRequest sends request to the agent of request.Shard. isRetry reports that an earlier copy
	// timed out. The reply goes to Writer.Receive.
	SendRequest(request *message.Message, isRetry bool)
}

// Config holds the parameters of a Writer. Safety depends on none of the durations and limits.
type Config struct {
	ShardCount int
	// VersionGate says which messages the Writer may send.
	VersionGate *version.Gate
	// Request IDs are FirstRequestID, which is random, plus multiples of RequestIDStride.
	FirstRequestID, RequestIDStride uint64
	// IDClock supplies the time in new IDs. Writers with one origin of elapsed time may share it.
	IDClock *IDClock
	// ShardClocks may be shared by Writers.
	ShardClocks ShardClocks
	// SuspectedShards holds, for each shard, whether any Writer that shares it has found the shard down since its last result.
	SuspectedShards []atomic.Bool
	// ResolveLog may be nil, or shared by Writers with one origin of elapsed time.
	ResolveLog *ResolveLog
	// OverloadTable may be shared by Writers with one origin of elapsed time.
	OverloadTable *OverloadTable
	HotKeys       *HotKeyTable
	LossDetector  *LossDetector
	// FindPeer may return the same Peers to Writers with one origin of elapsed time.
	FindPeer PeerFinder
	// IsUploading reports whether a large request has not yet reached the node of shard, and the connection has advanced within maxIdleTime.
	IsUploading func(shard int, maxIdleTime time.Duration) bool
	// MinTimeout and MaxTimeout bound the retransmission timeout, which follows the latency and the
	// traffic of each Peer. MinTimeout also bounds the backoff between attempts.
	MinTimeout, MaxTimeout time.Duration
	// MaxHedgeCount bounds the copies of a request that precede its timeout, while other transactions wait for its commit (Q9).
	MaxHedgeCount int
	// MaxEmbeddingBytes is the size from which a Prepare carries no Begin (C12), since it may wait behind other large ones.
	MaxEmbeddingBytes int
	// MaxOrdinaryRounds is the number of rounds of a read after which the next is synchronized (V5). It is also the number of
	// failed validations after which a read-only closure synchronizes all shards (V3).
	MaxOrdinaryRounds int
	// MaxNarrowKeys is the number of keys above which a read is synchronized earlier (R8).
	MaxNarrowKeys int
	// DownTimeout is the least time that a probe stays unanswered before its shard counts as down.
	DownTimeout time.Duration
	// MaxParkedRequests bounds the requests that wait for down shards or blocked keys. At the bound, a further
	// operation that needs one fails at once.
	MaxParkedRequests int
	// ReplyBudget bounds the replies that unfinished reads hold. Writers may share it.
	ReplyBudget *memory.Quota
	Watches     watch.SubscriptionConfig
}

// NewConfig returns the default configuration.
func NewConfig(shardCount int, firstRequestID uint64, idClock *IDClock) Config {
	return Config{
		ShardCount:        shardCount,
		FirstRequestID:    firstRequestID,
		RequestIDStride:   1,
		IDClock:           idClock,
		ShardClocks:       make(ShardClocks, shardCount),
		LossDetector:      &LossDetector{},
		SuspectedShards:   make([]atomic.Bool, shardCount),
		ResolveLog:        newResolveLog(shardCount),
		OverloadTable:     &OverloadTable{},
		HotKeys:           &HotKeyTable{},
		MinTimeout:        50 * time.Millisecond,
		FindPeer:          newPeerPerShard(shardCount),
		IsUploading:       func(int, time.Duration) bool { return false },
		MaxTimeout:        time.Second,
		MaxHedgeCount:     3,
		MaxEmbeddingBytes: 32 << 10,
		MaxOrdinaryRounds: 3,
		MaxNarrowKeys:     1000,
		DownTimeout:       150 * time.Millisecond,
		MaxParkedRequests: 1024,
		ReplyBudget:       memory.NewQuota(1 << 30),
		Watches:           watch.NewSubscriptionConfig(),
	}
}

// Call holds the parameters of one run of an Operation.
type Call struct {
	// Deadline is the elapsed time at which the operation fails with context.DeadlineExceeded, or Never.
	Deadline time.Duration
	// Done is called once, possibly from Start. It must not call back into the Writer.
	Done func()
	// CancelCause, if set, cancels the operation before it sends a request.
	CancelCause error
	// Refusal, if set, ends a Read or Commit with that error, as a call that had no effect.
	Refusal error
	// CredentialID is that of each request. A coordinator sets it to the credential of its caller (A2).
	CredentialID uint64
	// Admission may be nil. A parked operation then resumes by itself.
	Admission Admission
	// OnLaterHistory may be nil. It reports that a shard refuses a request until EvidenceSet.PermitHistories covers it, and must not block.
	OnLaterHistory func()
	// OnLockWait may be nil. It reports that a request waits for the lock of another transaction, and must not block.
	OnLockWait func()
	// Observations may be nil. The operation then publishes its observations itself.
	Observations *CallObservations
	// SendRequest, if set, replaces that of the Environment for the messages of this operation.
	SendRequest func(request *message.Message, isRetry bool)
	// Trace, if set, records the requests of this operation.
	Trace *Trace
}
