package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func TestWatchesExpireTheirConnectionOnlyAfterARefusal(t *testing.T) {
	t.Parallel()
	const watchPath, executePath, grpcJS = jubileev1connect.TransactionServiceWatchProcedure, jubileev1connect.TransactionServiceExecuteProcedure, "app grpc-node-js/1.14.7"
	s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxWatches: 1})
	s.mustCommit(addedMember)
	require.True(t, s.startWatch(t.Context()).Receive())
	require.Equal(t, httpserver.ExpiryIgnore, s.server.getExpiryPolicy(watchPath, ""))
	require.Equal(t, httpserver.ExpiryAnnounce, s.server.getExpiryPolicy(executePath, ""))
	require.Equal(t, httpserver.ExpiryDefer, s.server.getExpiryPolicy(executePath, grpcJS))
	require.Equal(t, httpserver.ExpiryAnnounce, s.server.getExpiryPolicy(jubileev1connect.TransactionServiceReadProcedure, grpcJS))
	require.False(t, s.startWatch(t.Context()).Receive())
	require.Equal(t, httpserver.ExpiryAnnounce, s.server.getExpiryPolicy(watchPath, ""))
}
