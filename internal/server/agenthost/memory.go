package agenthost

import (
	"runtime/debug"
)

const (
	// Each kind of backlog gets this part of the runtime's memory limit: the inboxes, the requests in progress
	// and the bulk queue. A value has several copies on its way. journal/memory-limit.md has the measurements.
	backlogDivisor = 32
	// minBacklogBytes keeps an agent with little memory busy.
	minBacklogBytes = 2 << 20
)

// getBacklogLimitBytes returns the bound on one kind of backlog for each of holderCount holders.
func getBacklogLimitBytes(holderCount int) int {
	return max(int(debug.SetMemoryLimit(-1)/backlogDivisor)/holderCount, minBacklogBytes)
}
