// Package anonymous bounds the connections of a listener whose peers have not authenticated yet, so that idle
// ones can neither take the resources of the process nor keep new connections out.
package anonymous

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"
)

// Limiter holds one Slot for each such connection. It is safe for concurrent use, with one caller of AcquireSlot.
type Limiter struct {
	getMaxCount func() int
	released    chan struct{}

	mutex sync.Mutex
	slots []*Slot
}

// Slot is the position of one connection in a Limiter.
type Slot struct {
	limiter    *Limiter
	connection io.Closer
	// evictableAt is the time from which a new connection may replace this one.
	evictableAt time.Time
}

// NewLimiter returns a Limiter of getMaxCount() connections, which must be positive.
func NewLimiter(getMaxCount func() int) *Limiter {
	return &Limiter{getMaxCount: getMaxCount, released: make(chan struct{}, 1)}
}

// AcquireSlot protects connection from eviction for gracePeriod. At the limit, it waits until a Slot is released or its
// grace period ends, and in the latter case closes that Slot's connection. A burst of valid peers thus waits in the
// listen backlog, and is not refused. No grace period applies after ctx ends.
func (l *Limiter) AcquireSlot(ctx context.Context, connection io.Closer, gracePeriod time.Duration) (slot *Slot, hasEvicted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.slots) >= l.getMaxCount() {
		candidate := slices.MinFunc(l.slots, func(a, b *Slot) int { return a.evictableAt.Compare(b.evictableAt) })
		delay := time.Until(candidate.evictableAt)
		if delay <= 0 || ctx.Err() != nil {
			l.deleteSlot(candidate)
			candidate.connection.Close()
			hasEvicted = true
			continue
		}
		l.mutex.Unlock()
		select {
		case <-l.released:
		case <-time.After(delay):
		case <-ctx.Done():
		}
		l.mutex.Lock()
	}
	slot = &Slot{l, connection, time.Now().Add(gracePeriod)}
	l.slots = append(l.slots, slot)
	return slot, hasEvicted
}

// GetSlotCount returns the number of Slots that are neither released nor evicted.
func (l *Limiter) GetSlotCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.slots)
}

func (l *Limiter) deleteSlot(slot *Slot) {
	l.slots = slices.DeleteFunc(l.slots, func(other *Slot) bool { return other == slot })
}

// ExtendGracePeriod protects the connection from eviction for gracePeriod from now.
func (s *Slot) ExtendGracePeriod(gracePeriod time.Duration) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.evictableAt = time.Now().Add(gracePeriod)
}

// Release follows the authentication or the end of the connection. Further calls have no effect.
func (s *Slot) Release() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.limiter.deleteSlot(s)
	select {
	case s.limiter.released <- struct{}{}:
	default:
	}
}
