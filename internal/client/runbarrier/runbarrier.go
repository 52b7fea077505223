// Package runbarrier delays the return of the calls of a session that would restart a read-only closure again (R7).
// It affects only progress: a call that passes a barrier restarts the run (R5).
package runbarrier

import (
	"context"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// minLease covers the scheduling delays of a fast closure.
const minLease = 10 * time.Millisecond

// ReadGaps derives the lease of a barrier from the intervals between the starts and ends of a closure's reads, over all its runs.
type ReadGaps struct {
	expiresAt      time.Time
	leaseExtension time.Duration
}

// RecordProgress returns the end of a lease that starts now. The lease grows by twice the time by which the previous one was
// too short. Doubling the whole interval would grow exponentially if the closure itself waits for a delayed call.
func (g *ReadGaps) RecordProgress() (expiresAt time.Time) {
	now := time.Now()
	if !g.expiresAt.IsZero() {
		g.leaseExtension += 2 * max(now.Sub(g.expiresAt), 0)
	}
	g.expiresAt = now.Add(minLease + g.leaseExtension)
	return g.expiresAt
}

// Set holds the barriers of one session. The zero value is empty. It is safe for concurrent use.
type Set struct {
	// mutex also guards the fields of the barriers.
	mutex    sync.RWMutex
	barriers []*Barrier
}

// Barrier belongs to one run of a closure.
type Barrier struct {
	set *Set
	// removed is closed at the end of the run.
	removed    chan struct{}
	hasKey     map[string]bool
	snapshotTs uint64
	expiresAt  time.Time
}

type exemptionKey struct{ set *Set }

// AddBarrier returns a barrier that has no effect until Renew. The caller must Remove it.
// A call with the returned context passes all barriers of s, because the run waits for that call.
func (s *Set) AddBarrier(ctx context.Context) (context.Context, *Barrier) {
	b := &Barrier{set: s, removed: make(chan struct{}), hasKey: map[string]bool{}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.barriers = append(s.barriers, b)
	return context.WithValue(ctx, exemptionKey{s}, true), b
}

// Renew delays, until expiresAt, the calls that have observed one of keys above snapshotTs.
func (b *Barrier) Renew(keys []string, snapshotTs uint64, expiresAt time.Time) {
	b.set.mutex.Lock()
	defer b.set.mutex.Unlock()
	for _, key := range keys {
		b.hasKey[key] = true
	}
	b.snapshotTs, b.expiresAt = snapshotTs, expiresAt
}

// Remove releases the delayed calls.
func (b *Barrier) Remove() {
	b.set.mutex.Lock()
	defer b.set.mutex.Unlock()
	b.set.barriers = slices.DeleteFunc(b.set.barriers, func(other *Barrier) bool { return other == b })
	close(b.removed)
}

// WaitForRuns returns when each barrier that conflicts with observations is removed or has expired, after timeout, or when ctx ends.
// The session token must cover observations, so that a run which starts later includes them.
func (s *Set) WaitForRuns(ctx context.Context, timeout time.Duration, observations []writer.Observation) {
	conflicts := s.findConflicts(observations)
	if len(conflicts) == 0 || ctx.Value(exemptionKey{s}) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, b := range conflicts {
		b.waitForRun(ctx)
	}
}

func (s *Set) findConflicts(observations []writer.Observation) (conflicts []*Barrier) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, b := range s.barriers {
		if slices.ContainsFunc(observations, b.conflictsWith) {
			conflicts = append(conflicts, b)
		}
	}
	return conflicts
}

func (b *Barrier) conflictsWith(observation writer.Observation) bool {
	return observation.Timestamp > b.snapshotTs &&
		(observation.Keys == nil || slices.ContainsFunc(observation.Keys, func(key string) bool { return b.hasKey[key] }))
}

func (b *Barrier) waitForRun(ctx context.Context) {
	for lease := b.getRemainingLease(); lease > 0; lease = b.getRemainingLease() {
		select {
		case <-time.After(lease):
		case <-b.removed:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (b *Barrier) getRemainingLease() time.Duration {
	b.set.mutex.RLock()
	defer b.set.mutex.RUnlock()
	return time.Until(b.expiresAt)
}
