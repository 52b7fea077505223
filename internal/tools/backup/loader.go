package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// MaxBatchSize leaves room for the progress item in a transaction.
	MaxBatchSize  = record.MaxRequestKeys - 1
	maxBatchBytes = 512 << 10
)

// ConflictPolicy says what happens to an item whose key exists with different content.
type ConflictPolicy string

// The conflict policies.
const (
	ConflictFail      ConflictPolicy = "fail"
	ConflictSkip      ConflictPolicy = "skip"
	ConflictOverwrite ConflictPolicy = "overwrite"
)

// ErrConflict means that a key of the input exists with different content.
var ErrConflict = errors.New("the key exists with different content")

// loader commits the items of one input exactly once, however often it is interrupted. The input
// is divided into partitions, in each of which positions ascend. A batch moves the position of its
// partition in the same transaction as its writes, on condition that it has not moved.
type loader struct {
	client      *jubilee.Client
	operation   string
	options     Options
	policy      ConflictPolicy
	meter       *meter
	progressKey string
	// commitPermits bounds the batches in progress.
	commitPermits *semaphore.Weighted
	batchSizer    *batchSizer
	byteWindow    *byteWindow
	// startPositions holds the fields of the progress item when the run began.
	startPositions map[string][]byte
	// lockKey, if set, is created and deleted with the progress item, and excludes the loads of other inputs.
	lockKey string
	// hasItemAtLockKey means that an item of the input has replaced the lock. It then excludes other loads, and is not deleted.
	hasItemAtLockKey bool
	// joinsOtherRuns continues an unfinished load of the input without Options.Resume.
	joinsOtherRuns bool
	// initialFields are further fields of a new progress item.
	initialFields map[string][]byte
	// sendRead and sendCommit are Session.Read and Session.Commit, except in tests.
	sendRead   func(*jubilee.Session, context.Context, jubilee.ReadRequest) (jubilee.ReadResult, error)
	sendCommit func(*jubilee.Session, context.Context, jubilee.CommitRequest) (jubilee.CommitResult, error)
}

type loadItem struct {
	jubilee.Write
	position  int64
	byteCount int
	// shouldOverwrite means that the key was read with different content, which the policy replaces.
	shouldOverwrite bool
}

// newLoader returns the loader of the input that has digest.
func newLoader(client *jubilee.Client, operation string, digest []byte, policy ConflictPolicy, options Options) *loader {
	return &loader{
		client: client, operation: operation, options: options, policy: policy, meter: startMeter(operation, options), batchSizer: newBatchSizer(options.BatchSize),
		progressKey: formatProgressKey(operation, digest), commitPermits: semaphore.NewWeighted(int64(options.Concurrency)), byteWindow: newByteWindow(options.Concurrency),
		sendRead: (*jubilee.Session).Read, sendCommit: (*jubilee.Session).Commit,
	}
}

// admitBatch waits for the rate limit, the concurrency and the byte window. The caller calls release when the batch has ended.
func (l *loader) admitBatch(ctx context.Context, itemCount, byteCount int) (release func(), err error) {
	if err := l.meter.waitForRate(ctx, itemCount, byteCount); err != nil {
		return nil, err
	}
	if err := l.commitPermits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseBytes, err := l.byteWindow.admitBatch(ctx, byteCount)
	if err != nil {
		l.commitPermits.Release(1)
		return nil, err
	}
	return func() {
		releaseBytes()
		l.commitPermits.Release(1)
	}, nil
}

// retryCall repeats call until Options.Timeout, unless its error is about the request itself. It returns
// ErrOverloaded for an itemCount above 1: the existing items may together exceed a node's load budget, so the caller must split them.
func (l *loader) retryCall(ctx context.Context, itemCount int, call func(context.Context, *jubilee.Session) error) error {
	timeoutCtx, cancel := context.WithTimeout(ctx, l.options.Timeout)
	defer cancel()
	for {
		err := call(timeoutCtx, l.client.NewSession())
		if err == nil || errors.Is(err, jubilee.ErrConditionFailed) || errors.Is(err, jubilee.ErrInvalidArgument) || errors.Is(err, jubilee.ErrPermissionDenied) {
			return err
		}
		if wait.ForDuration(timeoutCtx, retryDelay) != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		if itemCount > 1 && errors.Is(err, jubilee.ErrOverloaded) {
			return err
		}
	}
}

// readItems reads keys in order, in several snapshots if their items exceed one reply.
func (l *loader) readItems(ctx context.Context, keys []jubilee.KeyRead) (items []jubilee.Item, err error) {
	err = l.retryCall(ctx, len(keys), func(ctx context.Context, session *jubilee.Session) error {
		result, err := l.sendRead(session, ctx, jubilee.ReadRequest{Keys: keys})
		items = result.Items
		return err
	})
	if !errors.Is(err, jubilee.ErrInvalidArgument) && !errors.Is(err, jubilee.ErrOverloaded) || len(keys) == 1 {
		return items, err
	}
	if items, err = l.readItems(ctx, keys[:len(keys)/2]); err != nil {
		return nil, err
	}
	rest, err := l.readItems(ctx, keys[len(keys)/2:])
	return append(items, rest...), err
}

// commitRequest may commit request twice, so it must be idempotent or have a condition that prevents it.
func (l *loader) commitRequest(ctx context.Context, itemCount int, request jubilee.CommitRequest) error {
	return l.retryCall(ctx, itemCount, func(ctx context.Context, session *jubilee.Session) error {
		_, err := l.sendCommit(session, ctx, request)
		return err
	})
}

// startLoad reads the progress item, or calls prepare and creates it.
func (l *loader) startLoad(ctx context.Context, prepare func() error) error {
	items, err := l.readItems(ctx, jubilee.SelectKeys(l.progressKey))
	switch {
	case err != nil:
		return err
	case items[0].Exists && !l.options.Resume && !l.joinsOtherRuns:
		return fmt.Errorf("%w: the cluster has an unfinished %s of this input; continue it with --resume", ErrInvalidInput, l.operation)
	case !items[0].Exists && l.options.Resume:
		return fmt.Errorf("%w: the cluster has no unfinished %s of this input: it is complete, has not started, or the input has changed", ErrInvalidInput, l.operation)
	case items[0].Exists:
		l.startPositions = items[0].Fields
		return nil
	}
	if err := prepare(); err != nil {
		return err
	}
	conditions, writes := []jubilee.Condition{jubilee.RequireKeyAbsent(l.progressKey)}, []jubilee.Write{jubilee.PutItem(l.progressKey, nil, l.initialFields, nil), newStartedWrite(l.progressKey)}
	if l.lockKey != "" {
		conditions, writes = append(conditions, jubilee.RequireKeyAbsent(l.lockKey)), append(writes, newStartedWrite(l.lockKey))
	}
	return l.commitUnlessChanged(ctx, conditions, writes...)
}

// commitUnlessChanged ignores a failed condition, whose cause is an attempt with an unknown outcome, or another process.
func (l *loader) commitUnlessChanged(ctx context.Context, conditions []jubilee.Condition, writes ...jubilee.Write) error {
	if err := l.commitRequest(ctx, 0, jubilee.CommitRequest{Conditions: conditions, Writes: writes}); !errors.Is(err, jubilee.ErrConditionFailed) {
		return err
	}
	return nil
}

func (l *loader) deleteProgress(ctx context.Context, conditions ...jubilee.Condition) error {
	writes := []jubilee.Write{jubilee.DeleteKey(l.progressKey)}
	if l.lockKey != "" && !l.hasItemAtLockKey {
		writes = append(writes, jubilee.DeleteKey(l.lockKey))
	}
	return l.commitUnlessChanged(ctx, conditions, writes...)
}

// runLoad calls load while the progress item exists, and deletes that item if load succeeds.
func (l *loader) runLoad(ctx context.Context, validation Result, prepare, load func() error) (Result, error) {
	l.meter.totalSteps.Store(validation.ItemCount)
	err := l.startLoad(ctx, prepare)
	if err == nil {
		err = markInterrupted(load())
	}
	if err == nil {
		err = markInterrupted(l.deleteProgress(ctx, jubilee.RequireKeyExists(l.progressKey)))
	}
	result := l.meter.finishRun()
	result.ElapsedSeconds += validation.ElapsedSeconds
	return result, err
}

// partition batches and commits a sequence of items. It is not safe for concurrent use.
type partition struct {
	*loader
	field string
	// positionName is what a position counts, for errors.
	positionName string
	// position is that of the last item that is known to be applied, or 0.
	position  int64
	batch     []*loadItem
	batchKeys map[string]bool
	byteCount int
	// batchSize is the number of items at which batch is full.
	batchSize int
}

func (l *loader) newPartition(index int, positionName string) *partition {
	p := &partition{loader: l, positionName: positionName, field: strconv.Itoa(index), batchKeys: map[string]bool{}}
	p.position = parsePosition(l.startPositions[p.field])
	return p
}

// parsePosition returns 0 for an absent field.
func parsePosition(field []byte) int64 {
	position, _ := strconv.ParseInt(string(field), 10, 64)
	return position
}

// addItem first commits the batch if item does not fit. It ignores an item that is already applied.
func (p *partition) addItem(ctx context.Context, item *loadItem) error {
	if len(p.batch) == p.batchSize || p.byteCount+item.byteCount > maxBatchBytes || p.batchKeys[item.Key] {
		if err := p.commitBatch(ctx); err != nil {
			return err
		}
	}
	if item.position <= p.position {
		p.meter.completedSteps.Add(1)
		return nil
	}
	if len(p.batch) == 0 {
		p.batchSize = min(p.meter.getBatchSize(), p.batchSizer.getSize())
	}
	p.batch, p.batchKeys[item.Key] = append(p.batch, item), true
	p.byteCount += item.byteCount
	return nil
}

func (p *partition) commitBatch(ctx context.Context) error {
	if len(p.batch) == 0 {
		return nil
	}
	release, err := p.admitBatch(ctx, len(p.batch), p.byteCount)
	if err != nil {
		return err
	}
	defer release()
	maxItemCount := len(p.batch)
	for firstPosition, endPosition := p.batch[0].position, p.batch[len(p.batch)-1].position; p.position < endPosition; {
		startTime, items, nextPosition := time.Now(), p.batch, endPosition
		if len(items) > maxItemCount {
			items, nextPosition = items[:maxItemCount], items[maxItemCount-1].position
		}
		err := p.commitRequest(ctx, len(items), p.buildRequest(items, nextPosition))
		switch {
		case err == nil:
			p.position, p.batch = nextPosition, p.batch[len(items):]
			p.byteWindow.addResult(int(sumBytes(items)), p.batchSizer.addLatency(time.Since(startTime)))
		case errors.Is(err, jubilee.ErrConditionFailed):
			err = p.reconcileBatch(ctx)
		case errors.Is(err, jubilee.ErrOverloaded) && len(items) > 1:
			maxItemCount, err = len(items)/2, nil
		default:
			err = fmt.Errorf("commit the batch that begins at %s %d: %w", p.positionName, firstPosition, err)
		}
		if err != nil {
			return err
		}
	}
	p.meter.countItems(len(p.batchKeys), p.byteCount)
	p.meter.completedSteps.Add(int64(len(p.batchKeys)))
	p.batch, p.byteCount = nil, 0
	clear(p.batchKeys)
	return nil
}

func (p *partition) buildRequest(items []*loadItem, endPosition int64) jubilee.CommitRequest {
	request := jubilee.CommitRequest{Conditions: make([]jubilee.Condition, 0, len(items)+2), Writes: make([]jubilee.Write, 0, len(items)+1)}
	request.Conditions = append(request.Conditions,
		jubilee.RequireFieldExists(p.progressKey, startedField),
		jubilee.RequireFieldEquals(p.progressKey, p.field, strconv.AppendInt(nil, p.position, 10)))
	if p.position == 0 {
		request.Conditions[1] = jubilee.RequireFieldAbsent(p.progressKey, p.field)
	}
	for _, item := range items {
		if request.Writes = append(request.Writes, item.Write); !item.shouldOverwrite {
			request.Conditions = append(request.Conditions, jubilee.RequireKeyAbsent(item.Key))
		}
	}
	request.Writes = append(request.Writes, jubilee.SetField(p.progressKey, p.field, strconv.AppendInt(nil, endPosition, 10)))
	return request
}

// reconcileBatch handles a failed condition. It removes the items that an earlier commit has
// applied, and those that the policy does not write.
func (p *partition) reconcileBatch(ctx context.Context) error {
	keys := []jubilee.KeyRead{{Key: p.progressKey, Fields: []string{p.field}}}
	for _, item := range p.batch {
		keys = append(keys, jubilee.KeyRead{Key: item.Key})
	}
	stored, err := p.readItems(ctx, keys)
	if err != nil {
		return err
	}
	if !stored[0].Exists {
		return errors.New("another process has finished loading this input")
	}
	p.position = parsePosition(stored[0].Fields[p.field])
	var remaining []*loadItem
	for index, item := range p.batch {
		switch existing := stored[index+1]; {
		case item.position <= p.position:
		case !existing.Exists:
			remaining = append(remaining, item)
		case bytes.Equal(existing.Value, item.Value) && maps.EqualFunc(existing.Fields, item.Fields, bytes.Equal) && maps.Equal(existing.Counters, item.Counters):
			p.meter.unchangedCount.Add(1)
		case p.policy == ConflictOverwrite:
			item.shouldOverwrite = true
			remaining = append(remaining, item)
		case p.policy == ConflictSkip:
			p.meter.skippedCount.Add(1)
		default:
			return fmt.Errorf("%s %d: key %q: %w", p.positionName, item.position, item.Key, ErrConflict)
		}
	}
	p.batch = remaining
	return nil
}
