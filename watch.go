package jubilee

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"math/rand/v2"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/watch"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// The delay before a watch repeats a failed read doubles between these bounds.
const minWatchBackoff, maxWatchBackoff = 20 * time.Millisecond, 2 * time.Second

// ErrWatchInterrupted is the only error after which [Session.WatchItems] continues. The latest snapshot may be stale.
// The error comes within 10 s of the start of an outage, and again after each Options.DefaultTimeout. It also matches its cause.
// If that is [ErrInvalidToken], the client has switched to another cluster, whose snapshots follow. The session's reads
// continue there too, but its commits and its token are refused.
var ErrWatchInterrupted = errors.New("watch is interrupted")

// WatchItems yields the result of [Session.Read], and then a new one whenever the selected data changes. It may skip
// states, but reaches the latest. For named Fields or a FieldRange, a new Item.Version alone is no change.
//
// Every snapshot satisfies request.Conditions: once one is found false, the watch ends with [ErrConditionFailed].
// It also ends with the error of ctx, or when the loop exits. After [ErrWatchInterrupted], the next snapshot is
// yielded even if it is unchanged. Nothing is buffered while the loop's body runs. request must not be modified.
func (s *Session) WatchItems(ctx context.Context, request ReadRequest) iter.Seq2[ReadResult, error] {
	return func(yield func(ReadResult, error) bool) {
		changes := make(chan struct{}, 1)
		w := s.OpenWatch(request, func() {
			select {
			case changes <- struct{}{}:
			default:
			}
		})
		defer w.Close()
		for {
			switch result, err := w.PollSnapshot(ctx); {
			case err != nil:
				if !yield(ReadResult{}, err) || !errors.Is(err, ErrWatchInterrupted) {
					return
				}
			case result != nil:
				if !yield(*result, nil) {
					return
				}
			default:
				select {
				case <-changes:
				case <-ctx.Done():
				}
			}
		}
	}
}

// Watch is [Session.WatchItems] without a goroutine that waits, for servers with many idle watches.
// It is not safe for concurrent use.
type Watch struct {
	// session is replaced by one without a history when the client switches to another cluster.
	session *Session
	request ReadRequest
	notify  func()
	// registrations belongs to host. Both are nil until the first read.
	host          *writerhost.Host
	registrations *writerhost.Watch
	// digest is that of the latest result, if that was a snapshot. The caller owns the snapshot itself.
	seed                maphash.Seed
	digest              uint64
	hasDigest, isClosed bool
	hasHadSnapshot      bool
}

// OpenWatch returns a Watch that starts with its first [Watch.PollSnapshot], and must be closed. After a poll has
// returned nil, the next is due once notify has been called since that poll began. notify runs under a lock of the
// client, so it must neither block nor call the library. request must not be modified.
func (s *Session) OpenWatch(request ReadRequest, notify func()) *Watch {
	return &Watch{session: s.getReader(), request: request, notify: notify, seed: maphash.MakeSeed()}
}

// PollSnapshot returns what WatchItems would yield next, or nil and no error if nothing is due.
// It waits for reads and unavailable shards, but not for a change.
func (w *Watch) PollSnapshot(ctx context.Context) (*ReadResult, error) {
	if w.isClosed {
		return nil, fmt.Errorf("%w: the watch is closed", ErrInvalidArgument)
	}
	isRequired := writerhost.IsSnapshotRequired(ctx)
	if isRequired && w.registrations != nil {
		w.registrations.InvalidateResult()
	}
	for {
		result, err := w.readWithRetries(ctx)
		if err != nil {
			w.hasDigest = false
			return nil, w.session.wrapError("watch", err)
		}
		if result == nil {
			return nil, nil
		}
		if digest := w.computeDigest(result.States); isRequired || !w.hasDigest || digest != w.digest {
			w.digest, w.hasDigest, w.hasHadSnapshot = digest, true, true
			return &ReadResult{Items: convertResult(w.request.Keys, *result), RoundCount: result.RoundCount}, nil
		}
	}
}

// Close ends the watch. It may be repeated.
func (w *Watch) Close() {
	w.isClosed = true
	w.removeRegistrations()
}

// readWithRetries repeats a read that was refused, or whose Host was replaced. Other failures have taken their timeout.
func (w *Watch) readWithRetries(ctx context.Context) (*writer.ReadResult, error) {
	deadline := w.session.client.getHost().GetWatchDeadline(w.hasDigest)
	for backoff := minWatchBackoff; ; backoff = min(2*backoff, maxWatchBackoff) {
		host := w.session.client.getHost()
		result, err := w.readIfInvalid(ctx, host, &deadline)
		switch {
		case ctx.Err() != nil:
			return result, ctx.Err()
		case errors.Is(err, ErrClosed) && host != w.session.client.getHost():
			continue
		case errors.Is(err, ErrInvalidToken) && w.hasHadSnapshot:
			w.session = w.session.detachReads()
			return nil, fmt.Errorf("%w: %w", ErrWatchInterrupted, err)
		case errors.Is(err, watch.ErrDelayed) && !w.hasDigest:
			return nil, nil // The caller knows of an interruption.
		case errors.Is(err, watch.ErrDelayed):
			return nil, fmt.Errorf("%w: %w: %w", ErrWatchInterrupted, ErrOverloaded, err)
		case errors.Is(err, watch.ErrTableFull):
			return result, fmt.Errorf("%w: %w", ErrOverloaded, err)
		case err == nil, errors.Is(err, ErrConditionFailed), errors.Is(err, ErrInvalidArgument), errors.Is(err, ErrPermissionDenied),
			errors.Is(err, ErrClosed):
			return result, err
		}
		if err := wait.ForDuration(ctx, max(min(backoff/2+rand.N(backoff/2), time.Until(deadline)), minWatchBackoff/2)); err != nil {
			return result, err
		}
		if time.Until(deadline) <= 0 || errors.Is(err, context.DeadlineExceeded) {
			return result, fmt.Errorf("%w: %w", ErrWatchInterrupted, err)
		}
	}
}

// readIfInvalid returns nil if no read is due.
func (w *Watch) readIfInvalid(ctx context.Context, host *writerhost.Host, deadline *time.Time) (result *writer.ReadResult, err error) {
	if w.host != host {
		if err := w.addRegistrations(ctx, host, *deadline); err != nil {
			return result, err
		}
	}
	err = w.registrations.RunDueRead(ctx, deadline, func(ctx context.Context) error {
		read, err := w.session.readStates(ctx, w.request, false)
		result = &read
		return err
	})
	return result, err
}

func (w *Watch) addRegistrations(ctx context.Context, host *writerhost.Host, deadline time.Time) error {
	if id := w.request.ReserveFor; id != (TransactionID{}) {
		return fmt.Errorf("%w: ReserveFor is %s, but must be zero in a watch", ErrInvalidArgument, id)
	}
	for index, read := range w.request.Keys {
		if read.ReferencedKeyPrefix != "" || read.ReferencesByValue {
			return fmt.Errorf("%w: keys[%d]: a watch cannot follow references; watch the index, and read it after each change",
				ErrInvalidArgument, index)
		}
	}
	keys, conditions := convertKeyReads(w.request.Keys, false), convertConditions(w.request.Conditions)
	read, err := writer.NewRead(host.GetShardCount(), &w.session.state, keys, conditions)
	if err != nil {
		return err
	}
	connect := func() error {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		_, err := w.session.readStates(ctx, w.request, false)
		return err
	}
	if err := host.WaitForFeature(ctx, watch.Feature, connect); err != nil {
		return err
	}
	registrations, err := host.StartWatch(read.ListSelections(), w.notify)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	w.removeRegistrations()
	w.host, w.registrations = host, registrations
	return nil
}

func (w *Watch) removeRegistrations() {
	if w.registrations != nil {
		w.registrations.Close()
		w.registrations = nil
	}
}

func (w *Watch) computeDigest(states []*message.KeyState) uint64 {
	var hash maphash.Hash
	hash.SetSeed(w.seed)
	for index, state := range states {
		if read := &w.request.Keys[index]; len(read.Fields) == 0 && read.FieldRange == nil {
			maphash.WriteComparable(&hash, state.Version)
			continue
		}
		maphash.WriteComparable(&hash, [...]bool{state.Exists, state.HasMore})
		maphash.WriteComparable(&hash, len(state.Entries))
		for _, entry := range state.Entries {
			maphash.WriteComparable(&hash, [...]bool{entry.HasField, entry.HasCounter})
			maphash.WriteComparable(&hash, [...]int64{entry.Counter, int64(len(entry.Name)), int64(len(entry.Field))})
			hash.WriteString(entry.Name)
			hash.Write(entry.Field)
		}
	}
	return hash.Sum64()
}
