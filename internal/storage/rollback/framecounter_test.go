package rollback

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func init() { ReadClock = time.Now }

// The resumed leader sends more frames than the original had, so its numbers alone look new.
func TestLeaderFromAMemorySnapshotAppendsNothing(t *testing.T) {
	var stopErr error
	sendAppend := func(sender, recipient *FrameCounter) (isDelivered bool) {
		frame := &storagepb.Frame{RaftMessages: []*storagepb.RaftMessage{{Type: int32(raftpb.MsgApp)}}}
		sender.NumberFrame(frame)
		isUsable, err := new(MemoryMonitor).VerifyFrame(recipient, frame)
		stopErr = cmp.Or(stopErr, err)
		return isUsable && len(frame.RaftMessages) > 0
	}
	var original, resumed, follower FrameCounter
	for range 2 {
		require.True(t, sendAppend(&original, &follower) && sendAppend(&follower, &original))
	}
	for range 10 {
		require.False(t, sendAppend(&resumed, &follower))
	}
	require.NoError(t, stopErr)
	require.False(t, sendAppend(&follower, &resumed))
	require.ErrorIs(t, stopErr, ErrMemoryRollback)
}

func TestOnlyAClockThatHasLostTimeEndsTheIncarnation(t *testing.T) {
	for name, test := range map[string]struct {
		outage, delay, clockLoss time.Duration
		expectedErr              error
	}{
		"delayed frames":         {delay: time.Hour},
		"drift in a long cut":    {outage: time.Hour, clockLoss: 3 * time.Second},
		"short suspension":       {outage: time.Second, clockLoss: MaxClockLoss},
		"suspension of a peer":   {outage: time.Minute, clockLoss: -time.Minute},
		"snapshot of one second": {outage: time.Second, clockLoss: time.Second, expectedErr: ErrClockLoss},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				own, peer := &FrameCounter{}, &FrameCounter{}
				own.StartTime, peer.StartTime = time.Now(), time.Now().Add(-time.Hour)
				var stopErr error
				sendFrame := func(sender, recipient *FrameCounter) error {
					frame := &storagepb.Frame{}
					sender.NumberFrame(frame)
					time.Sleep(test.delay)
					_, err := new(MemoryMonitor).VerifyFrame(recipient, frame)
					return err
				}
				for range 3 {
					_ = sendFrame(own, peer)
					stopErr = cmp.Or(stopErr, sendFrame(peer, own))
					time.Sleep(test.outage)
					own.StartTime = own.StartTime.Add(test.clockLoss)
				}
				require.ErrorIs(t, stopErr, test.expectedErr)
			})
		})
	}
}
