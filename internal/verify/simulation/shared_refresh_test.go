package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// deliverInOneFlush stops the filters, and passes the first request of each to the agent of shard 0
// before its next Flush.
func (s *scenario) deliverInOneFlush(filters ...*messageFilter) {
	for _, f := range filters {
		f.waitForMessage()
	}
	host := s.getNewestHost(0)
	host.runStep(func() {
		for _, f := range filters {
			f.isStopped = true
			host.Receive(f.envelopes[0].sender.address, f.envelopes[0].message)
		}
	})
}

// startHeldWrite starts a commit of write with its status key on shard 0, and holds its Prepare.
func (s *scenario) startHeldWrite(write writer.Write) (func() *writer.Commit, *messageFilter) {
	c := s.addWaitingClient()
	prepares := s.holdRequests(c, isPrepare)
	return s.startCommit(c, writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{write}}), prepares
}

// commitUnresolved commits write at a timestamp far above the clock of shard 0, whose agent must ask for it.
func (s *scenario) commitUnresolved(write writer.Write) {
	s.advanceClock(2, time.Minute)
	s.holdMessages(isResolve)
	s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{write}})().Err)
}

// addUndecidedVersion gives the first key one more version, because a key with one shares no refresh.
func (s *scenario) addUndecidedVersion() {
	s.startUntilPrepared(writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{setField(s.keys[0], "c")}})
}

func TestRacePreparesOfOneFlushRefreshTheirOwnFields(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addUndecidedVersion()
		s.commitUnresolved(setField(s.keys[0], "a"))
		waitForFirst, first := s.startHeldWrite(setField(s.keys[0], "b"))
		waitForSecond, second := s.startHeldWrite(deleteField(s.keys[0], "a"))
		s.deliverInOneFlush(first, second)
		s.NoError(waitForFirst().Err)
		s.NoError(waitForSecond().Err)
	})
}

func TestRaceRepeatedPrepareSharesNoRefresh(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addUndecidedVersion()
		repeated := s.copyMessages(isPrepare)
		s.commitUnresolved(putCounter(s.keys[0], 5))
		waitForCommit, prepares := s.startHeldWrite(putCounter(s.keys[0], 7))
		s.deliverInOneFlush(repeated, prepares) // The first skips the version that the second must refresh.
		s.NoError(waitForCommit().Err)
	})
}

func TestBlockedWriteStoresNoVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitUnresolved(addCounter(s.keys[0], 1))
		queries := s.holdQueries(s.getNewestHost(0))
		waitForRead := s.startRead(s.addWaitingClient(), s.keys[0])
		s.runFor(2 * s.agentConfig.RetryInterval)
		waitForCommit := s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{addCounter(s.keys[0], 1)}})
		s.runFor(10 * time.Millisecond)
		s.Len(s.loadDataRecord(s.keys[0]).Versions, 1)
		queries.deliverAll()
		s.NoError(waitForRead().Err)
		s.NoError(waitForCommit().Err)
		s.requireCounters(2)
	})
}
