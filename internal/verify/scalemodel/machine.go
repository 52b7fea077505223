package main

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"sync"
	"time"
)

// event runs on one machine. source and sequence order equal times, whatever the number of threads.
type event struct {
	time     time.Duration
	source   int
	sequence uint64
	callback func()
}

type eventHeap []event

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *eventHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.time < b.time || a.time == b.time && cmp.Or(a.source-b.source, cmp.Compare(a.sequence, b.sequence)) < 0
}

// Push expects that the caller has appended the event, which avoids an allocation.
func (h *eventHeap) Push(any) {}

// Pop expects that the caller has copied the event.
func (h *eventHeap) Pop() any {
	(*h)[len(*h)-1] = event{}
	*h = (*h)[:len(*h)-1]
	return nil
}

// machine is a node or a client. It shares only its inbox with other threads.
type machine struct {
	index    int
	now      time.Duration
	random   *rand.Rand
	events   eventHeap
	sequence uint64
	isSlow   bool
	// messageCost is the processor time per message, and busyUntil the end of the work that has been queued.
	messageCost, busyUntil time.Duration
	// queueing is the mean wait of each input from queueingAt on. The latest input ends its wait at queuedUntil.
	queueing, queueingAt, queuedUntil time.Duration
	measurements

	inboxMutex sync.Mutex
	inbox      []event
}

// scheduleOn runs callback on target at eventTime. For another machine, eventTime must be after the current window.
func (m *machine) scheduleOn(target *machine, eventTime time.Duration, callback func()) {
	m.sequence++
	added := event{eventTime, m.index, m.sequence, callback}
	if target == m {
		m.addEvent(added)
		return
	}
	target.inboxMutex.Lock()
	defer target.inboxMutex.Unlock()
	target.inbox = append(target.inbox, added)
}

func (m *machine) scheduleAfter(delay time.Duration, callback func()) {
	m.scheduleOn(m, m.now+delay, callback)
}

// queueWork runs callback once the processor has finished the earlier work, and charges cost.
func (m *machine) queueWork(cost time.Duration, callback func()) {
	startTime := max(m.busyUntil, m.now)
	if m.busyUntil = startTime + cost; m.queueing > 0 && m.now >= m.queueingAt {
		m.queuedUntil = max(m.queuedUntil, startTime+m.queueing/2+time.Duration(m.random.Int64N(int64(m.queueing/2))))
		startTime = m.queuedUntil
	}
	if startTime == m.now {
		callback()
	} else {
		m.scheduleOn(m, startTime, callback)
	}
}

// getQueueing returns about the time for which queueWork would defer a callback.
func (m *machine) getQueueing() time.Duration { return max(m.busyUntil, m.queuedUntil, m.now) - m.now }

// scheduleStalls stops the processing of input at times that depend only on random, so that two builds get the same stalls.
func (m *machine) scheduleStalls(random *rand.Rand, meanDuration, meanInterval time.Duration) {
	m.scheduleAfter(time.Duration(random.ExpFloat64()*float64(meanInterval)), func() {
		m.busyUntil = max(m.busyUntil, m.now) + time.Duration(random.ExpFloat64()*float64(meanDuration))
		m.scheduleStalls(random, meanDuration, meanInterval)
	})
}

func (m *machine) addEvent(added event) {
	m.events = append(m.events, added)
	heap.Push(&m.events, nil)
}

// runWindow runs the events before endTime.
func (m *machine) runWindow(endTime time.Duration) {
	m.inboxMutex.Lock()
	received := m.inbox
	m.inbox = nil
	m.inboxMutex.Unlock()
	for _, added := range received {
		m.addEvent(added)
	}
	for len(m.events) > 0 && m.events[0].time < endTime {
		first := m.events[0]
		heap.Pop(&m.events)
		m.now = first.time
		first.callback()
	}
	m.now = endTime
}

// drawLatency returns a latency, half of whose mean is constant. The rest is exponentially distributed.
func (m *machine) drawLatency(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(m.random.ExpFloat64()*float64(mean/2))
}
