package writerhost

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv/memory"
)

func TestClosedHostIsCollected(t *testing.T) {
	cluster := agenthost.NewInProcess(agenthost.Config{Store: memory.NewStore(1), ShardCount: 1, IDRetention: time.Minute})
	defer cluster.Close()
	connect := func(receiver router.Receiver) (router.Router, error) { return cluster.Connect(receiver), nil }
	host, err := New(Cluster{ShardCount: 1, Connect: connect}, Options{})
	require.NoError(t, err)
	_, err = host.NewID(t.Context(), nil)
	require.NoError(t, err)
	require.NoError(t, host.Close())

	reference := weak.Make(host)
	transporttest.WaitUntil(t, "the host is collected", func() bool {
		runtime.GC()
		return reference.Value() == nil
	})
}
