package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Each test of this file reproduces a bug that a random seed found (journal/bugs-protocol.md).

func TestAgentWithoutClusterTimeLeavesIDClockAlone(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getNewestHost(0).clusterTimeKnownAt = time.Hour
		s.runFor(time.Second)
		c, expiredID := s.addClient(), record.NewID(1, 0, 0).MoveToShard(0, s.shardCount)
		query := startCall(s, c, func(done func(*writer.OutcomeQuery)) { c.queryOutcome(expiredID, false, done) })()
		s.NoError(query.Err)
		s.InDelta(s.getWallTimeMs(), c.host.writer.NewID().GetTimeMs(), 10)
	})
}

func TestLoadThatOverlapsFirstScanKeepsCommittedVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader, storeKey := s.addClient(), record.GetDataKey(s.keys[0])
		reader.timeout = time.Hour
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		resolution := s.holdNextCAS(storeKey)()
		s.getNewestHost(0).isCrashed = true
		s.removeIntents() // An intent record would make resolvedTs wait for the load.
		submitScan := s.holdNextScan(0)
		s.takeOver(0)

		// The new agent's Get sees the unresolved version, and its scan sees the folded record.
		waitForGet := s.holdNextGet(storeKey)
		waitForRead := s.startRead(reader, s.keys[0])
		deliverGet := waitForGet().executeNow()
		s.Positive(resolution.applyCASes())
		submitScan()
		s.runFor(200 * time.Millisecond)
		waitForCAS := s.holdNextCAS(storeKey)
		deliverGet()
		removal := waitForCAS()
		s.runFor(20 * time.Millisecond)
		removal.submit()
		s.Equal([]int64{1}, getCounters(waitForRead().Result.States))
	})
}

// Long runs found this one (journal/bugs-machines.md).
func TestCollectedKeyLeavesTheCache(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		s.requireCommit(c, putCounter(s.keys[0], 1), putCounter(s.keys[3], 1))
		s.requireCommit(c, deleteKey(s.keys[0]))
		s.runFor(time.Second)
		s.Equal(1, s.getNewestHost(0).agent.GetStatistics().CachedKeys)
	})
}

// A partition between storage nodes found this one (journal/bugs-machines.md).
func TestRetractionInTheSameFlushAsItsPrepareLeavesNoVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		host, attempt := s.getNewestHost(0), record.Attempt{ID: s.newID(1), Number: 1, Nonce: 1}.Encode()
		key := &message.KeyPrepare{Key: s.keys[0], Operations: []*record.Operation{{Kind: record.Operation_PUT}}}
		prepare := &message.PrepareRequest{Attempt: attempt, Keys: []*message.KeyPrepare{key}}
		host.Receive(0, &message.Message{RequestId: 1, Body: &message.Message_Prepare{Prepare: prepare}})
		host.Receive(0, &message.Message{Body: &message.Message_Resolve{Resolve: &message.Resolve{Attempt: attempt}}})
		host.requestFlush(0)
		s.runFor(100 * time.Millisecond)
		s.Zero(host.agent.GetStatistics().TentativeVersions)
	})
}
