package bulk

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A pool admits the bytes that it has completed in targetHoldDuration, and at least minLimitBytes. On a slow link, more would only
// wait in the connection until their calls time out. targetHoldDuration is below what GetQueueTimeout leaves of the default timeout.
const targetHoldDuration, minLimitBytes = 1500 * time.Millisecond, 1 << 20

// latencyFactor times the latency of a pool replaces a lower targetHoldDuration, since fewer bytes do not shorten the latency.
const latencyFactor = 2

// largeSampleBackoff is the time after a timeout in which calls above minLimitBytes do not measure the latency.
// Their duration may be transfer time, which only a second call in progress reveals.
const largeSampleBackoff = 30 * time.Second

// Budget bounds the bytes of the large calls in progress, like a Limiter, but a slow resource does not delay the calls that avoid it.
//
// Calls wait in arrival order for the first pool. Those of a slow resource stay longest, so they soon hold all of it. If all
// holders of a full pool use a resource that a call avoids, the call may use the next pool. It is safe for concurrent use.
type Budget struct {
	mutex   sync.Mutex
	pools   []pool
	waiting []*Grant
}

type pool struct {
	capacityBytes, limitBytes, usedBytes int64
	holderCount                          int
	// latency is the hold duration of the last call that had no queue before it, or 0 after a timeout at lastTimeoutTime.
	latency         time.Duration
	lastTimeoutTime time.Time
	// userCounts is the number of holders that use each resource.
	userCounts map[int]int
	// hasWaitingCall is temporary state of admitCalls.
	hasWaitingCall bool
}

// Grant is the part of a Budget that one call holds.
type Grant struct {
	budget    *Budget
	byteCount int64
	resources []int // Sorted and unique.
	// pool is nil while the call waits. admitted is closed when it is set.
	pool     *pool
	admitted chan struct{}
	// poolBytes is the usedBytes of pool at admissionTime, including byteCount.
	poolBytes     int64
	admissionTime time.Time
	// A call that ends after deadline has timed out. It is slightly early, since the caller's timer starts before Acquire.
	deadline time.Time
}

// NewBudget returns a Budget with a pool for each of capacityBytes. A call above the capacity of a pool uses it alone.
func NewBudget(capacityBytes ...int64) *Budget {
	b := &Budget{}
	for _, capacity := range capacityBytes {
		b.pools = append(b.pools, pool{capacityBytes: capacity, limitBytes: capacity, userCounts: map[int]int{}})
	}
	return b
}

// Acquire returns nil when ctx ends, or after GetQueueTimeout(timeout). It takes ownership of resources, which may have duplicates.
func (b *Budget) Acquire(ctx context.Context, byteCount int64, resources []int, timeout time.Duration) *Grant {
	slices.Sort(resources)
	grant := &Grant{budget: b, byteCount: byteCount, resources: slices.Compact(resources), admitted: make(chan struct{})}
	grant.deadline = time.Now().Add(timeout - timeout/50)
	b.mutex.Lock()
	b.waiting = append(b.waiting, grant)
	b.admitCalls()
	b.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, GetQueueTimeout(timeout))
	defer cancel()
	select {
	case <-grant.admitted:
		if ctx.Err() == nil {
			return grant
		}
	case <-ctx.Done():
	}
	grant.Release()
	return nil
}

// Release has no effect if g is nil or released.
func (g *Grant) Release() { g.releaseBytes(true) }

// ReleaseWithoutSample is Release for a call whose duration does not show the speed of its resources.
func (g *Grant) ReleaseWithoutSample() { g.releaseBytes(false) }

func (g *Grant) releaseBytes(isSample bool) {
	if g == nil {
		return
	}
	b := g.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if g.pool != nil {
		if g.pool.countHolder(g, -1); isSample {
			g.pool.adjustLimit(g)
		}
		g.pool = nil
	} else if index := slices.Index(b.waiting, g); index >= 0 {
		b.waiting = slices.Delete(b.waiting, index, index+1)
	}
	b.admitCalls()
}

func (b *Budget) admitCalls() {
	avoidable := make([][]int, len(b.pools))
	for index := range b.pools {
		b.pools[index].hasWaitingCall = false
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(g *Grant) (isAdmitted bool) {
		for index := range b.pools {
			p := &b.pools[index]
			if !p.hasWaitingCall {
				if p.holderCount == 0 || p.usedBytes+g.byteCount <= p.limitBytes {
					p.countHolder(g, 1)
					g.pool, g.poolBytes, g.admissionTime = p, p.usedBytes, time.Now()
					close(g.admitted)
					return true
				}
				p.hasWaitingCall, avoidable[index] = true, p.listCommonResources()
			}
			if !slices.ContainsFunc(avoidable[index], g.avoidsResource) {
				break
			}
		}
		return false
	})
}

func (g *Grant) avoidsResource(resource int) bool {
	_, isFound := slices.BinarySearch(g.resources, resource)
	return !isFound
}

// countHolder adds g if change is 1, and removes it if change is -1.
func (p *pool) countHolder(g *Grant, change int) {
	p.holderCount, p.usedBytes = p.holderCount+change, p.usedBytes+int64(change)*g.byteCount
	for _, resource := range g.resources {
		if p.userCounts[resource] += change; p.userCounts[resource] == 0 {
			delete(p.userCounts, resource)
		}
	}
}

// adjustLimit follows the end of g. A fast call may have failed without a transfer, so it adds at most its own size.
func (p *pool) adjustLimit(g *Grant) {
	holdDuration := time.Since(g.admissionTime)
	p.updateLatency(g, holdDuration)
	targetDuration := max(targetHoldDuration, latencyFactor*p.latency)
	estimate := float64(g.poolBytes) * float64(targetDuration) / float64(max(holdDuration, 1))
	limitBytes := int64(min(max(estimate, minLimitBytes), float64(min(p.limitBytes+g.byteCount, p.capacityBytes))))
	if holdDuration > targetDuration || limitBytes > p.limitBytes {
		p.limitBytes = limitBytes
	}
}

// updateLatency follows the end of g. A timeout discards the latency, which may be outdated, so that the limit falls until it is measured again.
func (p *pool) updateLatency(g *Grant, holdDuration time.Duration) {
	switch now := time.Now(); {
	case now.After(g.deadline):
		if holdDuration > targetHoldDuration {
			p.latency, p.lastTimeoutTime = 0, now
		}
	case g.poolBytes <= minLimitBytes, g.poolBytes == g.byteCount && now.Sub(p.lastTimeoutTime) > largeSampleBackoff:
		p.latency = holdDuration
	}
}

// listCommonResources returns those that all holders use.
func (p *pool) listCommonResources() (resources []int) {
	for resource, userCount := range p.userCounts {
		if userCount == p.holderCount {
			resources = append(resources, resource)
		}
	}
	return resources
}
