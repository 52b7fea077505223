package simulation

import (
	"slices"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/kv"
)

// Each test of this file is a race that random seeds reach too rarely. The mutation checks show
// that it fails without the clause that it is named after.

// addWaitingClient returns a client whose calls have no practical deadline.
func (s *scenario) addWaitingClient() *client {
	c := s.addClient()
	c.timeout = time.Hour
	return c
}

// startUntilPrepared starts request, and holds its Commit.
func (s *scenario) startUntilPrepared(request writer.CommitRequest) (func() *writer.Commit, *messageFilter) {
	c := s.addWaitingClient()
	commits := s.holdMessages(func(e envelope) bool { return isCommit(e) && isSentBy(c)(e) })
	waitForCommit := s.startCommit(c, request)
	commits.waitForMessage()
	return waitForCommit, commits
}

// startFutureRead starts a read of key whose token is far above every ceiling.
func (s *scenario) startFutureRead(key string) func() *writer.Read {
	reader := s.addWaitingClient()
	reader.session.RaiseToken(hlc.ConvertDuration(time.Minute))
	waitForRead := s.startRead(reader, key)
	s.runFor(5 * time.Millisecond)
	return waitForRead
}

// deposeSilently replaces the agent of shard and returns it. Its clock stops, so no timer makes it
// notice its successor.
func (s *scenario) deposeSilently(shard int) *agentHost {
	previous := s.getNewestHost(shard)
	previous.adjustClock(0, 0)
	s.runFor(5 * time.Millisecond)
	s.takeOver(shard)
	return previous
}

// restartAgent replaces the agent of shard after a crash.
func (s *scenario) restartAgent(shard int) {
	s.getNewestHost(shard).isCrashed = true
	s.takeOver(shard)
}

func (s *scenario) waitUntilDeleted(key string) {
	s.t.Helper()
	shard := record.GetKeyShard(key, s.shardCount)
	s.waitUntil("the tombstone is deleted", func() bool { return s.store.getValue(shard, record.GetDataKey(key)) == nil })
}

func TestRaceVersionAboveCeilingMovesNextOwnersClock(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdShardRecord(0)
		s.advanceClock(0, time.Minute)
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		s.restartAgent(0)
		s.requireCounters(1)
	})
}

func TestRaceBaseAboveCeilingMovesNextOwnersClock(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdShardRecord(0)
		s.advanceClock(2, time.Minute)
		s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{putCounter(s.keys[0], 5)}})().Err)
		s.runFor(40 * time.Millisecond) // The agent folds the version and rewrites the record.
		s.restartAgent(0)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 7))
		s.requireCounters(7)
	})
}

func TestRaceReadWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdShardRecord(0)
		waiters := []func() *writer.Read{s.startFutureRead(s.keys[0]), s.startFutureRead(s.keys[0])}
		s.restartAgent(0)
		s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
		for _, waitForRead := range waiters {
			s.Equal([]int64{1}, getCounters(waitForRead().Result.States))
		}
	})
}

func TestRaceStatusWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdShardRecord(2)
		waitForCommit, commits := s.startUntilPrepared(s.newIncrement())
		waitForRead := s.startFutureRead(s.keys[0])
		queries := s.holdMessages(isStatus)
		s.restartAgent(2)
		commits.deliverAll()
		s.NoError(waitForCommit().Err)
		queries.isStopped = true
		s.Equal([]int64{1}, getCounters(waitForRead().Result.States))
	})
}

func TestRaceLocalStatusWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.keys[0]
		s.holdShardRecord(0)
		waitForPut, commits := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(key, 5)}})
		s.advanceClock(2, 30*time.Second)
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		// A guarantee that the put commits above this read would let the increment be folded first.
		s.startFutureRead(key)
		s.holdMessages(func(e envelope) bool { return isRead(e) || isStatus(e) })
		s.runFor(40 * time.Millisecond)
		submitScan := s.holdNextScan(0)
		s.restartAgent(0)
		commits.deliverAll()
		s.NoError(waitForPut().Err)
		s.interceptMessage = nil
		submitScan()
		s.requireCounters(6)
	})
}

func TestRaceCommitWaitsForCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.keys[0]
		s.holdShardRecord(0)
		_, commits := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(key, 1)}})
		commits.envelopes[0].message.Clock = hlc.ConvertDuration(time.Minute)
		commits.deliverAll()
		s.runFor(5 * time.Millisecond)
		s.restartAgent(0)
		// If the first put was acknowledged, the oracle requires this one to follow it.
		s.requireCommit(s.addClient(), putCounter(key, 2))
	})
}

func TestRaceResolvedTsStaysBelowCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.advanceClock(0, time.Minute) // The agent is now idle, and stops raising its ceiling ahead of need.
		s.runFor(100 * time.Millisecond)
		stored := s.loadShardRecord(0)
		s.Greater(stored.ResolvedState.ResolvedTs, hlc.ConvertDuration(time.Minute))
		s.LessOrEqual(stored.ResolvedState.ResolvedTs, stored.CeilingTs)
	})
}

// deposeBeforeWrite returns a deposed agent that has cached the first key as absent, after its
// successor has written it.
func (s *scenario) deposeBeforeWrite() *agentHost {
	s.requireCounters(0)
	deposed := s.deposeSilently(0)
	s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
	return deposed
}

func TestRaceDeposedAgentServesNoRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.routeNextRequest(s.deposeBeforeWrite(), isRead)
		s.requireCounters(1)
	})
}

func TestRaceDeposedAgentEvaluatesNoCondition(t *testing.T) {
	for kind, expected := range map[record.Condition_Kind]error{
		record.Condition_KEY_ABSENT: writer.ErrConditionFailed,
		record.Condition_KEY_EXISTS: nil,
	} {
		t.Run(kind.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.routeNextRequest(s.deposeBeforeWrite(), isPrepare)
				s.ErrorIs(s.startCommit(s.addClient(), writer.CommitRequest{
					Conditions: []writer.Condition{{Key: s.keys[0], Kind: kind}},
					Writes:     []writer.Write{addCounter(s.keys[1], 1)},
				})().Err, expected)
			})
		})
	}
}

func TestRaceDeposedAgentDoesNotReportUndecided(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isResolve)
		waitForCommit, commits := s.startUntilPrepared(s.newIncrement())
		deposed := s.deposeSilently(2)
		commits.deliverAll()
		s.NoError(waitForCommit().Err)
		s.routeNextRequest(deposed, isStatus)
		s.requireCounters(1)
	})
}

func TestRaceRecreatedAbortIsNotReported(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request, settler := s.newIncrement(), s.addClient()
		waitForCAS := s.holdNextCAS(record.GetStatusKey(request.ID))
		settler.host.runStep(func() { settler.queryOutcome(request.ID, true, func(*writer.OutcomeQuery) {}) })
		abortCAS := waitForCAS()
		settler.host.crash()
		s.restartAgent(2)
		deposed := s.deposeSilently(2)
		deposed.clusterTimeKnownAt = time.Hour
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.waitUntilCollected()
		s.Positive(abortCAS.applyCASes())
		s.routeNextRequest(deposed, isStatus)
		s.requireOutcome(message.Outcome_EXPIRED, request.ID, false)
		s.requireOutcome(message.Outcome_EXPIRED, request.ID, false) // The owner gets this one.
	})
}

// startWithLateBeginCAS prepares request, and returns a copy of the CAS that created its status record.
func (s *scenario) startWithLateBeginCAS(request writer.CommitRequest) (beginCAS *heldBatch, commits *messageFilter) {
	waitForCAS := s.holdNextCAS(record.GetStatusKey(request.ID))
	commits = s.holdMessages(isCommit)
	s.startCommit(s.addClient(), request)
	beginCAS = waitForCAS()
	beginCAS.submit()
	commits.waitForMessage()
	return beginCAS, commits
}

func TestRaceDeposedAgentDoesNotCommitRecreatedRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		beginCAS, commits := s.startWithLateBeginCAS(request)
		s.runFor(300 * time.Millisecond) // The agent evicts a pending status record after four times HistoryRetention.
		deposed := s.deposeSilently(2)
		commits.deliverAll()
		s.waitUntilCollected()
		s.Positive(beginCAS.applyCASes())
		late := commits.envelopes[0]
		late.receiver = deposed.process
		s.deliverMessage(late)
		s.runFor(10 * time.Millisecond)
		s.requireCounters(1, 1)
	})
}

func TestRaceCachedStatusDoesNotCommitRecreatedRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		beginCAS, commits := s.startWithLateBeginCAS(request)
		s.requireOutcome(message.Outcome_ABORTED, request.ID, true)
		s.waitUntil("the status record is deleted", func() bool { return s.store.getValue(2, record.GetStatusKey(request.ID)) == nil })
		s.Positive(beginCAS.applyCASes())
		commits.deliverAll()
		s.requireCounters(0, 0)
	}, func(config *agent.Config) { config.HistoryRetention = 2 * scenarioRetention })
}

// startWithLateCreate starts an increment whose creating CAS of the first key stays in transit,
// and replaces the agent that sent it. The retransmitted Prepares of that key are held.
func (s *scenario) startWithLateCreate() (func() *writer.Commit, *heldBatch, *messageFilter) {
	waitForCAS := s.holdNextCAS(record.GetDataKey(s.keys[0]))
	waitForCommit := s.startCommit(s.addWaitingClient(), s.newIncrement())
	createCAS := waitForCAS()
	prepares := s.holdMessages(func(e envelope) bool { return isPrepare(e) && e.message.Shard == 0 })
	s.restartAgent(0)
	return waitForCommit, createCAS, prepares
}

func TestRaceDeposedAgentDoesNotResolveRecreatedVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		waitForCommit, createCAS, prepares := s.startWithLateCreate()
		deposed := s.deposeSilently(0)
		prepares.isStopped = true
		s.NoError(waitForCommit().Err)
		s.requireCommit(s.addClient(), deleteKey(s.keys[0]))
		s.waitUntilDeleted(s.keys[0])
		s.Positive(createCAS.applyCASes())
		// Only the deposed agent's requests for the data record reach the store.
		s.interceptBatch = func(host *agentHost, batch kv.Batch, _ func([]kv.Result, error)) bool {
			return host == deposed && !slices.ContainsFunc(batch.Operations, func(o kv.Operation) bool { return o.Key == record.GetDataKey(s.keys[0]) })
		}
		s.routeNextRequest(deposed, isRead)
		s.startRead(s.addClient(), s.keys[0])
		s.runFor(10 * time.Millisecond)
		deposed.adjustClock(30*time.Millisecond, 0)
		s.runFor(10 * time.Millisecond)
		s.restartAgent(0)
		s.requireCounters(0)
	})
}

func TestRaceRepeatedPrepareFencesEarlierOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		waitForCommit, createCAS, prepares := s.startWithLateCreate()
		s.holdShardRecord(0) // It proposes a resolvedTs above the version, and never stores it.
		s.Positive(createCAS.applyCASes())
		waitForCAS, reader := s.holdNextCAS(record.GetDataKey(s.keys[0])), s.addClient()
		s.startRead(reader, s.keys[0])
		removalCAS := waitForCAS()
		reader.host.crash()
		s.restartAgent(0)
		prepares.deliverAll()
		s.NoError(waitForCommit().Err)
		s.Zero(removalCAS.applyCASes())
		s.requireCounters(1, 1)
	})
}

func TestRaceVersionBelowProposedResolvedTsIsReplaced(t *testing.T) {
	runScenario(t, func(s *scenario) {
		waitForCommit, createCAS, prepares := s.startWithLateCreate()
		resolvedStateCAS := s.holdShardRecord(0)
		s.Positive(createCAS.applyCASes())
		s.holdMessages(isResolve)
		prepares.deliverAll()
		s.NoError(waitForCommit().Err)
		s.Positive(resolvedStateCAS.applyCASes())
		s.restartAgent(0)
		s.requireCounters(1, 1)
	})
}

func TestRaceUnresolvedVersionDoesNotCoverEarlierCopyOfVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		storeKey := record.GetDataKey(s.keys[0])
		waitForCommit, createCAS, prepares := s.startWithLateCreate()
		prepares.waitForMessage()
		prepares.deliverAll()
		s.NoError(waitForCommit().Err)
		s.requireCommit(s.addClient(), deleteKey(s.keys[0]))
		s.waitUntilDeleted(s.keys[0])

		waitForCAS := s.holdNextCAS(storeKey)
		prepares.deliverAll()
		duplicateCAS := waitForCAS()
		s.waitUntil("the duplicate is listed", func() bool { return len(s.loadShardRecord(0).ResolvedState.UnresolvedVersions) > 0 })
		s.Positive(createCAS.applyCASes())
		duplicateCAS.submit()
		s.runFor(10 * time.Millisecond)
		s.requireCounters(0)
	})
}

func TestRaceTombstoneOfListedKeyIsKept(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key, storeKey := s.keys[0], record.GetDataKey(s.keys[0])
		waitForCAS := s.holdNextCAS(storeKey)
		commits := s.holdMessages(isCommit)
		waitForIncrement := s.startCommit(s.addClient(), s.newIncrement())
		createCAS := waitForCAS()
		createCAS.submit()
		commits.waitForMessage()
		waitForDelete := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{deleteKey(key)}})
		s.runFor(10 * time.Millisecond)
		commits.deliverAll()
		s.NoError(waitForIncrement().Err)
		s.NoError(waitForDelete().Err)

		s.waitUntil("both versions are folded", func() bool { return len(s.loadDataRecord(key).Versions) == 0 })
		createCAS.applyCASes()
		s.restartAgent(0)
		s.requireCounters(0)
	}, func(config *agent.Config) { config.RewriteDelay = 320 * time.Millisecond })
}

func TestRaceStatusRecordOutlivesUnstoredHorizon(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		s.holdShardRecord(2)
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.runFor(2 * scenarioRetention)
		s.restartAgent(2)
		s.getNewestHost(2).clusterTimeKnownAt = time.Hour
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.requireCounters(1, 1)
	})
}

func TestRaceHorizonDoesNotFollowClusterTimeBackward(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.waitUntilCollected()
		s.getNewestHost(2).clusterTimeError = -2 * scenarioRetention
		s.runFor(200 * time.Millisecond)
		s.ErrorIs(s.startCommit(s.addClient(), request)().Err, writer.ErrIDOutOfRange)
		s.requireCounters(1, 1)
	})
}

func TestRaceRecordWaitsForChunksInSeveralBatches(t *testing.T) {
	runScenario(t, func(s *scenario) {
		waitForBatch := s.holdNextBatch(func(_ *agentHost, o kv.Operation) bool { return isCAS(o) && o.Key[:1] == record.ChunkKeyPrefix })
		var writes []writer.Write
		for _, name := range entryNames[:3] {
			writes = append(writes, writer.Write{Key: s.keys[0], Kind: record.Operation_SET_FIELD, Name: name, Value: make([]byte, 600<<10)})
		}
		c := s.addWaitingClient()
		s.requireCommit(c, writes...)
		firstChunks := waitForBatch()
		s.runFor(100 * time.Millisecond)
		s.Empty(s.loadDataRecord(s.keys[0]).ChunkRuns)
		firstChunks.submit()
		s.waitUntil("the record refers to the chunks", func() bool { return len(s.loadDataRecord(s.keys[0]).ChunkRuns) > 0 })
		s.requireCommit(c, deleteKey(s.keys[0]))
	})
}

func TestRaceChunkIsDeletedDuringLoad(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.keys[0]
		s.requireCommit(s.addClient(), addCounter(key, 1))
		s.waitUntilCollected()
		s.restartAgent(0)
		s.runFor(10 * time.Millisecond) // The agent scans and evicts the key.
		waitForBatch := s.holdNextBatch(func(_ *agentHost, o kv.Operation) bool { return o.Key[:1] == record.ChunkKeyPrefix })
		reader := s.addWaitingClient()
		waitForRead := s.startRead(reader, key)
		chunkGet := waitForBatch()
		reader.host.pause()
		deposed := s.deposeSilently(0)
		s.requireCommit(s.addClient(), putCounter(key, 2))
		s.waitUntilCollected()
		chunkGet.submit()
		s.waitUntil("the agent notices its successor", func() bool { return deposed.hasStopped })
		reader.host.resume()
		s.Equal([]int64{2}, getCounters(waitForRead().Result.States))
	}, func(config *agent.Config) { config.MaxInlineBytes, config.CacheBytes = 1, 0 })
}

// The store may reorder a batch unless it has a final Get.
func TestRaceOwnershipCheckFollowsTheCASOfItsBatch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		waitForCAS := s.holdNextCAS(record.GetDataKey(s.keys[0]))
		waitForCommit := s.startCommit(s.addWaitingClient(), s.newIncrement())
		held := waitForCAS()
		if !held.batch.HasFinalGet {
			shard, done := s.store.getKey(held.host.zone, record.ShardKey).getCurrent(), held.done
			held.done = func(results []kv.Result, err error) {
				results[len(results)-1] = kv.Result{Value: shard.value, Version: shard.version}
				done(results, err)
			}
		}
		prepares := s.holdMessages(func(e envelope) bool { return isPrepare(e) && e.message.Shard == 0 })
		s.deposeSilently(0)
		s.requireCounters(0)
		held.executeNow()()
		s.runFor(20 * time.Millisecond)
		prepares.isStopped = true
		s.NoError(waitForCommit().Err)
		s.requireCounters(1, 1)
	})
}
