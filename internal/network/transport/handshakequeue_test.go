package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// newBusyHandshakeQueue returns a queue whose only permit the caller holds.
func newBusyHandshakeQueue() *handshakeQueue {
	return &handshakeQueue{getMaxRunningCount: func() int { return 1 }, runningCount: 1}
}

func withHandshakeQueue(queue *handshakeQueue) func(*Config) {
	return func(config *Config) { config.handshakes = queue }
}

func (q *handshakeQueue) countWaiters(priority handshakePriority) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiters[priority])
}

func TestHandshakeStepsRunByPriorityAndAge(t *testing.T) {
	for wait, expected := range map[time.Duration][]int{0: {4, 2, 0, 3}, maxInOrderWait: {4, 2, 3, 0}} {
		synctest.Test(t, func(t *testing.T) {
			const canceledIndex = 1
			queue, granted := newBusyHandshakeQueue(), make(chan int, 5)
			for index, priority := range []handshakePriority{priorityNew, priorityNode, priorityStarted, priorityNew, priorityNode} {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go func() {
					if queue.acquirePermit(ctx, priority) == nil {
						granted <- index
					}
				}()
				if synctest.Wait(); index == canceledIndex {
					cancel()
				}
			}
			time.Sleep(wait)
			for _, expectedIndex := range expected {
				synctest.Wait()
				require.Empty(t, granted)
				queue.releasePermit()
				require.Equal(t, expectedIndex, <-granted)
			}
			queue.releasePermit()
			require.Zero(t, queue.runningCount)
		})
	}
}

func TestHandshakesOfNodesAndClientsWaitWithTheirPriorities(t *testing.T) {
	cluster, queue := transporttest.NewCluster(t, 3, 3), newBusyHandshakeQueue()
	startNode(t, cluster, 1, withHandshakeQueue(queue))
	client, peer := startClient(t, cluster), startNode(t, cluster, 2)
	client.Connect(1)
	peer.Connect(1)
	transporttest.WaitUntil(t, "both wait", func() bool { return queue.countWaiters(priorityNew) == 1 && queue.countWaiters(priorityNode) == 1 })
	queue.releasePermit()
	transporttest.WaitUntil(t, "both are connected", func() bool { return client.IsConnected(1) && peer.IsConnected(1) })
}

func TestHandshakeHoldsNoPermitWhileItWaitsForItsPeer(t *testing.T) {
	cluster, nodeQueue, clientQueue := transporttest.NewCluster(t, 3, 3), newBusyHandshakeQueue(), newBusyHandshakeQueue()
	nodeQueue.releasePermit()
	startNode(t, cluster, 1, withHandshakeQueue(nodeQueue))
	startClient(t, cluster, withHandshakeQueue(clientQueue)).Connect(1)
	transporttest.WaitUntil(t, "the slow client has the ServerHello", func() bool { return clientQueue.countWaiters(priorityStarted) == 1 })
	client := startClient(t, cluster)
	transporttest.WaitUntil(t, "another client is connected", func() bool { return client.Connect(1) })
}

func TestClientRedialsLaterAfterAHandshakeTimeout(t *testing.T) {
	cluster, startTime := transporttest.NewCluster(t, 3, 3), time.Now()
	client := startClient(t, cluster, func(config *Config) { config.HandshakeTimeout = time.Millisecond })
	client.Connect(1) // Its listener accepts nothing.
	transporttest.Receive(t, client.unreachableNodes)
	route := &client.getDestination(1).links[laneProtocol]
	route.mutex.Lock()
	defer route.mutex.Unlock()
	require.GreaterOrEqual(t, route.redialAt.Sub(startTime), minTimeoutRedialDelay/2)
}
