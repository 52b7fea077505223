package writerhost

import (
	"context"
	"fmt"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/commitfault"
	"jubilee.example/jubilee/internal/message"
	"jubilee.example/jubilee/internal/writer"
)

// Call is an admitted call of the public API. Its operations run one at a time, on one stripe.
type Call struct {
	stripe   *stripe
	deadline time.Duration
	// slot identifies the admission, and sample is that of the latest operation that has one.
	slot   int64
	sample writer.LatencySample
}

// waiter wakes the goroutine that waits for an operation.
type waiter struct {
	done   chan struct{}
	signal func()
}

var waiters = sync.Pool{New: func() any {
	done := make(chan struct{}, 1)
	return &waiter{done: done, signal: func() { done <- struct{}{} }}
}}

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
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.deadline = deadline.Sub(h.origin)
	} else {
		call.deadline = now + min(h.options.DefaultTimeout, writer.Never-now)
	}
	var err error
	if call.slot, err = h.admission.acquireSlot(ctx, now, call.deadline); err != nil {
		h.inFlightCount.Add(-1)
	}
	return call, err
}

// End releases the capacity that the call took.
func (c *Call) End() {
	c.stripe.host.admission.releaseSlot(c.slot, c.sample)
	c.stripe.host.inFlightCount.Add(-1)
}

// Run returns when operation has finished: with its result, at the call's deadline, or when ctx ends.
func (c *Call) Run(ctx context.Context, operation writer.Operation) {
	s, w := c.stripe, waiters.Get().(*waiter)
	call := writer.Call{Deadline: c.deadline, Done: w.signal, CancelCause: ctx.Err()}
	if _, isCommit := operation.(*writer.Commit); isCommit {
		if filter := commitfault.NewFilter(ctx); filter != nil {
			call.SendRequest = s.newFilteredSender(filter, operation)
		}
	}
	s.start(operation, call)
	select {
	case <-w.done:
	case <-ctx.Done():
		s.mutex.Lock()
		s.writer.Cancel(operation, ctx.Err())
		s.unlock()
		<-w.done
	}
	waiters.Put(w)
	if sample := writer.GetLatencySample(operation); sample.Latency > 0 || sample.IsRefused {
		c.sample = sample
	}
}

func (s *stripe) newFilteredSender(filter *commitfault.Filter, operation writer.Operation) func(*message.Message, bool) {
	return func(request *message.Message, isRetry bool) {
		action := filter.FilterMessage(request)
		if action.ShouldSend && action.Delay > 0 {
			time.AfterFunc(action.Delay, func() {
				s.host.router.Send(request, false)
				s.host.flushRequests(1)
			})
		} else if action.ShouldSend {
			s.SendRequest(request, isRetry)
		}
		if action.ShouldAbandon {
			s.deferredCalls = append(s.deferredCalls, func() { s.writer.Cancel(operation, commitfault.ErrAbandoned) })
		}
	}
}
