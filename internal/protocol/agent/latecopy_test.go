package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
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

func TestPrepareAfterItsRetractionAddsNoVersion(t *testing.T) {
	lateSteps := []step{t1.sendRetraction(), t1.sendPrepare(setField("a")).expect("T1 ATTEMPT_DECIDED"), advanceTime(time.Minute)}
	secondAttempt := func(request *message.PrepareRequest) { request.Attempt = t1.getAttempt(2) }
	runScripts(t, []scriptCase{
		{name: "first copy", steps: lateSteps},
		{name: "retransmission", steps: append([]step{t1.sendPrepare(setField("a")).expect("T1 prepared")}, lateSteps...)},
		{name: "next attempt", steps: []step{t1.sendRetraction(), t1.sendPrepare(setField("a"), secondAttempt).expect("T1 prepared")}},
	})
}

func TestRecentMapRetainsOneToTwoGenerations(t *testing.T) {
	var entries recentMap[int, int]
	for key := range 7 {
		entries.addValue(key, key, 3)
	}
	for key := range 7 {
		_, isFound := entries.findValue(key)
		require.Equal(t, key >= 3, isFound, key)
	}
}
