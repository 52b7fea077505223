package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/kv"
)

// The tests of this file are numbered as the rows of docs/internals/regression-scenarios.md.

func TestKnownFailure01PrepareArrivesAfterAbort(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		prepares := s.holdMessages(func(e envelope) bool { return isPrepare(e) && e.message.Shard == 1 })
		waitForCommit := s.startCommit(s.addClient(), request)
		prepares.waitForMessage()
		s.requireOutcome(message.Outcome_ABORTED, request.ID, true)
		s.requireCounters(0, 0)
		prepares.deliverAll()
		s.ErrorIs(waitForCommit().Err, writer.ErrAborted)
		s.requireCounters(0, 0)
	})
}

func TestKnownFailure02AbortSurvivesLaterAborts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first, second := s.newIncrement(), s.newIncrement()
		commits := s.holdMessages(isCommit)
		for _, request := range []writer.CommitRequest{first, second} {
			s.ErrorIs(s.startCommit(s.addClient(), request)().Err, writer.ErrOutcomeUnknown)
			s.requireOutcome(message.Outcome_ABORTED, request.ID, true)
			s.requireCounters(0, 0)
		}
		s.takeOver(2)
		commits.deliverAll()
		s.ErrorIs(s.startCommit(s.addClient(), first)().Err, writer.ErrAborted)
		s.requireCounters(0, 0)
	})
}

func TestKnownFailure03PrepareIsReplayedAfterCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		requests := s.copyMessages(isSentBy(c))
		s.NoError(s.startCommit(c, s.newIncrement())().Err)
		s.waitUntil("the version is folded", func() bool { return s.loadDataRecord(s.keys[1]).Exists })
		s.takeOver(1)
		requests.deliverAll()
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure04RetryMeetsNewerWriter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c, newer, request := s.addClient(), s.addClient(), s.newIncrement()
		request.Conditions = []writer.Condition{{Key: s.keys[0], Kind: record.Condition_KEY_ABSENT}}
		s.holdRepliesAfterCommit(c)
		s.ErrorIs(s.startCommit(c, request)().Err, writer.ErrOutcomeUnknown)
		commits := s.holdMessages(func(e envelope) bool { return isCommit(e) && isSentBy(newer)(e) })
		s.startCommit(newer, s.newIncrement())
		commits.waitForMessage()
		s.NoError(s.startCommit(s.addClient(), request)().Err, "the condition is now false, but the ID is committed")
	})
}

func TestKnownFailure05OriginalCASLandsAfterItsRetry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c, key := s.addClient(), s.keys[0]
		waitForCAS := s.holdNextCAS(record.GetDataKey(key))
		waitForCommit := s.startCommit(c, s.newIncrement())
		original := waitForCAS()
		original.reportTimeout()
		s.NoError(waitForCommit().Err)
		s.requireCommit(c, putCounter(key, 5))
		original.applyCASes()
		s.requireCounters(5, 1)

		s.requireCommit(c, deleteKey(key))
		s.waitUntilCollected()
		s.Positive(original.applyCASes(), "the CAS expects an absent key, so it applies again")
		s.requireCounters(0, 1)
		s.requireCommit(c, addCounter(key, 7))
		s.requireCounters(7, 1)
	})
}

func TestKnownFailure06NoCleanupAfterAmbiguousCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		s.holdRepliesAfterCommit(c)
		resolves := s.copyMessages(func(e envelope) bool { return isResolve(e) && isSentBy(c)(e) })
		s.ErrorIs(s.startCommit(c, s.newIncrement())().Err, writer.ErrOutcomeUnknown)
		s.runFor(100 * time.Millisecond)
		s.Empty(resolves.envelopes)
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure07CancellationAfterCommitIsUnknown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c, request := s.addClient(), s.newIncrement()
		request.ID = record.ID{}
		commit, err := writer.NewCommit(s.shardCount, c.session, request)
		s.NoError(err)
		commits := s.holdMessages(isCommit)
		waitForCommit := startCall(s, c, func(done func(error)) {
			c.runCommit(commit, request.ID, c.newSubmission(&request), func() { done(commit.Err) })
		})
		commits.waitForMessage()
		c.host.runStep(func() { c.host.writer.Cancel(commit, context.Canceled) })
		s.ErrorIs(waitForCommit(), writer.ErrOutcomeUnknown)
		s.NotErrorIs(commit.Err, writer.ErrNotCommitted)
		commits.deliverAll()
		s.runFor(20 * time.Millisecond)
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure07ShutdownAfterCommitCASIsUnknown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		waitForCommit, commitCAS := s.startUntilCommitCAS(s.addClient(), request)
		s.cutShard(2, cutStore)
		commitCAS.reportTimeout()
		s.ErrorIs(waitForCommit().Err, writer.ErrOutcomeUnknown)
		s.Positive(commitCAS.applyCASes())
		s.healPartition()
		s.requireCounters(1, 1)
	})
}

// startUntilCommitCAS starts request, and holds the CAS that would commit it.
func (s *scenario) startUntilCommitCAS(c *client, request writer.CommitRequest) (func() *writer.Commit, *heldBatch) {
	commits := s.holdMessages(isCommit)
	waitForCommit := s.startCommit(c, request)
	commits.waitForMessage()
	waitForCAS := s.holdNextCAS(record.GetStatusKey(request.ID))
	commits.deliverAll()
	return waitForCommit, waitForCAS()
}

func TestKnownFailure08LaterErrorDoesNotHideUnknown(t *testing.T) {
	for _, reason := range []message.Failure_Reason{message.Failure_OVERLOADED, message.Failure_BLOCKED, message.Failure_NOT_OWNER} {
		t.Run(reason.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				c := s.addClient()
				replies := s.holdRepliesAfterCommit(c)
				waitForCommit := s.startClosure(c, newTransfer(record.ID{}, s.keys[0], s.keys[1]))
				replies.waitForMessage()
				reply := replies.envelopes[0]
				reply.message.Body = &message.Message_Failure{Failure: &message.Failure{Reason: reason}}
				s.deliverMessage(reply)
				s.ErrorIs(waitForCommit().Err, writer.ErrOutcomeUnknown)
				s.requireCounters(-1, 1)
			})
		})
	}
}

func TestKnownFailure09WriterRacesRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		c.timeout = 10 * time.Second
		replies := s.holdRepliesAfterCommit(c)
		waitForCommit := s.startClosure(c, newTransfer(s.newID(2), s.keys[0], s.keys[1]))
		replies.waitForMessage()
		s.takeOver(2)
		s.requireCounters(-1, 1)
		replies.isStopped = true
		s.NoError(waitForCommit().Err)
		s.requireCounters(-1, 1)
	})
}

func TestKnownFailure10AppliedCASIsReportedAsTimeout(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		waitForPrepareCAS := s.holdNextCAS(record.GetDataKey(s.keys[0]))
		s.schedule(20*time.Millisecond, func() {
			prepareCAS := waitForPrepareCAS()
			s.Positive(prepareCAS.applyCASes())
			prepareCAS.reportTimeout()
		})
		waitForCommit, commitCAS := s.startUntilCommitCAS(s.addClient(), request)
		s.Positive(commitCAS.applyCASes())
		commitCAS.reportTimeout()
		s.NoError(waitForCommit().Err)
		s.requireCounters(1, 1)
	})
}

// runTransfers runs count transfers in each of clientCount concurrent sessions, and calls
// duringRound once per round. It retries a transfer until it commits.
func (s *scenario) runTransfers(clientCount, count int, duringRound func()) {
	for range count {
		var waiters []func() *writer.Commit
		for range clientCount {
			waiters = append(waiters, s.startTransfer())
		}
		duringRound()
		for _, waitForCommit := range waiters {
			for commit := waitForCommit(); commit.Err != nil; commit = s.startTransfer()() {
				s.ErrorIs(commit.Err, writer.ErrNotCommitted)
			}
		}
	}
	total := int64(clientCount * count)
	s.requireCounters(-total, total)
}

func (s *scenario) startTransfer() func() *writer.Commit {
	c := s.addClient()
	c.timeout = time.Hour
	return s.startClosure(c, newTransfer(record.ID{}, s.keys[0], s.keys[1]))
}

func TestKnownFailure11ConcurrentUpdatesKeepTheirTotal(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.runTransfers(4, 5, func() {})
		s.Positive(s.pathCounts["client: closure restarted by its commit"], "the transfers must conflict")
	})
}

func TestKnownFailure12CommitAndAbortCompeteOnOneKey(t *testing.T) {
	for _, expected := range []message.Outcome_State{message.Outcome_COMMITTED, message.Outcome_ABORTED} {
		t.Run(expected.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				c, request := s.addClient(), s.newIncrement()
				c.timeout = 10 * time.Second
				s.holdMessages(func(e envelope) bool { return e.message.GetStatus() != nil && e.sender.zone < s.shardCount })
				waitForCommit, commitCAS := s.startUntilCommitCAS(c, request)
				s.holdMessages(isSentBy(c))
				s.takeOver(2)
				waitForCAS := s.holdNextCAS(record.GetStatusKey(request.ID))
				waitForOutcome := s.startQuery(request.ID, true)
				abortCAS := waitForCAS()
				winner, loser := commitCAS, abortCAS
				if expected == message.Outcome_ABORTED {
					winner, loser = loser, winner
				}
				winner.submit()
				s.runFor(5 * time.Millisecond)
				loser.submit()
				s.Equal(expected, waitForOutcome().Result.State)
				s.interceptMessage = nil
				s.Equal(expected == message.Outcome_COMMITTED, waitForCommit().Err == nil)
			})
		})
	}
}

func TestKnownFailure13LoserOfAbortFollowsCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		slow := s.addClient()
		commits := s.holdMessages(isCommit)
		waitForSlow := s.startCommit(slow, s.newIncrement())
		commits.waitForMessage()
		s.holdMessages(isResolve)
		aborts := s.holdMessages(func(e envelope) bool {
			return slices.ContainsFunc(e.message.GetStatus().GetQueries(), (*message.StatusQuery).GetShouldAbort)
		})
		waitForWaiter := s.startCommit(s.addClient(), writer.CommitRequest{
			Conditions: []writer.Condition{{Key: s.keys[0], Kind: record.Condition_KEY_ABSENT}},
			Writes:     []writer.Write{putCounter(s.keys[0], 9)},
		})
		aborts.waitForMessage()
		commits.deliverAll()
		s.NoError(waitForSlow().Err)
		aborts.deliverAll()
		s.ErrorIs(waitForWaiter().Err, writer.ErrConditionFailed)
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure14CollectedRecordIsNotReadAsAborted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request, reader, previous := s.newIncrement(), s.addClient(), s.getNewestHost(0)
		reader.timeout = time.Hour
		s.holdMessages(isResolve)
		queries := s.holdMessages(func(e envelope) bool { return e.sender == previous.process && e.message.GetStatus() != nil })
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		waitForRead := s.startRead(reader, s.keys[0], s.keys[1])
		s.runFor(10 * time.Millisecond)
		previous.pause()
		reader.host.pause()
		s.takeOver(0)
		s.waitUntilCollected()
		queries.deliverAll()
		s.runFor(10 * time.Millisecond)
		previous.resume()
		s.runFor(50 * time.Millisecond)
		reader.host.resume()
		s.Equal([]int64{1, 1}, getCounters(waitForRead().Result.States))
		s.requireOutcome(message.Outcome_EXPIRED, request.ID, true)
	})
}

func TestKnownFailure15RecordOutlivesUnresolvedVersions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		// The agent learns the outcome, but its disk never stores the resolution.
		s.interceptBatch = func(host *agentHost, batch kv.Batch, done func([]kv.Result, error)) bool {
			kept := slices.DeleteFunc(slices.Clone(batch.Operations), func(o kv.Operation) bool { return o.Key == record.GetDataKey(s.keys[1]) })
			if len(kept) == len(batch.Operations) {
				return false
			}
			(&heldBatch{host: host, batch: kv.Batch{Operations: kept}}).applyCASes()
			s.schedule(time.Millisecond, (&heldBatch{host, batch, done}).reportTimeout)
			return true
		}
		s.runFor(2 * scenarioRetention)
		s.True(s.isExpired(request.ID))
		s.NotNil(s.store.getValue(2, record.GetStatusKey(request.ID)))
		s.getNewestHost(1).crash()
		s.interceptBatch = nil
		s.waitUntilCollected()
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure16ReplayAfterCollection(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c, request := s.addClient(), s.newIncrement()
		requests := s.copyMessages(isSentBy(c))
		waitForCAS := s.holdNextCAS(record.GetStatusKey(request.ID))
		waitForCommit := s.startCommit(c, request)
		beginCAS := waitForCAS()
		beginCAS.submit()
		s.NoError(waitForCommit().Err)
		s.waitUntilCollected()
		s.takeOver(2)
		s.Positive(beginCAS.applyCASes(), "a late copy of the CAS recreates the PENDING record")
		requests.deliverAll()
		s.requireOutcome(message.Outcome_EXPIRED, request.ID, true)
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure17WriterStartsBehindCollection(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c, request := s.addClient(), s.newIncrement()
		c.timeout = time.Hour
		requests := s.holdMessages(isSentBy(c))
		waitForCommit := s.startCommit(c, request)
		c.host.pause()
		s.waitUntil("the ID expires", func() bool { return s.isExpired(request.ID) })
		requests.deliverAll()
		c.host.resume()
		s.ErrorIs(waitForCommit().Err, writer.ErrIDOutOfRange)
		s.requireCounters(0, 0)
	})
}

func TestKnownFailure18ExpiredOrAlteredRetryIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		altered := writer.CommitRequest{ID: request.ID, Writes: []writer.Write{addCounter(s.keys[0], 2)}}
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.ErrorIs(s.startCommit(s.addClient(), altered)().Err, writer.ErrIDReused)
		s.waitUntilCollected()
		for _, retry := range []writer.CommitRequest{request, altered} {
			s.ErrorIs(s.startCommit(s.addClient(), retry)().Err, writer.ErrIDOutOfRange)
		}
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure19ReadTimestampSurvivesTakeover(t *testing.T) {
	for name, replaceAgent := range map[string]func(*scenario){
		"takeover": func(s *scenario) { s.takeOver(0) },
		"restart":  func(s *scenario) { s.getNewestHost(0).crash() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				reader, c := s.addClient(), s.addClient()
				c.timeout = 10 * time.Second
				reader.session.RaiseToken(hlc.ConvertDuration(time.Minute))
				read := s.startRead(reader, s.keys[0])()
				s.NoError(read.Err)
				replaceAgent(s)
				s.Greater(s.requireCommit(c, addCounter(s.keys[0], 1)), read.Result.SnapshotTs)
			})
		})
	}
}

func TestKnownFailure20SessionOrdersCommitsAcrossShards(t *testing.T) {
	runScenario(t, func(s *scenario) {
		manager := s.addClient()
		s.advanceClock(0, time.Minute)
		removalTs := s.requireCommit(manager, addCounter(s.keys[0], 1))
		s.Greater(s.requireCommit(manager, addCounter(s.keys[1], 1)), removalTs)
		s.requireCounters(1, 1)
	})
}

// postCardDuringRead removes access on a shard with a fast clock and then, from another server,
// posts a card on a shard with a slow clock. A concurrent read fetches the access list before the
// removal and the card after the post. The result is the two counters that the read returned.
func (s *scenario) postCardDuringRead(passesToken bool) []int64 {
	reader, remover, poster := s.addClient(), s.addClient(), s.addClient()
	s.advanceClock(0, time.Minute)
	cardReads := s.holdMessages(func(e envelope) bool { return isSentBy(reader)(e) && e.message.Shard == 1 })
	waitForRead := s.startRead(reader, s.keys[0], s.keys[1])
	s.runFor(10 * time.Millisecond)
	s.requireCommit(remover, addCounter(s.keys[0], 1))
	if passesToken {
		poster.mergeToken(remover)
	}
	s.requireCommit(poster, addCounter(s.keys[1], 1))
	cardReads.deliverAll()
	read := waitForRead()
	s.NoError(read.Err)
	return getCounters(read.Result.States)
}

func TestKnownFailure21TokenOrdersCommitsUnderClockSkew(t *testing.T) {
	runScenario(t, func(s *scenario) { s.Equal([]int64{1, 1}, s.postCardDuringRead(true)) })
}

func TestKnownFailure21RealTimeOrdersCommitsWithoutToken(t *testing.T) {
	runScenario(t, func(s *scenario) { s.Equal([]int64{1, 1}, s.postCardDuringRead(false)) })
}

func TestKnownFailure22FutureTimestampHidesNoWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader := s.addClient()
		reader.session.RaiseToken(hlc.ConvertDuration(365 * 24 * time.Hour))
		s.NoError(s.startRead(reader, s.keys[0])().Err)
		s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), s.newIncrement())().Err)
		read := s.startRead(s.addClient(), s.keys[1])()
		s.NoError(read.Err)
		s.Equal([]int64{1}, getCounters(read.Result.States))

		reader.session.RaiseToken(hlc.MaxValid + 1)
		s.Error(s.startRead(reader, s.keys[0])().Err)
		s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
		s.requireCounters(2, 1)
	})
}

func TestKnownFailure23TransfersSumToZeroUnderClockJumps(t *testing.T) {
	for _, maxJump := range []time.Duration{0, 262 * time.Second} {
		t.Run(maxJump.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.runTransfers(2, 6, func() {
					for range 3 {
						waitForRead := s.startRead(s.addClient(), s.keys[0], s.keys[1])
						s.runFor(s.drawLatency())
						s.advanceClock(s.random.IntN(s.shardCount), s.drawDuration(0, maxJump))
						read := waitForRead()
						s.NoError(read.Err)
						counters := getCounters(read.Result.States)
						s.Zero(counters[0] + counters[1])
					}
				})
			})
		})
	}
}

func TestKnownFailure30StoreErrorIsNeverReadAsAbsent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := s.newIncrement()
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.takeOver(0)
		s.takeOver(2)
		s.cutShard(0, cutStore)
		s.cutShard(2, cutStore)
		s.ErrorIs(s.startRead(s.addClient(), s.keys[0])().Err, writer.ErrShardUnavailable)
		s.Error(s.startQuery(request.ID, true)().Err)
		s.healPartition()
		s.requireOutcome(message.Outcome_COMMITTED, request.ID, true)
		s.requireCounters(1, 1)
	})
}

func TestKnownFailure31CutStatusShardBlocksOnlyItsKeys(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commits := s.holdMessages(func(e envelope) bool { return isCommit(e) && e.message.Shard == 2 })
		s.startCommit(s.addClient(), s.newIncrement())
		commits.waitForMessage()
		s.cutShard(2, cutBothWays)

		reader, start := s.addClient(), s.now
		reader.timeout = 3 * time.Second
		blocked, isShardError := errors.AsType[*writer.ShardError](s.startRead(reader, s.keys[0])().Err)
		s.True(isShardError)
		s.Equal(writer.ShardError{Shard: 2, BlockedKey: s.keys[0]}, *blocked)
		s.LessOrEqual(s.now-start, reader.timeout+time.Millisecond)

		s.requireCommit(reader, addCounter(s.keys[3], 1), addCounter(s.keys[4], 1))
		s.NoError(s.startRead(reader, s.keys[3], s.keys[4])().Err)
	})
}

func TestKnownFailure32HotKeyStarvesNoWriter(t *testing.T) {
	const clientCount, roundCount = 16, 4
	runScenario(t, func(s *scenario) {
		s.runTransfers(clientCount, roundCount, func() {
			// One more writer crashes with its versions prepared.
			orphan := s.addClient()
			s.holdMessages(func(e envelope) bool { return isCommit(e) && isSentBy(orphan)(e) })
			s.startCommit(orphan, s.newIncrement())
			s.schedule(15*time.Millisecond, orphan.host.crash)
		})
		restartCount := s.pathCounts["client: closure restarted by its commit"]
		require.Less(s.t, restartCount, uint64(3*clientCount*roundCount), "without a queue, each commit restarts every other closure")
	}, func(config *agent.Config) { config.IDRetention = 5 * time.Second })
}
