package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// These tests cover a session token that arrives between two reads of a closure (R5).

// runClockLossScenarios runs script with message clocks, which carry the token to the agent, and without.
func runClockLossScenarios(t *testing.T, script func(s *scenario)) {
	for name, clockLossRate := range map[string]float64{"with message clocks": 0, "without message clocks": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				if s.clockLossRate = clockLossRate; clockLossRate > 0 {
					// A scenario draws no random faults.
					s.interceptMessage = func(e envelope) bool {
						e.message.Clock = 0
						return false
					}
				}
				script(s)
			})
		})
	}
}

// readAroundToken runs a read-only closure that reads first and then second. In between, it merges
// the token of the client that commitWrites returns. It returns the counter of each completed read,
// including those of runs that restarted.
func (s *scenario) readAroundToken(first, second *message.KeyRead, commitWrites func() *client) (counters []int64) {
	reader := s.addClient()
	recordCounters := func(states []*message.KeyState) []writer.Write {
		counters = append(counters, getCounters(states)...)
		return nil
	}
	replies := s.holdMessages(func(e envelope) bool { return e.receiver == reader.host.process })
	waitForClosure := s.startClosure(reader, closure{options: writer.TransactionOptions{IsReadOnly: true}, steps: []closureStep{
		{keys: []*message.KeyRead{first}, getWrites: recordCounters},
		{keys: []*message.KeyRead{second}, getWrites: recordCounters},
	}})
	replies.waitForMessage()
	replies.isStopped = true
	retransmissions := s.holdMessages(isSentBy(reader))
	s.advanceClock(2, time.Minute)
	reader.mergeToken(commitWrites())
	retransmissions.isStopped = true
	replies.deliverAll()
	waitForClosure()
	return counters
}

// commitOnFastShard adds 1 to the counter of each key, with the status key on the shard whose clock is ahead.
func (s *scenario) commitOnFastShard(c *client, keys ...string) *client {
	request := writer.CommitRequest{ID: s.newID(2)}
	for _, key := range keys {
		request.Writes = append(request.Writes, addCounter(key, 1))
	}
	s.NoError(s.startCommit(c, request)().Err)
	return c
}

// observeUnacknowledgedCommit is commitOnFastShard for one key, but neither the writer nor the key's
// shard is sent the outcome. It returns another session, which has read the write from another key.
func (s *scenario) observeUnacknowledgedCommit(key string) *client {
	c, observer := s.addClient(), s.addClient()
	s.holdMessages(isResolve)
	replies := s.holdRepliesAfterCommit(c)
	s.startCommit(c, writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{addCounter(key, 1), addCounter(s.keys[2], 1)}})
	replies.waitForMessage()
	s.Equal([]int64{1}, getCounters(s.startRead(observer, s.keys[2])().Result.States))
	s.Zero(s.oracle.writes[s.keys[2]][0].acknowledgeSequence)
	return observer
}

func selectName(key, name string) *message.KeyRead {
	return &message.KeyRead{Key: key, Selection: message.KeyRead_NAMES, Names: []string{name}}
}

func TestLaterReadReturnsWriteOfMergedSession(t *testing.T) {
	runClockLossScenarios(t, func(s *scenario) {
		s.Equal([]int64{0, 1}, s.readAroundToken(&message.KeyRead{Key: s.keys[0]}, &message.KeyRead{Key: s.keys[1]},
			func() *client { return s.commitOnFastShard(s.addClient(), s.keys[1]) }))
	})
}

func TestLaterReadReturnsUnacknowledgedWriteThatMergedSessionRead(t *testing.T) {
	runClockLossScenarios(t, func(s *scenario) {
		s.Equal([]int64{0, 1}, s.readAroundToken(&message.KeyRead{Key: s.keys[0]}, selectName(s.keys[1], "a"),
			func() *client { return s.observeUnacknowledgedCommit(s.keys[1]) }))
	})
}

func TestLaterReadWithAnotherSelectionReturnsWriteOfMergedSession(t *testing.T) {
	runClockLossScenarios(t, func(s *scenario) {
		s.requireCommit(s.addClient(), addCounter(s.keys[1], 1))
		s.Equal([]int64{0, 2}, s.readAroundToken(selectName(s.keys[1], "b"), selectName(s.keys[1], "a"),
			func() *client { return s.observeUnacknowledgedCommit(s.keys[1]) }))
	})
}

// keys[0] is an access list and keys[1] a card that is posted after a removal from it.
func TestLaterReadRestartsIfMergedSessionChangedEarlierKey(t *testing.T) {
	runClockLossScenarios(t, func(s *scenario) {
		s.Equal([]int64{0, 1, 1}, s.readAroundToken(selectName(s.keys[0], "a"), &message.KeyRead{Key: s.keys[1]},
			func() *client { return s.commitOnFastShard(s.commitOnFastShard(s.addClient(), s.keys[0]), s.keys[1]) }))
	})
}

func TestOracleChecksLaterReadThatOmitsWrite(t *testing.T) {
	const commitTs, startSequence = 200, 10
	for _, test := range []struct {
		name                                string
		snapshotFloorTs, dependencyTs       uint64
		commitSequence, acknowledgeSequence uint64
		expectedKind                        string
	}{
		{"within the first token, committed after the read started", commitTs, commitTs, startSequence + 1, 0, "session"},
		{"within a later token, committed before the read started", 0, commitTs, startSequence - 1, 0, "session"},
		{"within a later token, committed after the read started", 0, commitTs, startSequence + 1, 0, ""},
		{"above every token, unacknowledged", 0, commitTs - 1, startSequence - 1, 0, ""},
		{"above every token, acknowledged", 0, commitTs - 1, startSequence - 2, startSequence - 1, "stale-read"},
	} {
		t.Run(test.name, func(t *testing.T) {
			o := newOracle(newScheduler(0, map[string]uint64{}))
			operations := []*record.Operation{{Kind: record.Operation_ADD_COUNTER, Name: "a", Delta: 1}}
			omitted := &transaction{commitTs: commitTs, commitSequence: test.commitSequence, acknowledgeSequence: test.acknowledgeSequence}
			o.writes["key"] = []keyWrite{{omitted, operations, getWrittenNames(operations)}}
			call := callContext{startSequence: startSequence, dependencyTs: test.dependencyTs, snapshotFloorTs: test.snapshotFloorTs}
			o.checkObservation(&observation{callContext: call, key: "key", snapshotTs: commitTs - 1, read: &message.KeyRead{Key: "key"}})
			kind := ""
			if o.violation != nil {
				kind = o.violation.Kind
			}
			require.Equal(t, test.expectedKind, kind)
		})
	}
}
