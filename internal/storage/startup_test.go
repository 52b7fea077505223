package storage

import (
	"fmt"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// TestCrashAtEachOperationOfStartup cuts the power at each disk operation of a start, both the first
// one and a restart. The node has no peers, so it cannot hide damage by a rebuild.
func TestCrashAtEachOperationOfStartup(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for _, isFirstStart := range []bool{true, false} {
		t.Run(fmt.Sprintf("first_start=%t", isFirstStart), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithOptions(t, clusterOptions{nodeCount: 1, adjustConfig: func(config *Config) { config.TickInterval = time.Millisecond }})
			disk, expected := c.machines[nodeA].disk, "value"
			c.writeValue(expected, nodeA)
			c.crashNodes(faultfs.DropUnsynced, nodeA)
			if isFirstStart {
				disk.Wipe()
				expected = ""
			}
			image := disk.TakeImage()
			// Each crash keeps a random half of the unsynced changes, so it is repeated.
			const repetitionCount = 8
			for attempt, isInterrupted := 0, true; isInterrupted; attempt++ {
				disk.Restore(image)
				errorCount := disk.GetErrorCount()
				disk.SetFaults(faultfs.Faults{FailingOperation: 1 + attempt/repetitionCount})
				_ = c.openNode(nodeA) // It fails or not, depending on the operation.
				isInterrupted = disk.GetErrorCount() > errorCount
				c.crashNodes(faultfs.DropRandomBlocks, nodeA)
				c.removeFaults()
				c.requireValue(expected, nodeA)
				c.crashNodes(faultfs.DropUnsynced, nodeA)
			}
		})
	}
}
