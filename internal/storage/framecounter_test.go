package storage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// The resumed leader sends more frames than the original had, so its numbers alone look new.
func TestLeaderFromAMemorySnapshotAppendsNothing(t *testing.T) {
	inc := &incarnation{}
	inc.lifetime, inc.stop = context.WithCancelCause(t.Context())
	sendAppend := func(sender, recipient *frameCounter) (isDelivered bool) {
		frame := &storagepb.Frame{RaftMessages: []*storagepb.RaftMessage{{Type: int32(raftpb.MsgApp)}}}
		sender.numberFrame(frame)
		return inc.verifyNumbers(recipient, &receivedFrame{Frame: frame}) && len(frame.RaftMessages) > 0
	}
	var original, resumed, follower frameCounter
	for range 2 {
		require.True(t, sendAppend(&original, &follower) && sendAppend(&follower, &original))
	}
	for range 10 {
		require.False(t, sendAppend(&resumed, &follower))
	}
	require.NoError(t, inc.lifetime.Err())
	require.False(t, sendAppend(&follower, &resumed))
	require.ErrorIs(t, context.Cause(inc.lifetime), errMemoryRollback)
}
