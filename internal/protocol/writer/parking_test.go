package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
)

// newBlockedFailure reports that shard 3 blocks the key of shard 1.
func newBlockedFailure() *message.Failure {
	return &message.Failure{Reason: message.Failure_BLOCKED, Key: findKey(1), BlockingShard: 3}
}

// waitForMessages advances the time until the Writer sends messages, which must be the expected ones.
func (h *harness) waitForMessages(expected ...string) []*message.Message {
	h.t.Helper()
	for len(h.sent) == 0 && h.writer.GetNextTimer() != Never {
		h.advanceTime(h.writer.GetNextTimer() - h.now)
	}
	return h.expectMessages(expected...)
}

func TestCallsOnBlockedKeyShareTheParkedLimit(t *testing.T) {
	h := newHarness(t)
	h.writer.config.MaxParkedRequests = 1
	parked, refused, commit := h.startRead(1), h.startRead(1), h.startCommit(CommitRequest{Writes: newPuts(1)})
	requests := h.expectMessages("Read 1", "Read 1", "Begin 1", "Prepare 1")
	for _, index := range []int{0, 0, 1, 3} {
		h.replyFailure(requests[index], newBlockedFailure())
	}
	h.advanceTime(0)
	for _, err := range []error{refused.Err, commit.Err} {
		require.ErrorContains(t, err, "is blocked waiting for shard 3: too many calls")
	}
	require.ErrorIs(t, commit.Err, ErrNotCommitted)
	h.replyRead(requests[0], 5, 10)
	require.Len(t, parked.Result.States, 1)
	h.requireIdle()
}

func TestBlockedKeyLeavesRoomToWaitForAnotherShard(t *testing.T) {
	h := newHarness(t)
	h.writer.config.MaxParkedRequests = 10
	for range h.writer.config.MaxParkedRequests {
		h.startRead(1)
		h.replyFailure(h.takeMessages("Read 1")[0], newBlockedFailure())
		h.advanceTime(0)
	}
	h.writer.markShardDown(2)
	read := h.startRead(2)
	h.advanceTime(0)
	require.False(t, read.isDone, read.Err)
}

func TestDownShardLeavesRoomToWaitForAnotherShard(t *testing.T) {
	h := newHarness(t)
	h.markShardOneDown()
	for range h.writer.config.MaxParkedRequests {
		h.startRead(1)
	}
	h.advanceTime(0)
	h.writer.markShardDown(2)
	read := h.startRead(2)
	h.advanceTime(0)
	require.False(t, read.isDone, read.Err)
}

func TestBlockedCommitRepeatsOnlyItsBlockedKey(t *testing.T) {
	h := newHarness(t)
	commit := h.startCommit(CommitRequest{Writes: newPuts(0, 1, 2)})
	h.replyFailure(h.takeMessages("Prepare 1")[0], newBlockedFailure())
	h.expectMessages("Retract 0", "Retract 1", "Retract 2")
	for range 5 {
		h.replyFailure(h.waitForMessages("Prepare 1")[0], newBlockedFailure())
		h.expectMessages("Retract 1")
	}
	probe := h.waitForMessages("Prepare 1")
	h.acceptFirstRound(probe)
	h.acceptFirstRound(h.expectMessages("Retract 1", "Begin 0", "Prepare 0", "Prepare 1", "Prepare 2"))
	request := h.expectMessages("Commit 0")[0]
	require.Greater(t, request.GetCommit().Attempt.Number, probe[0].GetPrepare().Attempt.Number)
	require.EqualValues(t, 2, request.GetCommit().Attempt.Number, "the agents' timeouts double with this number")
	h.replyOutcome(request, newCommittedOutcome(50))
	require.NoError(t, commit.Err)
	h.requireIdle()
}

func TestRetryOfCommittedIDSucceedsWhileItsKeyIsBlocked(t *testing.T) {
	h := newHarness(t)
	commit := h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(1)})
	h.replyFailure(h.takeMessages("Prepare 1")[0], newBlockedFailure())
	h.replyOutcome(h.expectMessages("Retract 1", "Status 0")[1], &message.Outcome{State: message.Outcome_ABORTED, CommitTs: 70, Digest: commit.plan.digest})
	require.EqualValues(t, 70, commit.Result.CommitTs)
	h.requireIdle()
}

func TestParkedOperationReleasesItsLocks(t *testing.T) {
	for name, parkOperation := range map[string]func(*harness, *Transaction){
		"read of a down shard": func(h *harness, transaction *Transaction) { h.extendSnapshot(transaction, 1) },
		"read of a blocked key": func(h *harness, transaction *Transaction) {
			h.extendSnapshot(transaction, 2)
			h.replyFailure(h.takeMessages("Read 2")[0], newBlockedFailure())
		},
		"commit to a down shard": func(h *harness, transaction *Transaction) {
			transaction.AddWrite(newPuts(1)[0])
			h.startOperation(transaction.NewCommit(), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.markShardOneDown()
			transaction, err := NewTransaction(testShardCount, h.session, TransactionOptions{})
			require.NoError(t, err)
			transaction.Restart() // A later run locks what it reads.
			h.extendSnapshot(transaction, 0)
			h.replyRead(h.expectMessages("Read 0")[0], 5, 10)
			h.expectMessages()
			parkOperation(h, transaction)
			require.Len(t, h.takeMessages("Retract 0"), 1)
		})
	}
}

func TestParkedReadKeepsNoLaterLock(t *testing.T) {
	h := newHarness(t)
	startReservingRead := func() *message.Message {
		read, err := NewRead(testShardCount, h.session, newSelections(0, 1), nil)
		require.NoError(t, err)
		h.startOperation(read, read.ReserveKeys(newTestID(0)))
		return h.takeMessages("Read 0")[0]
	}
	request := startReservingRead()
	h.writer.markShardDown(1)
	h.replyRead(request, 5, 10)
	h.expectMessages("Retract 0")
	h.writer = New(h.writer.config, h) // Another stripe of the same client.
	require.Nil(t, startReservingRead().GetRead().Reserver)
}

func TestParkedReadsLeaveHalfOfTheReplyBudget(t *testing.T) {
	const valueBytes = 1 << 20
	h := newHarness(t)
	h.writer.config.ReplyBudget = memory.NewQuota(4 * valueBytes)
	h.markShardOneDown()
	readLargeValue := func(shards ...int) *Read {
		read := h.startRead(shards...)
		h.sendReply(h.takeMessages("Read 0")[0], &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
			States: []*message.KeyState{{Exists: true, Version: 5, Value: make([]byte, valueBytes)}}, ValidUntilTs: 10,
		}}})
		h.advanceTime(0)
		return read
	}
	for range 8 {
		readLargeValue(0, 1)
	}
	require.Len(t, readLargeValue(0).Result.States, 1)
}

// admissionLog records the calls of Admission.
type admissionLog []string

func (l *admissionLog) ReleaseAdmission()              { *l = append(*l, "release") }
func (l *admissionLog) RequestAdmission(time.Duration) { *l = append(*l, "request") }

func TestParkedOperationsResumeThroughAdmission(t *testing.T) {
	for _, refusal := range []error{nil, ErrOverloaded} {
		h := newHarness(t)
		h.markShardOneDown()
		read, err := NewRead(testShardCount, h.session, newSelections(1), nil)
		require.NoError(t, err)
		commit, err := NewCommit(testShardCount, h.session, CommitRequest{Writes: newPuts(1)})
		require.NoError(t, err)
		var log admissionLog
		h.writer.Start(read, Call{Deadline: Never, Admission: &log})
		h.writer.Start(commit, Call{Deadline: Never, Admission: &log})
		h.replyOutcome(h.expectMessages("Probe 1")[0], &message.Outcome{State: message.Outcome_EXPIRED})
		h.waitForMessages()
		require.Equal(t, admissionLog{"release", "release", "request", "request"}, log)

		h.writer.Resume(read, refusal)
		h.writer.Resume(commit, refusal)
		if refusal == nil {
			h.expectMessages("Read 1", "Begin 1", "Prepare 1")
			continue
		}
		require.ErrorIs(t, read.Err, ErrOverloaded)
		require.EqualError(t, commit.Err, "transaction is not committed: no result from shard 1: overloaded")
		h.requireIdle()
	}
}
