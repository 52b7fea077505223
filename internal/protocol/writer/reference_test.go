package writer

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// startIndexRead follows the values of an index on shard 0, with the first byte of every test key as the prefix.
func (h *harness) startIndexRead(conditions ...Condition) *Read {
	read, err := NewRead(testShardCount, h.session, newSelections(0), conditions)
	require.NoError(h.t, err)
	h.startOperation(read, read.FollowReferences(0, Reference{Prefix: findKey(0)[:1], UsesValue: true}))
	return read
}

// replyIndex answers with a field "a" that refers to the key of referencedShard.
func (h *harness) replyIndex(request *message.Message, version, validUntilTs uint64, referencedShard int) {
	reply := &message.ReadReply{MinSnapshotTs: version, ValidUntilTs: validUntilTs}
	for range request.GetRead().Keys {
		entry := &record.Entry{Name: "a", HasField: true, Field: []byte(findKey(referencedShard)[1:])}
		reply.States = append(reply.States, &message.KeyState{Exists: true, Version: version, Entries: []*record.Entry{entry}})
	}
	h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: reply}})
}

func TestReadFollowsAFieldWhoseValueChangesBetweenRounds(t *testing.T) {
	h := newHarness(t)
	read := h.startIndexRead()
	h.replyIndex(h.expectMessages("Read 0")[0], 5, 10, 1)
	h.replyRead(h.expectMessages("Read 1")[0], 30, 40)
	h.replyIndex(h.expectMessages("ReadAt 0")[0], 20, 30, 2)
	h.replyRead(h.expectMessages("Read 2")[0], 20, 50)
	require.NoError(t, read.Err)
	require.Equal(t, []string{findKey(2)}, read.Result.References[0].Keys)
	h.requireIdle()
}

func TestDeniedReadDoesNotFollowReferences(t *testing.T) {
	h := newHarness(t)
	read := h.startIndexRead(Condition{Key: findKey(0), Kind: record.Condition_FIELD_EXISTS, Name: "carl"})
	h.replyIndex(h.expectMessages("Read 0")[0], 5, 10, 1)
	require.ErrorIs(t, read.Err, ErrConditionFailed)
	h.requireIdle()
}

func TestErrorOfInvalidReferenceOmitsTheFieldName(t *testing.T) {
	h := newHarness(t)
	read := h.startIndexRead()
	entry := &record.Entry{Name: "secret", HasField: true, Field: []byte{0xff}}
	reply := &message.ReadReply{MinSnapshotTs: 5, ValidUntilTs: 10, States: []*message.KeyState{{Exists: true, Version: 5, Entries: []*record.Entry{entry}}}}
	h.sendReply(h.expectMessages("Read 0")[0], &message.Message{Body: &message.Message_ReadReply{ReadReply: reply}})
	require.ErrorIs(t, read.Err, ErrInvalidArgument)
	require.NotContains(t, read.Err.Error(), entry.Name)
}

func TestErrorOfConditionalReadOmitsReferencedKey(t *testing.T) {
	reasons := []message.Failure_Reason{
		message.Failure_BLOCKED, message.Failure_IN_PROGRESS, message.Failure_OVERLOADED, message.Failure_PERMISSION_DENIED,
	}
	for _, reason := range reasons {
		t.Run(reason.String(), func(t *testing.T) {
			h := newHarness(t)
			read := h.startIndexRead(Condition{Key: findKey(0), Kind: record.Condition_FIELD_EXISTS, Name: "a"})
			h.replyIndex(h.expectMessages("Read 0")[0], 5, 10, 1)
			h.replyFailure(h.expectMessages("Read 1")[0], &message.Failure{Reason: reason, Key: findKey(1), BlockingShard: 2})
			h.writer.Cancel(read, context.Canceled)
			require.ErrorContains(t, read.Err, findKey(1)[:1]+"*")
			require.NotContains(t, read.Err.Error(), findKey(1))
		})
	}
}

func TestReferencesAreSynchronizedOnlyAfterAReadOfABusyItem(t *testing.T) {
	h := newHarness(t)
	h.writer.config.MaxNarrowKeys = 0
	nowTs := hlc.ConvertDuration(time.Hour)
	for index, itemVersion := range []uint64{nowTs - 1, 5, 5} {
		read := h.startIndexRead()
		h.replyIndex(h.expectMessages("Read 0")[0], 5, nowTs, 1)
		if index == 1 {
			round := h.expectMessages("Read 0", "Read 1")
			require.NotNil(t, round[1].GetRead().SyncMember)
			h.replyIndex(round[0], 5, nowTs, 1)
			h.replyRead(round[1], itemVersion, nowTs)
		} else {
			h.replyRead(h.expectMessages("Read 1")[0], itemVersion, nowTs)
		}
		require.Len(t, read.Result.References, 1)
	}
	h.requireIdle()
}

func TestClosureCountsOnlyTheCurrentReferences(t *testing.T) {
	h := newHarness(t)
	transaction, err := NewTransaction(testShardCount, h.session, TransactionOptions{IsReadOnly: true})
	require.NoError(t, err)
	read, err := transaction.NewRead(newSelections(0), true)
	require.NoError(t, err)
	h.startOperation(read, read.FollowReferences(0, Reference{Prefix: findKey(0)[:1], UsesValue: true}))
	h.replyIndex(h.expectMessages("Read 0")[0], 5, 10, 1)
	h.replyRead(h.expectMessages("Read 1")[0], 30, 40)
	h.replyIndex(h.expectMessages("ReadAt 0")[0], 20, 30, 2)
	h.replyRead(h.expectMessages("Read 2")[0], 20, 50)
	require.NoError(t, read.Err)
	readCount, _ := transaction.snapshot.measureRequestedLookups()
	require.Equal(t, 2, readCount)
}

func TestClosureRestartsIfEarlierReferencesExceedItsLimit(t *testing.T) {
	h := newHarness(t)
	transaction, err := NewTransaction(testShardCount, h.session, TransactionOptions{})
	require.NoError(t, err)
	read, err := transaction.NewRead(newSelections(0), true)
	require.NoError(t, err)
	h.startOperation(read, read.FollowReferences(0, Reference{Prefix: "card/"}))
	replyWithNewNames := func(request *message.Message, version, validUntilTs uint64) {
		state := &message.KeyState{Exists: true, Version: version}
		for index := range record.MaxRequestKeys * 2 / 3 {
			state.Entries = append(state.Entries, &record.Entry{Name: fmt.Sprintf("%d-%04d", version, index), HasField: true})
		}
		reply := &message.ReadReply{MinSnapshotTs: version, ValidUntilTs: validUntilTs, States: []*message.KeyState{state}}
		for range request.GetRead().Keys[1:] {
			reply.States = append(reply.States, &message.KeyState{})
		}
		h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: reply}})
	}
	replyWithNewNames(h.expectMessages("Read 0")[0], 5, 10)
	for range 2 { // The first round reads the referenced keys, and the second the index again.
		requests := h.sent
		h.sent = nil
		for _, request := range requests {
			if keys := request.GetRead().GetKeys(); len(keys) > 0 && keys[0].Key == findKey(0) {
				replyWithNewNames(request, 20, 40)
			} else {
				h.replyRead(request, 30, 40)
			}
		}
	}
	require.Equal(t, ErrRestart, read.Err)
}
