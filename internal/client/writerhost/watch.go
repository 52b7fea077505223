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

// RunDueRead returns the result of read if the watch needs one (W5), and otherwise nil. It fails with a
// writer.ShardError if a registration stays unconfirmed for the default timeout.
func (w *Watch) RunDueRead(ctx context.Context, read func() error) error {
	if mustRead, err := w.waitForConfirmation(ctx); !mustRead {
		return err
	}
	select {
	case w.host.watchReadPermits <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	releasePermit := sync.OnceFunc(func() { <-w.host.watchReadPermits })
	defer releasePermit()
	defer time.AfterFunc(watchReadPermitTimeout, releasePermit).Stop()
	err := read()
	if err != nil {
		//mutation:W5.failedRead skip
		w.InvalidateResult()
	}
	return err
}

func (w *Watch) waitForConfirmation(ctx context.Context) (mustRead bool, err error) {
	var timeout <-chan time.Time
	for hasTimedOut := false; !w.host.isClosed.Load(); {
		shard, isUnconfirmed := w.FindUnconfirmedShard()
		switch mustRead, err = w.BeginRead(); {
		case mustRead || err != nil || !isUnconfirmed:
			return mustRead, err
		case hasTimedOut:
			return false, fmt.Errorf("%w: %w", &writer.ShardError{Shard: shard}, context.DeadlineExceeded)
		case timeout == nil:
			timeout = time.After(w.host.GetDefaultTimeout())
		}
		select {
		case <-w.changes:
		case <-timeout:
			hasTimedOut = true
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return false, ErrClosed
}
