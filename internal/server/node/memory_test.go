package node

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// A node with full caches and this GOMEMLIMIT has 425 MiB resident. A queued reply keeps the values of evicted keys in memory.
func TestLoadsAndRepliesFitBesideFullCachesIn512MiB(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(384 << 20))
	knownbug.ExpectFailure(t, "large-requests-exceed-memory", func(t require.TestingT) {
		require.LessOrEqual(t, 425<<20+2*agenthost.GetLoadBudgetBytes()+getReplyQueueBytes(), 512<<20)
	})
}
