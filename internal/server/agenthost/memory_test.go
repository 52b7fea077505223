package agenthost

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/kv"
)

func TestBacklogLimitFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	require.Equal(t, 8<<20, getBacklogLimitBytes(4))
	require.Equal(t, minBacklogBytes, getBacklogLimitBytes(100))
}

func TestBacklogOfWritesRefusesOnlyPrepares(t *testing.T) {
	f := newHostFixture(t)
	a := f.startFakeAgent(0)
	getReason := func(request *message.Message) message.Failure_Reason {
		require.Zero(t, f.deliverOne(request))
		return transporttest.Receive(t, f.replies).GetFailure().GetReason()
	}
	prepare := &message.Message{Body: &message.Message_Prepare{Prepare: &message.PrepareRequest{}}}
	commit := &message.Message{Body: &message.Message_Commit{Commit: &message.CommitRequest{}}}
	write := kv.Batch{Operations: []kv.Operation{{Kind: kv.CompareAndSwap, Key: "k", Value: make([]byte, 100)}}}
	submitWrite := func() {
		a.slot.maxWritingBytes = 100
		a.Submit(write, func([]kv.Result, error) {})
	}
	a.runOnLoop(t, submitWrite)
	require.Zero(t, getReason(prepare))
	a.runOnLoop(t, submitWrite)
	require.Equal(t, message.Failure_OVERLOADED, getReason(prepare))
	require.Zero(t, getReason(commit))
	require.Zero(t, getReason(newRead(0, 1, "k")))
	transporttest.Receive(t, f.completions)(nil, kv.ErrUnavailable)
	require.Zero(t, getReason(prepare))

	write.Operations = []kv.Operation{{Kind: kv.CompareAndSwap, Key: "k", Value: make([]byte, agent.MaxSmallItemBytes+1)}}
	a.runOnLoop(t, submitWrite)
	require.Zero(t, getReason(prepare), "a large write does not refuse a small Prepare")
	large := &message.PrepareRequest{Keys: []*message.KeyPrepare{{Key: string(write.Operations[0].Value)}}}
	require.Equal(t, message.Failure_OVERLOADED, getReason(&message.Message{Body: &message.Message_Prepare{Prepare: large}}))
}
