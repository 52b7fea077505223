package jubilee

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// The errors of [Client.ScanChanges].
var (
	// ErrFeedNotFound means that no feed has the name. `jubilee feed create` creates one.
	ErrFeedNotFound = feed.ErrNotFound
	// ErrCursorExpired means that the transactions after a cursor are no longer all available: it is older than the
	// feed's retention or a purge, or from before an accepted loss or a restore. Start again with [StartAtSnapshot].
	ErrCursorExpired = feed.ErrCursorExpired
	// ErrFeedDelayed is the only error after which ScanChanges continues. The feed has not advanced for
	// Options.DefaultTimeout. If it waits for a shard, the error also has its [ShardError].
	ErrFeedDelayed = writerhost.ErrFeedDelayed
)

// Cursor is a position in a change feed or a key scan: opaque, and safe in a header, URL or file. Any client can continue from it.
type Cursor string

// FeedStart selects where a consumer without a cursor starts.
type FeedStart int

const (
	// StartAtOldest starts with the oldest transaction that the feed has retained.
	StartAtOldest = FeedStart(feed.StartAtOldest)
	// StartAtSnapshot first yields every item under the feed's prefix, and then the transactions after that snapshot.
	StartAtSnapshot = FeedStart(feed.StartAtSnapshot)
	// StartAtPresent has the transactions that begin after the call, and omits those that were acknowledged before it.
	// After a failover or a late answer of a shard, it starts earlier instead of skipping any. A commit can overtake the
	// first requests of the scan, so await the first batch before one that the scan must have.
	StartAtPresent = FeedStart(feed.StartAtPresent)
)

// ScanChangesRequest selects a part of a change feed.
type ScanChangesRequest struct {
	// Feed is the name of the feed.
	Feed string
	// After, unless it is empty, is the position to continue from. Start is then ignored.
	After Cursor
	Start FeedStart
	// Follow waits for new transactions. Otherwise the scan ends after all that were acknowledged before the call.
	Follow bool
	// PartitionCount, unless it is 0, divides the keys among that many consumers, at most one per shard. This
	// consumer gets the part of each transaction that writes the keys of PartitionIndex, which counts from 0.
	PartitionIndex, PartitionCount int
}

// ChangeBatch has items of the snapshot, or transactions, or only a later Cursor. The caller owns its slices.
type ChangeBatch struct {
	// Items are consistent with each other only once a batch has IsSnapshotComplete.
	Items              []Item
	IsSnapshotComplete bool
	Transactions       []CommittedTransaction
	// IsPartial means that the next batch belongs to the same atomic unit. Only the state after a batch without it has every
	// transaction that was acknowledged before one of its own began. Store a partial batch, but do not show it or act on it yet.
	IsPartial bool
	// Cursor is the position after the batch.
	Cursor Cursor
	// Token, in [Session.MergeToken], orders the session's commits after this batch also within an atomic unit.
	Token Token
}

// CommittedTransaction is one transaction in a change feed.
type CommittedTransaction struct {
	ID TransactionID
	// Version is that of its [CommitResult].
	Version Version
	// Changes holds its writes under the feed's prefix, sorted by key. Those of one key apply in order.
	Changes []Change
	// Cursor is the position after the transaction.
	Cursor Cursor
}

// ChangeKind is the kind of a [Change].
type ChangeKind int

// The kinds correspond to [PutValue], [DeleteKey], [SetField], [DeleteField] and [AddCounter]. A [PutItem] appears as
// ChangePut, followed by one change per field and counter.
const (
	ChangePut         = ChangeKind(record.Operation_PUT)
	ChangeDelete      = ChangeKind(record.Operation_DELETE)
	ChangeSetField    = ChangeKind(record.Operation_SET_FIELD)
	ChangeDeleteField = ChangeKind(record.Operation_DELETE_FIELD)
	ChangeAddCounter  = ChangeKind(record.Operation_ADD_COUNTER)
)

func (k ChangeKind) String() string {
	if k < ChangePut || k > ChangeAddCounter {
		return fmt.Sprintf("ChangeKind(%d)", int(k))
	}
	return [...]string{"put", "delete", "set_field", "delete_field", "add_counter"}[k-ChangePut]
}

// Change is one write of a committed transaction. It is the operation, not the resulting item.
type Change struct {
	Kind ChangeKind
	Key  string
	// Name is that of the field or counter.
	Name  string
	Value []byte
	Delta int64
}

// ToWrite returns the write that repeats c.
func (c Change) ToWrite() Write {
	return Write{Key: c.Key, Kind: record.Operation_Kind(c.Kind), Name: c.Name, Value: c.Value, Delta: c.Delta}
}

// ScanChanges yields the committed transactions of a change feed, each once and whole. Their order is the one in which
// they took effect, so each follows everything that its session or its conditions had seen. Real-time order holds between
// atomic units: apply a batch as a whole, and see [ChangeBatch.IsPartial]. Continuing from a cursor repeats and skips nothing.
//
// The scan ends with any error but [ErrFeedDelayed], or when the loop exits. It buffers up to 128 MiB beside the batch of
// the loop's body. A cursor within a snapshot expires 30 s after its scan has ended.
func (c *Client) ScanChanges(ctx context.Context, request ScanChangesRequest) iter.Seq2[ChangeBatch, error] {
	callTime := writerhost.GetCallTime(ctx)
	return func(yield func(ChangeBatch, error) bool) {
		scan := changeScan{callTime: callTime, yield: yield}
		err := scan.setRequest(request)
		for host := c.getHost(); err == nil; host = c.getHost() {
			if err = scan.yieldResults(ctx, host); !errors.Is(err, ErrClosed) || host == c.getHost() {
				break
			}
			err = nil // The configuration has changed.
		}
		if err != nil {
			yield(ChangeBatch{}, scan.wrapError(err))
		}
	}
}

// changeScan is one iteration of ScanChanges.
type changeScan struct {
	// request continues after the latest batch.
	request  feed.Request
	callTime time.Time
	// splitCursor is the caller's cursor if that is within a transaction, until the rest of that is yielded.
	splitCursor *feed.Cursor
	yield       func(ChangeBatch, error) bool
}

func (s *changeScan) setRequest(request ScanChangesRequest) error {
	index, count := request.PartitionIndex, request.PartitionCount
	s.request = feed.Request{
		Name: request.Feed, Start: feed.Start(request.Start), Follows: request.Follow,
		Partition: feed.Partition{Index: uint16(index), Count: uint16(count)},
	}
	if count < 0 || count > hlc.MaxShardCount || index < 0 || index >= max(count, 1) {
		return fmt.Errorf("%w: partition index %d must be below the partition count %d, and that at most the shard count",
			ErrInvalidArgument, index, count)
	}
	if request.Start < StartAtOldest || request.Start > StartAtPresent {
		return fmt.Errorf("%w: Start %d is unknown", ErrInvalidArgument, request.Start)
	}
	if request.After != "" {
		cursor, err := feed.ParseCursor(string(request.After))
		if err != nil {
			return err
		}
		if s.request.Cursor = &cursor; cursor.RemainingChangeCount != 0 {
			if !cursor.Partition.Equals(s.request.Partition) {
				return fmt.Errorf("%w: the cursor is within a transaction of partition %s, so it cannot continue partition %s",
					ErrInvalidArgument, cursor.Partition, s.request.Partition)
			}
			s.splitCursor = new(cursor)
			cursor.Timestamp, cursor.RemainingChangeCount = cursor.Timestamp-1, 0
		}
	}
	return feed.ValidateName(request.Feed)
}

// yieldResults returns nil if the scan is complete, or the loop has exited.
func (s *changeScan) yieldResults(ctx context.Context, host *writerhost.Host) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	results, request, readErr := make(chan writerhost.FeedResult), s.request, make(chan error, 1)
	go func() {
		defer close(results)
		readErr <- host.ReadFeed(ctx, request, s.callTime, results)
	}()
	defer func() { // This also runs after a panic of the loop's body.
		cancel()
		for range results {
		}
	}()
	for result := range results {
		var batch ChangeBatch
		if result.Err == nil {
			if batch, err = convertBatch(result.Batch); err != nil {
				return err
			}
			if err = s.omitDeliveredChanges(batch); err != nil {
				return err
			}
			s.request.Cursor = new(result.Batch.Cursor)
			var history writer.Session
			history.RaiseToken(result.Batch.Cursor.Timestamp)
			batch.Token = Token(host.FormatToken(&history))
		}
		if !s.yield(batch, s.wrapError(result.Err)) {
			return nil
		}
	}
	return <-readErr
}

// omitDeliveredChanges shortens the first transaction after splitCursor to its remaining changes.
func (s *changeScan) omitDeliveredChanges(batch ChangeBatch) error {
	if s.splitCursor == nil {
		return nil
	}
	count := int(s.splitCursor.RemainingChangeCount)
	if len(batch.Transactions) == 0 || batch.Transactions[0].Version != Version(s.splitCursor.Timestamp) || len(batch.Transactions[0].Changes) < count {
		return fmt.Errorf("%w: the feed lacks the transaction that it is within; start again from a snapshot", ErrCursorExpired)
	}
	first := &batch.Transactions[0]
	first.Changes, s.splitCursor = first.Changes[len(first.Changes)-count:], nil
	return nil
}

func (s *changeScan) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read feed %.64q: %w", s.request.Name, err)
}

func convertBatch(batch feed.Batch) (ChangeBatch, error) {
	converted := ChangeBatch{Cursor: Cursor(batch.Cursor.String()), IsSnapshotComplete: batch.IsSnapshot && !batch.Cursor.IsInSnapshot}
	converted.IsPartial = batch.IsPartial
	converted.Items = slices.Grow(converted.Items, len(batch.Items))
	for _, item := range batch.Items {
		state := &message.KeyState{Exists: true, Version: item.Version, Value: item.Value, Entries: item.Entries}
		converted.Items = append(converted.Items, convertState(item.Key, state))
	}
	converted.Transactions = slices.Grow(converted.Transactions, len(batch.Transactions))
	for _, transaction := range batch.Transactions {
		id, writes, err := transaction.ListWrites()
		if err != nil {
			return ChangeBatch{}, err
		}
		changes, err := decodeChanges(writes)
		if err != nil {
			return ChangeBatch{}, err
		}
		batch.Cursor.Timestamp = transaction.CommitTs
		converted.Transactions = append(converted.Transactions,
			CommittedTransaction{id.UUID(), Version(transaction.CommitTs), changes, Cursor(batch.Cursor.String())})
	}
	return converted, nil
}

func decodeChanges(writes []record.EncodedWrite) ([]Change, error) {
	count := 0
	for _, write := range writes {
		count += write.CountOperations()
	}
	changes := make([]Change, 0, count)
	for _, write := range writes {
		err := write.VisitOperations(func(operation *record.Operation) {
			changes = append(changes, Change{ChangeKind(operation.Kind), write.Key, operation.Name, operation.Value, operation.Delta})
		})
		if err != nil {
			return nil, err
		}
	}
	return changes, nil
}
