package agenthost

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/kv/memory"
)

func TestRequestIsRefusedWithoutAHintWhileTheQuorumIsSilent(t *testing.T) {
	var isSilent atomic.Bool
	agents := NewInProcess(Config{
		Store: memory.NewStore(1), ShardCount: 1, IDRetention: time.Minute,
		GetLeaderHint: func(int) uint32 { return 1 }, IsQuorumSilent: func(int) bool { return isSilent.Load() },
	})
	defer agents.Close()
	deliverRequest := func(requestID uint64) []*message.Message {
		request := &message.Message{RequestId: requestID, Body: &message.Message_Status{Status: &message.StatusRequest{}}}
		return agents.Deliver(1, []*message.Message{request})
	}
	isSilent.Store(true)
	refusals := deliverRequest(1)
	require.Len(t, refusals, 1)
	require.Equal(t, message.Failure_NOT_OWNER, refusals[0].GetFailure().GetReason())
	require.Zero(t, refusals[0].GetFailure().GetOwnerNode())
	isSilent.Store(false)
	require.Empty(t, deliverRequest(2))
}
