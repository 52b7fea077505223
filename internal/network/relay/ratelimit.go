package relay

import (
	"sync/atomic"
	"time"
)

// rateLimit is a token bucket. The zero value is full, and safe for concurrent use.
type rateLimit struct {
	// refilledAt is the time.Duration at which the bucket is full again.
	refilledAt atomic.Int64
}

// takeToken permits burst calls in succession, and then one per interval.
func (l *rateLimit) takeToken(now time.Duration, burst int, interval time.Duration) bool {
	refilledAt := l.refilledAt.Load()
	next := max(time.Duration(refilledAt), now) + interval
	return next <= now+time.Duration(burst)*interval && l.refilledAt.CompareAndSwap(refilledAt, int64(next))
}
