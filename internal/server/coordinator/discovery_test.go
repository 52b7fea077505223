package coordinator

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func TestHealthCheckNeedsNoToken(t *testing.T) {
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	for service, expected := range map[string]string{
		"":                                      `SERVING"`,
		jubileev1connect.TransactionServiceName: `SERVING"`,
		"other.Service":                         `"not_found"`,
		strings.Repeat("x", 1<<13):              `"resource_exhausted"`,
	} {
		response, err := http.Post(s.clientOptions.URL+"/grpc.health.v1.Health/Check", "application/json", strings.NewReader(`{"service": "`+service+`"}`))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(body), expected)
		require.NotContains(t, string(body), "NOT_SERVING")
	}
}

func TestReflectionNeedsTheToken(t *testing.T) {
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	client := grpcreflect.NewClient(&http.Client{Transport: transport}, s.clientOptions.URL, connect.WithGRPC())
	listServices := func(token string) ([]protoreflect.FullName, error) {
		stream := client.NewStream(t.Context(), grpcreflect.WithRequestHeaders(http.Header{"Authorization": {"Bearer " + token}}))
		defer stream.Close()
		return stream.ListServices()
	}
	services, err := listServices(testAPIToken)
	require.NoError(t, err)
	require.Contains(t, services, protoreflect.FullName(jubileev1connect.TransactionServiceName))
	_, err = listServices("wrong")
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
}
