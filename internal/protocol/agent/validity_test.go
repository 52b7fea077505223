package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterversion "jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

func TestValidityLookaheadIncludesRoundTrip(t *testing.T) {
	for _, c := range []struct {
		isClosure           bool
		roundTrip, expected time.Duration
	}{
		{false, 4 * time.Millisecond, 14 * time.Millisecond},
		{false, time.Second, 20 * time.Millisecond},
		{true, 4 * time.Millisecond, 10 * time.Millisecond},
	} {
		h := newHarness(nil)
		h.agent.writeLatency, h.agent.queryRoundTrip = 10*time.Millisecond, c.roundTrip
		read := t1.newRead(noLock)
		if !c.isClosure {
			read.GetRead().Reserver = nil
		}
		t1.sendMessage(read).run(h)
		lookahead := h.lastReply.GetReadReply().ValidUntilTs - h.agent.clock.Read()
		require.InEpsilon(t, hlc.ConvertDuration(c.expected), lookahead, 0.01, "%+v", c)
	}
}

// answerHeldQuery reports the attempts of the held query with index as undecided.
func (h *harness) answerHeldQuery(index int, commitsAboveTs hlc.Timestamp) {
	reply := newStatusReply(h.heldQueries[index])
	reply.GetStatusReply().Outcomes[0].CommitsAboveTs = commitsAboveTs
	h.agent.Receive(0, reply)
	h.runUntilIdle()
}

func TestCommitBoundExtendsValidityButReplacesNoQuery(t *testing.T) {
	h := newHarness(nil)
	h.holdsQueries = true
	t1.sendPrepare(setField("a")).run(h)
	t2.sendOneShotRead().run(h)
	h.advanceTime(time.Millisecond)
	t3.sendOneShotRead().run(h)
	h.advanceTime(time.Millisecond)
	boundTs := h.agent.clock.Read()
	h.advanceTime(time.Millisecond)
	h.answerHeldQuery(0, boundTs)
	require.Equal(t, []transaction{t2}, h.listReceivers("answered"), "T1 may have been acknowledged before T3 arrived")
	require.Equal(t, boundTs, h.lastReply.GetReadReply().ValidUntilTs)
}

func TestValidityEndsBelowNextCommit(t *testing.T) {
	for name, writtenNames := range map[string][]any{"folded": {setField("b")}, "unfolded": {setField("a"), setField("b")}} {
		h := newHarness(nil)
		t1.sendPrepare(setField("a")).run(h)
		t2.sendPrepare(writtenNames...).run(h)
		r := &readRequest{}
		r.agent, r.refreshTs = h.agent, h.agent.clock.Tick()
		h.advanceTime(time.Millisecond)
		commitTs, k := h.agent.clock.Tick(), h.agent.findKey(testKey)
		k.undecided[0].attempt.commitsAboveTs = hlc.MaxValid
		t2.sendMessage(t2.newResolve(commitTs, false)).run(h)
		require.Equal(t, name == "unfolded", len(k.committed) > 0)
		require.Equal(t, commitTs-1, r.findValidityEnd(k), name)
		if k.base.TrimHistory(h.now); name == "folded" {
			require.Zero(t, r.findValidityEnd(k))
		}
	}
}

func TestStatusReplyHasCommitBoundOnlyAfterFinalization(t *testing.T) {
	for _, gate := range []*clusterversion.Gate{nil, {}} {
		h, prepare := newHarness(func(c *Config) { c.VersionGate = gate }), newPrepareWithBegin(0, testTimeMs)
		t1.sendMessage(prepare).run(h)
		status := &message.StatusRequest{Queries: []*message.StatusQuery{{Attempt: prepare.GetPrepare().Attempt}}}
		t2.sendMessage(&message.Message{Body: &message.Message_Status{Status: status}}).run(h)
		require.Equal(t, gate == nil, h.lastReply.GetStatusReply().Outcomes[0].CommitsAboveTs > 0)
	}
}

func TestOnlyFirstSlowQueryIsOverlapped(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	h := newHarness(nil)
	h.holdsQueries, h.agent.queryRoundTrip = true, roundTrip
	readAndWait := func(reader transaction, duration time.Duration, expectedQueryCount int) {
		reader.sendOneShotRead().run(h)
		h.advanceTime(duration)
		require.Len(t, h.heldQueries, expectedQueryCount)
	}
	t1.sendPrepare(setField("a")).run(h)
	readAndWait(t2, roundTrip/4, 1)
	readAndWait(t3, roundTrip/2, 2)
	h.answerHeldQuery(0, 0)
	readAndWait(t4, roundTrip*3/4, 2)
	h.answerHeldQuery(1, 0)
	require.Equal(t, []transaction{t2, t3}, h.listReceivers("answered"))
	require.Len(t, h.heldQueries, 3)
}

func (t transaction) sendOneShotRead() step {
	read := t.newRead(noLock)
	read.GetRead().Reserver = nil
	return t.sendMessage(read)
}
