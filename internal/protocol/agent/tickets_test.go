package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/kv"
)

const testSequencer = 77

// newOrderingHarness returns an agent that has tickets and orders commits.
func newOrderingHarness(t *testing.T) *harness {
	h := newHarness(func(config *Config) {
		config.TicketLink = sequencer.NewLink(sequencer.Config{Period: time.Millisecond, MaxDelayPercent: 100_000}, 0)
		config.ValidityLookaheadPercent = 0
	})
	h.issueTickets(80)
	require.True(t, h.agent.tickets.CanRequireOrder())
	return h
}

// issueTickets plays the sequencer for count milliseconds, and returns the last ticket.
func (h *harness) issueTickets(count int) (ticket sequencer.Ticket) {
	const lead = 4 * time.Millisecond
	for range count {
		h.advanceTime(time.Millisecond)
		h.agent.tickets.RecordFirstRound(lead)
		h.agent.tickets.RecordDemand()
		h.runUntilIdle()
		ticket = h.agent.clock.Read() + hlc.ConvertDuration(lead)
		reply := &message.TicketReply{Sequencer: testSequencer, Ticket: ticket, LeadUs: uint32(lead.Microseconds())}
		h.agent.Receive(0, &message.Message{RequestId: h.ticketRequest.RequestId, Body: &message.Message_TicketReply{TicketReply: reply}})
		h.runUntilIdle()
	}
	return ticket
}

func acceptSequencer(request *message.PrepareRequest) { request.AcceptsSequencer = true }
func refuseSequencer(*message.PrepareRequest)         {}

func TestOnlyTwoRequiredOrdersReplaceRefresh(t *testing.T) {
	for name, test := range map[string]struct {
		earlier, later func(*message.PrepareRequest)
		expected       []string
	}{
		"both":    {acceptSequencer, acceptSequencer, []string{"T3 prepared"}},
		"earlier": {acceptSequencer, refuseSequencer, []string{"T2 queried", "T3 prepared"}},
		"later":   {refuseSequencer, acceptSequencer, []string{"T2 queried", "T3 prepared"}},
	} {
		h := newOrderingHarness(t)
		t1.sendPrepare(setField("a")).run(h)
		t2.sendPrepare(setField("a"), test.earlier).run(h)
		t1.sendRetraction().run(h)
		h.events = nil
		later := t3.newPrepare(setField("a"), test.later)
		t3.sendMessage(later).run(h)
		require.Equal(t, test.expected, h.events, name)
		require.Equal(t, later.GetPrepare().AcceptsSequencer, h.lastReply.GetPrepareReply().RequiredSequencer == testSequencer, name)
	}
}

func TestUnorderedPrepareSharesNoRefreshOfOrderedOne(t *testing.T) {
	h := newOrderingHarness(t)
	t1.sendPrepare(setField("a")).run(h)
	t2.sendPrepare(setField("a"), acceptSequencer).run(h)
	t1.sendRetraction().run(h)
	h.queueMessage(t3, t3.newPrepare(setField("b"), acceptSequencer))
	t4.sendPrepare(setField("c")).run(h)
	require.Contains(t, h.events, "T2 queried")
}

func TestPreparesOfTwoSequencersShareNoRefresh(t *testing.T) {
	h := newHarness(nil)
	h.prepareBacklog(2, func(transaction) string { return "a" })
	var shared *refresh
	refreshTs := h.agent.clock.Tick()
	startRefresh := func(skippedSequencer uint64) *refresh {
		r := &keyRequest{request: request{agent: h.agent}, refreshTs: refreshTs, skippedSequencer: skippedSequencer}
		r.awaitVersions(h.agent.findKey(testKey), &wholeFootprint, nil, &shared)
		return r.refreshes[0]
	}
	first := startRefresh(testSequencer)
	require.Same(t, first, startRefresh(testSequencer))
	require.NotSame(t, first, startRefresh(testSequencer+1))
}

// The writer may use the earlier reply, which requires no order.
func TestRepeatedPrepareAddsNoRequiredSequencer(t *testing.T) {
	h := newOrderingHarness(t)
	for range 2 {
		t1.sendPrepare(setField("a"), acceptSequencer).run(h)
		require.Zero(t, h.lastReply.GetPrepareReply().RequiredSequencer)
	}
}

func (h *harness) sendBegin() {
	t1.sendMessage(newBegin(&message.BeginRequest{Attempt: newLocalAttempt(1)})).run(h)
}

// commitAttempt issues tickets until request, for the first local attempt, has its outcome.
func (h *harness) commitAttempt(request *message.CommitRequest) *message.Outcome {
	request.Attempt, request.MinCommitTs, h.lastReply = newLocalAttempt(1), 1, nil
	t1.sendMessage(&message.Message{Body: &message.Message_Commit{Commit: request}}).run(h)
	for h.lastReply == nil {
		h.issueTickets(1)
	}
	return h.lastReply.GetOutcome()
}

func TestCommitWithoutRequiredOrderAborts(t *testing.T) {
	for required, expected := range map[uint64]message.Outcome_State{testSequencer: message.Outcome_COMMITTED, 5: message.Outcome_ABORTED} {
		h := newOrderingHarness(t)
		earlierTicket := h.issueTickets(1)
		h.sendBegin()
		outcome := h.commitAttempt(&message.CommitRequest{RequiredSequencer: required})
		require.Equal(t, expected, outcome.State)
		require.Equal(t, expected == message.Outcome_COMMITTED, outcome.CommitTs > earlierTicket)
	}
}

func TestOutcomeTellsAMissedOrderFromAnExpiredGuard(t *testing.T) {
	for hasOtherCause, request := range map[bool]*message.CommitRequest{
		false: {RequiredSequencer: testSequencer + 1},
		true:  {RequiredSequencer: testSequencer, MaxCommitTs: 1},
	} {
		h := newOrderingHarness(t)
		h.sendBegin()
		outcome := h.commitAttempt(request)
		require.Equal(t, message.Outcome_ABORTED, outcome.State)
		require.Equal(t, hasOtherCause, outcome.HasOtherAbortCause)
	}
}

func TestQueriedAbortsPauseTheRequiredOrderOnlyIfTheyMissedIt(t *testing.T) {
	for _, hasOtherCause := range []bool{false, true} {
		h := newOrderingHarness(t)
		t1.sendPrepare(setField("a")).run(h)
		t2.sendPrepare(setField("b"), acceptSequencer).run(h)
		t3.sendPrepare(setField("c"), acceptSequencer).run(h)
		h.holdsQueries = true
		t5.sendMessage(t5.newPlainRead(0)).run(h)
		for _, query := range h.heldQueries {
			outcome := &message.Outcome{State: message.Outcome_ABORTED, HasOtherAbortCause: hasOtherCause}
			reply := &message.StatusReply{Outcomes: slices.Repeat([]*message.Outcome{outcome}, len(query.GetStatus().Queries))}
			h.agent.Receive(0, &message.Message{RequestId: query.RequestId, Body: &message.Message_StatusReply{StatusReply: reply}})
		}
		h.runUntilIdle()
		require.Zero(t, h.agent.orderPolicy.total.requiredCount)
		require.Equal(t, !hasOtherCause, h.agent.orderPolicy.isPaused(int(h.heldQueries[0].Shard), h.agent.now))
	}
}

// replaceNextStatusCAS lets a delayed CAS of an earlier owner apply just before the agent's next CAS of a status record.
func (h *harness) replaceNextStatusCAS(t *testing.T, adjustRecord func(*record.Status)) {
	h.interceptBatch = func(batch kv.Batch, _ func([]kv.Result, error)) bool {
		if delayed := batch.Operations[0]; delayed.Kind == kv.CompareAndSwap && delayed.Key[:1] == record.StatusKeyPrefix {
			var status record.Status
			require.NoError(t, record.Decode(delayed.Value, &status))
			adjustRecord(&status)
			delayed.Value, h.interceptBatch = record.Encode(&status), nil
			h.store.Submit(0, kv.Batch{Operations: []kv.Operation{delayed}}, func([]kv.Result, error) {})
		}
		return false
	}
}

func TestCommitOfAnotherOwnerHasNoTicketBounds(t *testing.T) {
	h := newOrderingHarness(t)
	h.sendBegin()
	h.replaceNextStatusCAS(t, func(status *record.Status) { status.CommitTs = hlc.MaxShardCount })
	outcome := h.commitAttempt(&message.CommitRequest{HasOriginBeforeBegin: true})
	require.EqualValues(t, hlc.MaxShardCount, outcome.CommitTs)
	require.Nil(t, outcome.TicketBounds)
}

func TestOriginTicketIgnoresBeginOfAnotherAttempt(t *testing.T) {
	h := newOrderingHarness(t)
	h.sendBegin()
	// Another owner has replaced this agent's attempt by one whose Begin is later than earlierTicket.
	earlierTicket := h.issueTickets(3)
	h.agent.findStatus(newLocalAttempt(1).Decode().ID).begunAttempt.Nonce++
	outcome := h.commitAttempt(&message.CommitRequest{HasOriginBeforeBegin: true})
	require.Greater(t, outcome.TicketBounds.OriginTicket, earlierTicket)
}

func (h *harness) readKnownTicket(key *message.KeyRead, snapshotTs hlc.Timestamp) sequencer.Ticket {
	request := &message.ReadRequest{Keys: []*message.KeyRead{key}, SnapshotTs: snapshotTs, RequestsTickets: true}
	t5.sendMessage(&message.Message{Body: &message.Message_Read{Read: request}}).run(h)
	return h.lastReply.GetReadReply().TicketBounds.KnownTicket
}

// T2 may have been acknowledged as soon as it was prepared, and a ReadAt below its prepareTs does not refresh it.
func TestKnownTicketPrecedesUnrefreshedVersion(t *testing.T) {
	for name, test := range map[string]struct {
		field                                          string
		ignoresVersion, isAbsent, isLoaded, isAffected bool
	}{
		"same name":             {field: "a", ignoresVersion: true, isAffected: true},
		"loaded version":        {field: "a", ignoresVersion: true, isLoaded: true, isAffected: true},
		"version of the item":   {field: "b", isAffected: true},
		"existence of the item": {field: "b", ignoresVersion: true, isAbsent: true, isAffected: true},
		"other name":            {field: "b", ignoresVersion: true},
	} {
		h := newOrderingHarness(t)
		if !test.isAbsent {
			t1.sendPrepare(setField("c")).run(h)
			t1.sendCommit().run(h)
		}
		snapshotTs := h.agent.clock.Read()
		t2.sendPrepare(setField("a")).run(h)
		if test.isLoaded {
			h.replaceAgent()
		}
		laterTicket := h.issueTickets(1)
		key := &message.KeyRead{Key: testKey, Selection: message.KeyRead_NAMES, Names: []string{test.field}, IgnoresVersion: test.ignoresVersion}
		h.sendBegin() // Its ownership check follows laterTicket.
		require.Equal(t, test.isAffected, h.readKnownTicket(key, snapshotTs) < laterTicket, name)
	}
}

func TestKnownTicketOfExistencePrecedesDeletion(t *testing.T) {
	h := newOrderingHarness(t)
	t1.sendPrepare(setField("a")).run(h)
	t1.sendCommit().run(h)
	snapshotTs := h.agent.clock.Read()
	t2.sendPrepare(&record.Operation{Kind: record.Operation_DELETE}).run(h)
	t2.sendCommit().run(h)
	laterTicket := h.issueTickets(1)
	h.sendBegin() // Its ownership check follows laterTicket.
	key := &message.KeyRead{Key: testKey, Selection: message.KeyRead_NAMES, IgnoresVersion: true}
	require.Less(t, h.readKnownTicket(key, snapshotTs), laterTicket)
}

func TestOnlyFirstAttemptWaitsForTicketsAndOnlyBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		attemptNumber uint32
		orphanTimeout time.Duration
		isDelayed     bool
	}{
		"first attempt":        {1, time.Second, true},
		"retry":                {2, time.Second, false},
		"short orphan timeout": {1, time.Millisecond, false},
	} {
		h, attempt := newOrderingHarness(t), newLocalAttempt(test.attemptNumber)
		h.agent.config.OrphanTimeout = test.orphanTimeout
		t1.sendMessage(newBegin(&message.BeginRequest{Attempt: attempt})).run(h)
		commit := &message.CommitRequest{Attempt: attempt, MinCommitTs: 1, HasOriginBeforeBegin: true}
		t1.sendMessage(&message.Message{Body: &message.Message_Commit{Commit: commit}}).run(h)
		require.Equal(t, test.isDelayed, h.lastReply.GetOutcome().State != message.Outcome_COMMITTED, name)
	}
}
