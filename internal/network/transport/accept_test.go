package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestIdleConnectionsDoNotBlockHandshakes(t *testing.T) {
	withoutTimeout := func(config *Config) { config.HandshakeTimeout = time.Hour }
	cluster := transporttest.NewCluster(t, 3, 3)
	startNode(t, cluster, 1, withoutTimeout)
	for range maxPendingHandshakes + 100 {
		socket, err := net.Dial("tcp", cluster.Config.StorageNodes[0].Address)
		require.NoError(t, err)
		defer socket.Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := startClient(t, cluster, withoutTimeout).Dial(ctx, 1, func(*Connection, []Frame) {})
	require.NoError(t, err)
}
