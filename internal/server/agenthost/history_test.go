package agenthost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/kv/memory"
)

func TestLaterHistoryRefusesARequestWithALimit(t *testing.T) {
	const historyID = 7
	agents := NewInProcess(Config{
		Store: memory.NewStore(1), ShardCount: 1, IDRetention: time.Minute,
		GetHistoryID: func(int) uint64 { return historyID }, AddPosition: func(reply *message.Message) { reply.HistoryId = historyID },
	})
	defer agents.Close()
	deliverRequest := func(limit uint64) []*message.Message {
		request := &message.Message{RequestId: limit, HistoryLimit: limit, Body: &message.Message_Status{Status: &message.StatusRequest{}}}
		return agents.Deliver(1, []*message.Message{request})
	}
	require.Empty(t, deliverRequest(0))
	require.Empty(t, deliverRequest(historyID+1))
	refusals := deliverRequest(historyID)
	require.Len(t, refusals, 1)
	require.Equal(t, message.Failure_LATER_HISTORY, refusals[0].GetFailure().GetReason())
	require.EqualValues(t, historyID, refusals[0].HistoryId)
}
