package watch

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Watcher decides when one watch repeats its read (W5). It is safe for concurrent use, so its registrations may be in
// the Subscriptions of different goroutines.
type Watcher struct {
	// Registrations has one element per selection. Each must be added to the Subscription of its shard.
	Registrations []Registration
	notify        func()

	mutex            sync.Mutex
	unconfirmedCount int
	// isInvalid means that a selection may have changed since the latest read began.
	isInvalid bool
	// If hasLostConfirmation is set, a registration that is still awaited was last confirmed at confirmedAt.
	hasLostConfirmation bool
	confirmedAt         time.Duration
	// delayed is nil, or a registration whose invalidation was reported as delayed since the latest read began.
	delayed *Registration
	err     error
}

// Registration is one selection of a Watcher.
type Registration struct {
	Shard     int
	watcher   *Watcher
	selection *message.KeyRead
	// id, batchNumber and isSent belong to the Subscription. isConfirmed requires the mutex of the Watcher.
	id, batchNumber     uint64
	isSent, isConfirmed bool
}

// NewWatcher returns a Watcher of selections, which must not change. notify is called when the result of a method may
// have changed. It must not block or call back.
func NewWatcher(selections []*message.KeyRead, shardCount int, notify func()) *Watcher {
	w := &Watcher{notify: notify, unconfirmedCount: len(selections), isInvalid: true}
	w.Registrations = make([]Registration, len(selections))
	for index, selection := range selections {
		shard := record.GetKeyShard(selection.Key, shardCount)
		w.Registrations[index] = Registration{Shard: shard, watcher: w, selection: selection}
	}
	return w
}

// BeginRead reports whether the caller must start a read now. An error is final.
func (w *Watcher) BeginRead() (bool, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil || w.unconfirmedCount > 0 || !w.isInvalid {
		return false, w.err
	}
	w.isInvalid, w.delayed = false, nil
	return true, nil
}

// InvalidateResult requires another read. The caller of BeginRead uses it after a read that has failed.
func (w *Watcher) InvalidateResult() { w.updateState(func() { w.isInvalid = true }) }

// FindUnconfirmedShard returns a shard that has not confirmed a registration, if there is one.
func (w *Watcher) FindUnconfirmedShard() (shard int, isFound bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range w.Registrations {
		if r := &w.Registrations[index]; !r.isConfirmed {
			return r.Shard, true
		}
	}
	return 0, false
}

// TakeLostConfirmation returns, once, the time up to which the registrations that have become unconfirmed were confirmed (W7).
func (w *Watcher) TakeLostConfirmation() (confirmedAt time.Duration, isFound bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isFound, w.hasLostConfirmation = w.hasLostConfirmation, false
	return w.confirmedAt, isFound
}

// TakeDelay returns, once per report, an error that matches ErrDelayed (W6). An invalidation follows it.
func (w *Watcher) TakeDelay() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	r := w.delayed
	if w.delayed = nil; r == nil {
		return nil
	}
	return fmt.Errorf("shard %d delays key %q: %w", r.Shard, r.selection.Key, ErrDelayed)
}

func (w *Watcher) setError(err error) { w.updateState(func() { w.err = cmp.Or(w.err, err) }) }

func (w *Watcher) updateState(update func()) {
	w.mutex.Lock()
	update()
	w.mutex.Unlock()
	w.notify()
}

// setConfirmed uses confirmedAt only if r loses its confirmation.
func (r *Registration) setConfirmed(isConfirmed bool, confirmedAt time.Duration) {
	w := r.watcher
	w.updateState(func() {
		switch {
		case isConfirmed == r.isConfirmed:
		case isConfirmed:
			w.unconfirmedCount--
			w.hasLostConfirmation = w.hasLostConfirmation && w.unconfirmedCount > 0
			//mutation:W5.readAfterConfirmation skip
			w.isInvalid = true
		default:
			w.unconfirmedCount++
			if !w.hasLostConfirmation || confirmedAt < w.confirmedAt {
				w.hasLostConfirmation, w.confirmedAt = true, confirmedAt
			}
		}
		r.isConfirmed = isConfirmed
	})
}
