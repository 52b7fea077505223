package writerhost

import (
	"sync"
	"time"
)

const (
	// maxCredits bounds the calls that start together.
	maxCredits = 2
	// demandInterval is the time over which the rate of calls is averaged.
	demandInterval = 2 * time.Second
)

// creditBucket turns the share of a shedding node into credits at a fixed rate: that share of the client's demand when shedding began.
type creditBucket struct {
	mutex                     sync.Mutex
	credits, demand, baseRate float64
	updatedAt                 time.Duration
}

// hasCredit counts one call as demand.
func (b *creditBucket) hasCredit(refusedShare float64, now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	interval := now - b.updatedAt
	b.updatedAt, b.demand = now, b.demand*max(1-float64(interval)/float64(demandInterval), 0)+1/demandInterval.Seconds()
	if refusedShare == 0 {
		b.credits, b.baseRate = maxCredits, b.demand
		return true
	}
	b.credits = min(b.credits+b.baseRate*(1-refusedShare)*interval.Seconds(), maxCredits)
	return b.credits >= 1
}

func (b *creditBucket) takeCredit() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credits--
}

// takeCredits takes a credit of each node of shards, or of none.
func (h *Host) takeCredits(shards []int, now time.Duration) bool {
	nodes, hasCredits := map[*node]bool{}, true
	for _, shard := range shards {
		if found, _ := h.findNode(shard); !nodes[found] {
			nodes[found] = true
			hasCredits = found.credits.hasCredit(found.throttle.GetLimit(now).RefusedShare, now) && hasCredits
		}
	}
	for found := range nodes {
		if hasCredits {
			found.credits.takeCredit()
		}
	}
	return hasCredits
}
