package writerhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// newFullWindow returns a window with requestCount requests in flight, whose base latency is negligible.
func newFullWindow(requestCount int64) *window {
	w := &window{}
	w.base.addSample(writer.LatencySample{Latency: 1}, 0)
	w.usedCost.Store(requestCount * requestCost)
	w.limit.Store(requestCount * requestCost)
	return w
}

func TestReplyChangesTheLimitByItsCostAndLoad(t *testing.T) {
	const timeout = time.Minute
	for name, test := range map[string]struct {
		requestCount   int64
		sample         writer.LatencySample
		expectedChange float64
	}{
		"fast":                  {10, writer.LatencySample{Latency: 1, Timeout: timeout}, 1},
		"fast, with 24 KiB":     {10, writer.LatencySample{Latency: 1, Timeout: timeout, RequestBytes: 24 << 10}, 4},
		"100 ms, sparse":        {10, writer.LatencySample{Latency: 100 * time.Millisecond, Timeout: timeout}, 0.5},
		"100 ms, dense":         {2000, writer.LatencySample{Latency: 100 * time.Millisecond, Timeout: timeout}, -0.9},
		"100 ms, short timeout": {10, writer.LatencySample{Latency: 100 * time.Millisecond, Timeout: 320 * time.Millisecond}, -0.25},
		"very late":             {10, writer.LatencySample{Latency: time.Hour, Timeout: timeout}, -0.9},
		"refused":               {10, writer.LatencySample{IsRefused: true}, -0.9},
		"full key":              {10, writer.LatencySample{KeyLoadPercent: 125}, -0.25},
		"no sample":             {10, writer.LatencySample{}, 0},
	} {
		w := newFullWindow(test.requestCount)
		w.addReply(test.sample, time.Second)
		require.InDelta(t, test.expectedChange, float64(w.limit.Load()-w.usedCost.Load())/requestCost, 0.001, name)
	}
}

func TestLateReplyRemovesTheUnusedLimitButAllowsOneRequest(t *testing.T) {
	w := newFullWindow(0)
	w.limit.Store(initialLimit)
	w.addReply(writer.LatencySample{IsRefused: true}, time.Second)
	require.True(t, w.hasRoom())
	w.usedCost.Add(requestCost)
	require.False(t, w.hasRoom())
}

func TestFullKeyShrinksTheWindowDespiteFastReplies(t *testing.T) {
	w := newFullWindow(10)
	w.addReply(writer.LatencySample{KeyLoadPercent: 200}, time.Second)
	w.addReply(writer.LatencySample{Latency: 1}, time.Second+keyLoadDuration)
	shrunkLimit := w.limit.Load()
	require.InDelta(t, 8.2, float64(shrunkLimit)/requestCost, 0.001)
	w.addReply(writer.LatencySample{Latency: 1}, time.Second+2*keyLoadDuration)
	require.Greater(t, w.limit.Load(), shrunkLimit)
}
