package transport

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// testMessage repeats the byte that is its request ID.
type testMessage struct {
	Bytes
	timeout time.Duration
}

func newTestMessage(requestID byte, sizeBytes int) testMessage {
	return testMessage{Bytes: bytes.Repeat([]byte{requestID}, sizeBytes)}
}

func (m testMessage) GetRequestId() uint64 { return uint64(m.Bytes[0]) } //nolint:revive // The generated messages fix the name.

func (m testMessage) GetTimeout() time.Duration { return m.timeout }

func newLargeReply(requestID byte) LargeMessage {
	return LargeMessage{Channel: ChannelProtocol, Payload: newTestMessage(requestID, bulk.MinBytes), RequestID: uint64(requestID), SizeBytes: bulk.MinBytes, IsReply: true}
}

func TestSlowConnectionCausesNoRefusalOnAnother(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	client := startClient(t, cluster, func(config *Config) {
		config.MemoryPool, config.HandshakeTimeout = newLargeMessagePool(8*bulk.MinBytes), time.Hour
	})
	for index, expectedCount := range []byte{8, 4, 3} { // No node answers.
		connection := client.GetNodeConnection(NodeID(index + 1))
		for requestID := range expectedCount {
			require.NoError(t, connection.SendLarge(newLargeReply(requestID)))
		}
		require.ErrorIs(t, connection.SendLarge(newLargeReply(expectedCount)), ErrQueueFull)
	}
}

func TestWrittenReplyIsNotSentAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue largeQueue
		queue.recordReply(1)
		require.True(t, queue.hasCopy(newLargeReply(1)))
		require.False(t, queue.hasCopy(newLargeReply(2)))
		time.Sleep(socketBufferDuration)
		require.False(t, queue.hasCopy(newLargeReply(1)))
	})
}

func TestLargeMessagesAreBoundedSentOnceAndPassedBySmallOnes(t *testing.T) {
	const sizeBytes = 2 * writeChunkBytes
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster, func(config *Config) { config.MemoryPool = newLargeMessagePool(2 * sizeBytes) })
	for range encoderCount {
		client.encoderPermits <- struct{}{}
	}
	for _, requestID := range []byte{1, 1, 2, 3} {
		require.Equal(t, requestID != 3, client.Send(1, ChannelProtocol, newTestMessage(requestID, sizeBytes), 0))
	}
	require.True(t, client.Send(1, ChannelProtocol, newTestMessage(4, bulk.MinBytes-1), 0))
	node.expectPayload(t, string(newTestMessage(4, bulk.MinBytes-1).Bytes))
	<-client.encoderPermits
	node.expectPayload(t, string(newTestMessage(1, sizeBytes).Bytes))
	node.expectPayload(t, string(newTestMessage(2, sizeBytes).Bytes))
	require.True(t, client.Send(1, ChannelProtocol, newTestMessage(3, sizeBytes), 0))
	node.expectPayload(t, string(newTestMessage(3, sizeBytes).Bytes))
}

func TestLargeRequestThatHasWaitedForItsTimeoutIsDropped(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	for range encoderCount {
		client.encoderPermits <- struct{}{}
	}
	for requestID, timeout := range []time.Duration{0, time.Millisecond, time.Hour} {
		request := newTestMessage(byte(requestID), bulk.MinBytes)
		request.timeout = timeout
		require.True(t, client.Send(1, ChannelProtocol, request, 0))
	}
	time.Sleep(time.Millisecond)
	<-client.encoderPermits
	node.expectPayload(t, string(newTestMessage(0, bulk.MinBytes).Bytes))
	node.expectPayload(t, string(newTestMessage(2, bulk.MinBytes).Bytes))
}

func TestLargeAndSmallMessagesShareAConnectionIntact(t *testing.T) {
	const messageCount = 200
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	getSize := func(requestID byte) int { return []int{1, bulk.MinBytes, 1000, writeChunkBytes + 1}[requestID%4] }
	for requestID := range byte(messageCount) {
		require.True(t, client.Send(1, ChannelProtocol, newTestMessage(requestID, getSize(requestID)), 0))
	}
	isReceived := map[byte]bool{}
	for range messageCount {
		actual := transporttest.Receive(t, node.frames).payload
		require.True(t, bytes.Equal(newTestMessage(actual[0], getSize(actual[0])).Bytes, actual), "message %d", actual[0])
		isReceived[actual[0]] = true
	}
	require.Len(t, isReceived, messageCount)
}

func TestClosedConnectionReleasesItsLargeMessages(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1, withBlockedHandler), startClient(t, cluster)
	for requestID := range byte(8) {
		require.True(t, client.Send(1, ChannelProtocol, newTestMessage(requestID, 8<<20), 0))
	}
	transporttest.Receive(t, node.frames)
	connection := client.GetNodeConnection(1)
	client.Close()
	require.Zero(t, client.getLargeQuota().GetUsedBytes())
	require.ErrorIs(t, connection.SendLarge(newLargeReply(9)), ErrClosed)
}

func newLargeMessagePool(limitBytes int64) *memory.Pool {
	return memory.NewPool(8<<30).FixLimit(memory.LargeMessages, limitBytes)
}
