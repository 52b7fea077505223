package agenthost

import (
	"runtime/debug"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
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

// hasWriteBacklog reports whether prepare must be refused. Large unfinished writes refuse only a large one.
func (s *slot) hasWriteBacklog(prepare *message.Message) bool {
	isSmallFull := s.writingBytes.GetClassBytes(0) > s.maxWritingBytes
	isLargeFull := s.writingBytes.GetClassBytes(agent.MaxSmallItemBytes+1) > s.maxWritingBytes
	return isSmallFull || isLargeFull && prepare.SizeVT() > agent.MaxSmallItemBytes
}

// trackWrites counts the values of batch in writingBytes until the returned replacement of done runs.
func (s *slot) trackWrites(batch kv.Batch, done func([]kv.Result, error)) func([]kv.Result, error) {
	var added agent.Backlog
	for index := range batch.Operations {
		added.AddItem(len(batch.Operations[index].Value))
	}
	if added == (agent.Backlog{}) {
		return done
	}
	s.writingBytes.AddScaled(added, 1)
	return func(results []kv.Result, err error) {
		s.writingBytes.AddScaled(added, -1)
		done(results, err)
	}
}
