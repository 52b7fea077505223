package writerhost

import (
	"context"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// Call is an admitted call of the public API. Its operations run one at a time, on one stripe.
type Call struct {
	stripe   *stripe
	deadline time.Duration
	// readyAt is the arrival of the call, and then the end of its latest operation.
	readyAt time.Duration
	// permit identifies the admission, and sample is that of the latest operation that has one.
	permit int64
	sample writer.LatencySample
}

// waiter wakes the goroutine that waits for an operation.
type waiter struct {
	done   chan struct{}
	signal func()
	// shards is a buffer.
	shards []int
}

func newWaiter() any {
	done := make(chan struct{}, 1)
	return &waiter{done: done, signal: func() { done <- struct{}{} }}
}

// BeginCall admits a call, which must then End, or refuses it with ErrClosed, writer.ErrOverloaded or
// the error of ctx. It waits while the cluster is congested.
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
	var err error
	if call.permit, err = h.admission.waitForCapacity(ctx, now, now, call.deadline); err != nil {
		h.inFlightCount.Add(-1)
	}
	return call, err
}

// End releases the capacity that the call took.
func (c *Call) End() {
	h := c.stripe.host
	now := h.getElapsed()
	h.admission.updateCapacity(now, func() { h.limit.releasePermit(c.permit, c.sample, now) })
	h.inFlightCount.Add(-1)
}

// Run returns when operation has finished: with its result, at the call's deadline, or when ctx ends.
// It first waits while a node that operation uses is congested, and may refuse it with writer.ErrOverloaded.
func (c *Call) Run(ctx context.Context, operation writer.Operation) {
	s, w := c.stripe, c.stripe.host.waiters.Get().(*waiter)
	call := writer.Call{Deadline: c.deadline, Done: w.signal, CancelCause: ctx.Err()}
	w.shards = writer.AppendShards(w.shards[:0], operation, s.host.cluster.ShardCount)
	var congestedNodes []nodeShard
	if bulkBytes := int64(min(writer.GetWriteBytes(operation), maxBulkBytes)); bulkBytes >= minBulkBytes {
		if call.Refusal = c.acquireBulkBytes(ctx, bulkBytes); call.Refusal == nil {
			defer s.host.bulkBytes.Release(bulkBytes)
		}
	}
	if call.Refusal == nil {
		congestedNodes, call.Refusal = s.host.waitForNodes(ctx, w.shards, c.readyAt, c.deadline)
	}
	if _, isCommit := operation.(*writer.Commit); isCommit {
		if intercept, isSet := ctx.Value(interceptorKey{}).(Interceptor); isSet {
			call.SendRequest = intercept(InterceptedCommit{s, operation})
		}
	}
	s.startOperation(operation, call)
	returnCredits(congestedNodes)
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
	if sample := writer.GetLatencySample(operation); sample.Latency > 0 {
		c.sample = sample
	}
}
