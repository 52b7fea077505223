package feed

import (
	"errors"
	"fmt"
	"sort"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Start selects the position of a consumer without a cursor.
type Start int

// The values of Start.
const (
	StartAtOldest Start = iota
	StartAtSnapshot
	StartAtPresent
)

// Request selects what a Reader reads.
type Request struct {
	Name string
	// Cursor, unless it is nil, replaces Start.
	Cursor    *Cursor
	Start     Start
	Partition Partition
	// Follows continues beyond the present.
	Follows bool
	// EndTs, unless it is 0, replaces the present, and counts as the only consistent point. The last batch has that timestamp, unless the start is later.
	EndTs hlc.Timestamp
	// CallAge is the time since the consumer's call, which StartAtPresent refers to.
	CallAge time.Duration
}

// ReaderConfig holds the parameters of a Reader. Safety depends on none of them.
type ReaderConfig struct {
	ShardCount int
	// PollInterval is the pause after a page that reached the present.
	PollInterval time.Duration
	// BufferBytes bounds the undelivered changes and the pages in transit. They can exceed it by a quarter, a batch and two transactions (F15).
	BufferBytes int
	// MaxPageBytes bounds a page of several transactions.
	MaxPageBytes int
	// BatchBytes ends a batch. Its last transaction may exceed it.
	BatchBytes int
	// SnapshotLookahead is how far above the clocks the first try pins a snapshot (S1).
	SnapshotLookahead, SnapshotLease time.Duration
	SnapshotPageSize                 int
	// StallTimeout is the time without a taken page after which the renewals of a snapshot report a stall (F9). 0 means never.
	StallTimeout time.Duration
	// MinPauseTimeout is the least pause timeout of a barrier that has one (F11).
	MinPauseTimeout time.Duration
	// StatusTimeout is the first wait for the shards that the consumer may not need.
	StatusTimeout time.Duration
	// PromptProbeTime is how long after the call a shard's clock still counts as that at the call (F12).
	PromptProbeTime time.Duration
	// DelegationRoundTrip is the round trip to the nearest shard from which an agent runs the barriers (F14).
	DelegationRoundTrip time.Duration
	// PartialBatchDelay is how long a consumer that follows keeps transactions back for the end of their atomic unit.
	PartialBatchDelay time.Duration
}

// DefaultBufferBytes keeps a consumer within 128 MiB with transactions of any size.
const DefaultBufferBytes = 48 << 20

// NewReaderConfig returns the default configuration of a consumer of partition.
func NewReaderConfig(shardCount int, partition Partition) ReaderConfig {
	const pollsPerSecond = 4000
	readCount := max(shardCount/int(partition.getCount()), 1)
	return ReaderConfig{
		ShardCount:   shardCount,
		PollInterval: min(max(time.Duration(readCount)*time.Second/pollsPerSecond, 100*time.Millisecond), time.Second),
		BufferBytes:  DefaultBufferBytes, MaxPageBytes: 1 << 20, BatchBytes: 256 << 10,
		SnapshotLookahead: 250 * time.Millisecond, SnapshotLease: SnapshotLease, SnapshotPageSize: 512,
		MinPauseTimeout: 25 * time.Millisecond, StatusTimeout: time.Second, PromptProbeTime: 100 * time.Millisecond,
		DelegationRoundTrip: 50 * time.Millisecond, PartialBatchDelay: time.Second,
	}
}

// Batch has either items of the snapshot or transactions, or only a later position.
type Batch struct {
	Items        []*record.Item
	Transactions []Transaction
	// IsSnapshot marks the batches of the snapshot. The last of them has a Cursor that is not in the snapshot.
	IsSnapshot bool
	// IsPartial means that Cursor is no consistent point (F11): the next batch belongs to the same atomic unit.
	IsPartial bool
	// Cursor is the position after the batch. With the CommitTs of a transaction, it is the position after that.
	Cursor Cursor
}

// Reader merges the pages of the shards into whole transactions, in the order of commitTs (F10).
type Reader struct {
	config      ReaderConfig
	request     Request
	environment Environment
	calledAt    time.Duration
	err         error
	// generation makes the Reader ignore the replies and timers from before a restart.
	generation   int
	hasDelivered bool
	// start is the position before the first batch.
	start    Cursor
	snapshot snapshotReader
	history  barrierHistory
	readerState
}

// readerState is what a restart discards.
type readerState struct {
	// keyPrefix is that of the feed.
	keyPrefix string
	// position is that after the last batch. isConsistent reports that no transaction separates it from a consistent point.
	position     Cursor
	isConsistent bool
	// clockTs is the highest clock of any reply, which arrived at clockReadAt.
	clockTs     hlc.Timestamp
	clockReadAt time.Duration
	// endTs is hlc.Infinity until the end is known.
	endTs  hlc.Timestamp
	probes []probeResult
	// callClocks is the result of estimateCallClocks, until a transaction is above it.
	callClocks []hlc.Timestamp
	// streams is nil until the shards are probed and the snapshot is read.
	streams []*stream
	buffer  streamBuffer
	// merged holds the undelivered transactions up to mergedTs, in order.
	merged      []Transaction
	mergedBytes int
	mergedTs    hlc.Timestamp
	// takenAt is the time of the last batch, or of the first requests for pages.
	takenAt time.Duration
	points  pointSchedule
}

// StartReader returns a Reader that has sent its first requests.
func StartReader(config ReaderConfig, request Request, environment Environment) *Reader {
	r := &Reader{config: config, request: request, environment: environment, calledAt: environment.GetElapsed() - request.CallAge}
	r.snapshot = snapshotReader{Reader: r, lookahead: config.SnapshotLookahead}
	r.err = ValidateName(request.Name)
	if count := request.Partition.getCount(); request.Partition.Index >= count || int(count) > config.ShardCount {
		r.err = fmt.Errorf("%w: partition %s needs an index below its count, and a count of at most the %d shards",
			ErrInvalidArgument, request.Partition, config.ShardCount)
	}
	if r.err == nil {
		r.probeCluster()
	}
	return r
}

// Err returns the reason why no further batch follows, or nil.
func (r *Reader) Err() error { return r.err }

// GetStart returns the position before the first batch, once that has been taken.
func (r *Reader) GetStart() Cursor { return r.start }

// IsDone reports whether the last batch has been taken.
func (r *Reader) IsDone() bool {
	return r.hasDelivered && !r.position.IsInSnapshot && r.position.Timestamp >= r.endTs
}

// Close ends the Reader. It releases a snapshot that no cursor names.
func (r *Reader) Close() {
	if !r.hasDelivered && r.request.Cursor == nil {
		r.snapshot.releasePins(false)
	}
	r.generation++
}

func (r *Reader) failWithError(err error) {
	r.err = err
	r.Close()
}

// bindCallback returns callback, or a function without effect after a restart or the end of the Reader.
func (r *Reader) bindCallback(callback func()) func() {
	generation := r.generation
	return func() {
		if generation == r.generation {
			callback()
		}
	}
}

// callShard passes a successful reply to done.
func (r *Reader) callShard(request *message.Message, done func(*message.Message)) {
	generation, sentAt := r.generation, r.environment.GetElapsed()
	r.environment.CallShard(request, func(reply *message.Message) {
		if generation != r.generation {
			return
		}
		r.history.hasPromptReply = r.history.hasPromptReply || r.environment.GetElapsed()-sentAt < r.config.DelegationRoundTrip
		r.recordSpentBudget(reply.GetFeedReply().GetSpentBudgetMs())
		err := convertFailure(reply)
		//mutation:F10.runningHistory false 3 of 3
		if probed := r.probes[reply.Shard].reply; err == nil && probed != nil && reply.HistoryId != probed.HistoryId {
			err = errAcceptedLoss
		}
		switch {
		case err == nil:
			if clockTs := reply.GetFeedReply().GetClockTs(); clockTs > r.clockTs {
				r.clockTs, r.clockReadAt = clockTs, r.environment.GetElapsed()
			}
			done(reply)
		case errors.Is(err, ErrCursorExpired) && !r.hasDelivered && r.request.Cursor == nil:
			r.Close()
			r.probeCluster()
		default:
			r.failWithError(err)
		}
	})
}

func newFeedMessage(shard int, body *message.FeedRequest) *message.Message {
	return &message.Message{Shard: uint32(shard), Body: &message.Message_Feed{Feed: body}}
}

func (r *Reader) startStreams() {
	r.mergedTs, r.takenAt = r.position.Timestamp, r.environment.GetElapsed()
	for _, shard := range r.request.Partition.listShards(r.config.ShardCount) {
		// A consumer that is at the end still asks each shard once, which detects an expired cursor.
		r.streams = append(r.streams, &stream{shard: shard, blockingShard: shard})
	}
	for _, s := range r.streams {
		s.isBusy = true
		r.requestPage(s, r.getMinPageBytes())
	}
	if r.request.EndTs != 0 {
		r.points.pendingTs = []hlc.Timestamp{r.request.EndTs}
	}
	r.points.isNeeded = !r.isConsistent || !r.request.Follows
	r.requestPoint()
}

// FindBlockingShard returns the shard for which the next batch waits, if that is known.
func (r *Reader) FindBlockingShard() (shard int, isKnown bool) {
	if r.streams == nil {
		return 0, false
	}
	return r.findSlowestStream().blockingShard, true
}

// TakeBatch returns the next batch, if there is one.
func (r *Reader) TakeBatch() (batch Batch, isTaken bool) {
	if r.err != nil || r.IsDone() {
		return Batch{}, false
	}
	hasPages := r.streams != nil && r.mergeStreams()
	if !r.hasDelivered {
		r.start = r.position
	}
	if r.position.IsInSnapshot {
		batch, isTaken = r.snapshot.takePage()
	} else if hasPages {
		batch, isTaken = r.takeTransactions()
		r.requestPages()
	}
	if isTaken {
		r.hasDelivered, r.takenAt = true, r.environment.GetElapsed()
	}
	batch.Cursor, batch.IsPartial = r.position, !r.isConsistent
	return batch, isTaken
}

// hasFullBatch does not count the last transaction, so that the batch which ends an atomic unit has one.
func (r *Reader) hasFullBatch() bool {
	return len(r.merged) > 1 && r.mergedBytes-r.merged[len(r.merged)-1].sizeBytes >= r.config.BatchBytes
}

// takeTransaction moves the position past the first merged transaction.
func (r *Reader) takeTransaction() Transaction {
	taken := r.merged[0]
	r.merged[0], r.buffer.usedBytes = Transaction{}, r.buffer.usedBytes-taken.sizeBytes
	r.merged, r.mergedBytes, r.position.Timestamp, r.isConsistent = r.merged[1:], r.mergedBytes-taken.sizeBytes, taken.CommitTs, false
	return taken
}

// takeTransactions ends a batch at the next consistent point, at BatchBytes, or after PartialBatchDelay.
func (r *Reader) takeTransactions() (batch Batch, isTaken bool) {
	pendingTs := r.points.pendingTs
	hasPoint, count := len(pendingTs) > 0 && pendingTs[0] <= r.mergedTs, len(r.merged)-1
	switch {
	case hasPoint:
		count = sort.Search(len(r.merged), func(index int) bool { return r.merged[index].CommitTs > pendingTs[0] })
	case r.hasFullBatch():
	//mutation:F11.partialDelay false 1 of 3
	case r.request.Follows && count > 0 && r.environment.GetElapsed()-r.takenAt >= r.config.PartialBatchDelay:
	case len(r.merged) == 0 && r.isConsistent && r.mergedTs > r.position.Timestamp:
		r.position.Timestamp = r.mergedTs
		return Batch{}, true
	default:
		return Batch{}, false
	}
	for sizeBytes := 0; len(batch.Transactions) < count && sizeBytes < r.config.BatchBytes; {
		taken := r.takeTransaction()
		batch.Transactions, sizeBytes = append(batch.Transactions, taken), sizeBytes+taken.sizeBytes
	}
	//mutation:F11.partial before r.isConsistent = true
	if hasPoint && len(batch.Transactions) == count {
		r.position.Timestamp, r.isConsistent, r.points.pendingTs = max(r.position.Timestamp, pendingTs[0]), true, pendingTs[1:]
		r.requestPoint()
	}
	return batch, true
}
