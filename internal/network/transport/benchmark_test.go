package transport

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// BenchmarkRoundTrip echoes 300-byte frames over TLS on loopback. Both sides send from their
// handler.
func BenchmarkRoundTrip(b *testing.B) {
	for _, inFlightCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("in_flight=%d", inFlightCount), func(b *testing.B) { runEcho(b, inFlightCount, 1) })
	}
	b.Run("connections=1000", func(b *testing.B) { runEcho(b, 1, 1000) })
}

// runEcho keeps inFlightCount frames in flight on each of connectionCount connections.
func runEcho(b *testing.B, inFlightCount, connectionCount int) {
	var payload Payload = make(Bytes, 300)
	var receivedCount atomic.Int64
	isDone := make(chan struct{})
	withEchoHandler := func(config *Config) {
		config.Handler = func(connection *Connection, frames []Frame) {
			for range frames {
				if receivedCount.Add(1) == 2*int64(b.N) {
					close(isDone)
				}
				connection.Send(ChannelProtocol, payload, 0)
			}
		}
	}
	cluster := transporttest.NewCluster(b, 3, 3)
	startNode(b, cluster, 1, withEchoHandler)
	client := startClient(b, cluster, withEchoHandler)
	connections := make([]*Connection, connectionCount)
	for index := range connections {
		var err error
		connections[index], err = client.Dial(b.Context(), 1, client.config.Handler)
		require.NoError(b, err)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for index := range inFlightCount * connectionCount {
		connections[index%connectionCount].Send(ChannelProtocol, payload, 0)
	}
	<-isDone
	b.StopTimer()
}
