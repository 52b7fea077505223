package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestUploadLastsUntilThePeerHasAcknowledgedIt(t *testing.T) {
	const timeout, interval = time.Minute, time.Millisecond
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1, withBlockedHandler, withDeadPeerTimeout(time.Hour))
	client := startClient(t, cluster, withDeadPeerTimeout(time.Hour))
	require.False(t, client.IsUploading(1, time.Hour))
	require.Zero(t, client.GetStatistics().ConnectionCount)

	require.True(t, client.Send(1, ChannelProtocol, newTestMessage(1, bulk.MinBytes), 0))
	node.expectPayload(t, string(newTestMessage(1, bulk.MinBytes).Bytes))
	require.Eventually(t, func() bool { return !client.IsUploading(1, time.Hour) }, timeout, interval)

	// The node reads no more, and this frame exceeds the buffers of both sockets.
	require.True(t, client.Send(1, ChannelProtocol, newTestMessage(2, 48<<20), 0))
	require.Eventually(t, func() bool { return client.IsUploading(1, time.Hour) }, timeout, interval)
	require.Eventually(t, func() bool { return !client.IsUploading(1, 50*time.Millisecond) }, timeout, interval)
	require.True(t, client.IsUploading(1, time.Hour))
}
