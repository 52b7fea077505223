package agenthost

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/throttle"
)

func TestOnlyManySlowRequestsCountAsQueueing(t *testing.T) {
	for _, test := range []struct {
		requestCount, resultsPerSecond int
		expectedDelay                  time.Duration
	}{
		{100, 0, 100 * delayPerRequest},
		{4000, 10_000, 4000 * delayPerRequest},
		{4000, 100_000, 30 * time.Millisecond},
	} {
		var meter backlogMeter
		var delay time.Duration
		for index := range 2000 {
			meter.resultCount += float64(test.resultsPerSecond) / 1000
			delay = meter.getDelay(test.requestCount, time.Duration(index)*time.Millisecond)
		}
		require.InEpsilon(t, test.expectedDelay, delay, 0.01, test)
	}
}

func TestBacklogThrottlesOnlyANodeWithManyClients(t *testing.T) {
	for clientCount, isExpectedThrottled := range map[int]bool{4: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			f := newHostFixture(t)
			fake := f.startFakeAgent(1)
			readShard := func(client int) *message.Message {
				require.Empty(t, f.Deliver(agent.Address(client+1), []*message.Message{newRead(1, 1, "k")}))
				synctest.Wait()
				return <-f.replies
			}
			for client := range clientCount {
				require.Empty(t, readShard(client).ThrottleReports)
			}
			fake.runOnLoop(t, func() { fake.activeRequestCount = 10_000 })
			for range 12 {
				readShard(0)
				time.Sleep(throttle.Period / 2)
			}
			reports := readShard(0).ThrottleReports
			if share, _ := f.GetAdmittedShare(); !isExpectedThrottled {
				require.Empty(t, reports)
				require.InDelta(t, 1, share, 0)
				return
			}
			require.Len(t, reports, 1)
			require.Positive(t, throttle.Report(reports[0]).GetLevel())
			require.EqualValues(t, 1, throttle.Report((<-f.requests).GetThrottleReport()).GetNodeID(), "another node gets the report")
		})
	}
}

func TestRepliesBrieflyCarryTheReportOfAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHostFixture(t)
		f.startFakeAgent(1)
		const report = 2<<32 | 3<<16 | 1 // Node 2, shard 3.
		f.deliverOne(&message.Message{Shard: 0, Body: &message.Message_ThrottleReport{ThrottleReport: report}})
		f.deliverOne(newRead(1, 1, "k"))
		require.Equal(t, []uint64{report}, (<-f.replies).ThrottleReports)
		time.Sleep(time.Second)
		f.deliverOne(newRead(1, 2, "k"))
		require.Empty(t, (<-f.replies).ThrottleReports)
	})
}

// listReportRecipients returns the recipient of each message that forwards a report of nodeID. The nodes lead the shards in turn.
func listReportRecipients(nodeID uint32, nodeCount, shardCount int) (recipientIDs []uint32) {
	getLeaderID := func(shard int) uint32 { return uint32(shard%nodeCount + 1) }
	outbox := &hostFixture{requests: make(chan *message.Message, throttle.ForwarderCount+shardCount)}
	host := &Host{
		config:      Config{NodeID: nodeID, ShardCount: shardCount, ExpectedAgentCount: shardCount / nodeCount, GetLeaderHint: getLeaderID, Outbox: outbox},
		supervisors: make([]atomic.Pointer[supervisor], shardCount),
	}
	for shard := int(nodeID - 1); shard < shardCount; shard += nodeCount {
		host.supervisors[shard].Store(&supervisor{})
	}
	host.forwardReport(1)
	close(outbox.requests)
	for request := range outbox.requests {
		recipientIDs = append(recipientIDs, getLeaderID(int(request.Shard)))
	}
	return recipientIDs
}

func TestEachOfThreeNodesForwardsItsReportToBothOthers(t *testing.T) {
	const nodeCount = 3
	for _, shardCount := range []int{3, 15, 16, 24, 32, 48, 64} {
		for nodeID := uint32(1); nodeID <= nodeCount; nodeID++ {
			recipientIDs := listReportRecipients(nodeID, nodeCount, shardCount)
			require.Subset(t, append(recipientIDs, nodeID), []uint32{1, 2, 3}, "node %d, %d shards", nodeID, shardCount)
			require.LessOrEqual(t, len(recipientIDs), throttle.ForwarderCount+nodeCount)
		}
	}
}

func TestNodeOfALargeClusterSendsAtMostForwarderCountReports(t *testing.T) {
	require.LessOrEqual(t, len(listReportRecipients(1, 30, 150)), throttle.ForwarderCount)
}
