package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/cores"
)

// handshakePriority orders the steps of handshakes that wait for a core. The lowest value runs first.
type handshakePriority uint8

const (
	// priorityNode is for connections between storage nodes, without which shards have no leader.
	priorityNode handshakePriority = iota
	// priorityStarted completes the handshakes in which the process has already invested.
	priorityStarted
	priorityNew
	priorityCount
)

// maxInOrderWait is the wait of the oldest step from which a handshakeQueue takes the newest one, whose peer is the least
// likely to time out before the next step.
const maxInOrderWait = 2 * time.Second

// processHandshakes leaves half of the cores to requests. All Transports of a process share it, as they do the cores.
var processHandshakes = &handshakeQueue{getMaxRunningCount: func() int { return max(cores.GetCount()/2, 1) }}

// handshakeQueue bounds the handshakes that compute at the same time. One that waits for its peer does not count.
// It is safe for concurrent use.
type handshakeQueue struct {
	getMaxRunningCount func() int

	mutex        sync.Mutex
	runningCount int
	waiters      [priorityCount][]*handshakeWaiter
}

type handshakeWaiter struct {
	arrivalTime time.Time
	granted     chan struct{}
}

// acquirePermit returns nil once the caller may compute, until it calls releasePermit.
func (q *handshakeQueue) acquirePermit(ctx context.Context, priority handshakePriority) error {
	q.mutex.Lock()
	if q.runningCount < q.getMaxRunningCount() {
		q.runningCount++
		q.mutex.Unlock()
		return nil
	}
	waiter := &handshakeWaiter{time.Now(), make(chan struct{})}
	q.waiters[priority] = append(q.waiters[priority], waiter)
	q.mutex.Unlock()
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiters[priority], waiter); index >= 0 {
		q.waiters[priority] = slices.Delete(q.waiters[priority], index, index+1)
	} else {
		q.passPermit()
	}
	return ctx.Err()
}

func (q *handshakeQueue) releasePermit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.passPermit()
}

// passPermit gives a permit to the next waiter, if there is one. The caller holds the mutex.
func (q *handshakeQueue) passPermit() {
	for priority, waiters := range q.waiters {
		if len(waiters) == 0 {
			continue
		}
		index := 0
		if time.Since(waiters[0].arrivalTime) >= maxInOrderWait {
			index = len(waiters) - 1
		}
		close(waiters[index].granted)
		q.waiters[priority] = slices.Delete(waiters, index, index+1)
		return
	}
	q.runningCount--
}

// handshakePermit is the use of a handshakeQueue by one TLS handshake. It belongs to the goroutine of that handshake.
type handshakePermit struct {
	queue *handshakeQueue
	ctx   context.Context
	// isStarted is false on the accepting side until the ClientHello is complete, since parsing it costs little.
	isStarted, isBetweenNodes, isHeld bool
}

// startStep waits until the handshake may compute.
func (p *handshakePermit) startStep() error {
	priority := priorityNew
	if p.isBetweenNodes {
		priority = priorityNode
	} else if p.isStarted {
		priority = priorityStarted
	}
	err := p.queue.acquirePermit(p.ctx, priority)
	p.isStarted, p.isHeld = true, err == nil
	return err
}

// endStep has no effect outside a step.
func (p *handshakePermit) endStep() {
	if p.isHeld {
		p.isHeld = false
		p.queue.releasePermit()
	}
}
