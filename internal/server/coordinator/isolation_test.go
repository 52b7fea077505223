package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/server/monitoring"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/jubileetest"
)

func TestCoordinatorIsReadyWhileAnyShardAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, err := jubileetest.StartCluster(jubileetest.Options{ShardCount: 2})
		require.NoError(t, err)
		defer cluster.Close()
		server, err := NewServer(cluster.Client, Options{APITokens: credentials.NewFixedSecrets(testAPIToken), MaxConnectionAge: time.Hour})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go server.watchCluster(ctx)
		requireState := func(delay time.Duration, isReady bool, expectedAge time.Duration) {
			t.Helper()
			time.Sleep(delay)
			require.Equal(t, []monitoring.Check{{Name: "cluster", IsOK: isReady}}, server.CheckReadiness())
			require.Equal(t, expectedAge, server.getMaxConnectionAge())
		}
		cluster.SetShardReachable(0, false)
		requireState(time.Minute, true, time.Hour)
		cluster.SetShardReachable(1, false)
		requireState(2*time.Second, true, time.Hour)
		requireState(4*time.Second, false, isolatedConnectionAge)
		cluster.SetShardReachable(0, true)
		requireState(4*time.Second, true, time.Hour)
	})
}

func TestIsolatedCoordinatorEndsAStreamAfterItsResults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{DefaultTimeout: 100 * time.Millisecond})
	for shard := range (*writerhost.Handle)(s.cluster.Client).GetHost().GetShardCount() {
		s.cluster.SetShardReachable(shard, false)
	}
	require.Eventually(t, s.server.service.isolation.isIsolated, time.Minute, 10*time.Millisecond)
	codes, err := receiveErrorCodes(openExecuteStream(s, newCommitCall(1, newPuts("card", 1, 1)...)))
	require.Equal(t, map[int64]string{1: "unavailable"}, codes)
	s.requireError(err, connect.CodeUnavailable, "no node answers")
}
