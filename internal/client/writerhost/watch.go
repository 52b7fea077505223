package writerhost

import (
	"context"
	"fmt"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/watch"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// maxWatchReads bounds the reads of watches in progress, so that those after a takeover do not displace other calls.
	maxWatchReads = 256
	// watchReadPermitTimeout frees the permit of a read that probably waits for an unavailable shard.
	watchReadPermitTimeout = 500 * time.Millisecond
	// maxUnconfirmedTime is the time from the latest confirmation of a registration to the interruption of its watch (W7).
	maxUnconfirmedTime = 9 * time.Second
	// maxStaleReadTime is the time from an invalidation to the interruption. It leaves 5 s of 10 for the invalidation itself (W7).
	maxStaleReadTime = 5 * time.Second
)

// Watch holds the registrations of one watch until Close. It is not safe for concurrent use.
type Watch struct {
	*watch.Watcher
	host    *Host
	changes chan struct{}
}

// StartWatch registers selections. It fails if the cluster version does not permit that.
// notify is as for watch.NewWatcher.
func (h *Host) StartWatch(selections []*message.KeyRead, notify func()) (*Watch, error) {
	//mutation:W1.versionGate false
	if err := h.GetVersionGate().CheckFeature(watch.Feature); err != nil {
		return nil, err
	}
	w := &Watch{host: h, changes: make(chan struct{}, 1)}
	w.Watcher = watch.NewWatcher(selections, h.cluster.ShardCount, func() {
		select {
		case w.changes <- struct{}{}:
		default:
		}
		notify()
	})
	w.updateRegistrations((*writer.Writer).AddRegistration)
	return w, nil
}

// Close removes the registrations.
func (w *Watch) Close() { w.updateRegistrations((*writer.Writer).RemoveRegistration) }

// updateRegistrations uses one stripe per shard, so that the Host has one subscription there.
func (w *Watch) updateRegistrations(update func(*writer.Writer, *watch.Registration)) {
	for index := range w.Registrations {
		registration := &w.Registrations[index]
		s := w.host.stripes[registration.Shard%len(w.host.stripes)]
		s.mutex.Lock()
		if !w.host.isClosed.Load() {
			update(s.writer, registration)
		}
		s.unlockWriter()
	}
}

type snapshotRequirementKey struct{}

// RequireSnapshot makes a poll of a watch with the result read again, and return its snapshot even if that is unchanged.
// It is for a caller that has dropped the previous snapshot.
func RequireSnapshot(ctx context.Context) context.Context {
	return context.WithValue(ctx, snapshotRequirementKey{}, true)
}

// IsSnapshotRequired reports whether ctx derives from RequireSnapshot.
func IsSnapshotRequired(ctx context.Context) bool { return ctx.Value(snapshotRequirementKey{}) != nil }

// GetWatchDeadline returns the time at which a watch that starts to read now reports an interruption.
// hasCurrentSnapshot means that its caller still regards the latest snapshot as current.
func (h *Host) GetWatchDeadline(hasCurrentSnapshot bool) time.Time {
	timeout := h.GetDefaultTimeout()
	if hasCurrentSnapshot {
		//mutation:W7.staleRead skip
		timeout = min(timeout, maxStaleReadTime)
	}
	return time.Now().Add(timeout)
}

// RunDueRead returns the result of read if the watch needs one (W5), and otherwise nil or an error that matches watch.ErrDelayed.
// It fails with context.DeadlineExceeded at deadline, which it makes earlier if a registration has lost its confirmation (W7).
func (w *Watch) RunDueRead(ctx context.Context, deadline *time.Time, read func(context.Context) error) error {
	if mustRead, err := w.waitForConfirmation(ctx, deadline); !mustRead {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, *deadline)
	defer cancel()
	err := w.host.runWithPermit(ctx, read)
	if err != nil {
		//mutation:W5.failedRead skip
		w.InvalidateResult()
	}
	return err
}

// watchReadPermit releases an element of Host.watchReadPermits, at most once. As a ParkObserver, it does so as soon as
// its read waits for an unavailable shard.
type watchReadPermit func()

func (watchReadPermit) GetParkDelay() time.Duration { return time.Millisecond }

func (watchReadPermit) HandleLockWait() {}

func (p watchReadPermit) TryPark() bool {
	//mutation:W5.parkedRead skip
	p()
	return true
}

func (h *Host) runWithPermit(ctx context.Context, read func(context.Context) error) error {
	select {
	case h.watchReadPermits <- struct{}{}:
	case <-ctx.Done():
		return fmt.Errorf("%w: %d reads of other watches are in progress: %w", writer.ErrOverloaded, maxWatchReads, ctx.Err())
	}
	releasePermit := sync.OnceFunc(func() { <-h.watchReadPermits })
	defer releasePermit()
	defer time.AfterFunc(watchReadPermitTimeout, releasePermit).Stop()
	return read(AttachParkObserver(ctx, watchReadPermit(releasePermit)))
}

func (w *Watch) waitForConfirmation(ctx context.Context, deadline *time.Time) (mustRead bool, err error) {
	for !w.host.isClosed.Load() && !w.host.isAbandoned.Load() {
		//mutation:W7.lostConfirmation false 1 of 2
		if confirmedAt, isLost := w.TakeLostConfirmation(); isLost && confirmedAt+maxUnconfirmedTime < deadline.Sub(w.host.origin) {
			*deadline = w.host.origin.Add(confirmedAt + maxUnconfirmedTime)
		}
		shard, isUnconfirmed := w.FindUnconfirmedShard()
		switch mustRead, err = w.BeginRead(); {
		case mustRead || err != nil:
			return mustRead, err
		case !isUnconfirmed:
			return false, w.TakeDelay()
		case time.Until(*deadline) <= 0:
			return false, fmt.Errorf("%w: %w", &writer.ShardError{Shard: shard}, context.DeadlineExceeded)
		}
		select {
		case <-w.changes:
		case <-time.After(time.Until(*deadline)):
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return false, ErrClosed
}

// abandonCluster ends the watches and feed scans with ErrClosed, so that they move to the Host of another cluster at once.
func (h *Host) abandonCluster() {
	h.isAbandoned.Store(true)
	for _, s := range h.stripes {
		s.mutex.Lock()
		s.writer.CancelStreams(ErrClosed)
		s.unlockWriter()
	}
}
