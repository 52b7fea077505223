package agenthost

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	require.Equal(t, 32<<20, getMemoryShareBytes())
	debug.SetMemoryLimit(128 << 20)
	require.Equal(t, minBudgetBytes, getMemoryShareBytes())
}
