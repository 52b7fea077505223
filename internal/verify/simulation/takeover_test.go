package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/kv"
)

const (
	// With scanSlowly, a periodic scan of largeShardKeyCount keys takes 10 s, and the first scan of an old shard 1.5 s.
	largeShardKeyCount = 1000
	takeoverPeriod     = 250 * time.Millisecond
)

func scanSlowly(config *agent.Config) {
	config.ScanPageSize, config.ScanPageInterval, config.IDRetention = 64, 100*time.Millisecond, 500*time.Millisecond
}

// storeRecord replaces a record of shard 0, or deletes it if value is nil.
func (s *scenario) storeRecord(storeKey string, value record.Record) {
	key := s.store.getKey(0, storeKey)
	operation := kv.Operation{Kind: kv.CompareAndDelete, Key: storeKey, ExpectedVersion: key.getCurrent().version}
	if value != nil {
		operation.Kind, operation.Value = kv.CompareAndSwap, record.Encode(value)
	}
	s.store.applyCAS(key, operation)
}

// fillShard adds keys to shard 0 that a scan visits before s.keys.
func (s *scenario) fillShard() {
	for index := range largeShardKeyCount {
		s.storeRecord(record.GetDataKey(findKeyOnShard(-1-index, 0, s.shardCount)), &record.Data{BaseTs: 1, Exists: true})
	}
}

func (s *scenario) listRecords(prefix string) []*storedKey {
	return slices.DeleteFunc(slices.Clone(s.store.shards[0].sortedKeys), func(key *storedKey) bool {
		return !strings.HasPrefix(key.key, prefix) || key.getCurrent().value == nil
	})
}

// removeIntents gives shard 0 the records of a release without G10.
func (s *scenario) removeIntents() {
	stored := s.loadShardRecord(0)
	s.storeRecord(record.ShardKey, &record.Shard{Epoch: stored.Epoch, Owner: stored.Owner, CeilingTs: stored.CeilingTs, ResolvedState: stored.ResolvedState})
	for _, key := range s.listRecords(record.IntentKeyPrefix) {
		s.storeRecord(key.key, nil)
	}
}

func TestMetadataLevelsOffDuringFrequentTakeovers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const takeoverCount, commitCount = 12, 3
		s.fillShard()
		resolves := s.holdMessages(isResolve)
		for range takeoverCount {
			for range commitCount {
				s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
				s.requireCommit(s.addClient(), putCounter(s.keys[3], 1))
			}
			s.restartAgent(0)
			s.runFor(takeoverPeriod)
			s.LessOrEqual(len(s.listRecords(record.StatusKeyPrefix)), 3*commitCount)
			s.LessOrEqual(len(s.listRecords(record.IntentKeyPrefix)), 2)
		}
		resolves.isStopped = true
		s.requireCounters(takeoverCount * commitCount)
	}, scanSlowly)
}

func TestShardWithoutIntentRecordsIsScannedAcrossTakeovers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillShard()
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		s.getNewestHost(0).isCrashed = true
		s.runFor(10 * time.Millisecond)
		s.removeIntents()
		for range 10 {
			s.restartAgent(0)
			s.runFor(takeoverPeriod)
		}
		s.True(s.loadShardRecord(0).HasIntents)
		s.requireCounters(1, 1)
	}, scanSlowly)
}

// The second agent finds the version undecided, and stops before it has stored its own intent record.
func TestIntentRecordOutlivesItsUnstoredReplacement(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillShard()
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		waitForIntent := s.holdNextCAS(record.GetIntentKey(2, 1))
		s.restartAgent(0)
		waitForIntent().applyAllExceptIntent()
		s.runFor(20 * time.Millisecond)
		s.restartAgent(0)
		s.runFor(takeoverPeriod)
		s.requireCounters(1, 1)
	}, scanSlowly)
}

func (b *heldBatch) applyAllExceptIntent() {
	b.batch.Operations = slices.DeleteFunc(slices.Clone(b.batch.Operations), func(o kv.Operation) bool {
		return o.Kind == kv.CompareAndSwap && strings.HasPrefix(o.Key, record.IntentKeyPrefix)
	})
	b.applyCASes()
}

// The first agent stores a version but not its intent record. The second lists the key in another batch than its CAS.
func TestPrepareWaitsForIntentRecordInAnotherBatch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		waitForCAS := s.holdNextCAS(record.GetDataKey(s.keys[0]))
		waitForCommit := s.startCommit(s.addWaitingClient(), s.newIncrement())
		waitForCAS().applyAllExceptIntent()
		prepares := s.holdMessages(isPrepare)
		waitForIntent := s.holdNextCAS(record.GetIntentKey(2, 1))
		s.restartAgent(0)
		intentCAS := waitForIntent()
		prepares.waitForMessage()
		prepares.deliverAll()
		s.runFor(20 * time.Millisecond)
		s.Empty(s.oracle.commits)
		intentCAS.submit()
		s.NoError(waitForCommit().Err)
	})
}

func TestScanRemovesDeletedFieldFromChunks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		hasSecret := func() bool {
			return slices.ContainsFunc(s.listRecords(record.ChunkKeyPrefix), func(key *storedKey) bool {
				return strings.Contains(string(key.getCurrent().value), "secret of a")
			})
		}
		for _, name := range entryNames {
			s.requireCommit(c, writer.Write{Key: s.keys[0], Kind: record.Operation_SET_FIELD, Name: name, Value: []byte("secret of " + name)})
		}
		s.requireCommit(c, writer.Write{Key: s.keys[0], Kind: record.Operation_DELETE_FIELD, Name: "a"})
		s.runFor(100 * time.Millisecond)
		s.True(hasSecret())
		s.runFor(2 * s.agentConfig.ScanInterval)
		s.False(hasSecret())
	}, func(config *agent.Config) { config.MaxInlineBytes = 30 })
}

func TestStatusDeletionsAreSpreadOverTheCollectInterval(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const recordsPerWindow, window = 100, 100 * time.Millisecond
		for offsetMs := range int64(2000) {
			id := record.NewID(s.getWallTimeMs()+offsetMs, s.random.Uint64(), s.random.Uint64())
			s.storeRecord(record.GetStatusKey(id), &record.Status{State: record.Status_ABORTED})
		}
		previousCount := len(s.listRecords(record.StatusKeyPrefix))
		for range 70 {
			s.runFor(window)
			count := len(s.listRecords(record.StatusKeyPrefix))
			s.LessOrEqual(previousCount-count, 2*recordsPerWindow)
			previousCount = count
		}
		s.Zero(previousCount)
	}, func(config *agent.Config) { config.CollectInterval = 500 * time.Millisecond })
}

func TestKeptStatusRecordIsVisitedAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resolvedStateCAS := s.holdShardRecord(1)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1), putCounter(s.keys[1], 1))
		s.runFor(scenarioRetention + 300*time.Millisecond)
		s.Len(s.listRecords(record.StatusKeyPrefix), 1)
		resolvedStateCAS.submit()
		s.runFor(300 * time.Millisecond)
		s.Empty(s.listRecords(record.StatusKeyPrefix))
	}, func(config *agent.Config) { config.ScanInterval = scenarioRetention })
}
