package agent

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// loadReserve is the queue for the part of a LoadBudget that one request uses at a time. A request keeps its charges while it waits
// for its other keys, and a prepared attempt while it waits for its other shards, so the shared part alone would deadlock.
type loadReserve struct {
	mutex sync.Mutex
	// waiters starts with the holder of the reserve. The others are in the order of their arrival.
	waiters []reserveWaiter
}

// reserveWaiter copies the fields of request that other agents read. The agents of one process have one origin of elapsed time.
type reserveWaiter struct {
	request   *keyRequest
	agent     *Agent
	arrivedAt time.Duration
}

func (q *loadReserve) addWaiter(r *keyRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := len(q.waiters)
	for index > 1 && q.waiters[index-1].arrivedAt > r.arrivedAt {
		index--
	}
	q.waiters = slices.Insert(q.waiters, index, reserveWaiter{r, r.agent, r.arrivedAt})
}

func (q *loadReserve) removeWaiters(isRemoved func(reserveWaiter) bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiters = slices.DeleteFunc(q.waiters, isRemoved)
}

func (q *loadReserve) isHeldBy(r *keyRequest) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiters) > 0 && q.waiters[0].request == r
}

// requestReserve queues the request once the load of one of its keys is postponed. From its turn on, its keys may use the reserve.
func (r *keyRequest) requestReserve() {
	budget := r.agent.config.LoadBudget
	if !r.needsReserve && r.agent.err == nil && slices.ContainsFunc(r.pins, func(pin keyPin) bool { return pin.key.isPostponed }) {
		r.needsReserve = true
		budget.reserve.addWaiter(r)
	}
	if r.needsReserve && !r.hasReserve && budget.reserve.isHeldBy(r) {
		r.setReserve(true)
	}
}

func (r *keyRequest) setReserve(hasReserve bool) {
	r.hasReserve = hasReserve
	for _, pin := range r.pins {
		pin.key.hasReserve = hasReserve
	}
}

// releaseReserve must be called when the keys are loaded, and when the request ends.
func (r *keyRequest) releaseReserve() {
	if r.hasReserve {
		r.setReserve(false)
	}
	if r.needsReserve {
		r.needsReserve = false
		r.agent.config.LoadBudget.reserve.removeWaiters(func(waiter reserveWaiter) bool { return waiter.request == r })
	}
}

// releaseLoadBudget must be called when the agent stops.
func (a *Agent) releaseLoadBudget() {
	if budget := a.config.LoadBudget; budget != nil {
		a.releaseCharges(func(*keyState) bool { return true })
		budget.reserve.removeWaiters(func(waiter reserveWaiter) bool { return waiter.agent == a })
	}
}

// refuseLoads fails a request whose own keys exceed the budget, and reports whether it did. It also makes the writer
// repeat one that would get the reserve too late to finish within RequestTimeout.
func (r *keyRequest) refuseLoads() bool {
	switch a := r.agent; {
	case !r.needsReserve:
	case r.exceedsBytes(a.config.LoadBudget.limitBytes, r.getRequiredBytes):
		a.countPath(pathOverloaded)
		detail := fmt.Sprintf("the items of the request exceed the node's %d bytes for loading keys", a.config.LoadBudget.limitBytes)
		r.finishWithFailure(&message.Failure{Reason: message.Failure_OVERLOADED, Key: r.blockingKey, Detail: detail})
	case !r.hasReserve && a.now-r.arrivedAt >= a.config.RequestTimeout/2:
		a.countPath(pathRequestTimeout)
		r.finishWithFailure(r.describeWait(message.Failure_BLOCKED))
	}
	return r.isEnded
}

// exceedsBytes reports whether several keys of the request are large, and the sum of their sizes exceeds limitBytes.
func (r *keyRequest) exceedsBytes(limitBytes int, getSizeBytes func(pinIndex int) int) bool {
	sizes, sumBytes := map[*keyState]int{}, 0
	for index, pin := range r.pins {
		if k := pin.key; k.isLarge() {
			addedBytes := max(getSizeBytes(index)-sizes[k], 0)
			sizes[k], sumBytes = sizes[k]+addedBytes, sumBytes+addedBytes
		}
	}
	return len(sizes) > 1 && sumBytes > limitBytes
}

func (r *keyRequest) getDecodedBytes(pinIndex int) int { return r.pins[pinIndex].key.decodedBytes }

// getRequiredBytes returns the memory that a key needs for as long as the request lasts. It must follow omitUnusedContent.
func (r *keyRequest) getRequiredBytes(pinIndex int) int {
	switch k := r.pins[pinIndex].key; {
	case r.getSubset(pinIndex).IsWhole():
		return k.decodedBytes
	case k.base.IsPartial() || k.isLoaded && k.canOmitContent(r.agent.config.MaxInlineBytes):
		return k.estimateItemBytes()
	default: // It can omit its content once it has been loaded and stored.
		return 0
	}
}
