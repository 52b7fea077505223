package storage

import "sync"

// mailbox is a queue with many producers and one consumer, which takes all items at once. Each
// producer bounds what it has outstanding.
type mailbox[T any] struct {
	// signal has an element if items were pushed since the consumer last received from it.
	signal chan struct{}
	// wakeConsumer sends to signal, unless a consumer that is a task has replaced it.
	wakeConsumer func()

	mutex sync.Mutex
	items []T
	// taken is the slice that takeAll returned last, kept for reuse.
	taken []T
}

func newMailbox[T any]() *mailbox[T] {
	signal := make(chan struct{}, 1)
	return &mailbox[T]{signal: signal, wakeConsumer: func() {
		select {
		case signal <- struct{}{}:
		default:
		}
	}}
}

// pushItem adds items together, and wakes the consumer.
func (m *mailbox[T]) pushItem(items ...T) {
	m.pushLazily(items...)
	m.wakeConsumer()
}

// pushLazily adds items for the next time that the consumer wakes, and reports whether there are no others.
func (m *mailbox[T]) pushLazily(items ...T) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items = append(m.items, items...)
	return len(m.items) == len(items)
}

func (m *mailbox[T]) isEmpty() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.items) == 0
}

// takeAll returns the queued items in order. The slice is valid until the next call.
func (m *mailbox[T]) takeAll() []T {
	clear(m.taken)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items, m.taken = m.taken[:0], m.items
	return m.taken
}

// consumeBatches passes the queued items to handle until stop is closed or handle fails.
func (m *mailbox[T]) consumeBatches(stop <-chan struct{}, handle func([]T) error) error {
	for {
		select {
		case <-stop:
			return nil
		case <-m.signal:
		}
		for items := m.takeAll(); len(items) > 0; items = m.takeAll() {
			if err := handle(items); err != nil {
				return err
			}
			select {
			case <-stop:
				return nil
			default:
			}
		}
	}
}
