package writerhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/writer"
)

func newFullGate(requestCount int64) *nodeGate {
	n := &nodeGate{client: &clientGate{}}
	n.usedCost.Store(requestCount * requestCost)
	n.client.usedCost.Store(requestCount * requestCost)
	n.client.limit.Store(requestCount * requestCost)
	n.limit.Store(requestCount * requestCost)
	return n
}

func TestReplyChangesTheLimitByItsCostAndLoad(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount   int64
		sample         writer.LatencySample
		expectedChange float64
	}{
		"no queue":               {64, writer.LatencySample{}, 1},
		"no queue, with 24 KiB":  {64, writer.LatencySample{RequestBytes: 24 << 10}, 4},
		"late without a queue":   {64, writer.LatencySample{Latency: time.Hour}, 1},
		"54 ms, 64 requests":     {64, writer.LatencySample{Queueing: 54 * time.Millisecond}, 0.25},
		"60 ms, 2000 requests":   {2000, writer.LatencySample{Queueing: 60 * time.Millisecond}, -0.5},
		"long queue":             {64, writer.LatencySample{Queueing: time.Hour}, -0.9},
		"long queue, 2 requests": {2, writer.LatencySample{Queueing: time.Hour}, 0},
		"refused":                {64, writer.LatencySample{IsRefused: true}, -0.9},
	} {
		n := newFullGate(test.requestCount)
		n.ObserveReply(test.sample, time.Second)
		require.InDelta(t, test.expectedChange, float64(n.limit.Load()-n.usedCost.Load())/requestCost, 0.001, name)
	}
}

func TestManyClientsRaiseTheTargetOnlyInALargeCluster(t *testing.T) {
	for hasLargeCluster, expectedChange := range map[bool]float64{true: 0.25, false: -0.5} {
		n := newFullGate(64)
		n.client.hasLargeCluster = hasLargeCluster
		n.ObserveReply(writer.LatencySample{Queueing: 108 * time.Millisecond, ClientCount: 64}, time.Second)
		require.InDelta(t, expectedChange, float64(n.limit.Load()-n.usedCost.Load())/requestCost, 0.001)
	}
}

func TestOnlyALargeWindowFollowsItsOwnReplies(t *testing.T) {
	for requestCount, expectedChange := range map[int64]float64{64: 1, 2000: -0.9} {
		n := newFullGate(requestCount)
		n.transitBase.MeasureDelay(time.Millisecond, 1, maxReplyDelay, 0)
		n.transitBase.MeasureDelay(100*time.Millisecond, 64, maxReplyDelay, time.Second/2) // The queue grows gradually.
		n.ObserveReply(writer.LatencySample{Latency: time.Second}, time.Second)
		require.InDelta(t, expectedChange, float64(n.limit.Load())/requestCost-float64(requestCount), 0.001)
	}
}

func TestCongestionRemovesTheUnusedLimit(t *testing.T) {
	n := newFullGate(0)
	n.limit.Store(initialLimit)
	n.ObserveReply(writer.LatencySample{IsRefused: true}, time.Second)
	require.EqualValues(t, minLimit, n.limit.Load())
}
