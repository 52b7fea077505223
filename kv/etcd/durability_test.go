package etcd

import (
	"errors"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/kv"
)

func TestMemberWithUnreadableMetricsIsRefused(t *testing.T) {
	t.Parallel()
	server := storeserver.StartEtcdWithHTTPAddress(t, transporttest.ReserveAddress(t), "--unsafe-no-fsync")
	_, err := Open(t.Context(), newConfig(server))
	require.ErrorIs(t, err, kv.ErrMisconfigured)
	require.ErrorContains(t, err, "--listen-client-http-urls")

	err = openWithMember(t, &fakeMember{version: "3.7.4", metricsFailureCount: 1 << 30})
	require.ErrorIs(t, err, kv.ErrMisconfigured)
	require.ErrorContains(t, err, "status 503")
}

func TestTransientFailureOfMetricsIsRetried(t *testing.T) {
	t.Parallel()
	require.NoError(t, openWithMember(t, &fakeMember{version: "3.7.4", metricsFailureCount: 1}))
}

func TestCrashDuringVerificationDoesNotRefuseTheCluster(t *testing.T) {
	t.Parallel()
	server := storeserver.StartEtcd(t)
	m := newProbedCluster(t, server).members[0]
	server.Crash()
	err := m.verifyDurability(t.Context())
	require.Error(t, err)
	require.NotErrorIs(t, err, kv.ErrMisconfigured)
}

type refusingTransport struct{}

func (refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, syscall.ECONNREFUSED
}

func TestVerificationLastsAsLongAsItsConnection(t *testing.T) {
	t.Parallel()
	for _, deniesStatus := range []bool{false, true} {
		fake := &fakeMember{version: "3.7.4", deniesStatus: deniesStatus, servesHTTP: true}
		c, err := newCluster(&Config{ShardCount: 1, Clusters: []Cluster{{URL: "etcd://" + fake.startServer(t)}}}, 0)
		require.NoError(t, err)
		m := c.members[0]
		require.NoError(t, m.probeMember(t.Context()))
		t.Cleanup(func() { m.client.Close() })
		m.httpClient.Transport, m.verifiedAt = refusingTransport{}, time.Time{}
		require.NoError(t, m.probeMember(t.Context()))

		fake.server.CloseClientConnections()
		transporttest.WaitUntil(t, "the member is refused", func() bool {
			m.verifiedAt = time.Time{}
			return errors.Is(m.probeMember(t.Context()), kv.ErrMisconfigured)
		})
	}
}
