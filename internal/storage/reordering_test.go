package storage

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

// writeAtInterval starts writeCount writes on node 1, and waits for them.
func (c *cluster) writeAtInterval(writeCount int, interval time.Duration) {
	var writers sync.WaitGroup
	for index := range writeCount {
		writers.Go(func() {
			write := kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint("timed", index), Value: []byte("value")}
			_, err := executeOperations(c.getNode(1), 0, write)
			assert.NoError(c.t, err)
		})
		time.Sleep(interval)
	}
	writers.Wait()
}

func TestReorderedFramesCauseNoRejection(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "key", 3)
		time.Sleep(electionTimeout)
		rejectionCount := c.dropFrames(0, (*storagepb.RaftMessage).GetReject)
		c.network.setFaults(messageFaults{maxDelay: testTick / 2, duplicateProbability: 0.05})
		c.writeAtInterval(300, testTick/10)
		require.Zero(t, rejectionCount.Load())
		c.requireEqualReplicas()
	})
}

// The leader gets no acknowledgment from node 2, so it would send it no entry after a probe.
func TestLostAppendDoesNotSuspendLaterOnes(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "key", 3)
		time.Sleep(electionTimeout)
		appendCount := 0
		c.network.setFilter(func(sent sentMessage) bool {
			if sent.to == 2 && slices.ContainsFunc(sent.frame.RaftMessages, hasEntries) {
				appendCount++
				return appendCount > 1
			}
			return sent.from != 2 || slices.ContainsFunc(sent.frame.RaftMessages, (*storagepb.RaftMessage).GetReject) ||
				!sent.hasRaftMessage(raftpb.MsgAppResp) && !sent.hasRaftMessage(raftpb.MsgHeartbeatResp)
		})
		c.writeAtInterval(electionTicks-2, testTick)
		require.Equal(t, c.getStatus(1).Shards[0].LastIndex, c.getStatus(2).Shards[0].LastIndex)
	})
}
