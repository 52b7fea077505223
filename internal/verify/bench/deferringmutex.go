package bench

import (
	"sync"
	"sync/atomic"
)

// deferringMutex is a mutex whose updates need not wait. On saturated CPUs each waiter of a sync.Mutex passes through
// the run queue in turn, so one that every call takes would limit the rate of the load.
type deferringMutex struct {
	mutex    sync.Mutex
	deferred atomic.Pointer[deferredUpdate]
}

type deferredUpdate struct {
	apply func()
	next  *deferredUpdate
}

// Lock also applies the deferred updates, in any order.
func (m *deferringMutex) Lock() {
	m.mutex.Lock()
	m.applyUpdates()
}

// TryLock is Lock, unless that would wait.
func (m *deferringMutex) TryLock() bool {
	if !m.mutex.TryLock() {
		return false
	}
	m.applyUpdates()
	return true
}

func (m *deferringMutex) Unlock() { m.mutex.Unlock() }

// deferUpdate has apply called with the mutex held, before the next Lock returns.
func (m *deferringMutex) deferUpdate(apply func()) {
	update := &deferredUpdate{apply, m.deferred.Load()}
	for !m.deferred.CompareAndSwap(update.next, update) {
		update.next = m.deferred.Load()
	}
	if m.TryLock() {
		m.Unlock()
	}
}

func (m *deferringMutex) applyUpdates() {
	if m.deferred.Load() == nil {
		return
	}
	for update := m.deferred.Swap(nil); update != nil; update = update.next {
		update.apply()
	}
}
