package feed

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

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
	// EndTs, unless it is 0, replaces the present. The last batch has that timestamp, unless the start is later.
	EndTs hlc.Timestamp
}

// ReaderConfig holds the parameters of a Reader. Safety depends on none of them.
type ReaderConfig struct {
	ShardCount int
	// PollInterval is the pause after a page that reached the present.
	PollInterval time.Duration
	// PageBytes is the size of the pages of one shard. The Reader buffers up to two of each.
	PageBytes int
	// BatchBytes ends a batch. Its last transaction may exceed it.
	BatchBytes int
	// SnapshotLookahead is how far above the clocks the first try pins a snapshot (S1).
	SnapshotLookahead, SnapshotLease time.Duration
	SnapshotPageSize                 int
}

// NewReaderConfig returns the default configuration of a consumer of partition.
func NewReaderConfig(shardCount int, partition Partition) ReaderConfig {
	const pollsPerSecond, bufferBytes = 4000, 32 << 20
	readCount := max(shardCount/int(partition.getCount()), 1)
	return ReaderConfig{
		ShardCount:   shardCount,
		PollInterval: min(max(time.Duration(readCount)*time.Second/pollsPerSecond, 100*time.Millisecond), time.Second),
		PageBytes:    min(max(bufferBytes/readCount, 32<<10), 512<<10), BatchBytes: 256 << 10,
		SnapshotLookahead: 250 * time.Millisecond, SnapshotLease: SnapshotLease, SnapshotPageSize: 512,
	}
}

// Transaction is the part of a committed transaction that belongs to a feed and partition.
type Transaction struct {
	ID       record.ID
	CommitTs hlc.Timestamp
	// Writes is in the order of keys.
	Writes []*record.KeyWrite
}

// Batch has either items of the snapshot or transactions, or only a later position.
type Batch struct {
	Items        []*record.Item
	Transactions []Transaction
	// IsSnapshot marks the batches of the snapshot. The last of them has a Cursor that is not in the snapshot.
	IsSnapshot bool
	// Cursor is the position after the batch. With the CommitTs of a transaction, it is the position after that.
	Cursor Cursor
}

// Reader merges the pages of the shards into whole transactions, in the order of commitTs (F10).
type Reader struct {
	// keyPrefix is that of the feed.
	keyPrefix   string
	config      ReaderConfig
	request     Request
	environment Environment
	err         error
	// generation makes the Reader ignore the replies and timers from before a restart.
	generation int
	// position is that after the last batch.
	position     Cursor
	hasDelivered bool
	// clockTs is the highest clock of any reply.
	clockTs, endTs hlc.Timestamp
	historyIDs     []uint64
	// streams is nil until the shards are probed and the snapshot is read.
	streams []*stream
	// merged holds the undelivered changes up to mergedTs, in order.
	merged   []*record.Change
	mergedTs hlc.Timestamp
	snapshot snapshotReader
}

// stream holds the changes of one shard above mergedTs and up to throughTs.
type stream struct {
	shard, blockingShard int
	changes              []*record.Change
	sizeBytes            int
	throughTs            hlc.Timestamp
	// scanStartTs and scanOwner are those of the next FeedRequest.
	scanStartTs hlc.Timestamp
	scanOwner   uint64
	// isBusy reports that a request or a poll interval is in progress.
	isBusy bool
}

// StartReader returns a Reader that has sent its first requests.
func StartReader(config ReaderConfig, request Request, environment Environment) *Reader {
	r := &Reader{config: config, request: request, environment: environment}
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

// GetPosition returns the position before the next batch. Until the first batch, it may change without one.
func (r *Reader) GetPosition() Cursor { return r.position }

// IsDone reports whether the last batch has been taken.
func (r *Reader) IsDone() bool {
	return r.hasDelivered && !r.position.IsInSnapshot && r.position.Timestamp >= r.endTs
}

// Close ends the Reader. It releases a snapshot that no cursor names.
func (r *Reader) Close() {
	if !r.hasDelivered && r.request.Cursor == nil {
		r.snapshot.releasePins()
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
	generation := r.generation
	r.environment.CallShard(request, func(reply *message.Message) {
		if generation != r.generation {
			return
		}
		err := convertFailure(reply)
		//mutation:F10.runningHistory false 2 of 2
		if err == nil && reply.HistoryId != r.historyIDs[reply.Shard] {
			err = errAcceptedLoss
		}
		switch {
		case err == nil:
			done(reply)
		case errors.Is(err, ErrCursorExpired) && !r.hasDelivered && r.request.Cursor == nil:
			r.Close()
			r.probeCluster()
		default:
			r.failWithError(err)
		}
	})
}

var errAcceptedLoss = fmt.Errorf("%w: an operator has since accepted a loss of writes, so the cluster may lack transactions from before it; %s",
	ErrCursorExpired, restartAdvice)

func (r *Reader) probeCluster() {
	r.streams, r.merged, r.position = nil, nil, Cursor{}
	generation := r.generation
	probeShards(r.environment, r.config.ShardCount, func(replies []*message.Message, clockTs hlc.Timestamp, err error) {
		if generation != r.generation {
			return
		}
		r.clockTs, r.endTs = clockTs, cmp.Or(r.request.EndTs, clockTs)
		if r.request.Follows {
			r.endTs = hlc.Infinity
		}
		if err == nil {
			err = r.choosePosition(replies)
		}
		switch {
		case err != nil:
			r.failWithError(err)
		case r.request.Cursor == nil && r.request.Start == StartAtSnapshot:
			r.snapshot.pinShards()
		case r.position.IsInSnapshot:
			r.snapshot.startScans()
		default:
			r.startStreams()
		}
	})
}

// choosePosition sets position, except for the timestamp of a new snapshot.
func (r *Reader) choosePosition(probeReplies []*message.Message) error {
	definition, given := getCatalog(probeReplies[CatalogShard]).FindFeed(r.request.Name), r.request.Cursor
	switch {
	case definition == nil && given != nil:
		return fmt.Errorf("%w: it was deleted, or the cursor is from another cluster or from before a restore", ErrNotFound)
	case definition == nil:
		return fmt.Errorf("%w: `jubilee feed create %s` creates it", ErrNotFound, r.request.Name)
	case definition.StartTs == 0:
		return fmt.Errorf("%w: its creation is incomplete; repeat `jubilee feed create`", ErrNotFound)
	}
	var histories []byte
	r.historyIDs = r.historyIDs[:0]
	for _, reply := range probeReplies {
		r.historyIDs, histories = append(r.historyIDs, reply.HistoryId), binary.BigEndian.AppendUint64(histories, reply.HistoryId)
	}
	r.position.CursorHeader = CursorHeader{
		FeedID: definition.Id, HistoryDigest: xxhash.Sum64(histories), Timestamp: definition.StartTs, Partition: r.request.Partition,
	}
	r.clockTs, r.keyPrefix = max(r.clockTs, definition.StartTs), definition.KeyPrefix
	if given != nil {
		if err := r.checkCursor(given); err != nil {
			return err
		}
	}
	for _, shard := range r.request.Partition.listShards(r.config.ShardCount) {
		log := findLog(probeReplies[shard], definition.Id)
		if log == nil {
			return newMissingFeedError(shard)
		}
		r.position.Timestamp = max(r.position.Timestamp, log.TrimmedTs)
	}
	if given != nil {
		r.position, r.position.Partition = *given, r.request.Partition
	} else if r.request.Start == StartAtPresent {
		r.position.Timestamp = r.clockTs
	}
	return nil
}

func (r *Reader) checkCursor(given *Cursor) error {
	partition := r.request.Partition
	switch {
	case given.FeedID != r.position.FeedID:
		return fmt.Errorf("%w: it belongs to another feed, to a deleted one of this name, or to the cluster before a restore; %s",
			ErrCursorExpired, restartAdvice)
	//mutation:F10.cursorHistory false
	case given.HistoryDigest != r.position.HistoryDigest:
		return errAcceptedLoss
	case given.Timestamp > r.clockTs:
		return fmt.Errorf("%w: it is ahead of every shard, so the cluster has returned to an older state; %s", ErrCursorExpired, restartAdvice)
	case !given.Partition.includes(partition) || given.IsInSnapshot && !partition.includes(given.Partition):
		return fmt.Errorf("%w: the cursor belongs to partition %s, so it cannot continue partition %s", ErrInvalidArgument, given.Partition, partition)
	}
	return nil
}

func (r *Reader) startStreams() {
	r.mergedTs = r.position.Timestamp
	for _, shard := range r.request.Partition.listShards(r.config.ShardCount) {
		// A consumer that is at the end still asks each shard once, which detects an expired cursor.
		r.streams = append(r.streams, &stream{shard: shard, blockingShard: shard})
	}
	for _, s := range r.streams {
		r.requestPage(s)
	}
}

func (r *Reader) requestPage(s *stream) {
	if s.isBusy || s.sizeBytes >= r.config.PageBytes || s.throughTs >= r.endTs {
		return
	}
	s.isBusy = true
	body := &message.FeedRequest{
		FeedId: r.position.FeedID, AfterTs: max(s.throughTs, r.mergedTs), MaxBytes: uint32(r.config.PageBytes),
		ScanStartTs: s.scanStartTs, ScanOwner: s.scanOwner, ClockTs: r.clockTs, KeyPrefix: r.keyPrefix,
	}
	r.callShard(&message.Message{Shard: uint32(s.shard), Body: &message.Message_Feed{Feed: body}}, func(reply *message.Message) {
		page := reply.GetFeedReply()
		if page.ScanStartTs != 0 {
			s.scanStartTs, s.scanOwner = page.ScanStartTs, reply.Owner
		}
		s.changes, s.throughTs, s.blockingShard = append(s.changes, page.Changes...), page.ThroughTs, int(page.BlockingShard)
		s.sizeBytes += sumChangeBytes(page.Changes)
		r.clockTs = max(r.clockTs, page.ClockTs)
		resume := func() {
			s.isBusy = false
			r.requestPage(s)
		}
		if page.HasMore {
			resume()
		} else if s.throughTs < r.endTs {
			r.environment.ScheduleAfter(r.config.PollInterval, r.bindCallback(resume))
		}
	})
}

func sumChangeBytes(changes []*record.Change) (sizeBytes int) {
	for _, change := range changes {
		sizeBytes += change.SizeVT()
	}
	return sizeBytes
}

func (r *Reader) findSlowestStream() *stream {
	return slices.MinFunc(r.streams, func(x, y *stream) int { return cmp.Compare(x.throughTs, y.throughTs) })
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
	switch {
	case r.err != nil || r.IsDone():
	case r.position.IsInSnapshot:
		batch, isTaken = r.snapshot.takePage()
	case r.streams != nil && (len(r.merged) > 0 || r.mergeStreams()):
		batch, isTaken = r.takeTransactions(), true
	}
	r.hasDelivered = r.hasDelivered || isTaken
	return batch, isTaken
}

// mergeStreams fills merged, and reports whether there is a position to deliver.
func (r *Reader) mergeStreams() bool {
	throughTs := r.findSlowestStream().throughTs
	//mutation:F10.slowestShard replace throughTs => max(throughTs, r.streams[0].throughTs)
	mergedTs := max(min(throughTs, r.endTs), r.mergedTs)
	if throughTs < r.mergedTs || mergedTs == r.mergedTs && r.hasDelivered {
		return false
	}
	r.mergedTs, r.merged = mergedTs, nil
	for _, s := range r.streams {
		count := sort.Search(len(s.changes), func(index int) bool { return s.changes[index].Timestamp > mergedTs })
		r.merged = append(r.merged, s.changes[:count]...)
		s.sizeBytes -= sumChangeBytes(s.changes[:count])
		s.changes = slices.Delete(s.changes, 0, count)
		r.requestPage(s)
	}
	slices.SortFunc(r.merged, func(x, y *record.Change) int { return cmp.Compare(x.Timestamp, y.Timestamp) })
	return true
}

func (r *Reader) takeTransactions() (batch Batch) {
	for sizeBytes := 0; len(r.merged) > 0 && sizeBytes < r.config.BatchBytes; {
		first, count := r.merged[0], 1
		writes := slices.Clip(first.Writes)
		for ; count < len(r.merged) && r.merged[count].Timestamp == first.Timestamp; count++ {
			writes = append(writes, r.merged[count].Writes...)
		}
		if len(writes) > 1 {
			writes = slices.SortedFunc(slices.Values(writes), func(x, y *record.KeyWrite) int { return strings.Compare(x.Key, y.Key) })
			//mutation:F10.duplicates skip
			writes = slices.CompactFunc(writes, func(x, y *record.KeyWrite) bool { return x.Key == y.Key })
		}
		batch.Transactions = append(batch.Transactions, Transaction{first.Attempt.Decode().ID, first.Timestamp, writes})
		sizeBytes += sumChangeBytes(r.merged[:count])
		r.merged, r.position.Timestamp = r.merged[count:], first.Timestamp
	}
	if len(r.merged) == 0 {
		r.position.Timestamp = r.mergedTs
	}
	batch.Cursor = r.position
	return batch
}
