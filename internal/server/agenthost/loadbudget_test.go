package agenthost

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/memory"
)

// A node with full caches and this GOMEMLIMIT has 425 MiB resident. The budget has a reserve of its own size.
func TestLoadsFitBesideFullCachesIn512MiB(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(384 << 20))
	require.LessOrEqual(t, 425<<20+2*int(memory.NewPool(memlimit.GetBudgetBytes()).GetQuota(memory.Loads).GetMaxBytes()), 512<<20)
}
