package agenthost

import (
	"context"

	"jubilee.example/jubilee/internal/protocol/agent"
)

// DescribeKey asks the agent of shard about key. isOwner is false if this Host has no ready agent for
// shard, or if ctx ends first.
func (h *Host) DescribeKey(ctx context.Context, shard int, key string) (description agent.KeyDescription, isOwner bool) {
	target := h.supervisors[shard].Load()
	if target == nil {
		return description, false
	}
	results := make(chan agent.KeyDescription, 1)
	target.postCall(func() {
		defer close(results)
		if owner, isAgent := target.agent.(*agent.Agent); isAgent && owner.IsReady() {
			results <- owner.DescribeKey(key)
		}
	})
	select {
	case description, isOwner = <-results:
	case <-ctx.Done():
	}
	return description, isOwner
}
