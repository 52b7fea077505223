package storage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func init() { readClock = time.Now }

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

func TestOnlyAClockThatHasLostTimeEndsTheIncarnation(t *testing.T) {
	for name, test := range map[string]struct {
		outage, delay, clockLoss time.Duration
		expectedErr              error
	}{
		"delayed frames":         {delay: time.Hour},
		"drift in a long cut":    {outage: time.Hour, clockLoss: 3 * time.Second},
		"short suspension":       {outage: time.Second, clockLoss: maxClockLoss},
		"suspension of a peer":   {outage: time.Minute, clockLoss: -time.Minute},
		"snapshot of one second": {outage: time.Second, clockLoss: time.Second, expectedErr: errClockLoss},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				own, peer := &frameCounter{startTime: time.Now()}, &frameCounter{startTime: time.Now().Add(-time.Hour)}
				inc, peerIncarnation := &incarnation{config: &Config{}}, &incarnation{config: &Config{}, stop: func(error) {}}
				inc.lifetime, inc.stop = context.WithCancelCause(t.Context())
				sendFrame := func(sender, recipient *frameCounter, target *incarnation) {
					frame := &storagepb.Frame{}
					sender.numberFrame(frame)
					time.Sleep(test.delay)
					target.verifyNumbers(recipient, &receivedFrame{Frame: frame})
				}
				for range 3 {
					sendFrame(own, peer, peerIncarnation)
					sendFrame(peer, own, inc)
					time.Sleep(test.outage)
					own.startTime = own.startTime.Add(test.clockLoss)
				}
				require.ErrorIs(t, context.Cause(inc.lifetime), test.expectedErr)
			})
		})
	}
}

func TestFastClockOfOneNodeRestartsNoPeer(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		incarnations := []*incarnation{c.getNode(nodeA).current.Load(), c.getNode(nodeB).current.Load(), c.getNode(nodeC).current.Load()}
		for range 2 {
			advanceClock(t, 10*electionTimeout)
			c.demoteNodeC()
			for _, value := range incarnations[2].frameCounters.Range {
				counter, _ := value.(*frameCounter)
				counter.mutex.Lock()
				counter.startTime = counter.startTime.Add(-time.Second)
				counter.mutex.Unlock()
			}
			c.reconnectNode(nodeC)
			c.waitUntil("node C is promoted", func() bool { return len(c.machines[nodeB].getShardStatus(0).Configuration.Voters) == 3 })
		}
		for _, inc := range incarnations {
			require.NoError(t, context.Cause(inc.lifetime))
		}
	})
}
