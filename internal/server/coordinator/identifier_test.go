package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

func TestCutOffCoordinatorGeneratesNoIDFromItsOwnClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := jubileetest.NewCluster(t, jubileetest.Options{})
		for shard := range cluster.Client.GetShardCount() {
			cluster.SetShardReachable(shard, false)
		}
		client, err := cluster.NewClient(jubilee.Options{})
		require.NoError(t, err)
		defer client.Close()
		generateID := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			_, err := (&service{client: client, metrics: newMetrics()}).newTransactionID(ctx, nil, &tokenHeader{})
			return err
		}
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(generateID()))
		cluster.SetShardReachable(0, true)
		require.NoError(t, generateID(), "one shard suffices")
	})
}
