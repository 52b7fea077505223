package agent

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func newMaxAddition() *record.Operation {
	return &record.Operation{Kind: record.Operation_ADD_COUNTER, Name: "count", Delta: math.MaxInt64}
}

func TestLimitsOmitOtherAttemptsOfTheSameID(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(newMaxAddition()).run(h)
	t1.sendPrepare(newMaxAddition(), func(request *message.PrepareRequest) { request.Attempt = t1.getAttempt(2) }).run(h)
	require.Equal(t, "prepared", describeReply(h.lastReply))
	t2.sendPrepare(newMaxAddition()).run(h)
	require.Equal(t, "INVALID", describeReply(h.lastReply))
}

// The deletion has committed, but the agent learns that only after it has asked.
func TestLimitsCoverAnAcknowledgedDeletion(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(newMaxAddition()).run(h)
	t1.sendCommit().run(h)
	t2.sendPrepare(&record.Operation{Kind: record.Operation_DELETE}).run(h)
	h.events = nil
	h.queueMessage(t3, t3.newPrepare(newMaxAddition()))
	h.agent.Flush()
	t2.sendCommit().run(h)
	require.Equal(t, []string{"T2 queried", "T3 prepared"}, h.events)
}
