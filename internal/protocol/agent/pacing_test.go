package agent

import (
	"fmt"
	"testing"
	"time"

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
	h := newHarness(func(c *Config) { c.MaxKeyVersions = 2 * versionsPerPacingStep })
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

func TestRaisedReadsShareRefreshUntilReload(t *testing.T) {
	h := newHarness(nil)
	h.prepareBacklog(2, func(t transaction) string { return fmt.Sprint(t) })
	k, raisedTs := h.agent.findKey(testKey), h.agent.clock.Tick()
	startRefresh := func() *refresh {
		r := &readRequest{body: t1.newRead(noLock, "a").GetRead()}
		r.agent, r.refreshTs = h.agent, raisedTs
		r.awaitOtherNames(k, true)
		return r.refreshes[0]
	}
	first := startRefresh()
	require.Same(t, first, startRefresh())
	h.agent.reloadKey(k)
	h.runUntilIdle()
	require.NotSame(t, first, startRefresh())
}

func TestSharedUndecidedBoundCoversAllVersions(t *testing.T) {
	h := newHarness(nil)
	t1.sendRead(noLock).run(h)
	k, flushTs := h.agent.findKey(testKey), h.agent.clock.Tick()
	k.findUndecidedTs(&wholeFootprint, flushTs)
	t2.sendPrepare(setField("a")).run(h)
	acknowledgedTs := k.undecided[0].acknowledgedTs
	require.LessOrEqual(t, k.findUndecidedTs(&wholeFootprint, flushTs), acknowledgedTs)
	flushTs = h.agent.clock.Tick()
	k.findUndecidedTs(&emptyFootprint, flushTs)
	require.Equal(t, acknowledgedTs, k.findUndecidedTs(&wholeFootprint, flushTs))
}

func TestReadAtOfManyVersionsSharesOnlyLaterRefresh(t *testing.T) {
	h := newHarness(nil)
	h.prepareBacklog(transaction(h.agent.config.MinIndexedVersions), func(t transaction) string { return fmt.Sprint(t) })
	startRefresh := func(snapshotTs uint64) *refresh {
		r := &readRequest{body: t1.newRead(noLock, "a").GetRead(), snapshotTs: snapshotTs}
		r.agent, r.refreshTs = h.agent, snapshotTs
		r.awaitOtherNames(h.agent.findKey(testKey), true)
		return r.refreshes[0]
	}
	earlierTs := h.agent.clock.Tick()
	first := startRefresh(h.agent.clock.Tick())
	require.Same(t, first, startRefresh(earlierTs))
	require.NotSame(t, first, startRefresh(h.agent.clock.Tick()))
}

func TestTaskWaitIsAgeOfOldestRunnableTask(t *testing.T) {
	h := newHarness(func(c *Config) { c.MaxTasksPerFlush = 1 })
	h.queueMessage(t1, t1.newRead(noLock))
	h.queueMessage(t2, t2.newRead(noLock))
	h.agent.Flush()
	require.Equal(t, time.Second, h.agent.GetTaskWait(h.agent.now+time.Second))
	h.runUntilIdle()
	require.Zero(t, h.agent.GetTaskWait(h.agent.now+time.Second))
}
