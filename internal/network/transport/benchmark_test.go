package transport

import (
	"fmt"
	"sync/atomic"
	"testing"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// BenchmarkRoundTrip echoes 300-byte frames over TLS on loopback. Both sides send from their
// handler.
func BenchmarkRoundTrip(b *testing.B) {
	for _, inFlightCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("in_flight=%d", inFlightCount), func(b *testing.B) { runEcho(b, inFlightCount) })
	}
}

func runEcho(b *testing.B, inFlightCount int) {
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
	b.ReportAllocs()
	b.ResetTimer()
	for range inFlightCount {
		client.Send(1, ChannelProtocol, payload, 0)
	}
	<-isDone
	b.StopTimer()
}
