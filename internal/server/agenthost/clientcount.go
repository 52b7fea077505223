package agenthost

import (
	"math/bits"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
)

// A client counts for one or two clientCountPeriods after its latest request.
const clientCountPeriod = 2 * time.Second

// hashMultiplier spreads consecutive numbers evenly over the high bits of the product.
const hashMultiplier = 0x9e3779b97f4a7c15

// clientCounter estimates the number of clients that share a Host. Each sets one of 64 bits, so the estimate is never
// too high, and only a small one is precise. It is safe for concurrent use.
type clientCounter struct {
	currentBits, previousBits atomic.Uint64
	periodIndex               atomic.Int64
}

func (c *clientCounter) addClient(address agent.Address, now time.Duration) {
	if index, previousIndex := int64(now/clientCountPeriod), c.periodIndex.Load(); index > previousIndex && c.periodIndex.CompareAndSwap(previousIndex, index) {
		if c.previousBits.Store(c.currentBits.Swap(0)); index > previousIndex+1 {
			c.previousBits.Store(0)
		}
	}
	if bit := uint64(1) << (uint64(address) * hashMultiplier >> 58); c.currentBits.Load()&bit == 0 {
		c.currentBits.Or(bit)
	}
}

func (c *clientCounter) getCount() uint32 {
	return uint32(bits.OnesCount64(c.currentBits.Load() | c.previousBits.Load()))
}
