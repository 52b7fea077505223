package transport

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

type coalescerTest struct {
	*Coalescer
	node, client *endpoint
}

// startCoalescerTest returns a Coalescer whose client has an established, idle connection.
func startCoalescerTest(t *testing.T, maxDelay time.Duration) coalescerTest {
	cluster := transporttest.NewCluster(t, 3, 3)
	client := startClient(t, cluster)
	test := coalescerTest{NewCoalescer(client.Transport), startNode(t, cluster, 1), client}
	test.maxDelay = maxDelay
	test.sendFrame("connect", 1)
	test.node.expectPayload(t, "connect")
	connection := test.client.getDestination(1).links[laneProtocol].current.Load()
	transporttest.WaitUntil(t, "the connection is idle", func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return !connection.isWriting
	})
	return test
}

func (c coalescerTest) sendFrame(payload string, callCount int) (writeCount int) {
	before := c.client.GetStatistics().WriteCount
	c.client.Send(1, ChannelProtocol, Bytes(payload), c.GetBatch(false))
	c.Submit(1, callCount)
	return int(c.client.GetStatistics().WriteCount - before)
}

func TestCoalescerWaitsOnlyWhileManyCallsAreInProgress(t *testing.T) {
	test := startCoalescerTest(t, time.Hour)
	require.Equal(t, 1, test.sendFrame("few calls", minCoalescedCalls-1))
	for range 3 {
		for range 127 {
			require.Zero(t, test.sendFrame("waits", 64))
		}
		require.Equal(t, 1, test.sendFrame("frame 128 of 64 calls", 64))
	}
}

func TestCoalescerStopsWaitingAfterAWaitThatGatheredNothing(t *testing.T) {
	test := startCoalescerTest(t, time.Millisecond)
	test.sendFrame("written by the timer", 1000)
	test.node.expectPayload(t, "written by the timer")
	test.maxDelay = time.Hour
	for range bypassFrameCount {
		test.sendFrame("bypass", 1000)
		test.node.expectPayload(t, "bypass")
	}
	require.Zero(t, test.sendFrame("waits again", 1000))
}

func TestCoalescerDeliversEveryFrameOfConcurrentSendersInOrder(t *testing.T) {
	const senderCount, frameCount = 8, 2000
	test := startCoalescerTest(t, time.Millisecond)
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for index := range frameCount {
				test.sendFrame(strconv.Itoa(index*senderCount+sender), 1+index%100)
			}
		})
	}
	var expectedIndexes [senderCount]int
	for range senderCount * frameCount {
		number, err := strconv.Atoi(string(transporttest.Receive(t, test.node.frames).payload))
		require.NoError(t, err)
		require.Equal(t, expectedIndexes[number%senderCount], number/senderCount)
		expectedIndexes[number%senderCount]++
	}
	senders.Wait()
}
