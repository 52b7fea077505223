package writer

import (
	"context"
	"encoding/hex"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func newConditionalRequest(id record.ID) CommitRequest {
	return CommitRequest{ID: id, Conditions: []Condition{{Key: findKey(1), Kind: record.Condition_KEY_ABSENT}}, Writes: newPuts(0)}
}

func TestCommitTakesTwoRounds(t *testing.T) {
	h := newHarness(t)
	h.session.RaiseToken(40)
	commit := h.startCommit(newConditionalRequest(record.ID{}))
	round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
	require.Equal(t, []uint32{0}, round[0].GetBegin().WrittenShards)
	h.replyPrepare(round[1], &message.PrepareReply{MinCommitTs: 20})
	h.replyPrepare(round[1], &message.PrepareReply{MinCommitTs: 20})
	h.replyPrepare(round[2], &message.PrepareReply{MinCommitTs: 30, MaxCommitTs: 90})
	h.expectMessages()
	h.replyOutcome(round[0], &message.Outcome{})

	request := h.expectMessages("Commit 0")[0]
	require.Equal(t, []uint64{41, 90}, []uint64{request.GetCommit().MinCommitTs, request.GetCommit().MaxCommitTs})
	h.replyOutcome(request, newCommittedOutcome(50))
	h.expectMessages("Resolve 1")
	require.NoError(t, commit.Err)
	require.Equal(t, []uint64{50, 50}, []uint64{commit.Result.CommitTs, h.session.GetToken()})
	h.requireIdle()
}

// Known failures: cleanup after an ambiguous commit, and an error path that forgets "unknown".
func TestEveryEndAfterCommitWasSentIsUnknown(t *testing.T) {
	endings := []func(*harness, *Commit, *message.Message){
		func(h *harness, commit *Commit, _ *message.Message) { h.writer.Cancel(commit, context.Canceled) },
		func(h *harness, _ *Commit, m *message.Message) {
			h.replyOutcome(m, &message.Outcome{State: message.Outcome_EXPIRED})
		},
		func(h *harness, _ *Commit, m *message.Message) { h.replyOutcome(m, &message.Outcome{}) },
	}
	for reason := range message.Failure_Reason(len(message.Failure_Reason_name) + 1) {
		endings = append(endings, func(h *harness, _ *Commit, m *message.Message) { h.replyFailure(m, &message.Failure{Reason: reason}) })
	}
	for _, end := range endings {
		h := newHarness(t)
		commit := h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
		h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0", "Prepare 1"))
		end(h, commit, h.expectMessages("Commit 0")[0])
		h.advanceTime(2 * testTimeout)
		for _, m := range h.sent {
			require.Contains(t, []string{"Commit 0", "Probe 0"}, describeMessage(m))
		}
		require.ErrorIs(t, commit.Err, ErrOutcomeUnknown)
		for _, class := range []error{ErrNotCommitted, ErrOverloaded, ErrInvalidArgument, ErrConflict} {
			require.NotErrorIs(t, commit.Err, class)
		}
		require.Equal(t, []record.ID{commit.Result.ID}, h.session.GetUnknownIDs())
		h.requireIdle()
	}
}

// Known failure: a later error hides "unknown".
func TestRefusedRetryOfUnknownCommitStaysUnknown(t *testing.T) {
	for _, isUnknown := range []bool{false, true} {
		h := newHarness(t)
		if isUnknown {
			h.session.AddUnknownID(newTestID(0))
		}
		commit := h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(1)})
		h.replyFailure(h.expectMessages("Begin 0", "Prepare 1")[0], &message.Failure{Reason: message.Failure_OVERLOADED})
		h.expectMessages("Retract 1")
		expected, unexpected := ErrOverloaded, ErrOutcomeUnknown
		if isUnknown {
			expected, unexpected = unexpected, expected
		}
		require.ErrorIs(t, commit.Err, expected)
		require.NotErrorIs(t, commit.Err, unexpected)
		require.NotErrorIs(t, commit.Err, ErrNotCommitted)
	}
}

func TestExpiryErrorStatesWhetherTheCallMayHaveCommitted(t *testing.T) {
	for _, isCommitSent := range []bool{false, true} {
		h := newHarness(t)
		commit := h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(0, 1)})
		round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
		if isCommitSent {
			h.acceptFirstRound(round)
			round = h.expectMessages("Commit 0")
		}
		h.replyOutcome(round[0], &message.Outcome{State: message.Outcome_EXPIRED})
		require.ErrorIs(t, commit.Err, ErrIDOutOfRange)
		require.Equal(t, isCommitSent, matchesAny(commit.Err, ErrIDExpiredDuringCall))
		require.Equal(t, []record.ID{newTestID(0)}, h.session.GetUnknownIDs())
	}
}

func TestUnreportedAbortNeedsNoSecondQuery(t *testing.T) {
	h := newHarness(t)
	h.session.AddUnknownID(newTestID(1))
	h.session.AddUnknownID(newTestID(2))
	commit := h.startCommit(CommitRequest{Writes: newPuts(0)})
	aborted := newAbortedOutcome(record.GetFinalAttempt(newTestID(1)).Number)
	h.replyOutcome(h.expectMessages("Abort 1", "Abort 2")[0], aborted)
	h.writer.Cancel(commit, context.Canceled)
	require.ErrorIs(t, commit.Err, ErrUnsettledCommit)
	h.session.RemoveUnknownID(newTestID(2))

	commit = h.startCommit(CommitRequest{Writes: newPuts(0)})
	h.expectMessages()
	require.ErrorIs(t, commit.Err, ErrPredecessorAborted)
	require.ErrorContains(t, commit.Err, newTestID(1).UUID().String())
	require.Empty(t, h.session.GetUnknownIDs())
}

func TestCancellationBeforeCommitRetracts(t *testing.T) {
	for id, expected := range map[record.ID]error{{}: ErrNotCommitted, newTestID(0): ErrOutcomeUnknown} {
		h := newHarness(t)
		commit := h.startCommit(CommitRequest{ID: id, Writes: newPuts(0, 1)})
		round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
		h.writer.Cancel(commit, context.Canceled)
		h.acceptFirstRound(round)
		h.expectMessages("Retract 0", "Retract 1")
		require.ErrorIs(t, commit.Err, expected)
		require.ErrorIs(t, commit.Err, context.Canceled)
	}
}

// Known failure: committed, but reported as a conflict.
func TestBeginTakesPriorityOverFailedPrepare(t *testing.T) {
	for _, failPrepare := range []func(*harness, *message.Message){
		func(h *harness, m *message.Message) { h.replyPrepare(m, newFailedPrepare(5)) },
		func(h *harness, m *message.Message) {
			h.replyFailure(m, &message.Failure{Reason: message.Failure_INVALID})
		},
		func(h *harness, m *message.Message) {
			h.replyFailure(m, &message.Failure{Reason: message.Failure_OVERLOADED})
		},
	} {
		for digestSize, expected := range map[int]error{digestBytes: nil, digestBytes - 1: ErrIDReused} {
			h := newHarness(t)
			commit := h.startCommit(newConditionalRequest(newTestID(2)))
			round := h.expectMessages("Begin 2", "Prepare 0", "Prepare 1")
			failPrepare(h, round[2])
			h.expectMessages("Retract 0", "Retract 1")
			require.False(t, commit.isDone)
			h.replyOutcome(round[0], &message.Outcome{State: message.Outcome_ABORTED, CommitTs: 70, Digest: round[0].GetBegin().Digest[:digestSize]})
			h.expectMessages()
			require.ErrorIs(t, commit.Err, expected)
			require.EqualValues(t, 70, h.session.GetToken())
			h.requireIdle()
		}
	}
}

func TestFailedConditionAbortsCallerSuppliedIDFirst(t *testing.T) {
	for _, expected := range []error{ErrConditionFailed, nil, ErrOutcomeUnknown} {
		h := newHarness(t)
		commit := h.startCommit(newConditionalRequest(newTestID(2)))
		round := h.expectMessages("Begin 2", "Prepare 0", "Prepare 1")
		h.replyOutcome(round[0], &message.Outcome{})
		h.replyPrepare(round[2], newFailedPrepare(5))
		abort := h.expectMessages("Retract 0", "Retract 1", "Abort 2")[2]
		require.Equal(t, record.GetFinalAttempt(newTestID(2)), abort.GetStatus().Queries[0].Attempt.Decode())
		require.EqualValues(t, 5, h.session.GetToken())
		h.replyOutcome(abort, newAbortedOutcome(3)) // Not final: another attempt could still commit.
		switch {
		case errors.Is(expected, ErrConditionFailed):
			h.replyOutcome(abort, newAbortedOutcome(record.FinalAttemptNumber))
		case expected == nil:
			h.replyOutcome(abort, &message.Outcome{State: message.Outcome_ABORTED, CommitTs: 70, Digest: round[0].GetBegin().Digest})
		default:
			h.advanceTime(testTimeout)
			require.NotErrorIs(t, commit.Err, ErrConditionFailed)
		}
		require.True(t, commit.isDone)
		require.ErrorIs(t, commit.Err, expected)
	}
}

func TestAbortedAttemptIsRetriedWithAHigherNumber(t *testing.T) {
	h := newHarness(t)
	commit := h.startCommit(CommitRequest{Writes: newPuts(0)})
	h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0"))
	h.replyOutcome(h.expectMessages("Commit 0")[0], newAbortedOutcome(4))
	round := h.expectMessages("Retract 0", "Begin 0", "Prepare 0")
	require.Equal(t, []uint32{1, 5}, []uint32{round[0].GetResolve().Attempt.Number, round[1].GetBegin().Attempt.Number})

	h.replyOutcome(round[1], &message.Outcome{})
	h.replyPrepare(round[2], &message.PrepareReply{MinCommitTs: 20, MaxCommitTs: 19})
	h.advanceTime(10 * time.Millisecond)
	h.acceptFirstRound(h.expectMessages("Retract 0", "Begin 0", "Prepare 0"))
	request := h.expectMessages("Commit 0")[0]
	require.EqualValues(t, 6, request.GetCommit().Attempt.Number)
	h.replyOutcome(request, newCommittedOutcome(50))
	h.expectMessages()
	require.NoError(t, commit.Err)
}

func TestSupersededAttemptWaitsForTheOtherWriter(t *testing.T) {
	superseded := &message.Outcome{State: message.Outcome_ABORTED, RecordAttemptNumber: 1, IsSuperseded: true}
	h := newHarness(t)
	h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(1)})
	h.replyOutcome(h.expectMessages("Begin 0", "Prepare 1")[0], superseded)
	h.expectMessages("Retract 1")
	for h.now <= h.writer.config.MinTimeout { // The other writer has crashed.
		for h.expectMessages(); len(h.sent) == 0; {
			h.advanceTime(time.Millisecond)
		}
		h.replyOutcome(h.expectMessages("Status 0")[0], superseded)
	}
	require.EqualValues(t, 2, h.expectMessages("Begin 0", "Prepare 1")[0].GetBegin().Attempt.Number)
}

func TestGeneratedIDFollowsTheClusterTime(t *testing.T) {
	for _, offsetMs := range []int64{-3_600_000, 3_600_000} {
		h := newHarness(t)
		h.startCommit(CommitRequest{Writes: newPuts(3)})
		begin := h.expectMessages("Begin 3", "Prepare 3")[0]
		if offsetMs > 0 {
			h.replyOutcome(begin, &message.Outcome{State: message.Outcome_EXPIRED, ClusterTimeMs: testTimeMs + offsetMs})
		} else {
			h.replyFailure(begin, &message.Failure{Reason: message.Failure_ID_FROM_FUTURE, ClusterTimeMs: testTimeMs + offsetMs})
		}
		begin = h.expectMessages("Retract 3", "Begin 3", "Prepare 3")[1]
		require.Equal(t, testTimeMs+offsetMs, begin.GetBegin().Attempt.Decode().ID.GetTimeMs())
	}
}

func TestTimeQueryCorrectsNewIDs(t *testing.T) {
	h := newHarness(t)
	query := &TimeQuery{}
	h.startOperation(query, nil)
	h.replyOutcome(h.sent[1], &message.Outcome{State: message.Outcome_EXPIRED, ClusterTimeMs: 5000})
	h.advanceTime(time.Second)
	require.NoError(t, query.Err)
	require.EqualValues(t, 6000, h.writer.NewID().GetTimeMs())
	h.requireIdle()
}

func TestExpiredUnknownCommitHoldsBackTheSession(t *testing.T) {
	h := newHarness(t)
	h.session.AddUnknownID(newTestID(2))
	commit := h.startCommit(CommitRequest{Writes: newPuts(0)})
	h.replyOutcome(h.expectMessages("Abort 2")[0], &message.Outcome{State: message.Outcome_EXPIRED})
	h.expectMessages()
	require.ErrorIs(t, commit.Err, ErrUnsettledCommit)
	require.ErrorContains(t, commit.Err, newTestID(2).String())

	h.startCommit(CommitRequest{Writes: newPuts(0)})
	h.replyOutcome(h.expectMessages("Abort 2")[0], &message.Outcome{State: message.Outcome_ABORTED, CommitTs: 70})
	h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0"))
	require.EqualValues(t, 71, h.expectMessages("Commit 0")[0].GetCommit().MinCommitTs)
}

func TestDefaultHomeIsTheHottestWrittenKey(t *testing.T) {
	h := newHarness(t)
	for _, shard := range []int{1, 2, 2} {
		h.startCommit(CommitRequest{Writes: newPuts(shard)})
		h.replyPrepare(h.sent[len(h.sent)-1], &message.PrepareReply{MinCommitTs: 1, HotKeyIndexes: []uint32{0}})
	}
	h.sent = nil
	h.startCommit(CommitRequest{Writes: newPuts(3, 1, 2)})
	h.expectMessages("Begin 2", "Prepare 1", "Prepare 2", "Prepare 3")
	h.advanceTime(2 * testTimeout)
	require.Equal(t, 3, h.writer.NewID(findKey(3), findKey(2)).GetShard(testShardCount))
}

func TestOneReportOfAWriteRateDecidesTheHomeForAllWriters(t *testing.T) {
	h := newHarness(t)
	for _, report := range [][2]uint32{{2, 3000}, {1, 60}, {1, 60}} {
		h.startCommit(CommitRequest{Writes: newPuts(int(report[0]))})
		h.replyPrepare(h.sent[len(h.sent)-1], &message.PrepareReply{MinCommitTs: 1, HotKeyIndexes: []uint32{0}, HotWriteRate: report[1]})
	}
	h.now += hotKeyLifetime / 2
	require.Equal(t, 2, New(h.writer.config, h).NewID(findKey(1), findKey(2)).GetShard(testShardCount))
}

func TestKeyWithHighFieldWriteRateIsTheLastChoiceOfHome(t *testing.T) {
	h := newHarness(t)
	h.startCommit(CommitRequest{Writes: newPuts(2)})
	h.replyPrepare(h.sent[len(h.sent)-1], &message.PrepareReply{MinCommitTs: 1, BusyKeyIndexes: []uint32{0}})
	h.sent = nil
	h.startCommit(CommitRequest{Writes: newPuts(2, 3)})
	h.expectMessages("Begin 3", "Prepare 2", "Prepare 3")
	h.startCommit(CommitRequest{Writes: newPuts(2)})
	h.expectMessages("Begin 2", "Prepare 2")
	h.advanceTime(2 * testTimeout)
	require.Equal(t, 2, h.writer.NewID(findKey(2), findKey(3)).GetShard(testShardCount), "the report has expired")
}

func TestDigestIsStableAndUnambiguous(t *testing.T) {
	setField := func(name, value string) Write {
		return Write{Key: "k", Kind: record.Operation_SET_FIELD, Name: name, Value: []byte(value)}
	}
	put := Write{Key: "k", Kind: record.Operation_PUT, Fields: map[string][]byte{"a": {1}, "b": {2}}, Counters: map[string]int64{"c": 3, "d": 4}}
	var digests []string
	for _, request := range []CommitRequest{
		{Writes: []Write{put}},
		{Writes: []Write{put, setField("a", "bc")}},
		{Writes: []Write{put, setField("ab", "c")}},
		{Writes: []Write{setField("ab", "c"), put}},
		{Writes: []Write{put}, AfterIDs: []record.ID{newTestID(0)}},
		{Writes: []Write{put}, Conditions: []Condition{{Key: "k", Kind: record.Condition_VERSION_EQUALS}}},
		{Writes: []Write{put}, Conditions: []Condition{{Key: "k", Kind: record.Condition_VERSION_EQUALS, Version: 1}}},
	} {
		p, err := newPlan(testShardCount, &request, true)
		require.NoError(t, err)
		require.NotContains(t, digests, hex.EncodeToString(p.digest))
		digests = append(digests, hex.EncodeToString(p.digest))
	}
	require.Equal(t, "3fd410997140fea9d93bd5b0efb33acf", digests[1], "status records store the digest, so it must not change")
}

func TestBlockedCommitBacksOffAndReportsNoConflict(t *testing.T) {
	h := newHarness(t)
	commit, attemptCount := h.startCommit(CommitRequest{Writes: newPuts(0, 1)}), 0
	for h.now <= testTimeout {
		for _, prepare := range h.takeMessages("Prepare 1") {
			attemptCount++
			h.replyFailure(prepare, &message.Failure{Reason: message.Failure_BLOCKED, Key: findKey(1), BlockingShard: 3})
		}
		h.advanceTime(time.Millisecond)
	}
	require.InDelta(t, 16, attemptCount, 7, "attempts in %s", testTimeout)
	require.ErrorIs(t, commit.Err, ErrNotCommitted)
	require.NotErrorIs(t, commit.Err, ErrConflict)
	require.ErrorContains(t, commit.Err, "shard 3")
	h.requireIdle()
}
