package delay

import (
	"sync"
	"sync/atomic"
	"time"
)

// journal/service-times.md has the measurements.

// minimumPeriod is longer than the gaps between the samples of a busy resource, and shorter than a queue that causes refusals.
const minimumPeriod = 40 * time.Millisecond

// ServiceTimes holds the parts of the latencies of store requests that less load would not remove, as the store has just measured them.
type ServiceTimes struct {
	// Load is that of relaxed reads, Check that of linearizable reads, and Write that of a batch with a write.
	Load, Check, Write time.Duration
	// These are added to them. They were spent in a link or an outside server, so they include any queue there.
	RemoteLoad, RemoteCheck, RemoteWrite time.Duration
	// IsComplete means that the store has timed all that these requests wait for, apart from queues.
	IsComplete bool
}

// RecentMinimum holds the least sample of the one to two minimumPeriod up to the latest. So it follows a resource that becomes
// slower at once, but ignores waits that only some samples have. The zero value is ready to use. It is safe for concurrent use.
type RecentMinimum struct {
	minimum atomic.Int64

	mutex           sync.Mutex
	periodStartedAt time.Duration
	// currentMinimum covers the period that started at periodStartedAt, or is 0 before the first sample.
	currentMinimum time.Duration
}

// AddSample adds the duration of an operation that has ended at now.
func (m *RecentMinimum) AddSample(duration, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	duration = max(duration, 1)
	minimum := m.GetMinimum()
	switch age := now - m.periodStartedAt; {
	case age >= 2*minimumPeriod || m.currentMinimum == 0:
		minimum, m.currentMinimum, m.periodStartedAt = duration, duration, now
	case age >= minimumPeriod:
		minimum, m.currentMinimum, m.periodStartedAt = m.currentMinimum, duration, now
	}
	m.currentMinimum = min(m.currentMinimum, duration)
	m.minimum.Store(int64(min(minimum, duration)))
}

// GetMinimum returns 0 before the first sample.
func (m *RecentMinimum) GetMinimum() time.Duration { return time.Duration(m.minimum.Load()) }
