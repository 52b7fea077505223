package etcd

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"jubilee.example/jubilee/kv"
)

// fakeMember answers the probes of an etcd member.
type fakeMember struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedMaintenanceServer
	version                  string
	deniesStatus, servesHTTP bool
	// The first metricsFailureCount requests of /metrics fail.
	metricsFailureCount int64
	metricsRequestCount atomic.Int64
	server              *httptest.Server
}

func (*fakeMember) Range(context.Context, *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	return &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{}}, nil
}

func (*fakeMember) Txn(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	return &etcdserverpb.TxnResponse{}, nil
}

func (f *fakeMember) Status(context.Context, *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	if f.deniesStatus {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	return &etcdserverpb.StatusResponse{Header: &etcdserverpb.ResponseHeader{}, Version: f.version}, nil
}

func (f *fakeMember) serveMetrics(writer http.ResponseWriter, _ *http.Request) {
	requestCount := f.metricsRequestCount.Add(1)
	if requestCount <= f.metricsFailureCount {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "etcd_disk_wal_fsync_duration_seconds_count", 2*requestCount)
}

func (f *fakeMember) startServer(t *testing.T) (address string) {
	grpcServer, mux := grpc.NewServer(), http.NewServeMux()
	etcdserverpb.RegisterKVServer(grpcServer, f)
	etcdserverpb.RegisterMaintenanceServer(grpcServer, f)
	mux.Handle("POST /", grpcServer)
	mux.HandleFunc("GET /metrics", f.serveMetrics)
	if f.servesHTTP {
		mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"etcdserver":%q}`, f.version)
		})
	}
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	f.server = server
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// openWithMember opens a cluster of a current member and member.
func openWithMember(t *testing.T, member *fakeMember) error {
	url := "etcd://" + (&fakeMember{version: "3.7.4"}).startServer(t) + "," + member.startServer(t)
	store, err := Open(t.Context(), Config{ShardCount: 1, Clusters: []Cluster{{URL: url}}})
	if err == nil {
		store.Close()
	}
	return err
}

func TestReleasesWithStaleReadsAreRefused(t *testing.T) {
	for version, expectedText := range map[string]string{
		"3.4.23": "upgrade to 3.5.28", "3.5.9": "upgrade to 3.5.28", "3.5.27": "upgrade to 3.5.28",
		"3.6.0-rc.1": "upgrade to 3.6.9", "3.6.8": "upgrade to 3.6.9", "3.7.0-alpha.0": "upgrade to 3.7.0", "": "not that of an etcd release",
		"3.5.28": "", "3.6.9": "", "3.6.10": "", "3.7.0": "", "3.10.0": "", "4.0.0": "",
	} {
		for _, deniesStatus := range []bool{false, true} {
			err := openWithMember(t, &fakeMember{version: version, deniesStatus: deniesStatus, servesHTTP: deniesStatus})
			if expectedText == "" {
				require.NoError(t, err, version)
				continue
			}
			require.ErrorIs(t, err, kv.ErrMisconfigured, version)
			require.ErrorContains(t, err, expectedText)
		}
	}
	require.ErrorContains(t, openWithMember(t, &fakeMember{version: "3.7.4", deniesStatus: true}), "the version is unknown")
}
