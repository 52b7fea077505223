package storage

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

// dropFrames drops the first dropCount frames with a message that isSelected accepts, and returns the count of all such frames.
func (c *cluster) dropFrames(dropCount int32, isSelected func(*storagepb.RaftMessage) bool) *atomic.Int32 {
	var frameCount atomic.Int32
	c.network.setFilter(func(sent sentMessage) bool {
		return !slices.ContainsFunc(sent.frame.RaftMessages, isSelected) || frameCount.Add(1) > dropCount
	})
	return &frameCount
}

func hasEntries(message *storagepb.RaftMessage) bool { return len(message.Entries) > 0 }

func TestLostMessagesOfARoundAreRepeatedWithinATick(t *testing.T) {
	write, read := kv.Operation{Kind: kv.CompareAndSwap, Key: "new", Value: []byte("value")}, kv.Operation{Kind: kv.Get, Key: "key0"}
	for messageType, operation := range map[raftpb.MessageType]kv.Operation{
		raftpb.MsgApp: write, raftpb.MsgAppResp: write, raftpb.MsgHeartbeat: read, raftpb.MsgHeartbeatResp: read,
	} {
		t.Run(messageType.String(), func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1)
				c.createKeys(0, "key", 1)
				time.Sleep(heartbeatTicks*testTick + testTick/10)
				const dropCount = 4 // Two for each follower.
				frameCount := c.dropFrames(dropCount, func(message *storagepb.RaftMessage) bool { return raftpb.MessageType(message.Type) == messageType })
				startTime := time.Now()
				_, err := executeOperations(c.getNode(1), 0, operation)
				require.NoError(t, err)
				require.Greater(t, frameCount.Load(), int32(dropCount))
				require.Less(t, time.Since(startTime), testTick)
			})
		})
	}
}

func TestRoundsWithoutLossSendNoCopies(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "first", 1)
		time.Sleep(electionTimeout)
		frameCount := c.dropFrames(0, hasEntries)
		c.createKeys(0, "second", 1)
		time.Sleep(electionTimeout)
		require.EqualValues(t, 2, frameCount.Load(), "one append for each follower")
	})
}
