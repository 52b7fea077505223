package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The review of attempts (G1) is due while the task of the second Prepare has not run yet.
func TestPrepareBehindOtherTasksKeepsItsAttempt(t *testing.T) {
	h := newHarness(func(config *Config) { config.MaxTasksPerFlush = 1 })
	h.queueMessage(t1, t1.newPrepare(setField("a")))
	h.queueMessage(t2, t2.newPrepare(setField("b")))
	h.now += h.agent.config.OrphanTimeout / reviewsPerTimeout
	h.runUntilIdle()
	require.Len(t, h.listReceivers("prepared"), 2, "events %q", h.events)
	h.requireCleanup(t)
}
