package writerhost

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// releaseTimeout is short because the lease releases a pin anyway.
	releaseTimeout = 2 * time.Second
	// emptyBatchInterval is the least time between a batch and a following one that has only a cursor.
	emptyBatchInterval = time.Second
)

// feedLoop implements feed.Environment. One goroutine at a time runs its callbacks.
type feedLoop struct {
	host         *Host
	credentialID uint64
	// calls holds the time at which each call in progress has started.
	calls map[*writer.FeedCall]time.Time
	// err is set when the Host has canceled a call.
	err error

	mutex     sync.Mutex
	callbacks []func()
	// hasCallbacks has an element after each addition to callbacks.
	hasCallbacks chan struct{}
}

// newFeedLoop fails if the cluster version does not permit feeds.
func (h *Host) newFeedLoop(ctx context.Context) (*feedLoop, error) {
	if err := h.RequireFeature(ctx, feed.Feature, feed.CatalogShard); err != nil {
		return nil, err
	}
	return &feedLoop{
		host: h, credentialID: GetCredentialID(ctx), calls: map[*writer.FeedCall]time.Time{}, hasCallbacks: make(chan struct{}, 1),
	}, nil
}

func (l *feedLoop) postCallback(callback func()) {
	l.mutex.Lock()
	l.callbacks = append(l.callbacks, callback)
	l.mutex.Unlock()
	select {
	case l.hasCallbacks <- struct{}{}:
	default:
	}
}

func (l *feedLoop) runCallbacks() {
	l.mutex.Lock()
	callbacks := l.callbacks
	l.callbacks = nil
	l.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

func (l *feedLoop) getStripe(call *writer.FeedCall) *stripe {
	return l.host.stripes[int(call.Request.Shard)%len(l.host.stripes)]
}

func (l *feedLoop) CallShard(request *message.Message, done func(*message.Message)) {
	call := &writer.FeedCall{Request: request}
	l.calls[call] = time.Now()
	finishCall := func() {
		delete(l.calls, call)
		if call.Err != nil {
			l.err = call.Err
		} else {
			done(call.Reply)
		}
	}
	//mutation:A2.coordinatorFeed replace l.credentialID => 0
	parameters := writer.Call{Deadline: writer.Never, CredentialID: l.credentialID, Done: func() { l.postCallback(finishCall) }}
	l.getStripe(call).startOperation(call, parameters)
}

// StartCopies implements feed.CopySender.
func (l *feedLoop) StartCopies(requests []*message.Message) {
	isInRound := make(map[*message.Message]bool, len(requests))
	for _, request := range requests {
		isInRound[request] = true
	}
	for call := range l.calls {
		if isInRound[call.Request] {
			s := l.getStripe(call)
			s.mutex.Lock()
			s.writer.StartCopies(call)
			s.unlockWriter()
		}
	}
}

func (l *feedLoop) ScheduleAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.postCallback(callback) })
}

func (l *feedLoop) GetRandom() uint64 { return rand.Uint64() }

func (l *feedLoop) GetElapsed() time.Duration { return time.Since(l.host.origin) }

// runUntil returns nil once isDone is true.
func (l *feedLoop) runUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() && l.err == nil {
		select {
		case <-l.hasCallbacks:
			l.runCallbacks()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return l.err
}

// cancelCalls first lets the releases of a snapshot complete, since the process may exit next.
func (l *feedLoop) cancelCalls() {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_ = l.runUntil(ctx, func() bool {
		for call := range l.calls {
			if call.Request.GetSnapshot().GetAction() == message.SnapshotRequest_RELEASE {
				return false
			}
		}
		return true
	})
	for call := range l.calls {
		l.getStripe(call).cancelOperation(call, context.Canceled)
	}
}

// findOldestCall returns the shard of the call that has waited longest, and its start. That is zero if there is none.
func (l *feedLoop) findOldestCall() (shard int, startTime time.Time) {
	for call, startedAt := range l.calls {
		if startTime.IsZero() || startedAt.Before(startTime) {
			shard, startTime = int(call.Request.Shard), startedAt
		}
	}
	return shard, startTime
}

func (l *feedLoop) newTimeoutError(shard int) error {
	return l.host.ExplainError(fmt.Errorf("%w: %w", &writer.ShardError{Shard: shard}, context.DeadlineExceeded))
}

// AdministerFeeds runs the operation that start starts, until it calls done or ctx ends. All but ListFeeds need the admin role.
func (h *Host) AdministerFeeds(ctx context.Context, start func(admin feed.Admin, done func(error))) error {
	loop, err := h.newFeedLoop(ctx)
	if err != nil {
		return err
	}
	defer loop.cancelCalls()
	var result error
	isDone := false
	start(feed.Admin{Environment: loop, ShardCount: h.cluster.ShardCount}, func(err error) { result, isDone = err, true })
	err = loop.runUntil(ctx, func() bool { return isDone })
	if errors.Is(err, context.DeadlineExceeded) {
		shard, _ := loop.findOldestCall()
		return loop.newTimeoutError(shard)
	}
	return errors.Join(err, result)
}

// ErrFeedDelayed is documented in package jubilee.
var ErrFeedDelayed = errors.New("feed is delayed")

// FeedResult is a batch, or an error. Only ErrFeedDelayed has a successor.
type FeedResult struct {
	Batch feed.Batch
	Err   error
}

type callAgeKey struct{}

// AttachCallAge makes a scan of a feed with the returned context count as one that was called age earlier.
func AttachCallAge(ctx context.Context, age time.Duration) context.Context {
	return context.WithValue(ctx, callAgeKey{}, age)
}

// GetCallTime returns the present, less the age of AttachCallAge.
func GetCallTime(ctx context.Context) time.Time {
	age, _ := ctx.Value(callAgeKey{}).(time.Duration)
	return time.Now().Add(-age)
}

type feedBufferKey struct{}

// AttachFeedBuffer lowers the buffer of a scan of a feed with the returned context to bufferBytes.
func AttachFeedBuffer(ctx context.Context, bufferBytes int) context.Context {
	return context.WithValue(ctx, feedBufferKey{}, bufferBytes)
}

type feedStallTimeoutKey struct{}

// AttachFeedStallTimeout sets feed.ReaderConfig.StallTimeout for a scan of a feed with the returned context.
func AttachFeedStallTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, feedStallTimeoutKey{}, timeout)
}

// ReadFeed sends the results of request to results, and returns after the last, or when ctx ends. It keeps reading
// ahead, and renews the lease of a snapshot, while the receiver is busy. callTime replaces request.CallAge.
func (h *Host) ReadFeed(ctx context.Context, request feed.Request, callTime time.Time, results chan<- FeedResult) error {
	loop, err := h.newFeedLoop(ctx)
	for ; errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil; loop, err = h.newFeedLoop(ctx) {
		select {
		case results <- FeedResult{Err: fmt.Errorf("%w: %w", ErrFeedDelayed, err)}:
		case <-ctx.Done():
		}
	}
	if err != nil {
		return err
	}
	defer loop.cancelCalls()
	request.CallAge = time.Since(callTime)
	consumer := feedConsumer{feedLoop: loop, delayTimer: time.NewTimer(h.options.DefaultTimeout)}
	config := feed.NewReaderConfig(h.cluster.ShardCount, request.Partition)
	if bufferBytes, isAttached := ctx.Value(feedBufferKey{}).(int); isAttached {
		config.BufferBytes = min(config.BufferBytes, bufferBytes)
	}
	config.StallTimeout, _ = ctx.Value(feedStallTimeoutKey{}).(time.Duration)
	consumer.reader = feed.StartReader(config, request, loop)
	defer consumer.reader.Close()
	return consumer.sendResults(ctx, results)
}

// feedConsumer is one call of ReadFeed.
type feedConsumer struct {
	*feedLoop
	reader *feed.Reader
	// delayTimer fires once the Reader has had no batch for the default timeout.
	delayTimer *time.Timer
	// pending is the result that waits for the receiver, or nil.
	pending     *FeedResult
	lastBatchAt time.Time
}

func (c *feedConsumer) sendResults(ctx context.Context, results chan<- FeedResult) error {
	for {
		c.takeBatch()
		output, delay, next := results, (<-chan time.Time)(nil), FeedResult{}
		if c.pending != nil {
			next = *c.pending
		} else if err := errors.Join(c.err, c.reader.Err()); err != nil || c.reader.IsDone() {
			return err
		} else {
			output, delay = nil, c.delayTimer.C
		}
		select {
		case output <- next:
			c.pending = nil
			c.delayTimer.Reset(c.host.options.DefaultTimeout)
		case <-c.hasCallbacks:
			c.runCallbacks()
		case <-delay:
			c.pending = &FeedResult{Err: fmt.Errorf("%w: %w", ErrFeedDelayed, c.explainDelay())}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeBatch fills pending if it can. It omits most of the batches that have only a cursor.
func (c *feedConsumer) takeBatch() {
	for c.pending == nil {
		batch, isTaken := c.reader.TakeBatch()
		if !isTaken {
			return
		}
		c.delayTimer.Reset(c.host.options.DefaultTimeout)
		isSnapshotEnd := batch.IsSnapshot && !batch.Cursor.IsInSnapshot
		if len(batch.Items)+len(batch.Transactions) > 0 || isSnapshotEnd || c.reader.IsDone() || time.Since(c.lastBatchAt) >= emptyBatchInterval {
			c.pending, c.lastBatchAt = &FeedResult{Batch: batch}, time.Now()
		}
	}
}

// explainDelay prefers a shard that does not answer this consumer to one that others wait for.
func (c *feedConsumer) explainDelay() error {
	shard, startTime := c.findOldestCall()
	if !startTime.IsZero() && time.Since(startTime) >= c.host.options.DefaultTimeout/2 {
		return c.newTimeoutError(shard)
	}
	if duration, isWaiting := c.reader.GetBrokenBarrierDuration(); isWaiting {
		return fmt.Errorf("all shards answer, but continuous writes prevent the end of an atomic unit, whose two round trips take up to %s: %w",
			duration.Round(time.Millisecond), context.DeadlineExceeded)
	}
	if blocking, isKnown := c.reader.FindBlockingShard(); isKnown {
		shard = blocking
	}
	return c.newTimeoutError(shard)
}
