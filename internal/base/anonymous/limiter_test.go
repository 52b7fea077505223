package anonymous

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type testConnection struct{ isClosed bool }

func (c *testConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestFullLimiterWaitsForAReleaseOrTheFirstEndOfAGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := NewLimiter(func() int { return 2 }), time.Now()
		var connections [4]testConnection
		acquireSlot := func(index int, expectsEviction bool, expectedTime time.Duration) *Slot {
			slot, hasEvicted := limiter.AcquireSlot(t.Context(), &connections[index], 2*time.Second)
			require.Equal(t, expectsEviction, hasEvicted)
			require.Equal(t, expectedTime, time.Since(startTime))
			return slot
		}
		activeSlot := acquireSlot(0, false, 0)
		acquireSlot(1, false, 0)
		activeSlot.ExtendGracePeriod(time.Minute)
		acquireSlot(2, true, 2*time.Second)
		time.AfterFunc(time.Second, activeSlot.Release)
		acquireSlot(3, false, 3*time.Second)
		require.Equal(t, [4]testConnection{1: {isClosed: true}}, connections)
		require.Equal(t, 2, limiter.GetSlotCount())
	})
}
