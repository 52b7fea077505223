package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

// The sum is that of a node with one shard, and omits its caches.
func TestWriteQueuesFitInTheBudgetOfA512MiBNode(t *testing.T) {
	const budgetBytes = 384 << 20
	knownbug.ExpectFailure(t, "large-requests-exceed-memory", func(t require.TestingT) {
		require.LessOrEqual(t, maxInboxBytes+maxPendingBytes+maxTailBytes, budgetBytes)
	})
}
