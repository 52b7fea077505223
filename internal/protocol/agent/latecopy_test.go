package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateCopiesOfCommittedHolderTakeNoLock(t *testing.T) {
	h := newHarness(func(*Config) {})
	t1.sendRead(exclusive).run(h)
	t1.sendPrepare(requireAbsent("a"), setField("a")).run(h)
	t1.sendCommit().run(h)
	h.events = nil
	t1.sendRead(exclusive).run(h)
	t1.sendPrepare(setField("a")).run(h)
	t2.sendRead(exclusive).run(h)
	require.Equal(t, []transaction{t2}, h.listReceivers("granted"), "events %q", h.events)
	require.Equal(t, []transaction{t1}, h.listReceivers("ATTEMPT_DECIDED"), "events %q", h.events)
}
