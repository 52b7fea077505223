package storagetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends elects a leader while one follower receives
// no appends, and then delivers that follower's heartbeat responses in a burst.
func TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends(t *testing.T) {
	c, lagging, others, _ := startScriptedCluster(t)
	c.isolateNode(lagging.id)
	c.writeValue("new", others...)
	leader := c.waitForLeader(others...)

	responses, appendCount := make(chan message, 1), 0
	c.network.setFilter(func(sent message) bool {
		if sent.link == (link{lagging.id, leader.id}) && sent.hasRaftMessage(raftpb.MsgHeartbeatResp) && len(responses) == 0 {
			responses <- sent
		}
		for _, raftMessage := range sent.frame.RaftMessages {
			if sent.to == lagging.id && len(raftMessage.Entries) > 0 {
				appendCount++
			}
		}
		return sent.to != lagging.id || !sent.hasRaftMessage(raftpb.MsgApp)
	})
	startTime := time.Now()
	c.network.unblockLinks()
	c.waitUntil("the follower answers a heartbeat", func() bool { return len(responses) > 0 })
	response := <-responses
	for range 2000 {
		c.deliverMessage(response)
	}
	c.requireValue("new", others...)
	c.network.setFilter(nil)
	require.Positive(t, appendCount)
	require.LessOrEqual(t, appendCount, 10+int(time.Since(startTime)/testTick), "one append per tick")
}
