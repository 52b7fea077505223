package agenthost

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogLimitFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	require.Equal(t, 8<<20, getBacklogLimitBytes(4))
	require.Equal(t, minBacklogBytes, getBacklogLimitBytes(100))
}
