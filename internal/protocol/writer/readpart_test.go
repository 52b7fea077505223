package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func newLoadRefusal() *message.Failure {
	return &message.Failure{Reason: message.Failure_OVERLOADED, Key: findKey(0)}
}

func TestRefusedReadContinuesInParts(t *testing.T) {
	h := newHarness(t)
	read := h.startRead(0, 0, 0, 0, 0)
	h.replyFailure(h.expectMessages("Read 0")[0], newLoadRefusal())
	for index, keyCount := range []int{2, 3, 1, 2} {
		part := h.expectMessages("Read 0")[0]
		if require.Len(t, part.GetRead().Keys, keyCount); index == 1 {
			h.replyFailure(part, newLoadRefusal())
		} else {
			h.replyRead(part, uint64(index+1), 10)
		}
	}
	require.NoError(t, read.Err)
	for index, expectedVersion := range []uint64{1, 1, 3, 4, 4} {
		require.Equal(t, expectedVersion, read.Result.States[index].Version)
	}
	h.requireIdle()
}

func TestPartsOfReadAtKeepItsSnapshot(t *testing.T) {
	h := newHarness(t)
	read := h.startRead(0, 0, 1)
	round := h.expectMessages("Read 0", "Read 1")
	h.replyRead(round[0], 5, 10)
	h.replyRead(round[1], 30, 40)
	readAt := h.expectMessages("ReadAt 0")[0]
	read.requests[0].message.GetRead().UnsynchronizedShards = []uint32{2}
	h.replyFailure(readAt, newLoadRefusal())
	for range 2 {
		part := h.expectMessages("ReadAt 0")[0]
		require.EqualValues(t, 30, part.GetRead().SnapshotTs)
		require.Equal(t, []uint32{2}, part.GetRead().UnsynchronizedShards)
		h.replyRead(part, 28, 30)
	}
	require.EqualValues(t, 30, read.Result.SnapshotTs)
	h.requireIdle()
}

func TestPartsOfReadTakeNoLock(t *testing.T) {
	h := newHarness(t)
	read, err := NewRead(testShardCount, h.session, newSelections(0, 0), nil)
	require.NoError(t, err)
	h.startOperation(read, read.ReserveKeys(newTestID(0)))
	h.replyFailure(h.expectMessages("Read 0")[0], newLoadRefusal())
	part := h.expectMessages("Read 0")[0]
	require.Nil(t, part.GetRead().Reserver)
	require.Equal(t, message.KeyRead_NO_LOCK, part.GetRead().Keys[0].LockMode)

	h.replyFailure(part, newLoadRefusal()) // One key cannot be split.
	require.ErrorIs(t, read.Err, ErrOverloaded)
}
