package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/kv"
)

// In each test of this file, an agent is deposed after the first ownership check of a read or a Prepare has passed (O6).

func (s *scenario) holdQueries(host *agentHost) *messageFilter {
	return s.holdMessages(func(e envelope) bool { return isStatus(e) && e.sender == host.process })
}

// startCheckedRead starts a read of the first key, and waits until it lacks only the answer to its query.
func (s *scenario) startCheckedRead(queries *messageFilter) (waitForRead func() *writer.Read, retransmissions *messageFilter) {
	waitForRead = s.startRead(s.addWaitingClient(), s.keys[0])
	queries.waitForMessage()
	s.runFor(10 * time.Millisecond)
	return waitForRead, s.holdMessages(isRead)
}

// recreatePendingStatus deposes the agent of the first shard, and applies beginCAS after collection.
func (s *scenario) recreatePendingStatus(beginCAS *heldBatch) {
	s.deposeSilently(0)
	s.waitUntilCollected()
	s.Positive(beginCAS.applyCASes())
}

// dropCheckedBatches loses every further store batch of host that has an ownership check.
func (s *scenario) dropCheckedBatches(host *agentHost) {
	next := s.interceptBatch
	s.interceptBatch = func(sender *agentHost, batch kv.Batch, done func([]kv.Result, error)) bool {
		return sender == host && batch.HasFinalGet || next != nil && next(sender, batch, done)
	}
}

func (s *scenario) requireIncrementIsRead(waitForRead func() *writer.Read, retransmissions *messageFilter) {
	s.t.Helper()
	s.runFor(10 * time.Millisecond)
	retransmissions.isStopped = true
	read := waitForRead()
	s.NoError(read.Err)
	s.Equal([]int64{1}, getCounters(read.Result.States))
}

func TestRaceEarlyCheckDoesNotCoverRecreatedStatus(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		beginCAS, commits := s.startWithLateBeginCAS(s.newIncrement())
		commits.deliverAll()
		s.runFor(10 * time.Millisecond)
		queries := s.holdQueries(s.getNewestHost(0))
		waitForRead, retransmissions := s.startCheckedRead(queries)
		s.recreatePendingStatus(beginCAS)
		queries.deliverAll()
		s.requireIncrementIsRead(waitForRead, retransmissions)
	})
}

// TestRaceCheckOfWriteDoesNotCoverRecreatedStatus examines the reply itself. The collection that the race
// needs takes so long that the clocks pass the earlier commit, which would hide a minCommitTs below it.
func TestRaceCheckOfWriteDoesNotCoverRecreatedStatus(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		beginCAS, commits := s.startWithLateBeginCAS(s.newIncrement())
		commits.deliverAll()
		s.runFor(10 * time.Millisecond)
		owner := s.getNewestHost(0)
		queries := s.holdQueries(owner)
		s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{putCounter(s.keys[0], 7)}})
		queries.waitForMessage()
		s.recreatePendingStatus(beginCAS)
		replies := s.copyMessages(func(e envelope) bool { return e.message.GetPrepareReply() != nil && e.sender == owner.process })
		queries.deliverAll()
		s.runFor(10 * time.Millisecond)
		s.Empty(replies.envelopes)
		s.ErrorIs(owner.agent.Err(), agent.ErrDeposed)
	})
}

func TestRaceEarlyCheckDoesNotCoverExpiredStatus(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		queries := s.holdQueries(s.getNewestHost(0))
		waitForRead, retransmissions := s.startCheckedRead(queries)
		s.deposeSilently(0)
		s.waitUntilCollected()
		queries.deliverAll()
		s.requireIncrementIsRead(waitForRead, retransmissions)
	})
}

func TestRaceEarlyCheckDoesNotCoverRecreatedLocalStatus(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// One agent stores the version. Its successor begins and commits, and has not loaded the key.
		id := s.newID(0)
		begins := s.holdMessages(func(e envelope) bool { return e.message.GetBegin() != nil })
		waitForCommit := s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: id, Writes: []writer.Write{addCounter(s.keys[0], 1)}})
		s.runFor(10 * time.Millisecond)
		s.holdNextScan(0)
		s.restartAgent(0)
		owner, waitForCAS := s.getNewestHost(0), s.holdNextCAS(record.GetStatusKey(id))
		begins.deliverAll()
		beginCAS := waitForCAS()
		beginCAS.submit()
		s.NoError(waitForCommit().Err)
		s.runFor(100 * time.Millisecond) // The agent evicts the status record.

		queries, reads := s.holdQueries(owner), s.copyMessages(isRead)
		waitForRead, retransmissions := s.startCheckedRead(queries)
		s.recreatePendingStatus(beginCAS)

		// The query makes the deposed agent load the record, and a second read uses it.
		s.dropCheckedBatches(owner)
		owner.clusterTimeKnownAt = time.Hour // Otherwise it would first try to store a new idHorizon.
		query, read := queries.envelopes[0], reads.envelopes[0]
		s.deliverMessage(envelope{sender: query.sender, receiver: owner.process, message: query.message})
		s.runFor(10 * time.Millisecond)
		secondRead := proto.CloneOf(read.message)
		secondRead.RequestId++ // Under the same ID, it would be a copy of the first.
		s.deliverMessage(envelope{sender: s.startWriter().process, receiver: owner.process, message: secondRead})
		owner.adjustClock(2*s.agentConfig.RetryInterval, 0) // The query's retransmission wakes the first read.
		s.requireIncrementIsRead(waitForRead, retransmissions)
	})
}

func TestRaceRecreatedStatusDoesNotExtendValidity(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		beginCAS, commits := s.startWithLateBeginCAS(s.newIncrement())
		owner := s.getNewestHost(0)
		waitForCheck := s.holdNextBatch(func(host *agentHost, o kv.Operation) bool { return host == owner && o.Key == record.ShardKey })
		s.startRead(s.addClient(), s.keys[0])
		deliverCheck := waitForCheck().executeNow()
		s.runFor(10 * time.Millisecond) // The attempt is undecided at the timestamp of this read.
		commits.deliverAll()
		s.runFor(10 * time.Millisecond)

		queries := s.holdQueries(owner)
		waitForRead, retransmissions := s.startCheckedRead(queries)
		s.recreatePendingStatus(beginCAS)
		s.dropCheckedBatches(owner)
		queries.deliverAll()
		s.runFor(10 * time.Millisecond)
		replies := s.copyMessages(func(e envelope) bool { return e.message.GetReadReply() != nil && e.sender == owner.process })
		deliverCheck()
		replies.waitForMessage()
		s.requireIncrementIsRead(waitForRead, retransmissions)
	})
}

func TestRaceEarlyCheckDoesNotCoverReload(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key, storeKey := s.keys[0], record.GetDataKey(s.keys[0])
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		waitForRead, retransmissions := s.startCheckedRead(s.holdQueries(s.getNewestHost(0)))

		// A duplicated CAS reports a mismatch. The reload takes effect after the successor has collected the key.
		waitForCAS, waitForGet := s.holdNextCAS(storeKey), s.holdNextGet(storeKey)
		waitForCommit := s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{setField(key, "b")}})
		duplicated := waitForCAS()
		s.Positive(duplicated.applyCASes())
		duplicated.submit()
		reload := waitForGet()
		s.deposeSilently(0)
		s.NoError(waitForCommit().Err)
		s.requireCommit(s.addClient(), deleteKey(key))
		s.waitUntilDeleted(key)
		reload.submit()
		s.runFor(10 * time.Millisecond)
		retransmissions.isStopped = true
		s.NoError(waitForRead().Err)
	})
}

func TestRaceExpiredCommitIsNotRetracted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c, request := s.addWaitingClient(), s.newIncrement()
		replies := s.holdRepliesAfterCommit(c)
		waitForCommit := s.startCommit(c, request)
		replies.waitForMessage()
		c.host.pause()
		s.waitUntilCollected()
		s.requireOutcome(message.Outcome_EXPIRED, request.ID, false)
		replies.isStopped = true
		c.host.resume()
		s.ErrorIs(waitForCommit().Err, writer.ErrOutcomeUnknown)
	})
}
