package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestLargeRequestDoesNotCauseTheRefusalOfSmallOnes(t *testing.T) {
	const maxBytes = 2 * MaxSmallItemBytes
	a := &Agent{config: Config{MaxPendingRequests: 10, MaxPendingBytes: maxBytes}}
	isRefused := func(sizeBytes int) bool { return a.checkCapacity(&message.Message{}, sizeBytes) != nil }
	a.pendingBytes.AddItem(maxBytes)
	require.True(t, isRefused(MaxSmallItemBytes+1))
	require.False(t, isRefused(MaxSmallItemBytes))
	a.pendingBytes.RemoveItem(maxBytes)
	a.pendingBytes.AddItem(MaxSmallItemBytes)
	a.pendingBytes.AddItem(MaxSmallItemBytes)
	require.False(t, isRefused(MaxSmallItemBytes+1))
	require.True(t, isRefused(1))
}
