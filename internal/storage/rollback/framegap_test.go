package rollback

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func TestOvertakenFrameKeepsItsAppendsOnlyIfItFitsItsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := FrameCounter{CounterState: CounterState{StartTime: time.Now(), sentNumber: 100}}
		receiveAppend := func(number, receivedNumber uint64) (isKept bool) {
			frame := &storagepb.Frame{
				Number: number, ReceivedNumber: receivedNumber,
				RaftMessages: []*storagepb.RaftMessage{{Type: int32(raftpb.MsgApp)}},
			}
			_, err := follower.receiveFrame(frame)
			require.NoError(t, err)
			return len(frame.RaftMessages) > 0
		}
		require.True(t, receiveAppend(1, 10))
		require.True(t, receiveAppend(7, 20))
		require.False(t, receiveAppend(4, 9), "its sender has forgotten a frame that the sender of frame 1 knew")
		require.False(t, receiveAppend(4, 21), "the sender of frame 7 has forgotten a frame that its sender knew")
		require.True(t, receiveAppend(4, 15))
		for number, receivedNumber := range map[uint64]uint64{1: 10, 4: 15, 7: 20} {
			require.False(t, receiveAppend(number, receivedNumber), "frame number %d is used twice", number)
		}
		require.False(t, receiveAppend(3, 16), "it contradicts frame 4")
		require.False(t, receiveAppend(5, 14), "it contradicts frame 4")
		require.True(t, receiveAppend(2, 10))
		require.True(t, receiveAppend(6, 20))
		time.Sleep(MaxReorderDelay + time.Millisecond)
		require.False(t, receiveAppend(5, 15), "the gap has expired")
	})
}
