package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/kv"
)

func shortenUnresolvedList(config *agent.Config) { config.MaxUnresolvedVersions = 1 }

// commitUnknownToShardZero increments both keys of shard 0, whose agents cannot learn the outcome until the filter stops.
func (s *scenario) commitUnknownToShardZero() *messageFilter {
	outcomes := s.holdMessages(func(e envelope) bool { return isResolve(e) || isStatus(e) && e.message.Shard == 2 })
	request := writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{addCounter(s.keys[0], 1), addCounter(s.keys[3], 1)}}
	s.NoError(s.startCommit(s.addClient(), request)().Err)
	return outcomes
}

func (s *scenario) hasMarkedVersion(key string) bool {
	return slices.ContainsFunc(s.loadDataRecord(key).Versions, (*record.Version).GetIsMarked)
}

func TestRaceCollectionPassesFullUnresolvedList(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deletedKey := findKeyOnShard(len(s.keys), 0, s.shardCount)
		s.keys = append(s.keys, deletedKey)
		outcomes := s.commitUnknownToShardZero()
		for range 2 {
			s.requireCommit(s.addClient(), putCounter(deletedKey, 5))
			deletion := writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{deleteKey(deletedKey)}}
			s.NoError(s.startCommit(s.addClient(), deletion)().Err)
			s.waitUntilDeleted(deletedKey)
			s.waitUntil("the status record is deleted", func() bool { return s.store.getValue(0, record.GetStatusKey(deletion.ID)) == nil })
			s.Len(s.loadShardRecord(0).ResolvedState.UnresolvedVersions, 1)
			s.restartAgent(0)
		}
		outcomes.isStopped = true
		s.requireCounters(1, 0, 0, 1)
	}, shortenUnresolvedList)
}

func TestRaceEntryOfMarkedVersionsDoesNotCoverLateCreate(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var createCAS *heldBatch
		s.interceptBatch = func(host *agentHost, batch kv.Batch, _ func([]kv.Result, error)) bool {
			for _, operation := range batch.Operations {
				if createCAS == nil && isCAS(operation) && operation.Key == record.GetDataKey(s.keys[3]) {
					operation.Value = slices.Clone(operation.Value)
					createCAS = &heldBatch{host: host, batch: kv.Batch{Operations: []kv.Operation{operation}}}
				}
			}
			return false
		}
		outcomes := s.commitUnknownToShardZero()
		s.runFor(2 * time.Second)             // The deletion then overwrites the version (G9).
		s.True(s.hasMarkedVersion(s.keys[0])) // Its prepareTs is the lower one.
		s.requireCommit(s.addClient(), deleteKey(s.keys[3]))
		s.waitUntilDeleted(s.keys[3])
		s.Positive(createCAS.applyCASes())
		s.restartAgent(0)
		outcomes.isStopped = true
		s.requireCounters(1, 0, 0, 0)
	}, shortenUnresolvedList, func(config *agent.Config) { config.CommitWindow = time.Second })
}

func TestRaceAgentMarksNothingWithoutOwnershipCheck(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitUnknownToShardZero()
		s.interceptBatch = func(host *agentHost, batch kv.Batch, done func([]kv.Result, error)) bool {
			if host.zone == 0 { // Its CASes apply, and it learns no result.
				held := &heldBatch{host, batch, done}
				held.applyCASes()
				s.schedule(time.Millisecond, held.reportTimeout)
			}
			return host.zone == 0
		}
		s.runFor(1500 * time.Millisecond)
		s.False(s.hasMarkedVersion(s.keys[0]))
		s.interceptBatch = nil
		s.waitUntil("the version is marked", func() bool { return s.hasMarkedVersion(s.keys[0]) })
	}, shortenUnresolvedList)
}

// isTombstoneCollectedBesideTwoAttempts deletes a key of shard 0, whose agents cannot learn the outcomes of two other commits.
func (s *scenario) isTombstoneCollectedBesideTwoAttempts() bool {
	deletedKey := findKeyOnShard(len(s.keys), 0, s.shardCount)
	s.keys = append(s.keys, deletedKey)
	outcomes := s.holdMessages(func(e envelope) bool { return isResolve(e) || isStatus(e) && e.message.Shard == 2 })
	defer func() { outcomes.isStopped = true }()
	for _, key := range []string{s.keys[0], s.keys[3]} {
		s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{addCounter(key, 1)}})().Err)
	}
	s.requireCommit(s.addClient(), putCounter(deletedKey, 5))
	s.requireCommit(s.addClient(), deleteKey(deletedKey))
	s.runFor(30 * time.Second)
	return s.store.getValue(0, record.GetDataKey(deletedKey)) == nil
}

func limitMarkedAttempts(attemptCount int) func(*agent.Config) {
	return func(config *agent.Config) { config.MaxUnresolvedVersions, config.MaxMarkedAttempts = 0, attemptCount }
}

func TestCollectionContinuesAtMaxMarkedAttempts(t *testing.T) {
	runScenario(t, func(s *scenario) { s.True(s.isTombstoneCollectedBesideTwoAttempts()) }, limitMarkedAttempts(2))
}

func TestCollectionContinuesBeyondMaxMarkedAttempts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		isCollected := s.isTombstoneCollectedBesideTwoAttempts()
		knownbug.ExpectFailure(t, "many-attempts-stop-collection", func(t require.TestingT) { require.True(t, isCollected) })
	}, limitMarkedAttempts(1))
}
