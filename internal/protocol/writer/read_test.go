package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestReadRepeatsOnlyKeysBelowTheSnapshot(t *testing.T) {
	h := newHarness(t)
	h.session.RaiseToken(15)
	read := h.startRead(2, 1, 0)
	round := h.expectMessages("Read 0", "Read 1", "Read 2")
	require.EqualValues(t, 15, round[0].Clock)
	h.replyRead(round[0], 5, 29)
	h.replyRead(round[1], 30, 40)
	h.replyRead(round[2], 6, 30)
	readAt := h.expectMessages("ReadAt 0")[0]
	require.EqualValues(t, 30, readAt.GetRead().SnapshotTs)
	h.replyRead(readAt, 28, 30)

	require.NoError(t, read.Err)
	states := read.Result.States
	require.Equal(t, []uint64{6, 30, 28, 30}, []uint64{states[0].Version, states[1].Version, states[2].Version, h.session.GetToken()})
	require.Equal(t, 2, read.Result.RoundCount)
	h.requireIdle()
}

func TestSnapshotCoversTheTokenAndMinSnapshotTs(t *testing.T) {
	for _, bounds := range []struct{ token, minSnapshotTs uint64 }{{30, 5}, {5, 30}} {
		h := newHarness(t)
		h.session.RaiseToken(bounds.token)
		h.startRead(0)
		h.sendReply(h.expectMessages("Read 0")[0], &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
			States: []*message.KeyState{{}}, MinSnapshotTs: bounds.minSnapshotTs, ValidUntilTs: 20,
		}}})
		require.EqualValues(t, 30, h.expectMessages("ReadAt 0")[0].GetRead().SnapshotTs)
	}
}

func TestReadRestartsWhenTheSnapshotIsTooOld(t *testing.T) {
	h := newHarness(t)
	read := h.startRead(0, 1)
	round := h.expectMessages("Read 0", "Read 1")
	h.replyRead(round[0], 5, 10)
	h.replyRead(round[1], 30, 40)
	h.replyFailure(h.expectMessages("ReadAt 0")[0], &message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD})
	h.advanceTime(time.Millisecond)
	for _, request := range h.expectMessages("Read 0", "Read 1") {
		h.replyRead(request, 50, 60)
	}
	require.EqualValues(t, 50, read.Result.SnapshotTs)
}

func TestRestartAfterTheLastOrdinaryRoundIsSynchronized(t *testing.T) {
	h := newHarness(t)
	h.writer.config.MaxOrdinaryRounds = 2
	h.startRead(0, 1)
	round := h.expectMessages("Read 0", "Read 1")
	h.replyRead(round[0], 5, 10)
	h.replyRead(round[1], 30, 40)
	h.replyFailure(h.expectMessages("ReadAt 0")[0], &message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD})
	h.advanceTime(time.Millisecond)
	require.Len(t, h.sent, 2)
	for _, request := range h.sent {
		require.NotNil(t, request.GetRead().SyncMember)
	}
}

func newTestTransaction(h *harness, options TransactionOptions) *Transaction {
	transaction, err := NewTransaction(testShardCount, h.session, options)
	require.NoError(h.t, err)
	return transaction
}

func TestExtensionRevalidatesEarlierKeys(t *testing.T) {
	h := newHarness(t)
	transaction := newTestTransaction(h, TransactionOptions{IsReadOnly: true})
	h.extendSnapshot(transaction, 0)
	request := h.expectMessages("Read 0")[0]
	require.Nil(t, request.GetRead().Reserver)
	h.replyRead(request, 5, 10)

	read := h.extendSnapshot(transaction, 1)
	h.replyRead(h.expectMessages("Read 1")[0], 20, 40)
	h.replyRead(h.expectMessages("ReadAt 0")[0], 5, 20)
	require.EqualValues(t, 20, read.Result.SnapshotTs)

	read = h.extendSnapshot(transaction, 2)
	h.replyRead(h.expectMessages("Read 2")[0], 30, 40)
	h.replyRead(h.expectMessages("ReadAt 0")[0], 25, 30)
	require.ErrorIs(t, read.Err, ErrRestart)

	transaction.Restart()
	h.extendSnapshot(transaction, 0)
	for _, request := range h.expectMessages("Read 0", "Read 1", "Read 2") {
		h.replyRead(request, 30, 50)
	}
	require.EqualValues(t, 30, h.extendSnapshot(transaction, 2).Result.States[0].Version)
	h.expectMessages()
}

func TestClosureKeepsItsIDAndQueuesAfterAConflict(t *testing.T) {
	h := newHarness(t)
	transaction := newTestTransaction(h, TransactionOptions{})
	h.extendSnapshot(transaction, 0, 1)
	reads := h.expectMessages("Read 0", "Read 1")
	require.Equal(t, message.KeyRead_NO_LOCK, reads[0].GetRead().Keys[0].LockMode)
	firstReserver := reads[0].GetRead().Reserver
	h.replyRead(reads[0], 5, 10)
	h.replyRead(reads[1], 6, 10)
	transaction.AddWrite(newPuts(0)[0])
	commit := transaction.NewCommit()
	h.startOperation(commit, nil)
	round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
	id := round[0].GetBegin().Attempt.Decode().ID
	condition := round[2].GetPrepare().Keys[0].Conditions[0]
	require.True(t, condition.Kind == record.Condition_VERSION_EQUALS && condition.Version == 6)
	h.now += time.Millisecond
	h.replyFailure(round[1], &message.Failure{Reason: message.Failure_CONFLICT})
	require.True(t, h.expectMessages("Retract 0", "Retract 1")[0].GetResolve().KeepsReservations)
	require.True(t, commit.ShouldRestart())

	transaction.Restart()
	h.extendSnapshot(transaction, 0)
	reads = h.expectMessages("Read 0", "Read 1")
	require.Equal(t, message.KeyRead_EXCLUSIVE, reads[0].GetRead().Keys[0].LockMode)
	require.Equal(t, message.KeyRead_SHARED, reads[1].GetRead().Keys[0].LockMode)
	require.Equal(t, id, reads[0].GetRead().Reserver.Attempt.Decode().ID)
	require.Equal(t, firstReserver.StartTimeUs, reads[0].GetRead().Reserver.StartTimeUs)
	h.replyRead(reads[0], 20, 30)
	h.replyRead(reads[1], 6, 30)
	transaction.AddWrite(newPuts(0)[0])
	h.startOperation(transaction.NewCommit(), nil)
	round = h.expectMessages("Begin 0", "Prepare 0") // This run did not use the prefetched key.
	attempt := round[0].GetBegin().Attempt.Decode()
	require.True(t, attempt.ID == id && attempt.Number == 2)
	h.acceptFirstRound(round)
	h.replyOutcome(h.expectMessages("Commit 0")[0], newCommittedOutcome(40))
	h.expectMessages("Retract 1") // The commit CAS has ended the reservation on its shard.
}

func TestClosureKeepsTheIDUnderWhichAnAgentLockedAContendedKey(t *testing.T) {
	h := newHarness(t)
	transaction := newTestTransaction(h, TransactionOptions{})
	h.extendSnapshot(transaction, 3)
	reserved := h.expectMessages("Read 3")[0]
	require.True(t, reserved.GetRead().Reserver.LocksContendedKeys)
	h.sendReply(reserved, &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
		States: []*message.KeyState{{}}, ValidUntilTs: 10, IsReserved: true,
	}}})
	h.expectMessages()

	transaction.AddWrite(newPuts(0)[0])
	h.startOperation(transaction.NewCommit(), nil)
	begin := h.expectMessages("Begin 3", "Prepare 0", "Prepare 3")[0].GetBegin()
	require.Equal(t, reserved.GetRead().Reserver.Attempt.Decode().ID, begin.Attempt.Decode().ID)
}

func TestClosureWithoutCommitReleasesItsReservations(t *testing.T) {
	for _, cause := range []error{nil, errors.New("closure failed")} {
		h := newHarness(t)
		transaction := newTestTransaction(h, TransactionOptions{})
		transaction.Restart()
		h.extendSnapshot(transaction, 3)
		read := h.expectMessages("Read 3")[0]
		h.replyRead(read, 5, 10)
		commit := transaction.NewCommit()
		if cause != nil {
			commit = transaction.NewRollback(cause)
		}
		h.startOperation(commit, nil)
		release := h.expectMessages("Retract 3")[0].GetResolve().Attempt.Decode()
		require.Equal(t, read.GetRead().Reserver.Attempt.Decode().ID, release.ID)
		require.ErrorIs(t, commit.Err, cause)
		h.requireIdle()
	}
}

func TestReservingReadReservesItsKeysButNotThoseOfConditions(t *testing.T) {
	h := newHarness(t)
	conditions := []Condition{{Key: findKey(2), Kind: record.Condition_KEY_EXISTS}}
	read, err := NewRead(testShardCount, h.session, newSelections(1), conditions)
	require.NoError(t, err)
	require.ErrorIs(t, read.ReserveKeys(record.ID{High: 1}), ErrInvalidArgument)
	h.startOperation(read, read.ReserveKeys(newTestID(0)))
	requests := h.expectMessages("Read 1", "Read 2")
	require.Equal(t, newTestID(0), requests[0].GetRead().Reserver.Attempt.Decode().ID)
	require.Equal(t, message.KeyRead_EXCLUSIVE, requests[0].GetRead().Keys[0].LockMode)
	require.Equal(t, message.KeyRead_NO_LOCK, requests[1].GetRead().Keys[0].LockMode)
	require.False(t, requests[1].GetRead().Reserver.LocksContendedKeys)

	h.replyRead(requests[0], 5, 10)
	h.replyFailure(requests[1], &message.Failure{Reason: message.Failure_OVERLOADED})
	h.expectMessages("Retract 1", "Retract 2")
}

func TestRestartedClosureRequestsALeaseForItsRunTime(t *testing.T) {
	h := newHarness(t)
	transaction := newTestTransaction(h, TransactionOptions{})
	h.extendSnapshot(transaction, 1)
	h.replyRead(h.expectMessages("Read 1")[0], 5, 10)
	h.advanceTime(200 * time.Millisecond)
	transaction.AddWrite(newPuts(1)[0])
	h.startOperation(transaction.NewCommit(), nil)
	h.replyFailure(h.expectMessages("Begin 1", "Prepare 1")[1], &message.Failure{Reason: message.Failure_CONFLICT})
	transaction.Restart()
	h.extendSnapshot(transaction, 1)
	require.EqualValues(t, 401, h.expectMessages("Retract 1", "Read 1")[1].GetRead().Reserver.HoldMs)
}

func TestPartialRepliesShareOneBudget(t *testing.T) {
	h := newHarness(t)
	budget := memory.NewQuota(3 << 19)
	h.writer.config.ReplyBudget = budget
	startLargeRead := func() (*Read, *message.Message) {
		read := h.startRead(0, 1)
		requests := h.expectMessages("Read 0", "Read 1")
		h.sendReply(requests[0], &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
			States: []*message.KeyState{{Exists: true, Version: 5, Value: make([]byte, 1<<20)}}, ValidUntilTs: 10,
		}}})
		return read, requests[1]
	}
	first, remaining := startLargeRead()
	second, _ := startLargeRead()
	require.ErrorIs(t, second.Err, ErrOverloaded)
	h.replyRead(remaining, 5, 10)
	require.NoError(t, first.Err)
	require.Len(t, first.Result.States, 2)
	require.Zero(t, budget.GetUsedBytes())
}
