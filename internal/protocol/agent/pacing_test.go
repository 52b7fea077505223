package agent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// prepareBacklog prepares one write of getName(transaction) for each of versionCount transactions above t5.
func (h *harness) prepareBacklog(versionCount transaction, getName func(transaction) string) {
	for next := t5 + 1; next <= t5+versionCount; next++ {
		h.queueMessage(next, next.newPrepare(setField(getName(next))))
	}
	h.runUntilIdle()
	h.events = nil
}

func TestBacklogPacesReadsAndWrites(t *testing.T) {
	h := newHarness(nil)
	h.prepareBacklog(versionsPerPacingStep, func(t transaction) string { return fmt.Sprint(t) })
	read := t1.newRead(noLock, "a")
	read.GetRead().Reserver = nil
	t1.sendMessage(read).run(h)
	t2.sendPrepare(setField("b")).run(h)
	require.Empty(t, h.events)
	h.advanceTime(readPacingStep)
	require.Equal(t, []transaction{t1}, h.listReceivers("answered"))
	h.advanceTime(writePacingStep - readPacingStep)
	require.Equal(t, []transaction{t2}, h.listReceivers("prepared"))
}

func TestBacklogOfCommittedVersionsIsBounded(t *testing.T) {
	h := newHarness(nil)
	h.prepareBacklog(maxCommittedVersions, func(transaction) string { return "a" })
	k := h.agent.findKey(testKey)
	for len(k.undecided) > 0 {
		require.Equal(t, h.agent.config.MaxKeyVersions, h.agent.getVersionLimit(k))
		h.agent.learnOutcome(k.undecided[0].attempt.Attempt, h.agent.clock.Read()+1, nil)
	}
	require.Zero(t, h.agent.getVersionLimit(k))
	h.runUntilIdle()
	require.Equal(t, h.agent.config.MaxKeyVersions, h.agent.getVersionLimit(k))
}
