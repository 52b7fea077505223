package writerhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
