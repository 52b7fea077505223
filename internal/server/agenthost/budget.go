package agenthost

import (
	"sync/atomic"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// budget is the sum of the backlogs of all shards: the messages in their inboxes, and their requests in progress.
type budget struct {
	// quotas is by size class.
	quotas       [agent.CountIndex]*memory.Quota
	messageCount atomic.Int64
}

// tryCharge adds m to the backlog of s, unless both the node is over its budget and s over an equal share of it. So one shard
// may use the whole budget, but cannot cause refusals on the others. It requires the mutex of the inbox.
func (s *supervisor) tryCharge(m *message.Message, sizeBytes int) bool {
	class := agent.GetSizeClass(sizeBytes)
	quota, agentCount := s.host.budget.quotas[class], int64(s.host.config.ExpectedAgentCount)
	ownBytes := int64(s.inbox.queued[class] + s.inbox.taken[class])
	if quota.IsFullFor(ownBytes, agentCount) {
		// A message that finishes admitted work gets twice the limit.
		isNewWork := m.GetRead() != nil || m.GetPrepare() != nil || m.GetBegin() != nil
		if isNewWork || min(quota.GetUsedBytes(), ownBytes*agentCount) >= 2*quota.GetMaxBytes() {
			return false
		}
	}
	s.inbox.queued.AddItem(sizeBytes)
	quota.AddBytes(int64(sizeBytes + agent.ItemOverheadBytes))
	s.host.budget.messageCount.Add(1)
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
		switch change := int64(costBytes - s.inbox.taken[class]); {
		case change == 0:
		case class == agent.CountIndex:
			s.host.budget.messageCount.Add(change)
		default:
			s.host.budget.quotas[class].AddBytes(change)
		}
	}
	s.inbox.taken = pending
}
