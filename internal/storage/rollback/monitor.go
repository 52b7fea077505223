// Package rollback detects restored files and memory by their times, frame numbers and clocks, which log positions
// cannot show. It knows no replica. Its only output is a verdict on the whole node: that the files are copies, or an
// error that ends the incarnation. docs/internals/rollback-detection.md has the rules.
package rollback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	runTimeInterval = 500 * time.Millisecond
	// MinLongPause is the outage from which the guarantees let a shard wait for its third replica.
	MinLongPause = 6 * time.Second
)

// After ErrMemoryRollback the disk counts as an old copy. The others require only the recovery of a restart.
var (
	ErrMemoryRollback = errors.New("this process has resumed from an old snapshot of its memory")
	ErrClockLoss      = errors.New("this machine has been suspended, or has resumed from a snapshot of its memory")
	ErrLongPause      = errors.New("this process has been paused, or has resumed from a snapshot of its memory")
)

// MemoryMonitor detects that an incarnation has resumed from a snapshot of its memory. It is safe for concurrent use.
type MemoryMonitor struct {
	Logger *slog.Logger
	// ClockVerificationTimeout bounds the wait for the peers that can refute a clock loss.
	ClockVerificationTimeout time.Duration
	// MaxPause is the longest pause without an ErrLongPause, if it exceeds MinLongPause.
	MaxPause time.Duration
	// LastRunTime is a recent value of ReadClock, or the last one before a long pause. Nil disables that detection.
	LastRunTime atomic.Pointer[time.Time]
	// counters maps a node ID to the *FrameCounter of its accepted incarnation.
	counters sync.Map
}

// ReplaceCounter starts the count for a newly accepted incarnation of peer.
func (m *MemoryMonitor) ReplaceCounter(peer, peerIncarnation uint64) *FrameCounter {
	counter := &FrameCounter{peer: peer, peerIncarnation: peerIncarnation, CounterState: CounterState{StartTime: time.Now()}}
	m.counters.Store(peer, counter)
	return counter
}

// FindCounter returns nil unless peerIncarnation is the accepted one of peer.
func (m *MemoryMonitor) FindCounter(peer, peerIncarnation uint64) *FrameCounter {
	value, _ := m.counters.Load(peer)
	if counter, _ := value.(*FrameCounter); counter != nil && counter.peerIncarnation == peerIncarnation {
		return counter
	}
	return nil
}

// VerifyFrame precedes any use of a frame. counter is nil unless the frame belongs to a current session.
func (m *MemoryMonitor) VerifyFrame(counter *FrameCounter, frame *storagepb.Frame) (isUsable bool, err error) {
	if err := m.detectLongPause(ReadClock()); err != nil || counter == nil {
		return err == nil, err
	}
	clockLoss, err := counter.receiveFrame(frame)
	if errors.Is(err, ErrClockLoss) {
		return false, m.resolveClockLoss(counter, clockLoss)
	}
	return err == nil, err
}

// UpdateRunTime advances LastRunTime until ctx ends, or until the first long pause, after which the next frame ends
// the incarnation. It needs its own goroutine, so that a stalled disk is no pause.
func (m *MemoryMonitor) UpdateRunTime(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(runTimeInterval):
		}
		now := ReadClock()
		if m.detectLongPause(now) != nil {
			return
		}
		m.LastRunTime.Store(&now)
	}
}

// detectLongPause covers a restore that advances the clock, which looks like a pause as long as the snapshot is old.
func (m *MemoryMonitor) detectLongPause(now time.Time) error {
	last := m.LastRunTime.Load()
	if last == nil || now.Sub(*last) <= max(m.MaxPause, MinLongPause)+runTimeInterval {
		return nil
	}
	return fmt.Errorf("%w: it has not run for %v", ErrLongPause, now.Sub(*last).Round(time.Second))
}
