package writerhost

import (
	"context"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	timeQueryTimeout  = time.Second
	timeQueryInterval = time.Minute
)

// timeQuery is one measurement of the cluster time.
type timeQuery struct {
	operation writer.TimeQuery
	startedAt time.Duration
	done      chan struct{}
	// hasEstimate means that an earlier query succeeded.
	hasEstimate bool
}

// refreshTime starts a query if the last one failed or is maxAge old. It returns the latest query.
func (h *Host) refreshTime(maxAge time.Duration) *timeQuery {
	h.timeMutex.Lock()
	defer h.timeMutex.Unlock()
	now, hasEstimate := h.getElapsed(), false
	if last := h.timeQuery; last != nil {
		select {
		case <-last.done:
		default:
			return last
		}
		if last.operation.Err == nil && now-last.startedAt < maxAge || now-last.startedAt < timeQueryTimeout {
			return last
		}
		hasEstimate = last.hasEstimate || last.operation.Err == nil
	}
	query := &timeQuery{startedAt: now, done: make(chan struct{}), hasEstimate: hasEstimate}
	h.timeQuery = query
	h.chooseStripe().startOperation(&query.operation, writer.Call{Deadline: now + timeQueryTimeout, Done: func() { close(query.done) }})
	return query
}

type requiresTimeReplyKey struct{}

// RequireTimeReply returns a context with which NewID waits until a shard has answered a query of the cluster time.
// It is for a caller that sets its own clock by the ID, and may use it through another Host.
func RequireTimeReply(ctx context.Context) context.Context {
	return context.WithValue(ctx, requiresTimeReplyKey{}, true)
}

type idObserverKey struct{}

// WithIDObserver returns a context with which a one-shot commit has observe as its writer.Commit.OnGeneratedID.
func WithIDObserver(ctx context.Context, observe func(record.ID)) context.Context {
	return context.WithValue(ctx, idObserverKey{}, observe)
}

// GetIDObserver returns the function of WithIDObserver, or nil.
func GetIDObserver(ctx context.Context) func(record.ID) {
	observe, _ := ctx.Value(idObserverKey{}).(func(record.ID))
	return observe
}

// waitForTime waits for one query unless an earlier one succeeded, and for further ones as RequireTimeReply describes.
func (h *Host) waitForTime(ctx context.Context) error {
	for !h.isClosed.Load() {
		query := h.refreshTime(timeQueryInterval)
		if query.hasEstimate {
			return nil
		}
		if err := waitForChannel(ctx, query.done); err != nil || query.operation.HasReply || ctx.Value(requiresTimeReplyKey{}) == nil {
			return err
		}
		if err := waitForChannel(ctx, time.After(query.startedAt+timeQueryTimeout-h.getElapsed())); err != nil {
			return err
		}
	}
	return ErrClosed
}

// waitForChannel fails if ctx ends while channel is not ready.
func waitForChannel[T any](ctx context.Context, channel <-chan T) error {
	select {
	case <-channel:
		return nil
	default:
	}
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("no shard has reported the cluster time: %w", ctx.Err())
	}
}

// NewID is writer.Writer.NewID. The caller keeps the ID, so a wrong local clock cannot be corrected
// afterwards: NewID first waits, for at most timeQueryTimeout, until the cluster time is known.
func (h *Host) NewID(ctx context.Context, homeKeys []string) (record.ID, error) {
	if err := h.waitForTime(ctx); err != nil {
		return record.ID{}, err
	}
	s := h.chooseStripe()
	s.mutex.Lock()
	defer s.unlockWriter()
	return s.writer.NewID(homeKeys...), nil
}
