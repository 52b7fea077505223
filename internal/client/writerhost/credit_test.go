package writerhost

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// newCongestedWindow returns a window whose last reply, at 2 s, took twice the target.
func newCongestedWindow(nodeCount int64) *creditWindow {
	w := newCreditWindow(&atomic.Int64{})
	w.nodeCount.Store(nodeCount)
	w.addReply(writer.LatencySample{Latency: time.Millisecond}, time.Second)
	w.addReply(writer.LatencySample{Latency: 2 * (maxNodeTargetDelay + 2*time.Millisecond)}, 2*time.Second)
	return w
}

// drainCredits returns the number of calls that may start at now, up to 1,000.
func (w *creditWindow) drainCredits(now time.Duration) (callCount int) {
	for ; callCount < 1000; callCount++ {
		if _, isAcquired := w.tryAcquire(now); !isAcquired {
			break
		}
	}
	return callCount
}

func TestRepliesEarnTheInverseOfTheLoad(t *testing.T) {
	w := newCongestedWindow(400)
	require.Equal(t, 1, w.drainCredits(2*time.Second))
	callCount := 0
	for range 100 {
		w.addReply(writer.LatencySample{}, 2*time.Second)
		callCount += w.drainCredits(2 * time.Second)
	}
	require.Equal(t, 50, callCount)
}

func TestSilentNodeGetsItsShareOfTheCreditRateUntilCongestionExpires(t *testing.T) {
	for nodeCount, expected := range map[int64]int{3: 64, 6: 16, 400: 1} {
		w := newCongestedWindow(nodeCount)
		w.drainCredits(2 * time.Second)
		require.Equal(t, expected, w.drainCredits(3*time.Second))
		require.Equal(t, 1000, w.drainCredits(2*time.Second+congestionDuration))
	}
}

func TestFullKeyCongestsAFastNodeDespiteOtherReplies(t *testing.T) {
	w := newCreditWindow(&atomic.Int64{})
	w.nodeCount.Store(1)
	w.addReply(writer.LatencySample{Latency: time.Millisecond, KeyLoadPercent: 100}, time.Second)
	require.False(t, w.isCongested(time.Second))
	w.addReply(writer.LatencySample{KeyLoadPercent: 200}, time.Second)
	w.addReply(writer.LatencySample{Latency: time.Millisecond}, time.Second+loadSmoothing)
	require.True(t, w.isCongested(time.Second))
	require.Equal(t, 2.0, w.getLoad())
	w.addReply(writer.LatencySample{Latency: time.Millisecond}, time.Second+2*loadSmoothing)
	require.Less(t, w.getLoad(), 1.0)
}

func TestDenseTrafficHasALowerTarget(t *testing.T) {
	for gap, isCongested := range map[time.Duration]bool{50 * time.Microsecond: true, time.Millisecond: false} {
		w, now := newCreditWindow(&atomic.Int64{}), time.Duration(0)
		w.nodeCount.Store(6)
		for _, latency := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			for range 10_000 {
				now += gap
				w.addReply(writer.LatencySample{Latency: latency}, now)
			}
		}
		require.Equal(t, isCongested, w.isCongested(now))
	}
}

func TestLargeRequestsLowerTheCreditRate(t *testing.T) {
	w := newCongestedWindow(3)
	for range 1000 {
		w.addRequest(15 * bytesPerCredit)
	}
	w.credits = -0.5
	require.Equal(t, 4, w.drainCredits(3*time.Second))
}
