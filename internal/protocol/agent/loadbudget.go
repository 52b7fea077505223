package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/memory"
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
	quota      *memory.Quota
	reserve    loadReserve
}

// NewLoadBudget returns a budget in which all loads share quota, with a reserve of its maximum. One key alone may exceed either.
func NewLoadBudget(quota *memory.Quota) *LoadBudget {
	return &LoadBudget{limitBytes: int(quota.GetMaxBytes()), quota: quota}
}

// loadCharge is the part of a keyState that the LoadBudget concerns.
type loadCharge struct {
	// chargedBytes is the key's part of the budget since chargedAt.
	chargedBytes int
	chargedAt    time.Duration
	// decodedBytes is the most that a load of the key has decoded, including the discarded ones.
	decodedBytes int
	// isCompleting reports that the omitted content is being loaded (L4).
	isCompleting bool
	// isPostponed reports that the load waits for the budget, and hasReserve that the holder of the reserve has pinned the key.
	isLoadStarted, isPostponed, hasReserve bool
}

// chargeLoad raises the charge of k to sizeBytes, and reports whether the budget allows that. A reload replaces what was in memory.
func (c *keyCache) chargeLoad(k *keyState, sizeBytes int) bool {
	budget, addedBytes := c.config.LoadBudget, int64(sizeBytes-k.chargedBytes)
	if budget == nil || c.err != nil || k.generation > 0 || addedBytes <= 0 || sizeBytes < budget.limitBytes/maxChargedKeys {
		return true
	}
	limitBytes := max(int(budget.quota.GetLimit()), sizeBytes)
	if k.hasReserve {
		limitBytes = max(budget.limitBytes, sizeBytes) + budget.limitBytes
	}
	if budget.quota.AddBytes(addedBytes) > int64(limitBytes) {
		budget.quota.AddBytes(-addedBytes)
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
			c.config.LoadBudget.quota.AddBytes(-int64(k.chargedBytes))
			k.chargedBytes = 0
		}
		return k.chargedBytes == 0
	})
}

// reduceCharge lowers the charge of k to at most sizeBytes.
func (c *keyCache) reduceCharge(k *keyState, sizeBytes int) {
	if budget := c.config.LoadBudget; k.chargedBytes <= sizeBytes {
		return
	} else if sizeBytes <= budget.limitBytes/maxChargedKeys {
		c.releaseCharges(func(charged *keyState) bool { return charged == k })
	} else {
		budget.quota.AddBytes(int64(sizeBytes - k.chargedBytes))
		k.chargedBytes = sizeBytes
	}
}

// isChargeEnded reports whether k can be evicted, or has outlasted its request. A key in constant use must not stop all other loads.
func (c *keyCache) isChargeEnded(k *keyState) bool {
	return k.pinCount == 0 && !k.hasWork() || c.now-k.chargedAt > c.config.RequestTimeout
}

func estimateDecodedBytes(encoded []byte, entries []*record.Entry) int {
	return len(encoded) + entryOverheadBytes*len(entries)
}

// chargeRecord adds a decoded data record or chunk to the memory of the load. If that exceeds the budget, it
// discards the load, and starts another once the budget has room. It reports whether the load continues.
func (l *keyLoad) chargeRecord(encoded []byte, entries []*record.Entry) bool {
	a, k := l.agent, l.key
	l.sizeBytes += estimateDecodedBytes(encoded, entries)
	k.decodedBytes = max(k.decodedBytes, l.sizeBytes)
	if a.chargeLoad(k, l.sizeBytes) {
		return true
	}
	a.reduceCharge(k, 0)
	expectedBytes := l.sizeBytes
	if l.chunks.isReading() {
		expectedBytes *= 2
	}
	l.isEnded, k.isPostponed, l.chunks = true, true, nil
	l.resumeLoad(max(expectedBytes, k.decodedBytes))
	return false
}

// resumeLoad repeats the discarded load once the budget has sizeBytes, unless nothing waits for it by then.
func (l *keyLoad) resumeLoad(sizeBytes int) {
	a, k := l.agent, l.key
	a.wakeTasks(&k.waiters)
	a.scheduleAfter(a.config.RetryInterval/budgetPollsPerRetry, func() {
		if k.hasReserve { // An overestimate could take the room of the request's other keys.
			sizeBytes = k.decodedBytes
		}
		switch isCompletion := l.partialItem != nil; {
		case isCompletion && (k.base.GetItem() != l.partialItem || k.pinCount == 1 && !k.hasWork()):
			l.endCompletion()
		case !isCompletion && a.abandonLoad(k):
		case !a.chargeLoad(k, sizeBytes):
			l.resumeLoad(sizeBytes)
		case isCompletion:
			l.endCompletion()
			a.startLoad(k)
		default:
			k.isPostponed = false
			a.loadKey(k)
		}
	})
}

// startLoad starts the first load of k, or that of its omitted content. It has no effect while either is in progress.
func (a *Agent) startLoad(k *keyState) {
	switch {
	case !k.isLoadStarted:
		k.isLoadStarted = true
		a.loadKey(k)
	case !k.base.IsPartial() || k.isCompleting:
	case !k.base.GetItem().IsPartial():
		k.base.DiscardPartialHistory()
		a.wakeTasks(&k.waiters)
	default:
		(&keyLoad{agent: a, key: k}).startCompletion()
	}
}

// startLoads loads the next keys of the request, whose first loadedCount are loaded. Their sizes are unknown, so it starts with
// few, and takes more at a time while all are small. It may fail the request.
func (r *keyRequest) startLoads(loadedCount int) {
	a, count := r.agent, len(r.pins)
	if budget := a.config.LoadBudget; budget != nil {
		r.requestReserve()
		if r.isWide = r.isWide || r.needsReserve && r.mayBeWideCommit() || r.exceedsBytes(budget.limitBytes, r.getDecodedBytes); r.isWide {
			r.omitUnusedContent()
		}
		if r.refuseLoads() {
			return
		}
		const initialDivisor = 4
		maxCount := max(budget.limitBytes/record.MaxItemBytes, 1)
		count = max(maxCount/initialDivisor, 1)
		if !slices.ContainsFunc(r.pins, func(pin keyPin) bool { return pin.key.isLarge() }) {
			count = min(count+loadedCount, maxCount)
		}
	}
	for index := loadedCount; index < min(loadedCount+count, len(r.pins)); index++ {
		if !r.hasEntries(index) {
			a.startLoad(r.pins[index].key)
		}
	}
}

// isLarge reports whether the load of k uses the budget, or would if its omitted content were needed.
func (k *keyState) isLarge() bool { return k.chargedBytes > 0 || k.isPostponed || k.base.IsPartial() }

// mayBeWideCommit reports whether the request is a Prepare of several large keys, or of a retried commit. That may be wide
// across the shards of the process, each of whose Prepares would keep its items until all others have loaded theirs.
func (r *keyRequest) mayBeWideCommit() bool {
	prepare, isPrepare := r.handler.(*prepareRequest)
	return isPrepare && (prepare.attempt.Number > 1 || r.exceedsBytes(0, r.getDecodedBytes))
}
