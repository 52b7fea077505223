package agenthost

import (
	"runtime/debug"

	"jubilee.example/jubilee/kv"
)

const (
	// Each kind of backlog gets this part of the runtime's memory limit: the inboxes, the requests in progress
	// and the writes in the store. A value has several copies on its way. journal/memory-limit.md has the measurements.
	backlogDivisor = 32
	// minBacklogBytes keeps a loop or an agent with little memory busy.
	minBacklogBytes = 2 << 20
)

// getBacklogLimitBytes returns the bound on one kind of backlog for each of holderCount loops or agents.
func getBacklogLimitBytes(holderCount int) int {
	return max(int(debug.SetMemoryLimit(-1)/backlogDivisor)/holderCount, minBacklogBytes)
}

func sumValueBytes(batch kv.Batch) (totalBytes int) {
	for index := range batch.Operations {
		totalBytes += len(batch.Operations[index].Value)
	}
	return totalBytes
}
