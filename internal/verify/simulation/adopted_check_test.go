package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// In each test of this file, a deposed or isolated agent receives a read after its last ownership check has passed (O7).
// The oracle checks every reply when it is sent.

// readFromHost passes host a read of the first key at snapshotTs, and returns the reply, or nil. No
// further ownership check of host completes.
func (s *scenario) readFromHost(host *agentHost, snapshotTs uint64) *message.ReadReply {
	s.dropCheckedBatches(host)
	sender := s.startWriter().process
	replies := s.holdMessages(func(e envelope) bool { return e.receiver == sender && e.message.GetReadReply() != nil })
	read := &message.Message_Read{Read: &message.ReadRequest{Keys: selectAll(s.keys[0]), SnapshotTs: snapshotTs}}
	s.deliverMessage(envelope{sender: sender, receiver: host.process, message: &message.Message{RequestId: 1, Body: read}})
	s.runFor(10 * time.Millisecond)
	if replies.isStopped = true; len(replies.envelopes) == 0 {
		return nil
	}
	return replies.envelopes[0].message.GetReadReply()
}

func TestRaceAdoptedCheckServesReadAtBelowCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commitTs := s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
		deposed := s.deposeSilently(0)
		s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
		reply := s.readFromHost(deposed, commitTs)
		s.NotNil(reply)
		s.Equal([]int64{1}, getCounters(reply.States))
	})
}

func TestRaceAdoptedCheckDoesNotServeRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Nil(s.readFromHost(s.deposeBeforeWrite(), 0))
	})
}

func TestRaceAdoptedCheckEndsAtCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deposed := s.deposeBeforeWrite()
		s.Nil(s.readFromHost(deposed, s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))))
	})
}

func TestRaceAdoptedCheckDoesNotCoverLaterLoad(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
		s.waitUntilCollected()
		s.restartAgent(0)
		snapshotTs := s.requireCommit(s.addClient(), addCounter(s.keys[3], 1))
		deposed := s.deposeSilently(0)
		s.requireCommit(s.addClient(), deleteKey(s.keys[0]))
		s.waitUntilDeleted(s.keys[0])
		s.Nil(s.readFromHost(deposed, snapshotTs)) // It finds the key blank.
	})
}

func TestRaceAdoptedCheckDoesNotCoverRecreatedStatus(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		beginCAS, commits := s.startWithLateBeginCAS(s.newIncrement())
		commits.deliverAll()
		s.runFor(10 * time.Millisecond)
		owner := s.getNewestHost(0)
		queries := s.holdQueries(owner)
		waitForRead, retransmissions := s.startCheckedRead(queries)
		s.recreatePendingStatus(beginCAS)
		s.dropCheckedBatches(owner)
		queries.deliverAll()
		s.runFor(10 * time.Millisecond)
		retransmissions.isStopped = true
		s.Nil(s.readFromHost(owner, queries.envelopes[0].message.GetStatus().ReadTs))
		s.requireIncrementIsRead(waitForRead, retransmissions)
	})
}

// An agent that has resumed from a snapshot of its memory is in this state. Its original may have committed a write at any later timestamp.
func TestRaceAdoptedCheckEndsAtItsClock(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commitTs := s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
		s.requireCounters(1)
		s.NotNil(s.readFromHost(s.getNewestHost(0), commitTs))
		s.Nil(s.readFromHost(s.getNewestHost(0), commitTs+hlc.ConvertDuration(200*time.Millisecond)))
		s.restartAgent(0) // The dropped check has no result.
	})
}

// The first read moves the clock above the stored ceiling, and its check passes.
func TestRaceAdoptedCheckAboveCeilingWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCounters(0)
		s.holdShardRecord(0)
		waitForRead := s.startFutureRead(s.keys[0])
		s.Nil(s.readFromHost(s.getNewestHost(0), hlc.ConvertDuration(time.Minute)))
		s.restartAgent(0)
		s.NoError(waitForRead().Err)
	})
}
