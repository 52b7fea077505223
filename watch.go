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

// ErrWatchInterrupted is the only error after which [Session.WatchItems] continues. The watch has been unable to read
// for Options.DefaultTimeout, so its latest snapshot may be stale. The error also matches its cause.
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
}

// OpenWatch returns a Watch that starts with its first [Watch.PollSnapshot], and must be closed. After a poll has
// returned nil, the next is due once notify has been called since that poll began. notify runs under a lock of the
// client, so it must neither block nor call the library. request must not be modified.
func (s *Session) OpenWatch(request ReadRequest, notify func()) *Watch {
	return &Watch{session: s, request: request, notify: notify, seed: maphash.MakeSeed()}
}

// PollSnapshot returns what WatchItems would yield next, or nil and no error if the latest snapshot is current.
// It waits for reads and unavailable shards, but not for a change.
func (w *Watch) PollSnapshot(ctx context.Context) (*ReadResult, error) {
	if w.isClosed {
		return nil, fmt.Errorf("%w: the watch is closed", ErrInvalidArgument)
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
		if digest := w.computeDigest(result.States); !w.hasDigest || digest != w.digest {
			w.digest, w.hasDigest = digest, true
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
	remainingTime := w.session.client.getHost().GetDefaultTimeout()
	for backoff := minWatchBackoff; ; backoff = min(2*backoff, maxWatchBackoff) {
		host := w.session.client.getHost()
		result, err := w.readIfInvalid(ctx, host)
		switch {
		case ctx.Err() != nil:
			return result, ctx.Err()
		case errors.Is(err, ErrClosed) && host != w.session.client.getHost():
			continue
		case errors.Is(err, watch.ErrTableFull):
			return result, fmt.Errorf("%w: %w", ErrOverloaded, err)
		case err == nil, errors.Is(err, ErrConditionFailed), errors.Is(err, ErrInvalidArgument), errors.Is(err, ErrPermissionDenied),
			errors.Is(err, ErrClosed):
			return result, err
		}
		delay := backoff/2 + rand.N(backoff/2)
		if err := wait.ForDuration(ctx, delay); err != nil {
			return result, err
		}
		remainingTime -= delay
		if remainingTime <= 0 || errors.Is(err, context.DeadlineExceeded) {
			return result, fmt.Errorf("%w: %w", ErrWatchInterrupted, err)
		}
	}
}

// readIfInvalid returns nil if no read is due.
func (w *Watch) readIfInvalid(ctx context.Context, host *writerhost.Host) (result *writer.ReadResult, err error) {
	if w.host != host {
		if err := w.addRegistrations(ctx, host); err != nil {
			return result, err
		}
	}
	err = w.registrations.RunDueRead(ctx, func() error {
		read, err := w.readStates(ctx, host)
		result = &read
		return err
	})
	return result, err
}

// readStates applies the default timeout, since the deadline of ctx is that of the whole watch.
func (w *Watch) readStates(ctx context.Context, host *writerhost.Host) (writer.ReadResult, error) {
	ctx, cancel := context.WithTimeout(ctx, host.GetDefaultTimeout())
	defer cancel()
	return w.session.readStates(ctx, w.request, false)
}

func (w *Watch) addRegistrations(ctx context.Context, host *writerhost.Host) error {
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
		_, err := w.readStates(ctx, host)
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
