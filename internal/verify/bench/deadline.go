package bench

import (
	"context"
	"sync/atomic"
	"time"
)

// deadlineResolution is the most by which a shared deadline is later than the requested one.
const deadlineResolution = 4 * time.Millisecond

// deadlineCache lets the transactions that are scheduled together share one context, and so one
// timer. It is safe for concurrent use.
type deadlineCache struct {
	latest atomic.Pointer[sharedDeadline]
}

type sharedDeadline struct {
	ctx      context.Context
	deadline time.Time
	// cancel is never called, since the users of ctx are not counted. The deadline releases it.
	cancel context.CancelFunc
}

func (c *deadlineCache) getContext(deadline time.Time) context.Context {
	latest := c.latest.Load()
	if latest != nil && !latest.deadline.Before(deadline) && latest.deadline.Sub(deadline) <= deadlineResolution {
		return latest.ctx
	}
	// Workers start slightly out of order, so the new context also serves somewhat earlier deadlines.
	created := &sharedDeadline{deadline: deadline.Add(deadlineResolution / 2)}
	created.ctx, created.cancel = context.WithDeadline(context.Background(), created.deadline)
	c.latest.Store(created)
	return created.ctx
}
