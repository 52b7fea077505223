package writerhost

import (
	"context"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Call is an admitted call of the public API. Its operations run one at a time, on one stripe.
type Call struct {
	stripe   *stripe
	deadline time.Duration
	// readyAt is the arrival of the call, and then the end of its latest operation.
	readyAt time.Duration
}

// waiter wakes the goroutine that waits for an operation.
type waiter struct {
	done   chan struct{}
	signal func()
	// shards and reservedNodes are buffers.
	shards        []int
	reservedNodes []*node
}

func newWaiter() any {
	done := make(chan struct{}, 1)
	return &waiter{done: done, signal: func() { done <- struct{}{} }}
}

// BeginCall admits a call, which must then End, or refuses it with ErrClosed or writer.ErrOverloaded.
func (h *Host) BeginCall(ctx context.Context) (Call, error) {
	if h.isClosed.Load() {
		return Call{}, ErrClosed
	}
	if h.inFlightCount.Add(1) > int64(h.options.MaxInFlight) {
		h.inFlightCount.Add(-1)
		return Call{}, fmt.Errorf("%w: the client has MaxInFlight %d calls in progress", writer.ErrOverloaded, h.options.MaxInFlight)
	}
	call, now := Call{stripe: h.chooseStripe()}, h.getElapsed()
	call.readyAt = now
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.deadline = deadline.Sub(h.origin)
	} else {
		call.deadline = now + min(h.options.DefaultTimeout, writer.Never-now)
	}
	return call, nil
}

// End releases the call's share of MaxInFlight.
func (c *Call) End() { c.stripe.host.inFlightCount.Add(-1) }

// Run returns when operation has finished: with its result, at the call's deadline, or when ctx ends.
// It first waits while the window of a node that operation uses is full, and may refuse it with writer.ErrOverloaded.
func (c *Call) Run(ctx context.Context, operation writer.Operation) {
	s, w := c.stripe, c.stripe.host.waiters.Get().(*waiter)
	call := writer.Call{Deadline: c.deadline, Done: w.signal, CancelCause: ctx.Err()}
	w.shards = writer.AppendShards(w.shards[:0], operation, s.host.cluster.ShardCount)
	w.reservedNodes = w.reservedNodes[:0]
	if writeBytes := writer.GetWriteBytes(operation); writeBytes >= bulk.MinBytes {
		share, isAcquired := s.host.largeCommits.Acquire(ctx, int64(writeBytes), c.deadline-c.readyAt)
		if !isAcquired {
			call.Refusal = getWaitError(ctx)
		}
		defer share.ReduceTo(0)
	}
	if call.Refusal == nil {
		w.reservedNodes, call.Refusal = s.host.reserveRoom(ctx, w.reservedNodes, w.shards, c.readyAt, c.deadline)
	}
	if _, isCommit := operation.(*writer.Commit); isCommit {
		if intercept, isSet := ctx.Value(interceptorKey{}).(Interceptor); isSet {
			call.SendRequest = intercept(InterceptedCommit{s, operation})
		}
	}
	s.startOperation(operation, call)
	releaseRoom(w.reservedNodes)
	select {
	case <-w.done:
	case <-ctx.Done():
		s.mutex.Lock()
		s.writer.Cancel(operation, ctx.Err())
		s.unlockWriter()
		<-w.done
	}
	c.readyAt = s.GetElapsed()
	s.host.waiters.Put(w)
}
