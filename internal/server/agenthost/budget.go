package agenthost

import (
	"runtime/debug"
	"sync/atomic"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// The budget and the bulk queue each get this part of the runtime's memory limit. A value has several
	// copies on its way. journal/memory-limit.md has the measurements.
	budgetDivisor = 32
	// minBudgetBytes keeps a node with little memory busy.
	minBudgetBytes = 8 << 20
)

func getMemoryShareBytes() int {
	return max(int(debug.SetMemoryLimit(-1)/budgetDivisor), minBudgetBytes)
}

// GetLoadBudgetBytes keeps the budget and its reserve below half of the memory that the caches leave.
func GetLoadBudgetBytes() int {
	const loadBudgetDivisor = 9
	return int(debug.SetMemoryLimit(-1) / loadBudgetDivisor)
}

// budget is the sum of the backlogs of all shards: the messages in their inboxes, and their requests in progress.
type budget [len(agent.Backlog{})]atomic.Int64

// tryCharge adds m to the backlog of s, unless both the node is over its budget and s over an equal share of it. So one shard
// may use the whole budget, but cannot cause refusals on the others. It requires the mutex of the inbox.
func (s *supervisor) tryCharge(m *message.Message, sizeBytes int) bool {
	host, class := s.host, agent.GetSizeClass(sizeBytes)
	limit := host.config.BudgetBytes
	if m.GetRead() == nil && m.GetPrepare() == nil && m.GetBegin() == nil {
		limit *= 2 // It finishes work that was admitted.
	}
	if host.budget[class].Load() >= int64(limit) && s.inbox.queued[class]+s.inbox.taken[class] >= limit/host.config.ExpectedAgentCount {
		return false
	}
	s.inbox.queued.AddItem(sizeBytes)
	host.budget[class].Add(int64(sizeBytes + agent.ItemOverheadBytes))
	host.budget[agent.CountIndex].Add(1)
	return true
}

// releaseBudget leaves charged only those of the messages taken from the inbox that the agent has not finished.
func (s *supervisor) releaseBudget() {
	var pending agent.Backlog
	if s.agent != nil {
		pending = s.agent.GetBacklog()
	}
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	for class, costBytes := range pending {
		if change := costBytes - s.inbox.taken[class]; change != 0 {
			s.host.budget[class].Add(int64(change))
		}
	}
	s.inbox.taken = pending
}
