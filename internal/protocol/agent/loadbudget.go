package agent

import (
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// maxChargedKeys bounds the keys that a LoadBudget tracks. Smaller keys than that share of it are not charged.
	maxChargedKeys = 2048
	// budgetPollsPerRetry is how often a postponed load tries to get memory within RetryInterval.
	budgetPollsPerRetry = 10
)

// LoadBudget bounds the memory of the large keys that the agents of one process have recently loaded, and cannot evict yet.
// A nil LoadBudget has no bound. It is safe for concurrent use.
type LoadBudget struct {
	limitBytes int
	usedBytes  atomic.Int64
	reserve    loadReserve
}

// NewLoadBudget returns a budget of limitBytes that all loads share, with a reserve of the same size. One key alone may exceed either.
func NewLoadBudget(limitBytes int) *LoadBudget { return &LoadBudget{limitBytes: limitBytes} }

// loadCharge is the part of a keyState that the LoadBudget concerns.
type loadCharge struct {
	// chargedBytes is the key's part of the budget since chargedAt.
	chargedBytes int
	chargedAt    time.Duration
	// decodedBytes is the most that a load of the key has decoded, including the discarded ones.
	decodedBytes int
	// isPostponed reports that the load waits for the budget, and hasReserve that the holder of the reserve has pinned the key.
	isLoadStarted, isPostponed, hasReserve bool
}

// chargeLoad raises the charge of k to sizeBytes, and reports whether the budget allows that. A reload replaces what was in memory.
func (c *keyCache) chargeLoad(k *keyState, sizeBytes int) bool {
	budget, addedBytes := c.config.LoadBudget, int64(sizeBytes-k.chargedBytes)
	if budget == nil || c.err != nil || k.generation > 0 || addedBytes <= 0 || sizeBytes < budget.limitBytes/maxChargedKeys {
		return true
	}
	limitBytes := max(budget.limitBytes, sizeBytes)
	if k.hasReserve {
		limitBytes += budget.limitBytes
	}
	if budget.usedBytes.Add(addedBytes) > int64(limitBytes) {
		budget.usedBytes.Add(-addedBytes)
		return false
	}
	if k.chargedBytes == 0 {
		c.chargedKeys = append(c.chargedKeys, k)
	}
	k.chargedBytes, k.chargedAt = sizeBytes, c.now
	return true
}

// releaseCharges returns the charges of the keys that isReleased selects to the budget.
func (c *keyCache) releaseCharges(isReleased func(*keyState) bool) {
	c.chargedKeys = slices.DeleteFunc(c.chargedKeys, func(k *keyState) bool {
		if isReleased(k) {
			c.config.LoadBudget.usedBytes.Add(-int64(k.chargedBytes))
			k.chargedBytes = 0
		}
		return k.chargedBytes == 0
	})
}

// isChargeEnded reports whether k can be evicted, or has outlasted its request. A key in constant use must not stop all other loads.
func (c *keyCache) isChargeEnded(k *keyState) bool {
	return k.pinCount == 0 && !k.hasWork() || c.now-k.chargedAt > c.config.RequestTimeout
}

// chargeRecord adds a decoded data record or chunk to the memory of the load. If that exceeds the budget, it
// discards the load, and starts another once the budget has room. It reports whether the load continues.
func (l *keyLoad) chargeRecord(encoded []byte, entries []*record.Entry) bool {
	a, k := l.agent, l.key
	l.sizeBytes += len(encoded) + entryOverheadBytes*len(entries)
	k.decodedBytes = max(k.decodedBytes, l.sizeBytes)
	if a.chargeLoad(k, l.sizeBytes) {
		return true
	}
	a.releaseCharges(func(charged *keyState) bool { return charged == k })
	l.isEnded, k.isPostponed = true, true
	a.resumeLoad(k, l.sizeBytes+min(l.unreadChunkCount, 1)*l.sizeBytes)
	return false
}

// resumeLoad loads k again once the budget has sizeBytes, unless nothing waits for it by then.
func (a *Agent) resumeLoad(k *keyState, sizeBytes int) {
	a.wakeTasks(&k.waiters)
	a.scheduleAfter(a.config.RetryInterval/budgetPollsPerRetry, func() {
		if k.hasReserve { // An overestimate could take the room of the request's other keys.
			sizeBytes = k.decodedBytes
		}
		switch {
		case a.abandonLoad(k):
		case a.chargeLoad(k, sizeBytes):
			k.isPostponed = false
			a.loadKey(k)
		default:
			a.resumeLoad(k, sizeBytes)
		}
	})
}

// startLoad starts the first load of k, once.
func (a *Agent) startLoad(k *keyState) {
	if !k.isLoadStarted {
		k.isLoadStarted = true
		a.loadKey(k)
	}
}

// startLoads loads the next keys of the request, whose first loadedCount are loaded. Their sizes are unknown, so it starts with
// few, and takes more at a time while all are small. It may fail the request.
func (r *keyRequest) startLoads(loadedCount int) {
	a, unloaded := r.agent, r.pins[loadedCount:]
	if budget := a.config.LoadBudget; budget != nil {
		r.requestReserve()
		if r.refuseLoads() {
			return
		}
		const initialDivisor = 4
		maxCount := max(budget.limitBytes/record.MaxItemBytes, 1)
		count := max(maxCount/initialDivisor, 1)
		if !slices.ContainsFunc(r.pins, func(pin keyPin) bool { return pin.key.chargedBytes > 0 }) {
			count = min(count+loadedCount, maxCount)
		}
		unloaded = unloaded[:min(count, len(unloaded))]
	}
	for _, pin := range unloaded {
		a.startLoad(pin.key)
	}
}
