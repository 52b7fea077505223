package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

func TestPurgeRemovesDeletedNameFromScanCursor(t *testing.T) {
	h := newHarness(func(c *Config) { c.CommitWindow = time.Millisecond })
	t1.requireCommit(t, h, setField("a"))
	runPurge := func() {
		h.agent.startPurge(h.agent.clock.Read())
		for step := 0; step < 10_000 && h.agent.isPurging; step++ {
			h.advanceTime(time.Millisecond)
		}
		require.False(t, h.agent.isPurging)
	}
	runPurge()
	h.agent.proposedShard.DataScan = &record.ScanProgress{Cursor: []byte(record.DataKeyPrefix + "secret\x00")}
	runPurge()
	knownbug.ExpectFailure(t, "purge-keeps-scan-cursor", func(t require.TestingT) {
		require.NotContains(t, string(h.agent.proposedShard.DataScan.GetCursor()), "secret")
	})
}
