package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestTraceRecordsRepliesBlockagesAndSilence(t *testing.T) {
	h, trace := newHarness(t), &Trace{}
	read, err := NewRead(testShardCount, h.session, newSelections(0, 1, 2), nil)
	require.NoError(t, err)
	h.advanceTime(time.Second)
	h.writer.Start(read, Call{Deadline: h.now + testTimeout, Trace: trace})
	requests := h.expectMessages("Read 0", "Read 1", "Read 2")
	h.advanceTime(5 * time.Millisecond)
	h.sendReply(requests[0], &message.Message{ServiceTimeMs: 3, QueueingMs: 2, HasWaited: true, Body: &message.Message_ReadReply{
		ReadReply: &message.ReadReply{States: []*message.KeyState{{}}},
	}})
	h.replyFailure(requests[1], &message.Failure{Reason: message.Failure_IN_PROGRESS, Key: findKey(1), BlockingShard: 2})
	h.advanceTime(testTimeout)

	require.Len(t, trace.Spans, 3)
	answeredAt := time.Second + 5*time.Millisecond
	assert.Equal(t, Span{
		StartedAt: time.Second, LastSentAt: time.Second, AnsweredAt: answeredAt, EndedAt: answeredAt,
		ServiceTime: 3 * time.Millisecond, Queueing: 2 * time.Millisecond, HasWaited: true, requestID: requests[0].RequestId,
	}, trace.Spans[0])
	blocked, silent := trace.Spans[1], trace.Spans[2]
	assert.True(t, blocked.WasBlocked)
	assert.False(t, silent.WasBlocked)
	assert.Greater(t, silent.LastSentAt, silent.StartedAt)
	assert.Zero(t, silent.AnsweredAt+blocked.AnsweredAt)
	assert.Equal(t, time.Second+testTimeout, silent.EndedAt)
}
