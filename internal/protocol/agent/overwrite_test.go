package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPurgeWaitsForWriteThatOverwroteDeletion(t *testing.T) {
	h := newHarness(func(c *Config) { c.CommitWindow = time.Millisecond })
	t1.requireCommit(t, h, setField("secret"))
	t2.sendPrepare(deleteField("secret")).run(h)
	h.advanceTime(2 * time.Millisecond)
	purgeTs := h.agent.clock.Read()
	t3.sendPrepare(setField("b")).run(h)
	t4.requireCommit(t, h, deleteField("secret"), setField("b"))
	require.Len(t, h.agent.findKey(testKey).undecided, 1)
	h.agent.purger.startPurge(purgeTs)
	for range 10_000 {
		if h.advanceTime(time.Millisecond); !h.agent.purger.isPurging {
			break
		}
	}
	require.Equal(t, purgeTs, h.agent.purger.purgedTs)
	require.Nil(t, h.agent.findKey(testKey).base.GetItem().GetEntry("secret"))
}

func TestLimitCheckOfPutIgnoresOverwrittenVersions(t *testing.T) {
	h := newHarness(func(c *Config) { c.CommitWindow = time.Millisecond })
	t1.sendPrepare(setField("a")).run(h)
	t2.sendPrepare(putLargestItem).run(h)
	require.NotContains(t, h.listReceivers("prepared"), t2, "t1 can follow the put")
	h.advanceTime(2 * time.Millisecond)
	t3.requireCommit(t, h, putLargestItem)
}
