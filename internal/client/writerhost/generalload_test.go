package writerhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/throttle"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func TestOnlySlowOperationsAndQueuesOnMostNodesShrinkTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		latency         time.Duration
		queuedNodeCount int
		expectedLoad    float64
	}{
		"general overload": {2 * time.Second, 3, 1.25},
		"large batches":    {maxMedianLatency / 2, 3, 0.9},
		"slow links":       {time.Second, 0, 0},
		"one slow node":    {time.Second, 1, 0},
	} {
		var general generalLoad
		var nodes [3]nodeGate
		var load float64
		for index := range 300 {
			nodeIndex, queueing := max(index%10-7, 0), time.Duration(0) // Node 0 sends most replies.
			if nodeIndex < test.queuedNodeCount {
				queueing = time.Second
			}
			general.addLatency(test.latency)
			load = max(load, general.addQueueing(&nodes[nodeIndex], queueing))
		}
		require.InDelta(t, test.expectedLoad, load, 0.01, name)
	}
}

func TestReplyWithoutAQueueDoesNotExtendTheSaturation(t *testing.T) {
	var gate clientGate
	var nodes [2]nodeGate
	for index := range 20 {
		gate.general.addLatency(2 * maxMedianLatency)
		gate.observeReply(&nodes[index%2], writer.LatencySample{ClientCount: throttle.MinClientCount, Queueing: time.Second}, 0, 0)
	}
	require.True(t, gate.isSaturated(saturationDuration-1))
	gate.observeReply(&nodes[0], writer.LatencySample{ClientCount: throttle.MinClientCount}, 0, saturationDuration-1)
	require.False(t, gate.isSaturated(saturationDuration))
}
