package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// busyVersionCount is the MinIndexedVersions of these tests.
const busyVersionCount = 2 * maxQuietBacklog

func lowerBusyThreshold(config *Config) { config.MinIndexedVersions = busyVersionCount }

func putValue(value string) *record.Operation {
	return &record.Operation{Kind: record.Operation_PUT, Value: []byte(value)}
}

func (t transaction) newPlainRead(snapshotTs hlc.Timestamp) *message.Message {
	read := t.newRead(noLock)
	read.GetRead().Reserver, read.GetRead().SnapshotTs = nil, snapshotTs
	return read
}

// commitPutsBehindUndecided leaves count committed puts on testKey, which an undecided put of t1 keeps from folding.
func (h *harness) commitPutsBehindUndecided(count transaction) *keyState {
	h.queueMessage(t1, t1.newPrepare(putValue("t1")))
	for next := t5 + 1; next <= t5+count; next++ {
		h.queueMessage(next, next.newPrepare(putValue(fmt.Sprint(next))))
	}
	h.advanceTime(writePacingStep)
	h.holdsQueries = true
	for next := t5 + 1; next <= t5+count; next++ {
		h.queueMessage(next, next.newResolve(h.agent.clock.Tick(), false))
	}
	h.runUntilIdle()
	h.events = nil
	return h.agent.findKey(testKey)
}

func (h *harness) answerHeldQueries() {
	held := h.heldQueries
	h.holdsQueries, h.heldQueries = false, nil
	for _, query := range held {
		h.agent.Receive(0, newStatusReply(query))
	}
	h.runUntilIdle()
}

func TestRecordOmitsReplacedVersionsAndTheirHistory(t *testing.T) {
	h := newHarness(lowerBusyThreshold)
	k := h.commitPutsBehindUndecided(busyVersionCount)
	olderTs, newestTs := k.committed[0].CommitTs, k.committed[len(k.committed)-1].CommitTs
	h.agent.requestWrite(k)
	h.runUntilIdle()
	require.Len(t, h.agent.buildDataRecord(k, nil).Versions, 2)
	require.Equal(t, fmt.Sprint(t5+1), string(k.getStateAt(olderTs, &wholeFootprint).Item.GetValue()))

	h.holdsQueries = false
	h.replaceAgent()
	t2.sendMessage(t2.newPlainRead(newestTs - 1)).run(h)
	require.Equal(t, message.Failure_SNAPSHOT_TOO_OLD, h.lastReply.GetFailure().GetReason())
	t2.sendMessage(t2.newPlainRead(newestTs)).run(h)
	require.Equal(t, fmt.Sprint(t5+busyVersionCount), string(h.lastReply.GetReadReply().States[0].Value))
}

func TestRecordKeepsReplacedVersionsThatAPinNeeds(t *testing.T) {
	h := newHarness(lowerBusyThreshold)
	k := h.commitPutsBehindUndecided(busyVersionCount)
	h.agent.proposedShard.SnapshotPins = []*record.SnapshotPin{{SnapshotTs: k.committed[0].CommitTs}}
	data := h.agent.buildDataRecord(k, nil)
	require.Len(t, data.Versions, busyVersionCount+1)
	require.Zero(t, data.BaseTs)
}

func TestReplacedVersionsDoNotFillKey(t *testing.T) {
	h := newHarness(nil)
	k := h.commitPutsBehindUndecided(maxCommittedVersions)
	require.Len(t, k.committed, maxCommittedVersions)
	require.Equal(t, h.agent.config.MaxKeyVersions, h.agent.getVersionLimit(k))
}

func TestFoldingOfBacklogWaitsForPassInterval(t *testing.T) {
	h := newHarness(lowerBusyThreshold)
	h.agent.locks.commitLatency = time.Second
	k := h.commitPutsBehindUndecided(busyVersionCount)
	interval := h.agent.getPassInterval(k)
	t1.sendRetraction().run(h)
	require.Len(t, k.committed, busyVersionCount)
	h.advanceTime(interval)
	require.Empty(t, k.committed)
}

func TestBusyKeyDropsOnlyVersionsOfUnreachableShards(t *testing.T) {
	h := newHarness(func(config *Config) { config.MinIndexedVersions, config.CommitWindow = busyVersionCount, 1 })
	k := h.commitPutsBehindUndecided(busyVersionCount)
	require.Len(t, k.undecided, 1)
	require.True(t, k.undecided[0].isUndecidedBelow(k.committed[len(k.committed)-1].CommitTs))
	h.advanceTime(h.agent.config.RequestTimeout / 2)
	require.Empty(t, k.undecided)
}

func TestLateQueryDiscardsNoHistoryOfBusyKey(t *testing.T) {
	h := newHarness(func(config *Config) {
		config.MinIndexedVersions, config.MaxKeyVersions = busyVersionCount, 2*busyVersionCount
	})
	k := h.commitPutsBehindUndecided(busyVersionCount)
	h.advanceTime(2 * h.agent.config.RetryInterval)
	require.True(t, k.undecided[0].attempt.hasLateQuery())
	require.Zero(t, k.base.GetFloorTs())
	h.advanceTime(h.agent.config.RequestTimeout / 2)
	require.Len(t, k.committed, 1)
}

func TestSummaryEqualsBoundsOfCommittedVersions(t *testing.T) {
	h := newHarness(nil)
	h.prepareBacklog(busyVersionCount, func(transaction) string { return "a" })
	k := h.agent.findKey(testKey)
	var commitTimestamps []hlc.Timestamp
	commitVersion := func(commitTs hlc.Timestamp, knownTicket uint64) {
		bounds := &message.TicketBounds{Sequencer: testSequencer, OriginTicket: knownTicket, KnownTicket: knownTicket}
		h.agent.learnOutcome(k.undecided[0].attempt.Attempt, commitTs, bounds)
	}
	for index := range uint64(busyVersionCount - 1) {
		commitTimestamps = append(commitTimestamps, h.agent.clock.Read()+10)
		commitVersion(commitTimestamps[index], 100+index)
	}
	findOriginTs := func(index int) hlc.Timestamp { return k.findOrigin(commitTimestamps[index]).OriginTs }
	require.Equal(t, k.committed[1].OriginTs, findOriginTs(1))
	require.Equal(t, k.committed[2].OriginTs, findOriginTs(2))

	require.Equal(t, hlc.Infinity, k.findKnownTicket(commitTimestamps[2], &emptyFootprint, testSequencer))
	require.Equal(t, uint64(103), k.findKnownTicket(commitTimestamps[2], &wholeFootprint, testSequencer))
	require.Zero(t, k.findKnownTicket(commitTimestamps[2], &wholeFootprint, testSequencer+1))

	newestOriginTs := k.undecided[0].OriginTs
	commitVersion(commitTimestamps[2]-1, 1)
	require.Equal(t, newestOriginTs, findOriginTs(2))
}

func TestReadsOfBusyKeyJoinTheEarliestRefreshThatCoversThem(t *testing.T) {
	h := newHarness(lowerBusyThreshold)
	h.prepareBacklog(busyVersionCount, func(t transaction) string { return fmt.Sprint(t) })
	h.holdsQueries = true
	k := h.agent.findKey(testKey)
	startReadAt := func(snapshotTs hlc.Timestamp) *refresh {
		r := &readRequest{body: t1.newPlainRead(snapshotTs).GetRead(), snapshotTs: snapshotTs}
		r.agent, r.refreshTs = h.agent, snapshotTs
		r.pinKeys()
		r.awaitOverlappingVersions(true)
		return r.refreshes[0]
	}
	earliestTs := h.agent.clock.Tick()
	first := startReadAt(h.agent.clock.Tick())
	middleTs := h.agent.clock.Tick()
	second := startReadAt(h.agent.clock.Tick())
	require.NotSame(t, first, second)
	require.Same(t, first, startReadAt(earliestTs))
	require.Same(t, second, startReadAt(middleTs))

	h.agent.reloadKey(k)
	h.runUntilIdle()
	require.NotSame(t, second, startReadAt(middleTs))
	for range 2 * maxWholeRefreshes {
		startReadAt(h.agent.clock.Tick())
	}
	require.Len(t, k.wholeRefreshes, maxWholeRefreshes)
}

func TestPreparesOfOneCASShareTheirRefresh(t *testing.T) {
	h := newHarness(lowerBusyThreshold)
	h.prepareBacklog(busyVersionCount, func(t transaction) string { return fmt.Sprint(t) })
	h.holdsQueries = true
	for _, writer := range []transaction{t1, t2, t3} { // The CAS of t1 is in flight when the others arrive.
		h.queueMessage(writer, writer.newPrepare(setField("a")))
		h.agent.Flush()
	}
	h.runUntilIdle()
	getRefresh := func(writer transaction) *refresh {
		return h.agent.findAttempt(writer.getAttempt(1).Decode()).prepares[0].refreshes[0]
	}
	require.Same(t, getRefresh(t2), getRefresh(t3))
}

func TestSlowReadExtendsHistoryOfSmallWrites(t *testing.T) {
	for name, test := range map[string]struct {
		valueBytes              int
		hasSlowRead, isRetained bool
	}{
		"fast reads": {1, false, false}, "slow read": {1, true, true}, "large writes": {maxRetainedWriteBytes, true, false},
	} {
		h := newHarness(nil)
		var snapshotTs hlc.Timestamp
		for _, writer := range []transaction{t1, t2} {
			snapshotTs = h.agent.clock.Read()
			writer.sendPrepare(putValue(string(make([]byte, test.valueBytes)))).run(h)
			writer.sendCommit().run(h)
		}
		retention := h.agent.config.HistoryRetention
		if h.advanceTime(retention * 3 / 4); test.hasSlowRead {
			t3.sendMessage(t3.newPlainRead(snapshotTs)).run(h)
		}
		h.advanceTime(2 * retention)
		t3.sendMessage(t3.newPlainRead(snapshotTs)).run(h)
		require.Equal(t, test.isRetained, h.lastReply.GetReadReply() != nil, name)
	}
}

func TestSmallWriteOverLargeValueKeepsHistoryShort(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(putValue(string(make([]byte, maxRetainedWriteBytes)))).run(h)
	t1.sendCommit().run(h)
	h.advanceTime(3 * h.agent.config.HistoryRetention)
	k := h.agent.findKey(testKey)
	require.False(t, k.hasLargeHistory)
	t2.sendPrepare(putValue("")).run(h)
	t2.sendCommit().run(h)
	require.True(t, k.hasLargeHistory)
}

func TestSlowCommitNeedsOneCAS(t *testing.T) {
	h := newHarness(nil)
	h.sendBegin()
	h.advanceTime(2 * h.agent.config.HistoryRetention)
	t1.sendMessage(newCommit(&message.CommitRequest{Attempt: newLocalAttempt(1), MinCommitTs: 1})).run(h)
	require.Equal(t, message.Outcome_COMMITTED, h.lastReply.GetOutcome().GetState())
	require.Zero(t, h.agent.GetStatistics().PathCounts[pathNames[pathCommitRewrotePending]])
	h.advanceTime(2 * h.agent.config.HistoryRetention)
	require.Zero(t, h.agent.statuses.length)
}

func TestSlowStatusShardCountsAsUnreachableLater(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]string{0: "T3 BLOCKED", 400 * time.Millisecond: "T3 answered"} {
		h := newHarness(func(config *Config) { config.OrphanTimeout = time.Minute })
		t1.sendPrepare(putValue("a")).run(h)
		for _, delay := range []time.Duration{roundTrip, 1100 * time.Millisecond} {
			h.holdsQueries, h.events = true, nil
			t3.sendMessage(t3.newPlainRead(0)).run(h)
			h.advanceTime(delay)
			h.answerHeldQueries()
		}
		require.Contains(t, h.events, expected, roundTrip)
	}
}

func TestStatusShardThatAcknowledgesQueryCountsAsUnreachableLater(t *testing.T) {
	h := newHarness(func(config *Config) { config.OrphanTimeout = time.Minute })
	t1.sendPrepare(putValue("a")).run(h)
	h.holdsQueries = true
	t3.sendMessage(t3.newPlainRead(0)).run(h)
	acknowledgment := wrapFailure(&message.Failure{Reason: message.Failure_IN_PROGRESS})
	acknowledgment.RequestId = h.heldQueries[0].RequestId
	h.agent.Receive(0, acknowledgment)
	h.advanceTime(1400 * time.Millisecond)
	require.NotContains(t, h.events, "T3 BLOCKED")
	h.advanceTime(500 * time.Millisecond)
	require.Contains(t, h.events, "T3 BLOCKED")
}

func TestExpectedDurationExtendsTimeouts(t *testing.T) {
	for durationMs, expected := range map[uint32]time.Duration{0: time.Second, 1000: 2 * time.Second, 1 << 31: 3 * time.Second} {
		h := newHarness(nil)
		t1.sendPrepare(setField("a"), func(request *message.PrepareRequest) { request.ExpectedDurationMs = durationMs }).run(h)
		require.Greater(t, h.agent.clock.GetTimeUntil(h.lastReply.GetPrepareReply().MaxCommitTs), expected)
		h.advanceTime(expected - 100*time.Millisecond)
		require.NotContains(t, h.events, "T1 aborted", durationMs)
		h.advanceTime(400 * time.Millisecond)
		require.Contains(t, h.events, "T1 aborted", durationMs)
	}
}

// newOrderedListHarness returns an agent whose testKey has many undecided versions, all with a requirement (N7).
func newOrderedListHarness(t *testing.T) *harness {
	h := newOrderingHarness(t)
	lowerBusyThreshold(&h.agent.config)
	t1.sendPrepare(setField("a")).run(h)
	for next := t5 + 1; next <= t5+busyVersionCount; next++ {
		next.sendPrepare(setField(fmt.Sprint(next)), acceptSequencer).run(h)
	}
	t1.sendCommit().run(h)
	h.issueTickets(1)
	h.events = nil
	return h
}

func TestUnorderedPrepareOfBusyListWaitsForTicket(t *testing.T) {
	h := newOrderedListHarness(t)
	t2.sendPrepare(setField("b")).run(h)
	ticket := h.issueTickets(1)
	require.Empty(t, h.events)
	h.advanceTime(h.agent.clock.GetTimeUntil(ticket) + time.Microsecond)
	require.Equal(t, []string{"T2 prepared"}, h.events)
	require.Greater(t, h.lastReply.GetPrepareReply().MinCommitTs, ticket)
}

func TestUnorderedPrepareRefreshesWithoutTicketOfTheSameSequencer(t *testing.T) {
	for _, hasOtherSequencer := range []bool{false, true} {
		h := newOrderedListHarness(t)
		t2.sendPrepare(setField("b")).run(h)
		if hasOtherSequencer {
			h.advanceTime(time.Millisecond)
			h.agent.tickets.RecordDemand()
			h.runUntilIdle()
			reply := &message.TicketReply{Sequencer: testSequencer + 1, Ticket: sequencer.Ticket(1)}
			h.agent.Receive(0, &message.Message{RequestId: h.ticketRequest.RequestId, Body: &message.Message_TicketReply{TicketReply: reply}})
		}
		h.advanceTime(h.agent.tickets.GetTicketTimeout())
		require.Len(t, h.listReceivers("queried"), busyVersionCount)
		require.Equal(t, "T2 prepared", h.events[len(h.events)-1])
	}
}

func TestBusyListRequiresOrderDespiteItsOwnLateTickets(t *testing.T) {
	h := newOrderedListHarness(t)
	h.advanceTime(20 * time.Millisecond)
	require.False(t, h.agent.tickets.CanRequireOrder())
	t2.sendPrepare(setField("b"), acceptSequencer).run(h)
	require.Equal(t, []string{"T2 prepared"}, h.events)
	require.NotZero(t, h.lastReply.GetPrepareReply().RequiredSequencer)
}

func TestOrderedWriteOfAnotherNameIgnoresUnreachableStatusShard(t *testing.T) {
	h := newOrderedListHarness(t)
	h.holdsQueries = true
	t3.sendMessage(t3.newPlainRead(0)).run(h)
	h.advanceTime(2 * h.agent.config.RetryInterval)
	require.True(t, h.agent.findKey(testKey).undecided[0].attempt.hasLateQuery())
	h.issueTickets(80)
	h.events = nil
	t2.sendPrepare(setField("b"), acceptSequencer, func(request *message.PrepareRequest) { request.Attempt = newLocalAttempt(1) }).run(h)
	require.Equal(t, []string{"T2 prepared"}, h.events)
}

func TestRetractionsPauseNoRequiredOrder(t *testing.T) {
	h := newOrderingHarness(t)
	t1.sendPrepare(setField("a")).run(h)
	for writer := t2; writer < t2+2*toleratedAborts; writer++ {
		writer.sendPrepare(setField("b"), acceptSequencer).run(h)
		require.NotZero(t, h.lastReply.GetPrepareReply().RequiredSequencer)
		retraction := writer.newResolve(0, false)
		retraction.GetResolve().IsRetraction = true
		writer.sendMessage(retraction).run(h)
	}
}

func TestBusyKeyAddsNoVersionWhileItsStatusShardIsSuspected(t *testing.T) {
	for _, answers := range []bool{true, false} {
		h := newHarness(func(config *Config) { config.MinIndexedVersions, config.OrphanTimeout = busyVersionCount, time.Minute })
		h.prepareBacklog(busyVersionCount, func(t transaction) string { return fmt.Sprint(t) })
		h.holdsQueries = true
		t3.sendMessage(t3.newPlainRead(0)).run(h)
		h.advanceTime(2 * h.agent.config.RetryInterval)
		t2.sendPrepare(setField("b")).run(h)
		h.advanceTime(h.agent.config.RequestTimeout / 2)
		k := h.agent.findKey(testKey)
		require.Len(t, k.undecided, busyVersionCount)
		if answers {
			h.answerHeldQueries()
			h.advanceTime(h.agent.config.RetryInterval)
		} else { // Only this agent may be cut off from that shard.
			h.advanceTime(h.agent.config.RequestTimeout / 3)
		}
		require.Len(t, k.undecided, busyVersionCount+1)
	}
}

func TestWriteOfAnotherNameWaitsInsteadOfMovingTheClocksOfALargeCluster(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(setField("a")).run(h)
	maxCommitTs := h.lastReply.GetPrepareReply().MaxCommitTs
	h.holdsQueries = true
	t2.sendPrepare(setField("b")).run(h)
	h.agent.config.ShardCount = statusOffloadShardCount
	h.advanceTime(h.agent.config.CommitWindow - time.Millisecond)
	require.Less(t, h.agent.clock.Read(), maxCommitTs)
	require.NotContains(t, h.events, "T2 prepared")
	h.advanceTime(2 * time.Millisecond)
	require.Greater(t, h.lastReply.GetPrepareReply().GetMinCommitTs(), maxCommitTs)
}

func TestCommitWithRequiredOrderWaitsForLateTickets(t *testing.T) {
	for gap, expected := range map[time.Duration]message.Outcome_State{300 * time.Millisecond: message.Outcome_COMMITTED, 600 * time.Millisecond: message.Outcome_ABORTED} {
		h := newOrderingHarness(t)
		h.sendBegin()
		h.advanceTime(20 * time.Millisecond)
		t1.sendMessage(newCommit(&message.CommitRequest{Attempt: newLocalAttempt(1), MinCommitTs: 1, RequiredSequencer: testSequencer})).run(h)
		h.advanceTime(gap)
		h.issueTickets(100)
		require.Equal(t, expected, h.lastReply.GetOutcome().GetState(), gap)
	}
}

func TestLargeRecordOfBusyKeyIsWrittenFourTimesPerCommitLatency(t *testing.T) {
	const commitLatency = 40 * time.Millisecond
	h := newHarness(lowerBusyThreshold)
	h.agent.locks.commitLatency = commitLatency
	for next := t5 + 1; next <= t5+busyVersionCount; next++ {
		h.queueMessage(next, next.newPrepare(putValue(string(make([]byte, 32<<10)))))
	}
	t1.sendPrepare(putValue("")).run(h)
	t2.sendPrepare(putValue("")).run(h)
	h.advanceTime(commitLatency/writesPerCommitLatency - time.Millisecond)
	require.NotContains(t, h.events, "T2 prepared")
	h.advanceTime(time.Millisecond)
	require.Contains(t, h.events, "T2 prepared")
}
